# A joined retry's entry absorbed the next payment

Found on real processes by an independent, model-run test of the clients.

**Symptom.** After a retry had reported a payment, the next identical one exited with 4, and its `--retry` paid nothing.

**Cause.** A joining retry copies the transaction, and a report removed only its own entry.

**Fix.** A report resolves every entry with that transaction.

**Test.** `report_resolves_the_entries_of_all_joined_retries`, in both SDKs.

**Cost.** A resumed payment reads all entries once.
