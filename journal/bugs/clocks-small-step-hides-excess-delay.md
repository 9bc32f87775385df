# A clock step of 0.1 s absorbed a simultaneous change of the delay

- **Found by** an independent, model-run test of [the fix](consensus-corrected-clock-moves-ledger-time.md) that caused it, on real nodes. With a rise to 3 s, a node kept finalizing. With a fall, honest links of 1.6 s later stayed suspended (`clocks-small-step-suspends-timely-links`).
- **Cause.** A heartbeat said only that the clock had stepped, and peers took the whole change of its age for the step.
- **Fix.** `instance` is a random value plus the sum of the steps in milliseconds, so its difference is the step, without a change of the wire format. The engine ignores differences below `Δ/32`, so that none goes unannounced.
- **Cost.** One restart in about 7,000 (computed) yields an instance that looks like an earlier one of the same run. Peers then ignore that signer's heartbeats for up to 10 s.
- **Test.** `a_clock_step_is_not_confused_with_a_simultaneous_change_of_the_delay`, which fails without the fix.
