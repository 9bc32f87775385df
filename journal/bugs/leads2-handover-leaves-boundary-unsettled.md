# A key handover at a boundary with too few commits stops finality

- **Found by** an independent, model-run test of the leads. All signers ran, and no node finalized for three epochs.
- **Cause.** Rule F1 looked the later signers up in that boundary's table, which has only the previous key. The status also judged the threshold without any signer, and so blamed the hash rate.
- **Fix.** A new key counts for the key that has handed over to it. An honest node has one signing state for both, and a faulty key could have signed itself. Capping `majority` at 99% was rejected: the attacker can have all weight on a history of its own.
- **Open.** Epoch proofs lack the handovers. So a node that starts from a snapshot above that boundary, before its final block has passed it, still needs `majority`. Storing them takes a new format of the signing state.
- **Tests.** `a_signer_that_has_replaced_its_key_still_settles_a_boundary_with_too_few_commits`, and the expected failure after it.
