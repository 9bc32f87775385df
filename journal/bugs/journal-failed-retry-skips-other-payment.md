# A failed retry of 1000 EUR made a later payment of 100 USD succeed without paying

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The entry of a reported USD payment stayed. The retry of the next, interrupted one returned it as final.

**Cause.** A regression: before its first request, a retry marked every running call with its significant digits. If it then failed, no retry removed that marker.

**Fix.** Every entry's name has its currency and decimal amount, and a retry marks only equal ones.

**Test.** `failed_retry_keeps_only_the_entry_of_an_identical_call`, in both SDKs.

**Cost.** Longer file names, with the prefix that `c5a38ba` reads.
