# The alert for a full mempool did not fire when transfers had memos

**Who found it.** A model that tested a node's home.

**How it showed.** 2,000 of 3,000 transfers were `busy`, and the metrics said 1,000 of 2,000.

**Cause.** The alert set a count of transfers against a limit that also counts memos, bundles and memory.

**Fix.** The metric `larchmont_pool_full_ratio` follows the rule by which the mempool refuses, and the alert uses it.

**Test.** `TestTheMempoolsMetricCountsAMemoAsItsLimitDoes`, and a case in the alerts' own tests.

**Cost.** Operators must load the new rules.
