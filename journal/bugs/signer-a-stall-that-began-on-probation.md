# With a signer, a stall that began during a key's probation lasted until `validator adopt`

- **Found by** the developer who gave a signer's keys [their probation](signer-imported-keys-had-no-probation.md).
- **How it showed.** A key with a quarter of the stake was imported in a signer. Another quarter died during its 12 s of waiting, and the signer restarted. Nothing became final again.
- **Cause.** A node with its own keys notes [the round in which only probation kept a key from voting](keys-a-stall-that-began-on-probation.md). A signer's node threw that note away.
- **Fix.** The node sends it to the signer, which keeps it in `signing/cleared` and names it in each greeting. As on a node, it holds for that one round, and is void once the record is lost or copied, or a twin is found.
  So the key signs only what it would have signed with no restart, and still only after a whole probation.
- **Tests.** `TestAStallThatBeginsOnTheProbationOfASignersKeyEndsThoughEitherRestarts`, `TestASignerKeepsTheLatestClearanceUntilATwinIsFound`.
- **Cost.** One more message on the link, and one small synced file a round during probation. An intruder on a node can spoil the note, which leaves the old halt.

## What stays open: a stall that begins after the stop

No rule can let the key into such a round safely. Say that A and B are online in round r, C is off, and our key K returns with no record of r.
In one past K signed nothing. In another, a twin of K, with A and C, notarized X. The twin finalized X, and it and C died before that spread. Then a better block Y came, and A and B notarized it.
K's node has the same disk in both, and hears the same votes for Y. To vote for Y ends the stall in the first past, and is slashable in the second.

| Idea | Why it fails |
|---|---|
| Let the note cover later rounds | That is the vote for Y |
| Do so once the node has listened for a twin's votes | Two copies on probation cast none. One stops, and the other goes on |
| Vote only for a block that all online stake has notarized | Y is one. A notarize does not say that its signer cast no other in the round |
| Require that the last certificates lack K | A certificate holds only the quickest two thirds |
| Time the probation across restarts | The key sits out for want of a record, and not of time |

It would take a signed word from A and B that they notarized nothing else, which is a new version of the rules. `TestKnownIssueAKeyWhoseNodeStopsOnProbationSitsOutALaterStall` shows the halt.
