# Sync against a faulty peer

## Problem

A code review found that sync verified every byte, but let one peer decide how fast they arrived. It asked the peer whose
status came first, and changed peer only after an error. Three tests in `crates/nilvara-node/src/sync/tests.rs`, with one
faulty peer and a simulated clock, failed:

| The faulty peer | Before | After | Change |
|---|---|---|---|
| Answers after 14 s | 28 s for three blocks | under 2 s | Hedged fetches |
| Serves an old history first | 1 block per proof, snapshot at height 4 of 8 | 3 blocks, height 8 | The highest claim goes first and its proof must back it; the newest proven snapshot wins |
| Is silent, so that every status is 4 s old | Replay stops at the old height | Replay reaches the end of the proof | Any peer that held the first block is asked for the rest |

## Options rejected without a measurement

- A shorter timeout fails on slow links, and a peer can still answer just before it.
- A list of bad peers is useless, because a reconnection gives a new id.
- A hedge delay that follows the last fetch can be inflated step by step. It follows the certified transaction count instead.
- Waiting only for the first statuses favors the faulty peer, which answers first.

## What remains

- Each further slow peer doubles the delay of a fetch. Five of them use up the hedges, and the request timeouts apply again.
- A peer that claims a height that nobody has delays the next poll by 6 s.

A starting node whose first peers are as far behind as itself stays `syncing`, because it lacks the reports of rule R2. Two of seven
real nodes, restarted 100 heights behind and connected only to each other, were `syncing` in all 120 samples over 30 s.

## After the rewrite as a state machine

`sync/tests/faulty_peers.rs` makes 1 of 4 or 6 of 24 peers faulty in 91 ways, on a virtual clock with a 100 ms round trip and 10 MB/s. The table has the
worst delay that they add, in seconds. A run ends at 200 s. The column "Before" had 4 of 16 peers, and lacked the peers that serve proofs correctly.

| The node | Without faults | Before, 1 / 4 peers | After, 1 / 6 peers |
|---|---|---|---|
| Replays 1,490 blocks | 9.7 | never / never | 4.3 / 12.4 |
| Is empty | 2.9 | never / never | 3.2 / 17.1 |
| Is below the peers' pruned heights | 2.5 | at least 70 / never | 4.9 / 18.1 |

| Cause | Change |
|---|---|
| Each piece of an endless item earned three typical durations, and the trickling peer itself set that average | Medians over the peers |
| A piece every 400 ms still cost 24 s, and a peer that had lost a race regained its rank with one response | Round trips count for eight pieces only. An overtaken peer is asked last for five minutes |
| Zeros at the link's rate, up to the size limit of 12 blocks, cost 100 s, and 11 s after the previous row | Pieces of an implausibly long item earn no time |
| A correct answer after 400 ms held up each window of 16 blocks: 15 s | 16 fetches run within 128 blocks |
| Five failed replays of 15 s each preceded the snapshot, and one false snapshot cost 15 s | Half of the peers' claims select the job |
| Five faulty peers could hold all hedges | An overdue hedge is replaced |

A snapshot now starts up to 0.5 s later, and 26 MB at 20 kB/s take 0.3% more bytes. The first honest block above 2 MiB is fetched up to five
times on a slow link; that was not measured.
