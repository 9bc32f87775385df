# `pay` reported rows as `rejected` that a concurrent run had paid

Suspected by an independent, model-run test of the clients, and then reproduced on two real nodes.

**Symptom.** A run's 20 rows were rejected for their funds, and the process was paused. The funds returned, and a run of a copy of the file paid all rows.
The first run then wrote `rejected` for each, and exited with 1.

**Cause.** A run took the rejection of its own transaction as the row's outcome. It read the history again only after a conflict.

**Fix.** A run with rejected rows collects the proof that `find` needs for "none": the delay bound, a final block above every tip, the outcomes of the
sender's pending transactions, and the history up to there. It repeats that while rejected rows settle. After any error, they are `pending`.

That alone was too little for 32 concurrent runs of overlapping files whose references are not ASCII. On real nodes, 20 rows read `rejected` after 16 guard
conflicts, and other runs paid 6 of them 54 to 98 blocks later. Such a row now stays `pending`, with exit code 3.

**Test.** `row_is_not_rejected_while_a_copy_of_its_file_pays_it`, `row_that_reaches_the_limit_of_guard_conflicts_stays_pending`.

**Cost.** Such a run ends a delay bound and a round of finality later, and exits with 3 if finality stalls or a transaction stays pending until `--timeout`.
A run that sends the row only afterwards still pays it, as documented.
