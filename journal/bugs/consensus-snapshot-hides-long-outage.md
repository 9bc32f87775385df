# A snapshot from a long outage hid the lost work of a grown network

Listed as a known issue by the fix for lost work.

**Symptom.** Eight real nodes of `c5a38ba` ran at three times the genesis rate, and then at 61% of that for over a window. Two nodes with 25% of the former rate
had 41% of the weight. A node that was upgraded to `c4b2ff4` showed a `signer_risk` of 7.9e-31, and finalized with three nodes down.

**Cause.** A node knew only the genesis rate and its snapshot's window. So did one that joined, or that had missed the growth.

**Fix.** The engine replays the reference rate over the skipped epochs, from the `vote_work` in their stored epoch proofs. In the same run, a node with the fix
showed 1, reported `insufficient_signers`, and finalized again once the three had returned.

**Test.** `a_snapshot_from_a_long_outage_does_not_hide_the_lost_work_of_a_grown_network`.

**Cost.** The first start reads the epoch proofs of up to 256 windows. After a lasting fall, a joining node needs `consensus.reference_hash_rate` like the running ones,
and its reference can be 10% above theirs.

**What remains.** `vote_work` follows the hash rate only within 10%. Stalls have [their own fix](consensus-snapshot-hides-stalls.md).
