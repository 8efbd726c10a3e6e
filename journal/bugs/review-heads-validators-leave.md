# A mined chain took no transfers once its validators had left (partly open)

**How it showed.** With a beacon genesis, no day planned and no lease, a node at the head refused every transfer. So if two thirds of the stake never came, or left after a day was called off, payments ended on every node, and no file could help.

**Cause.** [The fix for a missed file](heads-K13-missed-file.md) counts the lack of a lease as being out of touch, however far off the handoff is. A node cannot tell such a desertion from a cut behind which the others have handed off. The signers can.

**Fix.** A signed file can say `deserted`, if it plans no day: `handoff override --deserted`. A mined head then needs fresh work and no lease, and `/readyz` does not ask the consensus layer.
The beacon genesis stays. So a settled node is unmoved, an unsettled one follows a notarized handoff as under any file, and validators who return can be given a day.

**Test.** `TestAMinedChainWhoseValidatorsHaveLeftServesOnceItsSignersSaySo`, `TestUnderADesertedFileANodeThatMayHaveSleptThroughAHandoffDoesNotAnswer` and `TestADesertedFileUndoesNoHandoff`, in `chain`.
On real processes, `TestValidatorsLeaveAndASignedFileKeepsPaymentsGoingUntilTheyReturn`.

**Cost.** A new field in the network file. Payments still stop until it is signed and installed. A node that keeps that file through a later handoff, and hears no validator, has only its peers' word against a shadow chain, like one with no beacon genesis.
If the stake never returns, there is still no handoff and no refund of deposits, short of another beacon genesis, for which each node must be wiped.

**Tried against it.** To waive the lease with no file broke P15, P39 and P41 in the outside check's `mined` and `B2`: nodes that had slept through the handoff answered `pending` and `no_finality_yet`. That was undone.
A file that takes the genesis back was weighed and not built. A node that installed it by mistake could verify no handoff, and over a third of the stake on it would halt one that was under way.
A second reader found that [a stranger could have the command refused](review-heads-a-stranger-blocks-the-deserted-file.md), and gave each of the three costs a `TestKnownIssue…` test, in `deserted_test.go`.

**Since then.** A signed file can [replace the deserted genesis](../replacing-a-genesis.md), with no wipe.
