# After a backward step between two wrong clocks, a signer stayed `syncing` for minutes

Found on real nodes by an independent, model-run test of restarts.

**Symptom.** A signer restarted four times with its clock 200 s ahead, then with it 200 s behind. It was `syncing` for 124 s.

**Cause.** A report request below the signer's highest timestamp may be a replay, so only a full token bucket admitted it. Each of the signer's own requests delayed that by 32 s.

**Fix.** Such requests still get one token until the bucket is full again, but it need not be the first. The signer was `syncing` for 4 s in real runs.

**Tests.** `a_node_resumes_at_once_after_a_backward_step_between_two_wrong_clocks` fails without the fix. `replays_take_one_token_until_the_bucket_is_full_again` bounds replays.

**Rejected.** A second bucket would raise a signer's rate. One token every 32 s would let replays keep the bucket from refilling.

**Cost.** None. Replays have the same rate, and take the same one token.

**Remained,** until requests [carried the signers' clock](../delay-monitor.md#the-hold-time). A second restart below the highest timestamp, or a retry of a lost request, waits for the full bucket: `a_node_resumes_at_once_after_two_backward_clock_steps`. A correct clock has a bucket of its own.
Peers that need the signer now [measure its new offset](consensus-restart-with-slow-clock-stalls-quorum.md) at once.
