# A block's fees could sum past 2^64

**How it showed.** A block in which its maker paid itself two fees of 2^63 was valid. By reading, a node and the Go client then sum them to 0, and list no `fees` entry, while the SDK lists 2^64.
With a full block, a balance of about 10^15 is enough.

**Cause.** Each fee goes straight back to the maker, so the supply does not bound their sum.

**Fix.** A block whose fees reach 2^64 is invalid, and a builder skips the transfer that would take it there. So every reader's sum is right, with no check of its own.

**Test.** `TestTheFeesOfABlockSumToAnAmount`.

**Cost.** One more rule of the ledger. No encoding changes.

**Tried against it.** Fees of exactly 2^64 − 1, two such blocks in one run, and a builder that goes on after the refusal.
A second reader read the builder and runs of blocks, and found no way around it.
Its test failed with the rule taken out.
