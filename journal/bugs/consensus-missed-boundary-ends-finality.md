# One missed boundary ended finality at a low hash rate

Found by an independent, model-run test of the fix for lost work.

**Symptom.** At 55% of the reference rate, one signer was down across an epoch boundary, and nothing was final again.

**Cause.** A boundary with too few commits needed a `majority` above the whole weight.

**Fix.** Later signatures of that epoch's signers settle the boundary. `history-k14-attacker-gains-third-double-spend.md` has the design and its cost.

**Test.** `finality_resumes_once_the_signers_of_a_boundary_with_too_few_commits_have_returned`.
