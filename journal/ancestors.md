# A network file lists its ancestors

## The problem

A file holds all the settings, so a draft from an old file undoes a newer one. `operator/undo.go` guessed that from the settings, and was wrong both ways:
it refused a good file after a missed one, and took a draft that brought back signers whom the home never knew. It never saw a copy by hand.

## The design

A file lists the names of the files that it was made from, and replaces only one of those. The check is in `CheckReplaces`, which the engine asks too, so it covers copies.
`--replaces` adds a second parent, and a draft that a node makes lists every signed file that the node has heard of, as it already listed their plans.

| Choice | Options | Why |
|---|---|---|
| What is listed | The parent; all ancestors | A home that missed a file must take the next. The newest 1,024 are kept |
| In what form | Hashes; names | A name has 96 bits of the hash, and is what an operator can tell the signers |
| When | Whenever a new field is there; a `format` | A new network's first file may have no new field. 70e3f0b2 refuses unknown ones, so the format begins only in `network init`, the devnet, and `BeginFormat2`, which needs version 4 |

An old network moves by `network time-servers`, and not by itself: its signers should choose the day on which their merchants' old programs stop reading the file.

## What did not go

`undo.go` and `--undo` stay, for the first format alone, which every chain on version 3 still has. So do its two faults, which are now under the limits. Both can go with version 3.

## Tests

The two known issues now require the fix, in the second format: `TestAHomeThatNeverHadTheEarlierSignersRefuses…` and `TestAHomeThatMissedAFileTakesTheNext…`.
`TestDraftsFromAnOldFileDoNotUndoANewerOne` is pinned to the first format, and the former is its twin.
In `TestANodeWithTheWrongThresholdIsNamed…`, one home installs a draft that the right file was not made from. That file now needs `--replaces`, and nothing else in the test changes.
