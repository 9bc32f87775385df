# A closed statement changed when clocks differed

**Found by** an independent, model-run test of clients' histories. With two of four clocks 20 s ahead, one node gave five different
closed statements of one day, and consecutive days omitted or repeated up to 83 payments. A reading added that one false timestamp
at the head closed a day early.

**Cause.** `/v1/heights` bisected timestamps that do not ascend, so its result depended on the final and the first stored height.
Its median shrank to one block at the head.

**Fix.** A period ends before the first block whose five-block median reaches its end, and is closed only once that whole window is
final. A bisection only finds where to start reading: 15 minutes earlier, by a median of 31 blocks.

| Rejected option | Reason |
|---|---|
| A running maximum of the timestamps | One run of timestamps in the far future would end every later day at that height |
| Ascending timestamps as a block rule | The same, and old blocks do not follow it |
| A bisection over fixed, aligned heights | It probes heights that are not final yet |

**Tests.** `a_closed_boundary_depends_on_neither_the_final_nor_the_first_height` in `crates/nilvara-http/src/chain_clock.rs`.

**Cost.** A day closes two blocks later. A query reads 15 minutes of block summaries (3,600 in the `fast` profile, computed), which a
pruning node must hold.

## Clocks that differ by over 15 minutes

**Symptom.** A real node's clock ran two hours ahead for 25 s. Four of seven closed periods then became open again. After the fix none did (one run each).

**Cause.** The bisection still depended on the final height, and could skip an earlier run of blocks that had closed the period.

**Fix.** No search depends on the final height. A period closes when a clock first reaches its end, and that clock is a function of the
chain's prefix. It follows the blocks' time by a limited step in both directions, so unlike a running maximum it recovers from false
timestamps. Its state is cached every 256 heights, which also carries it past pruned blocks.

| Rejected on paper | Reason |
|---|---|
| Accept any jump that 43 of 64 blocks confirm | A majority with a false date for 11 s would close every later day |
| Ignore blocks that are ahead of the node's own clock | The answer changes when that clock passes them |

**Tests.** `a_closed_boundary_stays_if_clocks_differ_by_hours`, `pruning_and_fetching_old_blocks_give_no_second_closed_boundary`.

**Cost.** An outage looks like a run of false timestamps, so periods close later after one. On `fast`, each minute of a majority with false
timestamps can end a period up to 31 minutes early (computed), and without a limit in the first 128 blocks, which cannot be told from a late launch. The first query after an upgrade reads every block summary that the background task
has not reached. A node needs the blocks from a multiple of 256 heights before the period's end.

## Why no fix is possible

This concerns a node that has never held the blocks of the wrong clocks. Take two chains whose timestamps are equal from its first block on. In
one, earlier blocks were two hours ahead and closed the period. The node reads the same timestamps in both, and the right answers differ. Only
refusing every date on such nodes, or the clock in a certified snapshot and so a new block version, would be exact.
`a_node_that_never_held_the_blocks_of_wrong_clocks_closes_no_other_boundary` is expected to fail.
