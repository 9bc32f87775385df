# A repeated approval postponed an announced fee

- **Found by** an independent, model-run test of the leads. The command printed `recorded`, and the fee started an epoch later.
- **Cause.** Each command took the next sequence number, so the chain recorded the change again.
- **Fix.** The command approves nothing if the committed block has the values, also before that block is final. A recorded `reference_hash_rate` that the node has not accepted is approved under the used number, which is never signed.
- **Cost.** The JSON of a change that was recorded before has no weights. A proposal with both a fee and a rate counts as new once the chain's rate has moved.
- **Test.** `test_approval_is_refused_without_a_quorum_and_not_repeated_once_recorded`.
