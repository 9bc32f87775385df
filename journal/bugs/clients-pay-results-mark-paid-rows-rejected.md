# The results file marked paid rows as `rejected`

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A run that lost conflicts to another run and then timed out wrote `rejected` for 20 final rows.

**Cause.** The transaction's status was copied to its rows, and the error returned before the history was read.

**Fix.** The row of a conflict is `pending` until the history explains it.

**Test.** `row_whose_conflict_is_unexplained_at_the_timeout_stays_pending`.

**Cost.** None.
