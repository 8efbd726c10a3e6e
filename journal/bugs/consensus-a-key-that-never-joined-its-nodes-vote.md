# A key that was moved in a stall never joined its node's vote

**Who found it.** A model that was restoring tests, by the promises' scenario `halves`.

**How it showed.** P59 broke. Keys with 30% of the stake were moved in a stall, to a node that had keys of its own. With 80% online, nothing was final for 98 s, until the rest returned.

**Cause.** During their probation the node repeated its notarize for the stalled round without them. Afterwards it signed that vote with all its keys.
But the router found the statement among those that it was already sending, and went on sending the old share.

**Fix.** A vote that is cast again replaces its share. Aggregators already counted a share that a key has joined.

**Test.** `TestAVoteThatIsCastAgainGoesOutWithTheKeysThatHaveJoinedIt`. With the fix, `halves` held with seeds 1 and 2.

**Cost.** None.
