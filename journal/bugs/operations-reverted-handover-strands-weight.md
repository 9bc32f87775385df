# Going back from a key replacement left weight with the abandoned key

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After the boundary, the abandoned key was a missing signer with the work that it had mined, and `is_handover_pending` turned true again.
- **Cause.** Going back only revoked the handover. The chain takes no handover from a key that is not in the table yet.
- **Fix.** `is_handover_pending` stays true while the unused key has work or weight. Once that key is in the table, the node's heartbeats carry its handover. Block validity is unchanged.
- **Cost.** Going back takes one more epoch, during which that key's weight is absent. Leaders of release `1e56fed8` do not include such a handover.
- **Test.** `going_back_returns_the_weight_that_the_abandoned_key_has_mined`.
