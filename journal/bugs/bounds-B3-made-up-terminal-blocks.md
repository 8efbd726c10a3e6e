# Made-up terminal blocks pushed out the notarized one

**How it showed.** After 32 rival terminal blocks, a validator with 1% had a transition block on one more notarized. It showed the remaining third 60 transition blocks on made-up ones.
Their engines never fetched the real terminal block, and the handoff did not happen.

**Cause.** An engine looked only for the last 32 hashes that it was asked about, but the core asks about up to 64 forks in every slot.

**Fix.** It looks for 128, which also covers an honest block that is not notarized yet. Apart from those, it always looks for the parent of the certified payload, and takes it whatever the count of rivals.

**Test.** `TestMadeUpTerminalBlocksDoNotPushOutARealOne`.

**Cost.** An attacker can have an engine ask its peers for up to 128 blocks that do not exist, where it was 32.

**Tried against it.** The review's attack, with real engines, was run again, and the handoff settled.
