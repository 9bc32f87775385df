# Joiners with untrusted disks stopped finality for good at their first boundary

Found on real nodes by an independent, model-run test of the engine, with a window of one epoch.

- **Cause:** Only a prepare made a disk trusted, and a node without weight makes none. At the boundary the joiners had to resume again, with reports of 60% of a table of which they held half.
- **Fix:** A signer that resumed below the boundary is trusted when it enters the next epoch. Nobody had committed that boundary at its start, so its key has signed nothing beyond it.
- **Tests:** `joiners_with_untrusted_disks_sign_in_their_first_epoch`. The model check runs the changed rule.
- **Cost:** None.
