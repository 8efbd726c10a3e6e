# A liar could have a refund raised again every minute

**How it showed.** The only node sat on a refund, suggested 100 times the least fee, and answered each raise with `unfunded` while it passed it on. One call paid four raises in five minutes, and `refund` runs for an hour.

**Cause.** A refusal ends `Settle` early, and is no verdict. Both libraries then signed a new raise, which their own advice to payers forbids.

**Fix.** The same raise is sent again until its outcome is proved. Another is signed only after a proved expiry.

**Test.** `TestALiarCannotHaveOneRaiseAfterAnotherSigned`, and its twin in the SDK. Both failed before the fix.

**Cost.** None.

**Tried against it.** The floods of the first fix, in both libraries. Each new call may still send one raise of its own.
