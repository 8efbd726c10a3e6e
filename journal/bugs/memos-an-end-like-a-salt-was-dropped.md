# A memo that ended like a salt lost its end

**How it showed.** Found by a model that tested payments on real nodes. A payment with no reference and the memo `ORDER ~ABCDEFGH2345` was in the statement as `ORDER`. Beside a reference it was whole.

**Cause.** Only orders with a reference were salted, and readers drop any ending of that form.

**Fix.** Both libraries salt such a memo too. Another wallet's, or one with no room, is still shown short; the API has it whole.

**Tests.** `TestAMemoThatEndsLikeASaltIsShownWholeWithNoReferenceToo`, and its twin in the SDK.
