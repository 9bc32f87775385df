# Too low a `consensus.reference_hash_rate` understated `signer_risk`

The project's own documents listed this as a limit.

**Symptom.** Four of five founders mined 40% of the genesis rate for a window, with that rate configured. One of them stopped. The other three finalized
at a `signer_risk` of 8e-31, although their certificates exclude no rival if the missing miners are only cut off (real nodes, one run).

**Cause.** One pair of thresholds decided both finality and the figure. The setting also replaced the recorded rates, so the error outlasted it.

**Fix.** The node computes the thresholds twice, the second time with the rate of `vote_risk`, which no setting lowers. A certificate that meets only the first
makes its blocks final at a `signer_risk` of 1, as the same run now shows. Blocks from sync are stored before they are final, so the node also stores the first such height with its
signing state (format 6), and states 1 from there on. A later certificate that meets the second thresholds removes that height.

Rejected: a figure of 1 whenever the attacker may hold a third. A certificate of enough signers upholds the table's figure even then.

**Tests.** `a_configured_reference_rate_lowers_no_signer_risk_of_a_block_that_only_it_makes_final` and
`a_configured_reference_rate_lowers_no_signer_risk_at_a_joiner_or_after_its_removal` fail if the setting decides both thresholds.
`signer_risk_is_1_from_the_first_unbounded_height` covers the answers.

**Cost.** Where the operator is right, and finality needs the setting, a `max_risk` below 1 fails until the earlier rate has decayed: about 28 windows after a fall to 42% (computed).
Clients with default settings are unaffected. Nodes relay the commits for the higher threshold, and a boundary can wait `Δ` for them.

## What remains

- The setting still decides `final` and rule R2. A restored signer that resumes on too few reports can contradict its forgotten signatures, which no figure shows.
