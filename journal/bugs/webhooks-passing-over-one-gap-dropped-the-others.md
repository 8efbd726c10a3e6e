# Passing over one account's pruned gap dropped another's payments

**Who found it.** A model that tested the fixes.

**How it showed.** Two accounts were listed again, one from beyond the nodes' history. The refusal named that one. After its advice, a payment to the other never came.

**Cause.** The run stopped at the oldest gap, and the advice passes over all gaps that are left.

**Fix.** Gaps are filled newest first, so only those that no node can fill are left. The refusal counts their accounts.

**Test.** `TestPassingOverAPrunedGapCostsNoOtherAccountItsEvents`.

**Cost.** The refusal comes only once the other accounts have caught up.
