# A repeated `successor create` accepts other inputs

Found on real processes by an independent, model-run test of 81bc893, which allowed the repetition. Open, without a test or an attempt.

**Symptom.** Without a lagging node's report, it exits with 0 and writes 7 of 123 rows of `outcomes.csv`. With the wrong configuration it exits with 0 and writes no `node.toml`.
With `--allow-lost-finality` it writes a second successor.

**Cause.** `is_repetition` compares only the last block's hash, and `create_successor` skips it with that flag.
