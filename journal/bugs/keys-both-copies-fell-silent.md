# Both copies of a key fell silent

- **Found by** a model that tested the fixes of keys.
- **How it showed.** A key was imported on one node. Some 2 to 4 s later another started with it, from a backup of `keys/`. Both gave it up, in 3 of 3 runs.
- **Cause.** [Probation](keys-three-copies-of-a-key.md) brought this in. The importer claimed first, so it was the older run, and its answer stopped the other. But it also heard the other's vote, which stopped it.
- **Fix.** Where all the keys that a node shares with a rival are on probation, it ranks after every run whose keys are not, both in its answers and in judging the rival's. Votes and host records then pick the same copy. The record's format is unchanged.
- **Test.** `TestAKeyOnProbationOustsNoCopyThatVotes`.
- **Cost.** A copy that is put in place by hand takes the key from an importer that is still on probation.
