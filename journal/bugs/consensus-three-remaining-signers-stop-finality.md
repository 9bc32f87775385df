# A network of three miners stopped finalizing

Found by an independent, model-run test of the fix for lost work.

**Symptom.** Finality stopped after four founders had become three.

**Cause.** Nothing was final while one key had a third of the reference rate, as one of three always has.

**Fix.** Such a key only raises the thresholds. `history-k14-attacker-gains-third-double-spend.md` has the design and its cost.

**Test.** `a_key_with_a_third_of_the_hash_rate_counts_as_the_attackers`.
