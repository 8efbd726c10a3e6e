# A list setting that was given twice kept only the last

**How it showed.** Found by the tester of the operator's tools, on real processes. `node init` with the boot flags of two nodes wrote only the second. `--api.trusted-proxies` did the same.

**Cause.** Settings that are lists were declared as plain flags.

**Fix.** They add up. Together they still replace the list in node.toml.

**Test.** `TestAListSettingThatIsGivenTwiceKeepsBoth`.

**Cost.** None.

**Tried against it.** The tester's case again, on real processes.
