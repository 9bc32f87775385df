# `find` denied a transfer that was accepted just after its node was cut off

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Exit code 1, although the transfer was final on the other nodes before `find` ended.

**Cause.** Any new final block counted as proof of a connection. A partitioned node still finalizes earlier blocks for one delay bound.

**Fix.** `find` waits for the delay bound, reads the highest `tip_height` of its nodes, and waits for a final block above it.
`pay` keeps the shorter wait, because its guards exclude such a transfer.

**Test.** `find_denies_nothing_on_a_node_that_finalizes_only_blocks_up_to_its_tip`.

**Cost.** A search without a final match takes the delay bound and a whole finality latency.
