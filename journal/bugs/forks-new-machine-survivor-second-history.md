# A survivor that is restored without `key-state` finalizes a second history

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** A survivor of a confirmed recovery lost its machine, signed with the returning signers, and reported two spends of the same funds final.
- **Cause.** Only `key-state` holds the key's promise, and a missing or restored one looked like that of a key without a recovery.
- **Fix.** A seal file, bound to its inode and to the promise's hash, shows that the promise is complete. Without it, the node resumes only on trusted reports of two thirds. Approvers have over a third and give none. If faulty approvers make up the difference, the reporters are a quorum without this key.
- **Cost.** If new machines and absent signers together have between a third and 40% of the weight, it takes a recovery. So does moving the largest of three signers. An empty data directory beside a sealed `key-state` still needs 60%. Earlier releases write no seal.
- **Tests.** `a_survivor_without_its_promise_signs_nothing_with_the_returning_signers`, `a_missing_or_restored_promise_is_incomplete_until_the_engine_completes_it`, and the model check, whose survivor now returns with and without its promise.
