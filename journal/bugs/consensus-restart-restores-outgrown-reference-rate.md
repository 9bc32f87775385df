# A restart restored a configured reference rate that the network had outgrown

A lead of an independent, model-run test, confirmed on simulated engines.

- **Symptom:** The reference fell from over 450 to 128 votes/s at a restart, which understated both bounds.
- **Cause:** The node's own measurement existed only in memory.
- **Fix:** The signing state holds the setting and the rate that replaced it, which falls by 1/64 per window.
- **Test:** `a_configured_reference_rate_stays_outgrown_after_a_restart_until_its_value_changes`.
- **Cost:** After a second fall of the hash rate, the operator must change the value, not only restart.
