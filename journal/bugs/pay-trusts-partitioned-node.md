# `pay` paid a row again through a node that was just cut off

Found on real processes by an independent run of `check_promises.py --schedule maintenance`.

**Symptom.** `transfer` sent a row on one side of an even partition, and `pay` then sent it on the other. Both settled, in 4 of 8 trials on four nodes.

**Cause.** After the delay bound, `pay` took any new final block as proof that its node was connected. A block that was committed before the
partition can meet the vote bound seconds into it.

**Fix.** It waits until a block above the tip is final, as `find` does. That adds the time from a block to its finality, about 2 s, to a run with unpaid rows.

**Tests.** `blocks_from_before_a_partition_do_not_show_that_a_node_is_connected`.
