# Closing what the reviews left open

The [readings](review-consensus.md), the [audit](audit.md) and [the checks on the checks](trusting-the-checks.md) each ended with
a list. These are the items that were closed. But for the fork model, each has a test that was seen to fail first.
Times are from a busy machine.

## Signing the beacon genesis

A relaunched beacon chain counts its eras and rounds from zero again, so honest votes on the two conflicted, and an old receipt
passed under the new network file. Validators now sign a *beacon id*: the hash of the chain id and the beacon genesis.

- The handoff's digest was at hand, but covers the threshold and the pin. An override would have voided every earlier signature.
- The id has its own Go type. Every place that still passed the chain id failed to compile, which is how they were found.
- A receipt does not carry it, since a verifier could not take the receipt's word. So one that starts from a checkpoint now needs
  the network file, where it took a chain id.
- The consensus store has a new format. The engine's has not: it keeps proofs unread.

## What evidence costs

The review proposed parsing only the signers' keys. That is not enough, since a proposer can make up 8,192 keys and sign with them
all. The registry refuses that, but only after the verifier has parsed them, and the verifier does not have the block's parent.

So the rule is narrower now. A signer must be in this era's set or the last, or have left before this era's set was fixed. That
still covers everyone who has voted and is unpaid, and all such keys are in a *finalized* state that any verifier of the era has.
It refuses other keys unparsed, and parses each known one once an era. A property test holds the rule to both claims.
Evidence must also convict someone who is not slashed yet, which keeps 0.9 MB of padding out of each block.

| One piece of evidence with a set of 8,192, on a chain of 1,500 | Before | After |
|---|---|---|
| 1 signer | 612 to 691 ms | 5 to 11 ms |
| 1,500 real signers | 556 to 623 ms | 120 ms once, then 8 to 9 |
| 8,192 signers, most made up | 611 to 663 ms | 8 to 12 ms, and refused |

## Deposit proofs

A block's 64 take 0.1 s, and were checked inside the core, twice by their proposer. The review would have moved them to the verifier.
But that runs before the limit of two blocks a slot, so a proposer could then have spent 0.1 s of every neighbour's time as often as it
liked. The driver asks the core whether it wants the block, checks the proofs beside it, and remembers the verdicts. The core's rules
are untouched, and a verdict that is missing is only slow. The work is the same, since a batch check is no help against bad proofs.

## The fork model's restarts

Every run restarts at the first rate again. Rare restarts had the merit of letting memory fill, so the maker of the blocks, which
never restarts, is now held to the model too, at each finality and at the end. After every step it took 16 CPU-seconds.

With three seeds on two cores that took 10.5 to 11.2 CPU-seconds, against 7.6 to 9.1 before. Two savings gave back about a second: a filter
of ids is made a page at a time, and not 4 MB at each start, and the model's nodes check no signatures. Measured again once the accounts had
moved to flat files, it takes 13.1 to 14.6 against 9.7 to 11.5. The rest is the restarts themselves, and no one part of them stands out.

Auditing a small state in one part and not eight saved 0.8 s more. It was taken out again, since it skips the summaries that are kept in
memory, which is something that the model should check. A memory limit in place of the usual collections made the test slower.

## The quorum after a slashing

`live` counted a cheat's stake both ways, and so often asserted nothing. The lab now follows the sets by the nodes' era proofs, which it
verifies. Two times matter. A set makes final the payloads that are timed between two boundaries, and without a quorum none of those may
become final. But it owes finality only once it has taken over, which is much later if the set before it stalls.

The nodes could now lower their own bar, so a set may lack no stake but an equivocator's, and a run is void if nodes voted in an era that
none could prove.

## An attacker with no slot

The draw depends on the genesis time and on the reveals, so no choice of target is sure of a slot, and a block out of turn is refused
before its payload is read. So an `invalid_payload` with no end of its own now outlasts `run_until` until it has bitten, while all else
heals on time. It gives up after 300 slots, which for a fifteenth of the stake is one run in a billion (arithmetic).
`scenarios/found/brief-attacker.toml` was void before. Many hosts must end together, so there it is still left to chance.

## A transfer lost with its node

The audit's lost transfer was not the node's fault: its disk had been wiped. A node writes its journal before it answers. But the audit
excused any kill, so it would have missed a node that did not. It now excuses only a kill that is followed by a wipe or a restore.
In one day 90 transfers were taken within 3 s of their node's death, and all were paid without a retry, the slowest after 34 s.

The reading did find a gap. A second caller with the same transfer was told `pending` as soon as the first had put it in memory, whether
or not the write had happened. Each caller now writes it.
