# A region is lost in a burst

## Problem

When a quarter of the nodes was killed in a burst of 30,000 transfers/s, p99 was 4.5 to 17 s on 8 real nodes and 51 s on 800. The simulator has no CPU time, and showed none of it.
Debug logs of real nodes, read height by height, showed five loops in which a slow step made the next one slower.

| Loop | Evidence | Change |
|---|---|---|
| A build outlasts rank 1's timeout of 0.3 s, so rivals are built and executed on the same busy threads | Blocks of 20,000 to 40,000 took 0.2 to 0.7 s to build, and most heights of a burst had two or three builds | **L.** Each better leader that has signed the tip adds twice the local ledger's longest recent task |
| Dead and slow leaders lose heights, which starts backoff, in which a dead leader costs 5 s | After four such heights, the next proposal took 3.2 s. On 800 nodes, a sixth of the survivors were in backoff, and the quorum waited 4.2 s for them, twice | **S.** A leader without a signature at two heights is skipped. A block with prepares of over a third is due at once |
| Such a wait starts the payload limit, because some of 800 signers always lag | Blocks of 650 to 2,700 transfers grew by a tenth per height for 20 s | The limit doubles per timely height until three heights were slow |
| A paused thread or QUIC's pacer looks like a full link, which lengthens cycles and timeouts for 10 s, and those waits count as lag | Queueing delays of 100 to 1,000 ms on loopback without a dropped packet, and then a fetch of 300 ms at every height | **Q.** Only queues that stand for 40% of a second count. **W.** QUIC's initial window carries 5 MB/s, and a window may be four times its use instead of twice |
| A ledger that is busy with blocks admits nothing, so the verifiers block, and payloads wait behind them | 1.5% of 800 nodes stayed 15 to 50 s behind | A waiting verifier verifies payloads. Clients are refused after 2 s |

The timeouts follow the local ledger, not the last block's fetch, because a leader controls that and could lengthen the next timeout.
The backoff score still counts ranks by heartbeats. Otherwise an attacker that hides the prepares of the next leaders would win every height at rank 0.

## Each change's gain

Real nodes at `42cae46a`, which already has the faster ledger, with switches that were not committed. Eight nodes, their proxy and the load share **six cores**, so that the burst saturates them.
The five variants ran side by side on a 32-core AMD EPYC VM without AVX-512 IFMA, three times. In the first run the host withheld over a third of the CPU time, and even the steady load was an overload.

    taskset -c 0-5 scripts/measure_latency.py BINARY region-killed --nodes 8 --seconds 45 --interval-seconds 15 --no-history

| Variant | p99 (s) | Longest stall (s) | Runs with refusals |
|---|---|---|---|
| All changes | 37.5, 9.0, 6.5 | 3.6, 3.8, 1.6 | 1 |
| Without L | 33.2, 11.7, 5.8 | 3.2, 6.2, 1.1 | 2 |
| Without S | 38.4, 11.0, 9.3 | 5.6, 5.0, 6.8 | 2 |
| Without Q and W | 47.4, 9.3, 8.0 | 5.4, 3.7, 3.2 | 2 |
| Without all four | 47.2, 11.4, 11.4 | 4.1, 5.1, 5.1 | 2 |

S, and Q with W, are better in each run. L shows no gain beyond the noise here; only an engine test shows that it prevents rivals. Three runs prove little, and a saturated machine still misses the target by far.
The changes to the payload limit and to the verifier were not measured alone.

With one core per node or more, on the same VM and commit. The machine's other cores ran other measurements:

| Nodes and level | p50 (s) | p99 (s) | Target | At `e3b5178` |
|---|---|---|---|---|
| 8 on 16 cores, `vote_bound`, history checked | 1.37, 1.34, 1.36 | 2.25, 2.13, 2.21 | 2.0 | 11.4, 3.3, 3.6 |
| 16 on 16 cores, `delay_bound` | 2.69, 2.67, 2.65 | 4.6, 4.4, 3.6 | 3.2 | |

Eight nodes at `delay_bound` had a p99 of 3.18 s in one run on a shared machine with IFMA. These figures include the gains of the ledger and of the echoes.

A later trace at `3f25f009`, of eight nodes on five cores of that machine, had a p99 of 4.6 s and one build per height. Its longest heights were the two after the kill, of under 0.9 s, and the next, of 0.93 s.

With the skip and the decoys, the [attackers against re-election](re-election-attackers.md) got 1.1, 25.3 and 25.1% of the weight, and censored for at most 10.3 s (simulator, chosen delays, 6 minutes each).

## What stands in the way

A transfer waits for a proposal, and then for that block's height, so p99 is `Δ` plus the gossip plus two of the longest heights. The target of 3.2 s allows heights of 0.5 s.
In a burst on 192 nodes a height took 0.8 to 1.2 s: 0.15 s to build, 0.2 for the header, 0.15 for missing transactions, 0.13 to execute, 0.1 for the fsync, and 0.35 for a quorum that needs nearly every survivor.
A leader that dies within two heights of its turn still costs one timeout.

## Not adopted, and wrong guesses

- **Building during the prepare quorum from 1 MiB on**, instead of 12 MiB: p99 was 4.8, 4.7 and 3.9 s against 4.6, 4.4 and 3.6 on the 16 nodes. In a traced overload about half of the early payloads were built again, because of [the check for omissions](early-payloads.md#cause).
- **A `ledger.min_transaction_age` of 100 ms**, so that payloads need no fetch: on 32 VMs p99 was 6.1 and 4.9 s against 4.3 and 5.9, with as many copies.
- **Detecting dead peers sooner than after 8 s.** I expected broken trees to matter. In the protocol's simulation, a lost region raised the p99 of a transaction's spread for a second from 250 to 410 ms on 32 nodes, and from 260 to 340 ms on 200, and left p90 unchanged.
- **Flushing transactions ahead of a block** removed no fetch in one run, and failed the test of a starved node.
- **Rescans of the cache for each segment of keys** were the suspect for an overloaded network thread. They take under 8% of it. The thread had waited for a core.
- **Skipping silent leaders at any backoff score** seemed to raise the simulated p99 under `balance` with chosen delays: the median of six seeds went from 29 to 37 s. Hence the limit of 4, with which it was 35 s, so this may be noise.

The skip also weakened the simulated attackers, which had never signed. They now sign decoys, and so are still waited for.

## Dead leaders in a row

On 128 VMs, a region took the re-elected leader and the next two ranks with it. Rank 3 waited 1.33 s, proposed an empty block, and 79,357 payments followed. That height set the p99 of 6.2 s, against 3.7 s in a run in which no leader died.

| Change | Reason |
|---|---|
| Above rank 0, a leader that has not signed the tip is skipped | Live signers' prepares have arrived by then. Dead ranks in a row cost one timeout of 0.3 s |
| Ranks 3 and 4 propose transactions on the short schedule, unless a better payload is pending | For leaders that die after signing the tip. The empty block is a remedy for slow payloads only |
| A substitute keeps the `ledger_time` with which it became due | Its own build raised that time, so it was no longer due, discarded the payload and built it again. In one simulated run two leaders built five payloads in vain, and its p99 fell from 8.3 to 6.5 s |
| [Honest leaders stay through a burst](late-blocks.md#turns-in-a-burst) | Each needless draw hit a dead leader once in four |

Engine tests show each effect. **The simulator shows no gain of the mean:** with 6 of 24 nodes crashed in a burst, p99 over 80 seeds had a mean of 4.40 s and a worst of 7.4 s before, and 4.32 and 6.5 s after.
Three dead ranks are one case in 64, and any change of timing draws other cases. Real nodes have not repeated that one.

**Cost.** A model-run review found longer stalls beside `balance` with chosen delays. Over 96 seeds of 180 s on nine nodes, the longest stall has a mean of 35.3 s, and 32.2 s without the first two changes. The worst is 62 s, and 67 s without them.

**What remains.** A dead best leader costs 0.3 s, and `ledger_time` if it has signed the tip, as does each further rank that has. A slow machine keeps the lead until its header is late, normally for one block of a burst.

**Not adopted.**

- Ranking only the signers of the last certificate: its author could omit every better leader.
- Letting the slowest signers resign: more draws give an attacker more turns.
- Counting a block's age from the relay of its certificate instead of its execution. The proof of section F holds, but it helps only nodes that are slower than the quorum, and changed no simulated p99 with a region down.
