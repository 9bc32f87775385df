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

**What remains.** If most blocks alternate between clocks that differ by over 15 minutes, the height can still change. Three false
timestamps among five blocks can end a day up to 15 minutes early, for all nodes alike.
