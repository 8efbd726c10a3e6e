# An empty --validator retired every validator of the home

**How it showed.** `validator exit --validator "$KEY"`, with KEY unset, retired all three validators of a home and exited 0.

**Cause.** The flag is a list, an empty list satisfied the check that it was given, and it stood for all the home's keys. The same slip in `pay --save` made a payment that was not safe to repeat, in `handoff plan --out` installed the draft, and in `status --home` asked another node.

**Fix.** One check before every command: a flag or variable that is given and empty is an error. Node settings are checked apart, and `--memo`, `--after` and `--network` may be empty.

**Test.** `TestAnEmptyFlagIsNotTakenForItsDefault`.

**Cost.** A script can no longer pass an empty value to get a default.

**Tried against it.** The same value through `LARCHMONT_VALIDATOR`, which is in the test. A second reader gave the program `--validator ,`, an empty `LARCHMONT_VALIDATOR`, and empty values of `--home`, `--history`, `--fee-account`, `--threshold`, `--terminal`, `--fee` and `--amount`. Each was refused.
