# Receipts of a healthy network verified at a risk of 1

Computed as a cost of the [fix for stalls](consensus-receipt-ignores-lost-work.md).

**Symptom.** [800 nodes in four regions](../800-nodes.md) take 0.8 s per height. Verifiers counted 69% of that network's work as lost, so a certificate needed 58% of the weight plus all that had moved
from the founders. From 8% on two thirds were too few, and from 42% on all signers were, for weeks (computed).

**Cause.** The reference height rate started at `1/T`, which only a network without delay reaches.

**Fix.** It starts at the median of the epochs so far, and at least at `1/(T + Δ/2)`. Epochs of earlier block versions do not set it.

**Test.** The cases with 31% of the target height rate in `a_receipt_is_refused_unless_the_certificates_cover_the_lost_work`, in both SDKs.

**Cost.** This undoes a part of that fix. A receipt misses stalls that every epoch since the first has had, up to `Δ/2` per height. That case of the test is now
`stalls_since_the_first_epoch_count_as_lost_work`, which was expected to fail. Its proofs equal those of the healthy network, so no verifier can get both right. The healthy network is plain use,
while the other needs an attacker that delays messages from the genesis on, and `/v1/consensus` shows it. Heights that become slower than the network's own best median still count as stalls.

An independent, model-run test met this on real `c5a38ba` nodes with heights of 0.32 s and a genesis from a week before their start: 3 and 5 of 20 receipts verified at 1. None did after the fix (one run).
That week still counts as a stall of the first epoch, which adds about 3 points to `f` for one window.

[Chain states in the receipt](receipt-misses-outage-within-epoch.md#receipts) have since replaced the height rates, and that test passes.
