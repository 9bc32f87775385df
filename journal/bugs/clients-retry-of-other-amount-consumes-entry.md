# A retry of another amount removed a crashed call's entry

Suspected by an independent, model-run test of the clients, and confirmed by reading the code.

**Symptom.** The crashed call's own retry could then join an identical running call.

**Cause.** An unsigned entry had no amount.

**Fix.** Its name has the amount. Only a command with the same arguments takes over an entry from before the first request.

**Test.** `retry_of_another_amount_keeps_the_entry_of_an_interrupted_call`, in both SDKs.

**Cost.** Longer file names, which `c5a38ba` still reads.
