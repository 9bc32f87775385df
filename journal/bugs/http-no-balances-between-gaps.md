# A node had no past balances between two gaps

**Found by** an independent, model-run soak test. It remained after `soak-gap-hides-earlier-history.md`.

**Symptom.** A real node without pruning returned twice to peers that had pruned. For the blocks in between, which it stored,
`/balances` answered 410.

**Cause.** A past balance derives from a state that stored blocks connect to its height. The node knew only the present and the opening state.

**Fix.** Before the ledger installs a snapshot, the node writes the value of every cell to `index/`. Cells keep their indexes, so the present
state supplies the keys. The files are deleted once the gap is filled or their height is pruned. Keeping the installed snapshot would take
over twice the space.

**Tests.** `balances_between_two_gaps_are_available`, `only_the_state_below_a_gap_is_kept`.

**Cost.** A node that has blocks writes 8 bytes per cell before it installs a snapshot: 24 MB for a million accounts with three cells (computed).

**Limits.** The answer stays `history_unavailable` if the files are missing: below a gap of an earlier release, after a crash or a full
disk during that write, or after `index/` was deleted.
