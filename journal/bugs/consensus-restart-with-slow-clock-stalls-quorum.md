# Finality stopped for 36 s after a needed signer had restarted with a slow clock

Found in one run of real nodes by an independent, model-run test of restarts.

**Cause.** The signer's heartbeats looked late until a round trip showed the offset. A suspended node whose tip is old suspects congestion, and requests one only every 32 s.

**Fix.** It also requests one if its quorum lacks only signers that have had neither a timely heartbeat nor a round trip since their start. Congestion among running signers does not meet that condition.

**Test.** `finality_resumes_within_20_seconds_after_a_needed_signer_has_restarted_with_a_slow_clock` fails without the fix. Its simulated engines finalize 15 s after a restart that follows 3 s of downtime,
and 7 s after one that follows 15 s. In the first case peers ignore the new heartbeats as possible replays until the old ones are `5Δ` old.

**Cost.** Those requests, at the usual growing intervals. The rules that turn a round trip into an offset are unchanged.
