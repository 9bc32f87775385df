# A running keyed call paid after `cancel` had exited with 0

Found on real processes by an independent, model-run test of the clients.

**Symptom.** The first attempt was lost with its node. A repetition waited behind the pending cancellation, and then signed the next slot.

**Cause.** A cancellation counted only in a slot that the call itself had used.

**Fix.** A keyed call that has signed nothing fails if any cancellation in its lane becomes final while it runs, and a current node shows no payment of its key.

**Test.** `keyed_call_that_waits_behind_a_cancellation_signs_nothing`, in both SDKs.

**Cost.** A cancellation does not name its key, so it also stops one in 1,024 of the sender's other keyed calls that begin while it is pending (computed).
