# Attack campaign: more keys, strategies and nodes

## Problem

The first campaign ran eight attackers, each with one key and one strategy, against eight honest nodes. Several limits
are per key, and the worst bug so far needed over ten nodes (`bound-review.md`).

## Keys

| Option | Result |
|---|---|
| The simulator mines with each key in turn | Built first. A real process could not use it |
| A mining job names its key | Rejected: it adds an attacker's feature to the node |
| The attacker solves each mined vote again for a random own key | Chosen. Both drivers run it, at twice the hashing |

With 5,000 keys, each is below the weight floor. In 500 blocks of each of six attacks, no table gave the attacker any
weight, and no stall exceeded 36 s. The campaign uses 1, 10 and 100 keys.

## Combined strategies

`combined` is a designed sequence, and `mixed` draws one. The guess was that a burst of withheld votes, followed by
`bounce`, would stall finality for longer than either. At 6af7e60 it did not: 60 s for `combined`, 62 s for `mixed` and
70 s for `bounce`, over 85,000 blocks each.

## What the runs found

All are simulated, at a 25% share. `simulator.md` describes the stricter checker that they use.

| Commit, nodes, final blocks | Finding | Cause |
|---|---|---|
| fe30a2b, 32, 30,163 | None | |
| fe30a2b, 100, 25,052 | 3 outweighed (`mixed`, seed 203) | 8 s after a heal, one side confirmed its heavier branch, which the other still held out. Nodes now drop their anchors while a quorum is absent |
| 6af7e60, 9, 854,026 | 5 outweighed (`censor`, seed 5035) | A final epoch boundary reset the root, and a heavier branch from a partition won for about 2 s. The root now survives the boundary, and that seed has none |
| The same | Recovery of 61.5 and 66.2 s (`equivocate`, seeds 5022 and 5024) | Not fixed: see below |

Every finding is from `partition-chosen`, and the theorem covers neither outweighed case. They were counted all the same,
and the node was changed instead of the checker.

In both slow recoveries the attacker gave each of the eight nodes its own block, and they stayed on separate tips for
30 and 44 s. A node that mines alone needs about 8 s per height, and each height has one tie-break, so a few failed ones
exceed the target. That was a wrong guess: `partition-recovery.md` has the cause, as change 18.

The last campaign (c3a9b35, seeds 6000 to 6039, 1,002,632 blocks) met every target, with a longest recovery of 52.5 s.
That is a matter of seeds: 5022 and 5024 are as slow at that commit as before.

Dropping the anchors removed nearly all uncovered confirmations (30 remain), but probably has a cost where recovery was
already short or blocks are slow. Other rules changed between these commits too, and were not measured apart.

| Measurement | Before | After |
|---|---|---|
| Real processes, 12 runs: longest latency across a 30 s partition | 42 to 55 s, median 46 (fe30a2b) | 42 to 53 s, median 51 (6af7e60) |
| `k51`, 80 partition runs: mean of the longest recovery | 98 s (ab4ada5) | 111 s (f22c568) |
| `k51`, 200 runs: stalls over 120 s | 3 | 26 |

## An attacker that triggered itself

`cold-block` publishes a full block at each load spike, and took its own blocks for spikes. Ignoring own blocks was not
enough on real nodes (44 full blocks in 121 heights), probably because honest leaders take over the transfers of a losing
block. With a cooldown of six heights, a run of the same length had 21.

## Against finality after one block

The sections above describe `9b2e6f3`. [backoff.md](backoff.md) has what the new strategies found with chosen delays. Other findings:

- **A permanent stall, in 1 of 1,000 random fault schedules.** The first 600 schedules had found nothing. `bounce` signed two blocks of
  one height, and two more on entering backoff. A restarted node got only a third one, and prepared it. Its peers refused that block, and sent
  the proof of equivocation only to a node whose candidate they knew. They now also send it for an unknown candidate.
- **The slow profiles.** A payload of 60,000 transfers takes over a second, so an empty block of rank 1 displaced it: `combined` had a p99 of
  362 s on `one-block`. Waiting `T/4` for a better payload gave 145 s, although it raised `cold-block` from 53 to 92 s.
- **Weight from outages.** Honest miners stop at the vote limit of a stalled height. An attacker goes on, and fills the limits of the earlier heights.
  No rule prevents that yet.

## The campaign before re-election

| Scenario | Honest nodes | Delays | Faults | Limit (s); for `silent` |
|---|---|---|---|---|
| `ordinary` | 8 | Ordinary | 12,000 transfers/s for 5 s of each minute | p99 15; 6. Stall 60 |
| `chosen` | 32 | Chosen | The same | 60 |
| `partition` | 8 | Ordinary | One minute at 50/50 or 25/75, every five minutes. Epochs of 100 heights | 60; 15 |
| `partition-chosen` | 8 | Chosen | The same | 60 |
| `hour` | 8 | Ordinary | One hour at 50/50, with 100 transfers/s | 60; 15 |
| `restart` | 12 | Ordinary | All restart every two minutes | 60; 15 |
| `miner` | 12 | Ordinary | A tenfold miner for three minutes | 60; 20 |
| `one-block`, `k51` | 12 | Ordinary | None; those profiles | None |

The 360 runs at `c4b2ff4` took 195 core-minutes on a busy 32-core VM, and met every limit. Weights and times are those of the worst run.
The 45 runs of `chosen` and `hour` were repeated at `024e5fb`, and met every limit too. Their times below are from that commit.

| Attack | Final blocks | Conflicts | Reverted | Halts | Honest penalties | Weight (%) |
| --- | --- | --- | --- | --- | --- | --- |
| `silent` | 105,080 | 0 | 0 | 0 | 0 | 24.0 |
| `private-fork` | 104,726 | 0 | 0 | 0 | 0 | 25.6 |
| `withhold` | 104,012 | 0 | 0 | 0 | 0 | 26.1 |
| `balance` | 104,855 | 0 | 0 | 0 | 0 | 25.7 |
| `equivocate` | 105,686 | 0 | 0 | 0 | 0 | 25.8 |
| `bounce` | 104,514 | 0 | 0 | 0 | 0 | 25.0 |
| `censor` | 105,111 | 0 | 0 | 0 | 0 | 25.8 |
| `cold-block` | 104,733 | 0 | 0 | 0 | 0 | 25.9 |
| `combined` | 104,034 | 0 | 0 | 0 | 0 | 26.3 |

| Scenario | Worst run | silent | private-fork | withhold | balance | equivocate | bounce | censor | cold-block | combined |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ordinary` | p50 (s) | 4.5 | 4.7 | 5.0 | 4.2 | 3.5 | 4.6 | 4.2 | 4.2 | 4.5 |
| `ordinary` | p99 (s) | 5.5 | 8.1 | 12.2 | 10.7 | 7.7 | 8.8 | 10.2 | 10.8 | 12.1 |
| `ordinary` | Stall (s) | 8.6 | 8.7 | 20.9 | 16.1 | 9.7 | 12.2 | 12.9 | 16.4 | 16.9 |
| `chosen` | p50 (s) | 19.9 | 19.2 | 21.8 | 14.7 | 13.7 | 19.7 | 13.2 | 13.1 | 18.6 |
| `chosen` | p99 (s) | 23.6 | 29.4 | 54.6 | 42.0 | 39.0 | 35.2 | 36.5 | 20.4 | 47.5 |
| `chosen` | Stall (s) | 37.0 | 36.0 | 49.8 | 40.9 | 32.8 | 36.0 | 32.6 | 23.8 | 35.6 |
| `chosen` | Censorship (s) | 6.7 | 20.6 | 46.2 | 33.5 | 17.6 | 26.4 | 27.2 | 15.4 | 38.4 |
| `partition` | Recovery (s) | 7.5 | 7.0 | 16.9 | 11.2 | 9.3 | 13.1 | 10.1 | 10.0 | 10.6 |
| `partition-chosen` | Recovery (s) | 37.9 | 53.8 | 52.2 | 40.5 | 25.3 | 46.6 | 30.6 | 28.4 | 34.8 |
| `hour` | Recovery (s) | 5.8 | 6.4 | 11.8 | 8.1 | 5.0 | 7.0 | 5.5 | 5.4 | 12.8 |
| `restart` | Recovery (s) | 7.2 | 8.2 | 16.6 | 10.2 | 6.6 | 9.2 | 6.8 | 8.4 | 9.2 |
| `miner` | Stall (s) | 12.9 | 12.5 | 15.2 | 10.1 | 6.7 | 13.7 | 8.4 | 19.2 | 13.8 |
| `one-block` | p50 (s) | 26.3 | 36.7 | 36.5 | 28.8 | 25.9 | 33.4 | 39.3 | 29.5 | 40.9 |
| `one-block` | p99 (s) | 41.6 | 102.9 | 101.6 | 81.1 | 35.0 | 45.6 | 153.6 | 83.9 | 130.4 |
| `k51` | p50 (s) | 68.0 | 77.9 | 78.5 | 51.5 | 49.8 | 71.5 | 73.5 | 53.6 | 66.4 |
| `k51` | p99 (s) | 110.5 | 151.4 | 142.5 | 122.9 | 75.1 | 144.2 | 261.4 | 129.4 | 229.3 |

## The campaign with re-election

At `3f25f009`, 147 simulated runs met every limit: two or three seeds of each scenario, and one of `hour`. `one-block` and `k51` did not run.
Each strategy has a fifth of the earlier blocks, so the worst runs are less extreme for that reason too.

| Attack | Final blocks | Conflicts | Reverted | Halts | Honest penalties | Weight (%) |
| --- | --- | --- | --- | --- | --- | --- |
| `silent` | 17,764 | 0 | 0 | 0 | 0 | 24.0 |
| `private-fork` | 17,556 | 0 | 0 | 0 | 0 | 24.8 |
| `withhold` | 17,179 | 0 | 0 | 0 | 0 | 25.0 |
| `balance` | 23,709 | 0 | 0 | 0 | 0 | 25.6 |
| `equivocate` | 18,814 | 0 | 0 | 0 | 0 | 25.9 |
| `bounce` | 23,800 | 0 | 0 | 0 | 0 | 25.0 |
| `censor` | 23,983 | 0 | 0 | 0 | 0 | 25.7 |
| `cold-block` | 23,416 | 0 | 0 | 0 | 0 | 25.4 |
| `combined` | 23,311 | 0 | 0 | 0 | 0 | 25.7 |

| Scenario | Worst run | silent | private-fork | withhold | balance | equivocate | bounce | censor | cold-block | combined |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ordinary` | p50 (s) | 3.2 | 3.4 | 3.4 | 3.5 | 3.0 | 3.5 | 3.5 | 3.5 | 3.5 |
| `ordinary` | p99 (s) | 4.0 | 5.0 | 5.8 | 7.1 | 3.8 | 6.0 | 5.9 | 6.5 | 6.8 |
| `ordinary` | Stall (s) | 6.5 | 6.1 | 6.2 | 6.6 | 6.0 | 6.6 | 5.9 | 6.8 | 6.5 |
| `chosen` | p50 (s) | 13.9 | 14.0 | 14.3 | 10.7 | 9.4 | 14.1 | 7.4 | 11.5 | 12.2 |
| `chosen` | p99 (s) | 18.0 | 18.4 | 22.6 | 25.8 | 17.4 | 21.4 | 20.8 | 17.8 | 27.6 |
| `chosen` | Stall (s) | 26.4 | 26.8 | 26.8 | 31.6 | 20.4 | 26.8 | 19.8 | 22.9 | 27.1 |
| `chosen` | Censorship (s) | 4.5 | 5.0 | 8.7 | 21.1 | 7.8 | 9.2 | 28.8 | 7.0 | 24.9 |
| `partition` | Recovery (s) | 5.1 | 6.2 | 7.8 | 6.8 | 6.8 | 6.0 | 6.0 | 7.0 | 6.2 |
| `partition-chosen` | Recovery (s) | 24.6 | 25.2 | 23.7 | 37.1 | 23.9 | 25.4 | 25.1 | 39.3 | 34.9 |
| `hour` | Recovery (s) | 4.3 | 4.6 | 5.7 | 4.3 | 4.3 | 4.7 | 4.7 | 4.5 | 4.5 |
| `restart` | Recovery (s) | 5.9 | 6.4 | 6.4 | 8.1 | 6.0 | 7.4 | 6.0 | 6.5 | 6.8 |
| `miner` | Stall (s) | 11.3 | 11.0 | 15.8 | 8.8 | 6.8 | 10.0 | 7.6 | 7.3 | 8.7 |

Real processes at that commit: 8 honest nodes and the attacker, 500 transfers/s and account operations for 140 s, with partitions of 4 and 4 for 25 s, and of 2 and 6 for 20 s.
One run each, on a shared machine with a load average over 100. Each history passed the checker, and no transfer stayed pending.

| Attack | p50 (s) | p99 with the partitions (s) | Longest stall (s) |
|---|---|---|---|
| `equivocate` | 2.5 | 28.5 | 26.6 |
| `withhold` | 2.7 | 30.1 | 29.1 |
| `combined` | 2.7 | 28.7 | 25.3 |

Of 300 runs of `stall_schedules.py` from seed 730,000, none had a conflict or a halt. Four without an attacker exceeded 15 s.
Seeds 730,025, 730,131 and 730,199 take 23.3, 39.0 and 15.8 s, exactly as at `dbbc2fc`. In 730,131 the network finalizes after 8 s, but one node whose clock is 80 s ahead stays `syncing`, probably until its next report request.
Seed 730,029 takes 16.5 s instead of 6.1. That looked like a regression, but with 12 other seeds its schedule takes 4.6 to 26 s across both builds. No fix was tried.

## The campaign with the rule for late blocks

135 simulated runs met every limit, which were unchanged. They are two seeds of each scenario, and one of `hour`, `one-block` and `k51`: under a fifth of the default campaign's blocks, and a seed fewer than some scenarios above.
The build had the engine and the simulator of `b89b1c64`, which repeated three runs with equal transcripts.

| Attack | Final blocks | Conflicts | Reverted | Halts | Honest penalties | Weight (%) |
| --- | --- | --- | --- | --- | --- | --- |
| `silent` | 18,165 | 0 | 0 | 0 | 0 | 24.0 |
| `private-fork` | 17,929 | 0 | 0 | 0 | 0 | 24.8 |
| `withhold` | 17,601 | 0 | 0 | 0 | 0 | 25.0 |
| `balance` | 17,700 | 0 | 0 | 0 | 0 | 25.3 |
| `equivocate` | 19,236 | 0 | 0 | 0 | 0 | 26.0 |
| `bounce` | 17,628 | 0 | 0 | 0 | 0 | 24.9 |
| `censor` | 17,765 | 0 | 0 | 0 | 0 | 25.5 |
| `cold-block` | 17,368 | 0 | 0 | 0 | 0 | 25.4 |
| `combined` | 17,286 | 0 | 0 | 0 | 0 | 25.0 |

| Scenario | Worst run | silent | private-fork | withhold | balance | equivocate | bounce | censor | cold-block | combined |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ordinary` | p50 (s) | 3.3 | 3.4 | 3.4 | 3.3 | 3.0 | 3.4 | 3.3 | 3.3 | 3.3 |
| `ordinary` | p99 (s) | 4.0 | 5.0 | 5.8 | 6.0 | 3.9 | 5.8 | 5.0 | 5.3 | 5.2 |
| `ordinary` | Stall (s) | 6.5 | 6.1 | 6.0 | 6.4 | 5.4 | 6.2 | 5.8 | 6.4 | 6.5 |
| `chosen` | p50 (s) | 13.9 | 14.0 | 14.3 | 10.7 | 9.4 | 14.1 | 7.5 | 11.5 | 12.2 |
| `chosen` | p99 (s) | 18.0 | 18.4 | 22.6 | 24.8 | 17.8 | 21.4 | 20.4 | 17.8 | 27.6 |
| `chosen` | Stall (s) | 26.4 | 26.8 | 26.8 | 29.8 | 24.1 | 26.8 | 15.2 | 22.9 | 25.0 |
| `chosen` | Censorship (s) | 4.5 | 5.0 | 8.7 | 19.2 | 7.8 | 9.2 | 28.8 | 7.0 | 24.9 |
| `partition` | Recovery (s) | 5.1 | 6.2 | 6.9 | 6.7 | 5.9 | 7.6 | 4.5 | 4.7 | 6.7 |
| `partition-chosen` | Recovery (s) | 24.6 | 25.2 | 22.9 | 29.9 | 24.1 | 24.6 | 18.6 | 39.5 | 34.8 |
| `hour` | Recovery (s) | 4.3 | 4.7 | 4.3 | 4.5 | 6.7 | 4.7 | 4.4 | 4.5 | 4.5 |
| `restart` | Recovery (s) | 5.9 | 6.5 | 6.4 | 6.8 | 6.0 | 7.4 | 5.4 | 5.6 | 5.6 |
| `miner` | Stall (s) | 11.3 | 11.0 | 15.8 | 10.0 | 6.1 | 10.0 | 5.9 | 7.5 | 8.1 |
| `one-block` | p50 (s) | 25.0 | 34.6 | 34.6 | 27.3 | 24.7 | 32.4 | 39.3 | 26.4 | 34.4 |
| `one-block` | p99 (s) | 40.5 | 66.5 | 97.3 | 79.6 | 33.5 | 58.3 | 171.8 | 53.9 | 81.8 |
| `k51` | p50 (s) | 65.3 | 74.5 | 77.5 | 49.0 | 48.0 | 71.0 | 65.8 | 47.9 | 56.7 |
| `k51` | p99 (s) | 107.8 | 123.8 | 153.5 | 131.4 | 79.8 | 122.8 | 233.6 | 88.3 | 109.9 |

At `b89b1c64`, none of 500 runs of `stall_schedules.py` from seed 730,000 had a conflict or a halt, and four exceeded their limit. All 100 with `--network links` from seed 740,000 passed.
The [six largest models](model-check.md#the-models-and-their-weakenings-with-immediate-commits) of the signing rules were safe again, with the same numbers of states.

### The slow recoveries

They are the same four as before [that rule](late-blocks.md). Each was repeated with eight other seeds, and one run of each was read. None was fixed.

| Schedule | Recovery with the other seeds (s) | Cause |
|---|---|---|
| 730,025 | 23, once 36 | The tip is 39 heights above the committed block, so rule C5 slows the heights that a restart must pass before a commit. That takes 11 s, and the node with the old disk another 12 s. It is the expected failure |
| 730,029 | 5 to 20 | Also far above the committed block, and beyond an epoch's boundary |
| 730,131 | 11 to 12, twice 39 | A node sends a report request with a clock that is 80 s ahead, and later ones 40 s ahead. Peers take those for replays, and relay none to all nodes until the timestamps have passed the first one |
| 730,199 | 14.6 to 15.6 | The network resumes after 5 s, but two nodes with empty disks store nothing for at least another 4 s |

## The strategies' delays and counters

| Attack | Strategy | With `--delays chosen`, holds for `Δ` | Counters |
|---|---|---|---|
| `silent` | Publishes and signs nothing | Everything | |
| `private-fork` | Where it leads, publishes a payment and mines on a hidden sibling that spends the same sequence number. Releases that just before finality | Everything | `payments`, `released_double_spends` |
| `withhold` | Lets its ranks time out, and sends its block once a tenth of the weight has prepared another. Releases its votes in one burst before they expire. In a stall, votes on earlier heights, and then proposes at once | Everything | `late_blocks`, `burst_votes` |
| `balance` | Shows half of the peers a rival of the honest block, completes the loser's certificate for them, and votes on the loser | What crosses between the halves | `late_blocks`, `rival_certificates` |
| `equivocate` | Sends each half of the peers its own block, with a double spend. Signs whatever any peer signs, also in another epoch, and mines for each side of a partition. As a process it answers no sync request, which would reveal the fork | The same | `twin_blocks`, `rival_signatures` |
| `bounce` | Collects just enough prepares for a hidden certificate, and disqualifies itself. Completes the certificate once 10 to 60% has prepared the next block | Everything | `bounced_blocks` |
| `censor` | Displaces the honest block with an empty one: when that appears if it leads, and otherwise at once. Commits its own blocks | Honest blocks, and what starts a height at the leaders that outrank it | `late_blocks`, `early_blocks` |
| `cold-block` | Publishes 60,000 valid transfers that no node has seen. In every second block it withholds a chunk, delays one, or withholds the payload | Everything | `cold_blocks`, `withheld_chunks`, `late_chunks`, `withheld_payloads` |
| `combined` | `censor` with hidden votes. Where it leads, a withheld payload first delays the honest leader | As `censor`; in backoff, everything | Those of its parts, `backoff_heights` |

`private-fork`, `withhold`, `balance`, `bounce` and `combined` also complete the certificates of losing blocks one height
later (`late_certificates`), which doubles the wait of rule F2. The tests show the limit: a `silent` 34% stops finality, and
with `equivocate` at 40% both sides of a partition finalize, and every node halts at the heal.

A devnet starts the hidden command `nilvara attacker`, which dials 48 peers, and refuses any genesis whose opening balances
are not those of a devnet's derivable accounts. It sends from the last funded account to the one before it, on one new lane per
payload from 256 up. A client history lists these transfers as `foreign`. Its `node.log` has a line for each block and burst:

```text
released a block block=59d9… height=60 transaction_count=60000 wall_ms=1799371651386 is_withheld=false counter="cold_blocks"
```

## The campaign with the rules for turns in a burst

Seed 900 of each attack in every scenario but `hour` and `k51`. No run had a conflict, a halt or a penalty of an honest node. The worst run of any attack, in seconds:

| Build | Runs | Weight | `ordinary`: p99 | `chosen`: p99, stall | Recovery: `partition`, `partition-chosen`, `restart` | `one-block`: p99 |
|---|---|---|---|---|---|---|
| `4e2b396a` | 63 | 25.8% | 6.2 | 23.2, 27.5 | 8.7, 30.9, 7.4 | 326 |
| With [those rules](late-blocks.md#the-changes) | 63 | 25.8% | 5.6 | 23.5, 25.3 | 8.1, 54.6, 7.2 | 97 |
| `557101f6`, also with notices and substitutes up to rank 4 | 58 | 25.6% | 5.2 | 22.6, 25.1 | **18.6**, 34.2, 7.0 | 79 |

The last row has `chosen` for four attacks only. **One run missed its limit** of 15 s: `silent` in `partition`. The silent keys had lost weight, so the larger side committed 135 heights during the partition, but without the weight for finality.
The two other nodes then synced for 12 s before their commits counted. Eight more seeds took 10 to 32 s, against 5 s before.
The cause is the faster heights, with which the run reaches that state within its 20 minutes: `4e2b396a` takes 9 to 32 s in four runs of 30 minutes. It was not fixed.
