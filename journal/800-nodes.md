# Reaching the target on 800 nodes

Real processes, eight per 4-core VM, in four regions, at 4,000 transfers/s with bursts of 12,000/s. One run per row, so
the rows show where the bottleneck was; the linked entries have each change's own gain.

| Commit | Duration | p50 / p99 | Cores per node | Copies | Block delay p99 |
|---|---|---|---|---|---|
| c305a7c, just before `baseline` | 90 s | 10.0 / 22.7 s | 0.25 | 1.24 | ≤ 5 s |
| The same, `verification_delay` 60 ms, `min_transaction_age` 600 ms | 60 s | 10.6 / 19.8 s | 0.24 | 1.25 | ≤ 3 s |
| 7305d41 | 120 s | 8.6 / 10.6 s | 0.15 | 1.04 | ≤ 0.9 s |
| 797f970 | 600 s | 8.6 / 12.5 s | 0.16 | 1.05 | ≤ 1.25 s |
| 797f970, another load seed | 600 s | 8.5 / 10.3 s | 0.16 | 1.04 | ≤ 0.9 s |

The first version met the target at a steady load, with a p99 near 10 s, and missed it in a burst. The first guess was
gossip timing, but the second row changed little. `vmstat` then showed the VMs about 5% idle during the burst. Blocks took
2 to 3 s to validate, each later smaller vote proposed another full rival, and three or four rivals per height kept the
VMs saturated for 25 s after a 5 s burst. The fixes were less CPU per transfer ([signatures](signature-verification.md),
[ledger and allocator](node-cpu.md), [network](network-cpu.md)) and fewer rivals ([proposing](proposing-policy.md)).

The fourth row ran beside a second 800-node network on other VMs, possibly of the same hosts. Its worst burst had a p99 of
14.5 s, and the other nine at most 11.9 s.

Seven minutes after that run's load had ended, 575 nodes exited within a second, at final height 720. The second run
reproduced it with the logs kept: eight nodes shared an 8 GiB disk, all wrote their 78 MB snapshot at the same height, and
stopped with `ENOSPC`, as designed. Snapshots coincide on all nodes, so equally sized disks fill together.
