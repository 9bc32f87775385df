# An unchanged file with a future modification time paid its cancelled row

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With a clock five minutes ahead, the repeated `pay` paid the row after `cancel` had exited with 0.

The cause, fix, test and cost are those of `clients-copied-file-pays-cancelled-row.md`.
