# Finality resumed under a delay of 2.2 s

Found on real nodes by an independent, model-run test of recorded histories.

- **Cause:** Round trips of up to `2.5Δ` counted as timely.
- **Fix:** The limit is `2Δ`. The late reaction and a single slow uplink remain.
- **Cost:** A wrong clock beside a delay near `Δ` can need further report requests.
- **Test:** `only_a_round_trip_within_two_delay_bounds_makes_a_late_heartbeat_timely`.
