# Two concurrent calls both had `is_repeated == false`

**Found by** an independent, model-run test of the connectors.

**Symptom.** Two tasks sent one key through one wallet, and each took the payment for its own.

**Cause.** Equal payments of a group share an attempt.

**Fix.** Only the first of them owns it.

**Test.** `concurrent_calls_share_transactions_and_have_their_own_outcomes`.

- **Cost.** None known.
