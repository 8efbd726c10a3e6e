# The receipt calls answered `past_expiry`

- **Found by** a model that recorded clients under faults.
- **How it showed.** In a stall, a transfer expired. Its receipt then got 409 `past_expiry`, which is not among those calls' codes, and not `no_receipt`.
- **Cause.** They passed on the refusal that is meant for a sender of a dropped transfer.
- **Fix.** They say `no_receipt`, as for any transfer that is not final.
- **Test.** `TestATransferThatWasDroppedBeforeItsExpiryIsFinalHasNoReceiptYet`.
- **Cost.** None.
