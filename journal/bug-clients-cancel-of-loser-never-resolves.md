# `cancel` of a transaction that had lost its slot never resolved after a restart

Found on real processes by an independent, model-run test of the ledger.

**Symptom.** It exited with 3 on every repetition, where it had exited with 0 before the node's restart.

**Cause.** A regression: a node reports a conflict only for an id that it has seen, or that the client vouches for.

**Fix.** `cancel` vouches for the id if the lane has at most 4,096 transactions. The node has then compared it with all of them,
and on a successor the id's network is established first.

**Test.** `cancelling_a_loser_that_the_node_has_never_seen_reports_its_conflict`, in both SDKs.

**Cost.** None.

**Remains.** In a longer lane the result is unknown, as before. On a pruned node the comparison omits the pruned blocks.
