# The alerts lacked the two that the guide advises for a signer

**Who found it.** A model that read the documents against `deploy/`.

**How it showed.** A dead standby, or a signer that kept moving, raised no alert.

**Cause.** The rules were never written.

**Fix.** `LarchmontSignerNodeDown` and `LarchmontSignerKeepsMoving`.

**Test.** The last case of `deploy/prometheus/alerts_test.yml`.

**Cost.** None.
