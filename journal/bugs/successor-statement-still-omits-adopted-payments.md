# Two kinds of statement still omitted adopted payments

Found by an independent, model-run test of successor networks.

**Symptom.** `statement --to-date` for the day of the loss succeeded with 93 of 138 payments. So did any statement after the loss of `key-state`.

**Cause.** The command lowered `to_height` to the final height, which looked like `--to-height`. Only `key-state` had the adopted heights.

**Fix.** An open statement fails unless `--to-height` names its end. `create` also writes the heights to `log/`, and the node merges both files.

**Tests.** `a_statement_by_date_that_would_omit_adopted_blocks_is_refused`, `the_adopted_heights_survive_the_loss_of_key_state_or_of_the_log`.

**Cost.** One more file.
