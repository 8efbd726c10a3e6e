# pay.py and Pay.java said `finalized` for a payment that they had not made

**Found by** a model that tested the connectors (connectors-9), and one that checked what the code relies on.

**How it showed.** A run with a corrected amount or payee sent the first run's transfer, and exited with 0. A mistyped address, a wrong key or a rejection spoilt the invoice for good. pay.py took verdicts from whatever `http_proxy` named.

**Cause.** Neither compared what was saved with its arguments, or checked those before saving.

**Fix.** Both do. A proved rejection leaves a `.rejected` file, and the next run signs anew. Any failure of the proxy exits with 3, and neither uses an HTTP proxy.

**Test.** `TestAMerchantThroughTheHandoff`, in `payByExample`.
