# A restart with a corrected clock raised the alarm for a duplicated key

Found on real nodes by an independent, model-run test of recorded histories.

- **Cause:** A relayed heartbeat of the previous process counted as a duplicate if its timestamp was above this process's start.
- **Fix:** The alarm needs proof that uses no clock: the heartbeat repeats a nonce of this process, or reports a height that had no certificate at its start.
- **Test:** `a_late_heartbeat_from_before_a_clock_correction_is_no_duplicate`.
- **Cost:** During a stall, only the process that started later raises the alarm.
