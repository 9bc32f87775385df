# A joining node waited for a signer that had left

Listed as a known issue by the fix for lost work.

**Symptom.** Below 65% of the reference rate, a joiner stayed `syncing` while the running nodes finalized.

**Cause.** It counted every skipped boundary as ambiguous, and so needed 99% of every earlier table.

**Fix.** It applies rule F1 to the certificates in its epoch proofs. For `f` it counts all work as lost, since a first version that trusted `vote_work` [was unsafe](receipt-misses-outage-within-epoch.md).

**Test.** `a_joiner_far_below_the_reference_rate_needs_no_signer_that_has_left`. `an_attacker_that_gained_a_third_in_an_outage_finalizes_neither_side_of_a_partition` covers the boundaries that must stay ambiguous.

On real nodes at 57% of the genesis rate, a joiner stayed `syncing` for 45 s before the fix, and finalized with its first version (one run each).

**Cost.** A start from a snapshot in a later epoch than the final block reads the epoch proofs of up to 512 windows.

**What remains.** Once much weight has left the founders, that `f` is too high for boundaries that lack a signer, and the joiner still needs `consensus.reference_hash_rate`. So it does for such
boundaries of `9b2e6f3`. The proofs [cannot tell those heights from stalls](consensus-receipt-ignores-lost-work.md#stalls-that-last-for-weeks).
