# `--retry` repeated an unresolved transfer of the first release

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** After the upgrade it exited with 0, and the payee had twice the amount.

**Cause.** That release saved `transaction-*.json` beside the key, where the journal does not look.

**Fix.** A retry that finds nothing in the journal looks there, exits with 4, and names an identical file.

**Test.** `retry_names_the_transaction_file_of_the_first_release`.

**Cost.** None.

**Remains.** A plain command is a new payment, as in that release, which never removed those files. The SDKs do not know the
key's directory.
