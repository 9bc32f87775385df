# A final outcome stated a risk of 0

Found on real nodes by an independent, model-run test of suspected bugs.

- **Cause:** A null `vote_risk` counted as 0.
- **Fix:** It counts as `risk_bound`.
- **Cost:** None.
- **Test:** `vote_risk_is_null_until_established_and_a_caller_can_wait_for_it`.
