# One node under both drivers

## Problem

About 60% of the recorded bugs were in storage, the ledger, the API and the clients, which the simulator does not run. A fault scenario on real processes covers them, but cannot be repeated, and
SIGKILL never loses an unsynced write.

## Options

| Option | Result |
|---|---|
| Make the node one state machine, with traits for the clock and the disk | Not built. The store, the LSM tree, `axum`, `reqwest` and QUIC each use files, threads or sockets directly. Their replacements would be the untested part |
| Replace the runtime in a test build, as `madsim` and `turmoil` do | Not built. They cover `tokio`, and most of the node runs on plain threads |
| Replace the C library under the unchanged binary (chosen) | 1,100 lines, and no change to the node except that `rustix` calls the C library. Every scenario and command of the suite runs, apart from `upgrade` |

One thread of all processes runs at a time, and draws its successor when it blocks. Readiness of descriptors comes from one shared epoll instance, so a switch needs no round through the waiting threads.
Real TCP was not tried, because its acknowledgements wait on the kernel's timers.

Two runs from different directories had different schedules, probably because hash tables take their seeds from addresses on the stack. The program and the library are now copied to fixed paths.

On one core of a busy VM, four nodes at 100 transfers/s run about four times faster than real time.

## Results

The first run with a power loss failed `survives_restart`: the node answered `unknown` for outcomes that it had reported. That is [its rule](rollbacks.md) when it cannot know whether it had seen a conflict,
and no test had ever removed its token under load. The checker accepts such an answer only with `--power-losses`, and still requires the node's final height not to fall.

`recovery-refused` failed on seeds 37 and 74. It expected a reason from every node as soon as a proposal existed, after about 8.5 s, but a node has up to 8.75 s. On real processes the start of the commands hid that. It now looks after 10 s.

| Runs of `random`, at 100 transfers/s | Failed |
|---|---|
| Seeds 10 to 130 on 4 nodes | The two above |
| 60 seeds from 200 on 5 nodes, with 8 account workers | 12, all after a change of the fee, which those workers do not follow |

No history had a violation. At `e3db369`, seeds 300 to 399 on 4 nodes all passed.

### Do the runs detect bugs?

Each row is one change to the node, on 4 nodes and seeds 1 to 3 of `random`, unless it names another scenario.

| Reverted fix | Failed runs |
|---|---|
| [An old directory stays trusted](bugs/history-k2-old-directory-double-spend.md), in `old-disks-most` | 1 of 1, with two final histories |
| [The marker's rename is not synced](bugs/k3-k7-power-loss-hides-lost-commit.md) | 3 |
| [`syncing` ends before clients see the block](intermittent-failures.md#the-end-of-syncing), in `empty-disk` | 1 |
| [The watermark is not synced](bugs/k3-k7-power-loss-hides-lost-commit.md) | 0. It needs damage to synced data |
| [A snapshot's block is unreadable](bugs/http-snapshot-block-unreadable.md), in `empty-disk` | 0 |
| [A paused node seems current](bugs/history-paused-node-invalid-cursor.md), [a node without peers finalizes](bugs/leads-node-without-peers-finalizes.md), [a cut-off node refuses for good](bugs/http-cut-off-node-refuses-resend.md) | 0 each |

| Injected fault | Failed runs |
|---|---|
| The log is not synced | 3 |
| Directories are not synced | 3 |
| Results leave before the sync | 3 |
| A failed sync is ignored | 2 |
| A file is renamed before its sync | 0 |
| Transactions are never gossiped again | 0 |

So these runs detected three of eight reverted fixes, short of the ten that were the aim. [Wider schedules](random-operations.md) followed.
