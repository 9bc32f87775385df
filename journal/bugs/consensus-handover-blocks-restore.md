# A restored node did not resume after its key handover

Found on real nodes by an independent, model-run test of restarts. `c5a38ba` resumed. Fixed for the restored nodes' own handovers.

**Symptom.** Founders had 39%, 32% and 29%, in a window of two epochs of 128 blocks. The first replaced its key, and was restored later. It needed reports of 61.5% and had 61%,
so finality stopped. `consensus.reference_hash_rate` did not help, because no work was lost.

**Cause.** Rule R2 limited the faulty reporters' weight by `α + d`, where `d` summed the gains of all keys since the genesis. The node's new key had gained 39%, so only `α + δ` remained.

**Fix.** Only a reporter can hide a certificate. The faulty reporters had at most `α` at the genesis, and have gained at most what all reporters have. So for R2, `d` sums only those gains.

**Test.** `a_restored_node_resumes_after_its_own_handover` fails without the fix.

**Cost.** None within `attacker_share`.

## What remains

A reporter's handover still counts as a gain, so `a_restored_node_resumes_after_a_reporters_handover` is expected to fail. Every handover counts for rule F1 and for receipts.
That only raises their thresholds, to those of a network whose miners have changed. These options were rejected on paper:

| Option | Result |
|---|---|
| Match a vanished key with a new one of equal weight | Unsafe. The tables are the same if a founder has left and the attacker has mined that weight |
| Keep the founders' current keys in the chain state | The state drops them after the first window. Keeping them needs a new block version, and cannot recover the handovers of existing networks |
| Record handovers locally | A node with an empty disk or an old backup starts from a snapshot, and skips their blocks |
