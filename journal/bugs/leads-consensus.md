# Four suspicions from a review of the engine

An independent, model-run review read these from the code. None was seen on real nodes.

| Suspicion | Result | Test |
|---|---|---|
| A stale `Valid` verdict ends the process | Confirmed with a scripted engine: a verdict from before a block was discarded reached the engine, which may have requested the block again. It would then sign a block without a payload. The consensus thread drops verdicts until the ledger has confirmed the discard | `a_verdict_that_precedes_the_discarding_of_its_block_is_dropped` |
| A pruned certificate is never recorded again | No defect found by reading: the pool accepts any certificate that it lacks, and each fetched block carries its parent's | None |
| `predict_proposal` ignores abstaining leaders (K84) | Confirmed. It shares the round's condition | `only_the_leader_of_the_next_block_expects_a_proposal_and_only_once` |
| The check of `vote_theta` ignores the node's own share | Confirmed. A new genesis must allow for a tenth. Existing ones still load | `crates/nilvara-risk/tests/bounds.rs` |
