# On a successor, `--retry` repeated an unresolved transfer of the first release

Found on real processes by an independent, model-run test of successor networks and upgrades.

**Symptom.** It exited with 0, and the recipient had twice the amount.

**Cause.** The old `transaction-*.json` counted only with a signature for the current network.

**Fix.** On a successor, any identical file counts. `--transaction-file` then names the replaced network.

**Test.** `retry_names_the_transaction_file_of_the_first_release`.

**Cost.** None.
