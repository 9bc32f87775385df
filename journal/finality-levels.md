# Finality levels

## Problem

After a block has its commit certificate, a node still waits for its age of `Δ`, 2 s, and for its vote bound. Both protect against stolen keys, and together they are
half of the median latency. An operator who accepts that risk could not trade them for speed, and weakening the default would take the guarantee from everyone.

## Choice

Each node sets `consensus.finality_level`, and its outcomes state it. All levels share one chain. [Section F](../docs/protocol.md#f-final) says what each gives up.

Real processes at `e3b5178`: 8 nodes in four regions at 10,000 transfers/s, three runs of 45 s. After 28 s a region is killed in a burst of 30,000/s.
[The measurement](earlier-performance.md#a-region-is-killed) has the method. Times are in seconds, and a gain is the difference between the medians of the runs.

| Level | Omits | p50 | Gain | p99 of the first 15 s | Gain | p99 of the run |
|---|---|---|---|---|---|---|
| `delay_bound`, the default | Nothing | 2.73, 2.63, 2.70 | | 2.99, 3.15, 2.90 | | 9.3, 4.5, 4.9 |
| `vote_bound` | The age of an uncontested height | 1.81, 1.59, 1.53 | 1.1 | 1.83, 1.74, 1.73 | 1.3 | 11.4, 3.3, 3.6 |
| `certificate` | Also the vote bound | 1.18, 1.12, 1.34 | 1.5 | 1.70, 1.27, 1.36 | 1.6 | 5.0, 2.6, 8.5 |

The gains hold at the median and before the fault. **No gain is established for the p99 with a killed region:** the ranges overlap, and every run misses its level's target, 3.2 s or 2.0 s.
Each level had a run in which finality stalled for 5 to 8 s. The cause is not isolated. CPU time is the suspect, because a transfer costs
[three times as much](node-cpu.md) as in `9d47542`, whose longest stall was 1.7 s. With 32 nodes, which saturate the machine, `vote_bound` was even slower than the default: 13 to 21 s against 11 to 17 s.

## Two rules

- **The stated level is stored.** If it came from the current setting, a node restarted at `delay_bound` would state that level for blocks that it had finalized without the age.
- **A node without weight keeps the age at `vote_bound`.** It has no vote bound to wait for, so without the age it would in fact run at `certificate`.

## Rejected: skipping the age on a certificate of five sixths

Such a certificate protects only its own height, while the age covers every block since the final one. It also cannot form while a region, a quarter of the weight, is down.
So it gains nothing in the case that sets the worst minute. It was not measured.
