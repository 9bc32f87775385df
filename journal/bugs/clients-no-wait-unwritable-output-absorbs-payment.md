# `--no-wait` exited with 0 and kept its entry

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With standard output on a full disk, the next identical payment resumed the first. Both exited with 0.

**Cause.** The exit code reported a payment that the journal held as unreported.

**Fix.** A command that keeps its entry because the write has failed exits with 3.

**Test.** `payment_whose_outcome_cannot_be_written_stays_in_the_journal`.

**Cost.** Such a command needs a retry even if its payment is final.
