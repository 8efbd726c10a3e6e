# A look-up hid another node's `would_decline`

**How it showed.** The first node called a transfer `included`, and the second said that its block had declined it. The look-up gave a plain `included`.

**Cause.** Of answers that are not final, the first stood.

**Fix.** In both libraries, an answer with `would_decline` replaces one without.

**Test.** `TestALookUpTellsOfADeclineWhicheverNodeSaysSo`, and its twin in the SDK. Two nodes that agree are the control.

**Cost.** One liar can make a good payment look declined until it is final. That is no verdict, and only delays a shop.

**Tried against it.** Only the tests. A payer's wait for `included` still ends on one node's word.
