# A survivor that is restored without `key-state` finalizes a second history (open)

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** A survivor of a confirmed recovery lost its machine, and started from an older backup or empty, without `key-state`. It signed with the returning signers, and reported two spends of the same funds final.
- **Cause.** Only `key-state` holds the key's promise.
- **Not fixed.** The node sees a stalled network whose trusted signers have between 60% and two thirds of the weight. A new machine sees the same while a region is down, and must then resume.
  So every rule that uses only the node's disk and messages gives up one of the two. Requiring reports of over two thirds would close it at that cost.
- **Test.** `a_survivor_without_its_promise_signs_nothing_with_the_returning_signers` is expected to fail.
