# Concurrent `--no-wait` transfers took one sequence number

Found on real processes by an independent, model-run test of the clients.

**Symptom.** 10 of 12 runs through different nodes exited with 0, and never settled.

**Cause.** The lane's lock ended when one node had the transaction, and the next command's node had not received it yet.

**Fix.** A command stores its sequence number. The next one waits until its nodes show it, for at most twice the delay bound
since then.

**Tried.** Resending the earlier transactions to the new node. The independent test showed, in 3 of 3 runs, that this revived
a dropped payment which `find` had denied. It was never released.

**Test.** `transfers_of_one_machine_through_different_nodes_take_distinct_sequence_numbers`.

**Cost.** One more request within 4 s of another transfer, and a wait of up to 4 s if that one was lost.

**Remains.** Through partitioned nodes, or from several machines, one of the two still loses a conflict.
