# `transfer` reported an earlier attempt's rejection, and then paid

**Found by** an independent, model-run test of the clients.

**Symptom.** After a failover to a lagging node, it exited with 1 while its second attempt was pending.

**Cause.** Rust accepted the outcome of any of the call's attempts.

**Fix.** An own outcome counts only above the last attempt's `checked_height`, and from a [current answer](../current-answers.md).

**Test.** `rejection_of_an_earlier_attempt_does_not_end_a_call`.

- **Cost.** None known.
