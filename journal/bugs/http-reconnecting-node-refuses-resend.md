# A node whose partition had just healed permanently refused a resend that settled

**Found by** an independent, model-run test of the fix in `http-cut-off-node-refuses-resend.md`, on real nodes.

**Symptom.** A partition of 2 to 3 s healed during the request. In 19 of 20 rounds the node answered `unfunded_fee`, not retryable, for
a payment that another node had accepted.

**Cause.** A partitioned node keeps finalizing its committed blocks for a delay bound, so its last final block still looked recent. The
first block that it finalized after the partition was an old one too.

**Fix.** The node also tracks its commits. After three quarters of a delay bound without one, it answers `syncing` in place of such a
refusal, until commits have continued for two delay bounds.

**Tests.** `a_commit_gap_lasts_until_two_delay_bounds_after_the_next_commit`, `a_refusal_must_hold_after_a_further_final_block`.

**Cost.** On `fast`, these refusals need retries for 4 s after each 1.5 s without a commit.

**What remains.** The rule is off if the block interval exceeds 500 ms or a quarter of the delay bound. It does not detect a node whose
commits arrive regularly but late.
