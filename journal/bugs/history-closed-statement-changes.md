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

**Tests.** `a_closed_boundary_depends_on_neither_the_final_nor_the_first_height` in `crates/nilvara-http/src/routes/heights.rs`.

**Cost.** A day closes two blocks later. A query reads 15 minutes of block summaries (3,600 in the `fast` profile, computed), which a
pruning node must hold.

## Clocks that differ by over 15 minutes

**Symptom.** A real node's clock ran two hours ahead for 25 s. Four of seven closed periods then became open again (one run).

**Cause.** The bisection still depends on the final height, and can skip an earlier run of blocks that had closed the period.

A run with future timestamps in a period's last 15 minutes also ended it early, on all nodes.

**Fix.** A jump no longer closes a period. Each period has its own confirmed time, which starts 15 minutes before its end, gains at most a minute per block, and never exceeds the block's time.
The period closes when that reaches its end, at the last crossing. Unlike the chain clock below, it forgets a wrong run at once, and needs no earlier block.
The bisection also probes the 15 minutes below its result, because a short run of slow clocks after the closing could attract it.

Its first form [mishandled alternating clocks](history-alternating-clocks-move-day.md).

**Tests.** `a_closed_boundary_stays_if_clocks_differ_by_hours`, `future_timestamps_shortly_before_the_boundary_do_not_move_it` and
`a_closed_boundary_stays_if_clocks_are_wrong_for_under_14_minutes`. A test that required closing three blocks after an outage was replaced: those blocks equal the start of a wrong run.

Four real nodes had wrong clocks for 20 s, starting 140 s before a period's end (one run each):

| Offset | Answers before the fix | After it |
|---|---|---|
| 2 hours | Closed at 45, open, closed at 475 | Closed at 480, on time |
| 10 minutes | Closed at 46, 134 s early | Closed at 481, on time |
| 10 minutes, under `c5a38ba` | Closed at 46, open, closed at 479 | Still 479 after the upgrade |

**Cost.** After an outage of over a minute in its last 15 minutes, a period stays open for up to 14 minutes. The next day's statement meanwhile lists its rows as open.

**What remains.** A run of over 14 minutes passes for an outage: `a_closed_boundary_stays_if_clocks_are_wrong_for_half_an_hour` is expected to fail. The first block's time is trusted, since a genesis can be much older.
`c5a38ba` stored no boundary, and its bisection could close another: `the_upgrade_keeps_a_boundary_that_c5a38ba_has_closed_under_wrong_clocks` is expected to fail.

## Failed attempts

A **chain clock** was written, run and reverted. It followed the blocks' time by a limited step in both directions, rose once to the
median at height 128, and was cached every 256 heights. A period closed when that clock first reached its end. This depends only on the
chain's prefix, and no period reopened in the run above. An independent, model-run test then upgraded real `c5a38ba` networks:

| Trigger (two runs each) | Closed height at midnight, before and after the upgrade |
|---|---|
| Clocks 30 days ahead for the first 80 blocks | 408, 0. The current day was closed too, without its payments |
| Clocks 2 hours ahead for 40 blocks, 80 s before midnight | 406, 140 |
| Right clocks, and a genesis timestamp in the future | 411, 0 |

Its other costs, computed:

- On `fast`, each minute of a majority with future timestamps ended a period up to 31 minutes early, permanently.
- An outage looks like false timestamps, so periods stayed open for 1/31 of its duration on `fast`, and 30% with 15 s blocks.
- The first query after an upgrade read every block summary: about 12 minutes per year of chain (extrapolated).
- A node that never held the blocks of the wrong clocks closed another height.

| Rejected on paper | Reason |
|---|---|
| Accept any jump that 43 of 64 blocks confirm | A majority with a false date for 11 s would close every later day |
| Ignore blocks that are ahead of the node's own clock | The answer changes when that clock passes them |

## Why no complete fix is possible

This holds for rules that read only the chain. Take two executions with the same blocks, whose timestamps jump past the period's end and
continue from there. In one the jump is an outage, so the rule must close the period at the jump after some number of blocks. In the other
the clocks are wrong for that many blocks, and are then corrected. The rule must now either reopen the period, or omit its remaining payments.
The chain clock chose the second, and a node that joins by a later snapshot cannot see that the period was closed.

That does not exclude a permanent but early boundary on all nodes. It needs the clock in the certified state, and so a new block version,
which was not attempted.
