# A stalled node beside a dead branch made clients report a halt

- **Found by** an independent, model-run test of the fix for [stalled rivals](forks-stalled-rivals-both-stay-final.md), which had caused it. Calls exited with 3 instead of failing over.
- **Cause.** The node answered `conflict` to a client's proof of any own withdrawn block, and a dispute withdraws blocks without a halt.
- **Fix.** It answers `behind` unless it has halted at that height.
- **Cost.** No change of a format. It was not timed.
- **Test.** `a_proof_of_an_own_withdrawn_block_conflicts_only_after_a_halt`.
