# `network show` hid two signed settings

**How it showed.** A draft with other decimals, or with a long lifetime for checkpoints, was shown to its signers just as the honest one.

**Cause.** Neither was printed.

**Fix.** Both are.

**Test.** `TestShowSaysAllThatADraftChanges`.

**Cost.** None.

**Tried against it.** Nothing more.
