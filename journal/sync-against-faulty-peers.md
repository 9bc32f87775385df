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
- A starting node whose first peers are as far behind as itself reports no `syncing` until a later poll proves its lag.
