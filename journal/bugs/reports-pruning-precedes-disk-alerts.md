# A node deleted final history by default

Found by an independent, model-run test of the monitoring.

**Symptom.** On a 4 TB disk, final payments became `unknown` before any disk alert.

**Cause.** `min_free_bytes` defaulted to 2% of the disk.

**Fix.** It defaults to 0. The node stops below 4 MiB of free space, after both alerts, and restarts itself at 32 MiB.

**Cost.** Finality stops if a third of the weight ignores the alerts.

**Test.** `a_full_disk_is_an_error_and_keeps_the_history_by_default`.

`tests/scenarios/test_filling_disk.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.
