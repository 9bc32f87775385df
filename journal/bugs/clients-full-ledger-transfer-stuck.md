# In a full ledger, a transfer stayed unresolved after a guard conflict

Found on real processes by an independent, model-run test of the ledger's promises.

**Symptom.** Concurrent transfers with references shared the fallback lock. Each repetition of a rejected one raised `UnresolvedError`.

**Cause.** The payment continued in a new shared lane, which the full pool refuses for good.

**Fix.** If the pool is full, the account has no guaranteed cell, and the lane is unused, no attempt can settle there. Both SDKs then report the
first transaction's rejection, and remove the journal entry. Signing again in the wallet's lane would pay twice from two copies of a transaction file.

**Test.** `guard_conflict_is_the_outcome_if_a_full_ledger_has_no_lane_for_another_attempt`, in both SDKs.

**Cost.** Up to three requests after a guard conflict. Such an account's concurrent transfers with references still reject each other.
