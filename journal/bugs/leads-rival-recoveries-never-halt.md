# Two confirmed recoveries kept finalizing after they met

- **Found by** an independent, model-run test of earlier leads.
- **Symptom.** Both sides of a partition confirmed a recovery. After it ended, all nodes were ready and finalized payments, while their status said that they finalized nothing.
- **Cause.** The engine ignored a rival of a confirmed recovery, and the status showed any recovery that sync had refused.
- **Fix.** By [the table of evidence](../rival-histories.md), the rival is superseded: it halts the node once it gains fresh work, and raises `NilvaraRivalHistory` at once. The status asks the same table.
- **Cost.** The halt takes seconds. If one side halts first, the other goes on alone, with the alert.
- **Test.** `a_rival_recovery_halts_the_node_only_with_fresh_work_and_unless_it_is_abandoned`.
