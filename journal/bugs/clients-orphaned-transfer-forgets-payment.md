# `transfer` forgot a payment whose outcome it could not write

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The calling program was killed and the command lived on. The restarted program's `--retry` paid again.

**Cause.** The failure of the write was ignored.

**Fix.** The entry stays if the write fails. The exit code still reflects the payment.

**Test.** `payment_whose_outcome_cannot_be_written_stays_in_the_journal`.

**Cost.** After a run with a closed standard output, the next identical one exits with 4.

**Remains.** A write into a pipe or file succeeds even if nobody reads it afterwards.
