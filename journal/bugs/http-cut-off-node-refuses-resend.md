# A node that was just cut off permanently refused a resend that settled

**Found by** an independent, model-run test of the core. It remained after `ledger-partitioned-node-refuses-final-transaction.md`.

**Symptom.** A node was cut off while an account's funding was in flight. Another node finalized the funding and accepted the account's
payment. The first answered the same bytes with `unfunded_fee`, not retryable, in 3 of 5 rounds on real processes. After the fix, in 0 of 5.

**Cause.** A final block of the last 2 s counted as proof that the node was current.

**Fix.** The node waits up to 500 ms for a further final block, and admits the transaction again. Without such a block it answers `syncing`.

**Test.** `a_refusal_must_hold_after_a_further_final_block`.

**Cost.** A request with such a refusal takes up to 500 ms longer. While blocks are slower than that, the refusal needs retries.

**What remains.** A network whose block interval exceeds 500 ms keeps the earlier rule, because the SDKs abandon a request after 1 s. On any
network, a refused transaction can settle once it is funded. It is therefore retryable: see `http-state-refusal-reads-as-permanent.md`.
