# Two releases signed different proposals for one approval

- **Found by** an independent, model-run test of the fixes in consensus. With two of four signers on `1e56fed8`, each release saw 50%.
- **Cause.** Only this release removed the values that are already recorded, to keep a repeated fee from being postponed.
- **Fix.** It removes them only once block version 5 is scheduled. Until then, a repeated fee is still postponed.
- **Test.** None in the repository. The test's script passes.
