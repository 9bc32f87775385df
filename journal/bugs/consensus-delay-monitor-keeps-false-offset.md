# After a one-way delay had fallen from 5.7 s to 4.7 s, nodes measured 1.9 s

- **Found by** an independent, model-run test of consensus, on real nodes, which then finalized.
- **Cause.** The slow round trip left half of the delay as a clock offset that counted as certain.
- **Fix.** A round trip above `2Δ` keeps the last verified offset. Without one, it raises the offset only as far as it proves. That also keeps a slow request from making a signer late whose clock is slightly ahead.
- **Cost.** A signer whose clock is far behind, and which has had only slow round trips, stays late until a fast one. The node asks once the delay has fallen by `Δ/2`, or after 32 s.
- **Tests.** `a_slow_round_trip_yields_no_offset_that_hides_a_later_delay`, which fails without the fix, and `a_slow_request_makes_no_later_heartbeat_late`.
