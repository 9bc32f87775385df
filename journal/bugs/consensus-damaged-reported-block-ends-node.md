# A damaged final block ended the node at each start

Found by an independent, model-run test of the fixes of the vote bound.

**Symptom.** A node exited at each start if a damaged segment held its last reported block.

**Cause.** Restoring the vote risk passed on the error of a read that the store can repair.

**Fix.** That read is optional. `holdout-restart-drops-vote-risk.md` has the design and its cost.

**Test.** None in the repository. The run that showed it passes.
