# On a successor, `pay` paid a cancelled row of an unchanged file

Found on real processes by an independent, model-run test of successor networks and upgrades.

**Symptom.** The rerun with `--predecessor-history` exited with 0.

**Cause.** The history file had no lanes or times of cancellations.

**Fix.** Version 2 has them.

**Test.** `cancelled_row_stays_unpaid_until_its_file_is_saved_again`.

**Cost.** None.

**Remains.** A history file of version 1 holds no row back.
