# A node that returns by a snapshot can stay `syncing` at 80% of the hash rate (open)

Found on real nodes by an independent, model-run test of the operator's tools.

**Symptom.** One of five equal founders was down for 450 of a window's 576 heights, and returned by a snapshot while another was down. It stayed `syncing` for about three epochs
while the others finalized, and logged no cause. With the other founder running, or without pruning, it was ready within 10 s.

**Cause** (by reading). The node cannot exclude a rival of the boundaries that it skipped, so rule F1 needs `majority`. The work lost in its own absence raises that above the 77% that sign.

No fix was tried, and there is no test.
