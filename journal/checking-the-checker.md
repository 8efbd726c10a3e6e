# Checks that a rehearsal could not fail

The audit showed that a rehearsal passed with the replay guard switched off, that one good receipt in a hundred
was enough, and that receipts were judged by the node's own verifier.

**Receipts.** `internal/lab/check/receipts` was written from docs/receipts.md, without reading the reference, and
passed the published vectors as first written. It renews old receipts as the page says. Keeping every era's set would
have been shorter, but would have left `/v1/finality` unused. Samples are drawn for each outcome, since an even
draw seldom holds a declined or an expired transfer. On five nodes, 164 of 164 passed.

**The replay.** A payload with a repeated transfer and wrong roots is refused for its roots, so it says nothing of
the guard. A valid one needs the state after paying twice. A switch in the engine that turns the guard off for the
builder would give that, but such a switch should not exist in the node. So the attacker has its engine execute a
stand-in with another reference, which moves the same money, and then puts the earlier transfer in its place. With the
guard on, a run with 7 such payloads passed. With it off for imports only, a run with 2 failed `once` twice.

**The wait after the terminal block.** The lab learns of that block by polling, and other hosts up to a second after the
first. A transfer sent in between counted in the waits, yet was parked with the backlog and asked about in its turn. Now
a transfer sent in the 2 s before its host saw the block holds a call from then on. The measure is untouched: the same
transfers, from the scheduled arrival to the merchant's own first final answer. Holding calls for the whole backlog
would need a connection for each of some 100,000 transfers. Someone who had not written the change
later read it beside `measureWaits`, and agreed: it changes when a merchant asks, and not what is counted.

**Syncing without a cause.** The first form of this check excused only a fault's own targets. That would fail honest
runs: the lesser side of a cut need not be its target, a node whose miners have all stopped has no recent block, and
a legacy node gains nothing from the validators' quorum.

**An expiry that the lab saw late.** A starved rehearsal broke `outcome` for six of its 9,433 answers `expired`. Such an
answer names no block, so the rule asked that the lab see the block after the expiry as final within a slot. The signature
logs showed that the nodes were right. A quorum had signed to finalize that block by terminal+127.9 s, the answers came
from 130.3 s on, and the lab first saw the block as final at 132.9 s.

The rule now takes the quorum's signatures as proof, with no allowance. It also fails a node whose own status, asked over a
slot later, is still short of the expiry. That second test would not do alone, since a node that is down names no block.
The logs would not do alone either, since a skewed clock misdates them, so a sighting within a slot still counts. A planted
bug that judges expiry by the node's clock, in a stall of 30 s, breaks the old rule and the new one 240 times each.
