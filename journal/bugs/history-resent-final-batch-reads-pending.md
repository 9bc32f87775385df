# A resend made a final batch pending again

- **Found by** an independent, model-run test of clients' histories. Its proof was a 404 meanwhile.
- **Cause.** Admission read outcomes up to the final height, but instructions at the tip. A skipped payment whose hold a tentative block had resolved was thus neither open nor decided.
- **Fix.** Admission reads instructions at the same height as outcomes.
- **Cost.** None. Block validity is unchanged.
- **Test.** `a_resent_batch_stays_final_while_a_tentative_block_resolves_the_hold_of_a_skipped_payment`.
