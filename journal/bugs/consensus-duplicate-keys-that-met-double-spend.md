# Duplicate keys that had detected each other kept signing

Found on real nodes by an independent, model-run test of earlier fixes.

**Symptom.** Three of four keys got a copy while their originals were paused. All six raised the alarm and kept signing. Once they were separated, a double spend was final.

**Cause.** Only the answer to a report request stopped a process, and a resumed one has no open request.

**Fix.** A process also stops once a proven duplicate says that it signs. A stopped one says that it does not, so the other continues. In the reproduction the originals stop,
and one transfer is final. Without the pause, the copies stop (one run each).

**Test.** `a_paused_node_and_the_copy_that_replaced_it_do_not_both_keep_signing`.

**Cost.** If their heartbeats cross, both stop until a restart.
