# Small signers stayed syncing after repeated restarts

A lead of an independent, model-run test: signers below 1/1,000 of the weight were `syncing` for 19 to over 30 s.

**Cause** (computed, not confirmed on real nodes). A signer with 1/10,000 had two report requests, and then one per 320 s. A key without weight has 256, and one per 2 s.

**Fix.** Beyond its own budget, such a signer pays like a key without weight: from its link's budget, or with a vote. An attacker gains nothing over a new key.

**Test.** `a_small_signer_with_an_exhausted_budget_pays_like_a_key_without_weight`. No format changes. It takes effect once the relays and signers have upgraded.

**Cost.** Not measured.
