# The retry of an interrupted call reported another call's payment

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A command got SIGTERM before it signed. Its retry joined an identical one, and both exited with 0.

**Cause.** Only a crash left an unsigned entry.

**Fix.** An unsigned entry stays unless a plain call has told its caller that nothing was paid.

**Test.** `confirmed_calls_match_payments_one_to_one`, in both SDKs.

**Cost.** An empty file for each interrupted call that no retry completes.
