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
