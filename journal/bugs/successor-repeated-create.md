# A repeated `successor create` accepts other inputs

Found on real processes by an independent, model-run test of 81bc893, which allowed the repetition.

**Symptom.** Without a lagging node's report, it exits with 0 and writes 7 of 123 rows of `outcomes.csv`. With the wrong configuration it exits with 0 and writes no `node.toml`.
With `--allow-lost-finality` it writes a second successor.

**Cause.** `create` inferred the operator's intent from the last block's hash. A wrong `--config` has exactly the inputs of a repetition, and
`--allow-lost-finality` also meant "abandon the successor".

**Fix.** `create` refuses every key that has run on a successor, unless an option states the intent. `--existing-genesis` completes the old node, if the reports
lead to that network's name and include each of its founders. `--abandon-successor` creates another network.

Comparing network ids was rejected, because they differ between releases. Refusing every second successor of one last block was rejected too: an operator who has
started before a late report arrived could then not join the others.

**Tests.** `test_repeated_create_needs_the_existing_genesis_and_the_same_reports` and `a_repetition_needs_the_last_block_and_every_founder_of_the_existing_successor`.

**Cost.** Two options. The genesis does not show a reporter without weight, so the omission of its report is not detected.

**What `--existing-genesis` accepts.** It first skipped the check for finality risks, which a review found. It now needs `--allow-lost-finality` like any `create`.
It does accept a key without a recorded start on the successor. That key may run a plain `create`, which makes the same changes to the old node, and
writes a network as well. A refusal would send an operator whose `key-state` lacks the record to that command, and so to a second successor. The process test covers both cases.
