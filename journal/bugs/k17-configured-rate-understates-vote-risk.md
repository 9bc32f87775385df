# Too low a `consensus.reference_hash_rate` understated `vote_risk`

The project's own documents listed this as a limit. An independent, model-run review proposed the fix.

**Symptom.** With the setting at a quarter of the genesis rate, a history with that quarter got a `vote_risk` below 1e-9. An attacker within the
assumed share can mine such a history, so `max_risk` did not protect the clients of a cut-off node.

**Cause.** One rate decided both what the node waits for and what it states. The setting also overwrote the stored rate, so the error outlasted it.

**Fix.** The node stores a second rate that no setting lowers, and `vote_risk` assumes the higher of the two. The second rate falls by 1/64 per window
while final blocks meet the bound at the first. Waiting uses the first rate, as before. [`signer_risk`](k17-configured-rate-understates-signer-risk.md) followed later.

**Tests.** `a_configured_reference_rate_lowers_no_vote_risk_even_after_its_removal` failed before the fix.
`vote_risk_returns_under_a_configured_reference_rate_once_the_earlier_rate_has_decayed` covers the recovery.

**Cost.** Where the operator is right, and the other miners have under 41% of the earlier rate, `vote_risk` is null and a `max_risk` below 1 times out.
At 25% that lasts at least 32 windows (computed). Clients with default settings do not wait for it. The signing state has format 5; no release wrote format 4.

## What remains

The setting still decides `final`, and `risk` is `risk_bound` while `vote_risk` is null. A secret history that lasts for those windows
lowers the second rate as a public one does.
