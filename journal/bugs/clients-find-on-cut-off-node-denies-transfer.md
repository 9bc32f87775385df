# `find` denied a final transfer on a node that was just cut off

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Exit code 1 in the seconds before the node reported withheld finality.

**Cause.** `find` took the absence of a `withheld_reason` for a current history.

**Fix.** Like `pay`, it waits for a new final block and the delay bound before it denies a transfer.

**Test.** `find_denies_a_payment_only_with_a_current_history_and_nothing_pending`.

**Cost.** A search without a final match takes that much longer, and 20 s on such a node.
