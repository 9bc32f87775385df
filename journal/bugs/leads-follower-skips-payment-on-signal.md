# A signal made the Python follower skip a payment

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** After an exception from a signal handler, the same follower delivered the following payment.

**Cause.** The stream was one message ahead of the cursor.

**Fix.** Any exception discards the stream and restores the cursor.

**Test.** `test_exception_after_a_read_skips_no_payment`.

**Cost.** None.

**Remains.** After an exception in the caller's own code, the caller must open a follower at its stored cursor.
