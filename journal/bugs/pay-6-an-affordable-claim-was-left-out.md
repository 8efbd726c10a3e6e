# A claim was left out where the account could afford it

**Found by.** A model that tested paying once.

**How it showed.** Two machines both paid a reference with `--fee 500`, from an account that held 2,500.

**Cause.** The claim was priced by the payment's fee and not its own. It was also left out if the account could not cover even the payment, so a top-up could fund two.

**Fix.** The claim is signed first, and its own cost counts. If a fresh block shows too little for the payment, nothing is sent, and the command exits with 3 as it would on the node's refusal.

**Test.** `TestAClaimIsLeftOutOnlyIfItWouldTakeWhatThePaymentNeeds`.
