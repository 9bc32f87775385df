# A key that `c5a38ba` has retired signs from an empty directory

- **Found by** an independent, model-run check of the upgrade.
- **Cause.** Only the lost log records the retirement, and the key resumed on the 60% of the signers that the successor had replaced.
- **Fix.** A successor needs retired keys with over a third, as a confirmed recovery does. So [the rule for a lost promise](forks-new-machine-survivor-second-history.md) covers it: such a key has no seal. It still does not know that it has retired, and signs beside two thirds, which need no help from it.
- **Test.** That rule's. On real processes, two of five keys retired under `c5a38ba`, and one started empty beside the other three. It finalized before the rule, and stayed `syncing` with it (one run each).
