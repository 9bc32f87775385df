# Sync as a state machine

**Problems.** Sync was async code inside the node, so the simulator had its own. A snapshot of 26 MB never arrived at 0.2 MB/s:
eight chunks of 1 MiB and their hedged copies all passed the 15 s timeout together, and peers deleted the snapshot after two
intervals. Only the lower side of a fork noticed it, and only within one epoch.

## Structure

A job polls each item that it needs in every pass. The downloader starts, hedges or completes that fetch, and drops the fetches
that a pass did not poll. Jobs therefore hold no request ids and need no cancellation. Running the old futures on a hand-made
executor was considered, and would have hidden the state that tests inspect.

## Slow links

| Option | Result |
|---|---|
| A longer timeout | Not built. Megabytes in flight would delay votes, and a stalling peer would cost more |
| Fixed pieces, and a window of requests | Not built. One large block would arrive at one piece per round trip |
| 16 fetches, each with pieces sized to half a second, starting at 32 KiB | Failed at 20 kB/s, where the first 16 pieces take 26 s |
| The same from 8 KiB, and a lost status keeps the previous one | Chosen |

26 MB from eight peers behind one link with a 100 ms round trip, on the virtual clock of `sync/tests`. Each time includes 4 s
before the download starts:

| Link | Time | Bytes received |
|---|---|---|
| 20 kB/s | 1,314 s | 26.20 MB |
| 0.2 MB/s | 135 s | 26.15 MB |
| 10 MB/s | 6.9 s | 26.02 MB |

On real processes, an empty node capped at 1.6 Mbit/s, which gossip shared, installed a 17.4 MB snapshot after 144 s. Its peers
had replaced that snapshot a dozen times by then. It finalized, with the whole history, after 240 s. One run.

The first version allowed 120 s for selecting a snapshot, and a test showed that one false claim then blocked replay for that
long. Unproven claims now get 15 s.

## When it starts

Sync makes the node `syncing` for two delay bounds, and downloads transactions that gossip has already delivered. So it leaves a
lag of up to 24 heights to the engine, for as long as that commits a block every 3 s.

## Forks

A status carries the hash at a common height, so both sides see a fork. A certificate from a later epoch of the other side
names a table that this node cannot verify, so the node bisects to the first differing height. It probes epoch boundaries first,
because nobody prunes their proofs.

The cost: whoever gets a quorum of any past epoch's keys can halt nodes. A configured checkpoint overrides forks below it. A
fixed age limit was rejected, because both sides of an older fork would keep reporting `final`.
