# The mempool alert stayed silent while clients got HTTP 429

**Found by** an independent, model-run test of the operator's tools: 140 s of refusals at a `nilvara_mempool_usage_ratio` of 0.50.

**Cause.** The alert needed 0.8, but busy senders are refused from 0.5. They are also refused with a nearly empty mempool, if two
blocks are waiting or the verifier or the link is full, and no metric showed that.

**Fix.** The threshold is 0.4. The gauge `nilvara_congested` is the condition under which the API refuses, and the alert also fires on it.

**Test.** `deploy/alerts.test.yml`, which `promtool` runs.

**Cost.** Operators must install `deploy/alerts.yml` again.
