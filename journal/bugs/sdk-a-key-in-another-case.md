# The SDK refused a sound network file for the case of one key

**Who found it.** A model that reviewed the fix for doctored network files.

**How it showed.** A signed file with `"Decimals"` alone was valid to a node, and refused by the SDK. A checkpoint's keys were read in any case by Go, and in lower case only by the SDK.

**Cause.** The SDK refused every odd spelling, where only two spellings of one key are ambiguous.

**Fix.** The SDK folds the keys of both files as Go does. Both refuse a key that has two spellings.

**Test.** "a network file and a checkpoint may spell each key in any one way", `TestACheckpointsKeyMayHaveAnyOneSpelling`.

**Cost.** None.
