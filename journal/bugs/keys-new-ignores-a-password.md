# `keys new --password-file` wrote the key in the clear

**Who found it.** A model that followed up the leads of other testers.

**How it showed.** Exit 0, and the seed in hex.

**Cause.** The password was ignored without `--encrypt`.

**Fix.** That is refused. To lock the key unasked would give a script a file that the libraries cannot read.

**Test.** `TestAKeyThatIsGivenAPasswordIsNeverSavedInTheClear`.

**Cost.** A script that gave the flag in vain must add `--encrypt`, or drop it.
