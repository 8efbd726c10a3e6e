# No command could end a hold that an export had carried over

**Found by** a model that tested the operator's tools.

**How it showed.** On the new chain `hold capture` and `hold release` refused the receipt, so the money stayed locked.

**Cause.** The check for a damaged receipt computed the id on the present chain. A hold's terms name no chain.

**Fix.** It uses the receipt's own chain.

**Cost.** A receipt of an unrelated chain is no longer refused, since nothing says which chain an export came from. Its hold shows as closed, with a warning, and to end it costs a fee.

**Test.** `TestAHoldThatAnExportCarriedOverIsEndedByItsOldReceipt`.
