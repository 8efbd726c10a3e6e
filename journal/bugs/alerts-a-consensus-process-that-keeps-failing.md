# `LarchmontConsensusDown` missed a consensus process that kept failing

- **Found by** a model that tested homes, by reading.
- **How it showed.** With that process killed every 2 s, `larchmont_consensus_up` was 1 in six scrapes of fifteen. Only `LarchmontSyncing` would have fired, after five minutes.
- **Cause.** The alert needed a minute of zeros, and each restart reports to the engine.
- **Fix.** It also fires when the metric has changed over six times in 15 minutes.
- **Test.** The last case of `deploy/prometheus/alerts_test.yml`.
- **Cost.** Four restarts by hand in that time can raise it too.
