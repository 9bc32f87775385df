# A node that joined at a low hash rate never finalized

Found by an independent, model-run test of the fix for lost work.

**Symptom.** At 55% of the genesis rate, a node that joined from a snapshot stayed `syncing`.

**Cause.** It had seen no boundary, so it needed a `majority` above the whole weight.

**Fix.** It settles the boundaries of its stored epoch proofs by later signatures. `history-k14-attacker-gains-third-double-spend.md` has the design and its cost.

**Test.** `finality_resumes_once_the_signers_of_a_boundary_with_too_few_commits_have_returned`.
