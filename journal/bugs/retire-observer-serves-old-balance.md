# A retired node that had followed its resumed network served an old balance after a restore

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** HTTP 200 with the balance at height 21, after the node had reported a payment final at height 74.

**Cause.** Only start-up, `retire` and `create` raised `last-block`.

**Fix.** Each commit raises it before the node reports a higher block. It also binds a key that retired under `9b2e6f3`, [unless its directory is a copy](retire-copied-9b2e6f3-directory-serves-old-balance.md).

**Test.** `a_block_that_a_retired_node_reports_raises_the_retirement_height_of_every_directory`.

**Cost.** A retired node replaces one small file for each commit with final blocks.
