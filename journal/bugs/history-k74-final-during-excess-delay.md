# Finality resumed under a delay of 2.2 s

Found on real nodes by an independent, model-run test of recorded histories.

- **Cause:** Round trips of up to `2.5Δ` counted as timely. Any timely round trip also capped the delay at `3Δ/4` and stored the rest as a clock offset, which hid a later rise.
- **Fix:** The limit is `2Δ`, and the cap is at least half of the round trip.
- **Test:** `only_a_round_trip_within_two_delay_bounds_makes_a_late_heartbeat_timely`.
- **Cost (computed):** A signer holds a nonce for up to `Δ/2`, and the limit has no allowance for that. With correct clocks it has no effect, since a round trip only ever
  lowers a delay. If a third of the weight has wrong clocks and the delay is above `3Δ/4`, a request can fail, and the node repeats it after up to 32 s.
- **Remains:** A link that is slow in one direction only looks like a clock offset, and no exchange of messages can tell the two apart. A delay is also noticed
  only once a message is late or overdue. A block needs six deliveries in a row to be committed, so a transfer sent during the delay is not final by then. Neither stated risk depends on the monitor.
