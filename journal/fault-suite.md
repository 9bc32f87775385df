# History checker and fault suite

All figures are from real processes on loopback, with `nilvara fault-suite --seed 1`. Two kinds of AMD EPYC machines
were used: dedicated ones with 8 virtual cores, and one with 32 that other work shared.

**None of the first 110 histories had a violation, those of the failed scenarios included. Until step 8 below, recovery from a
stall failed at times when a node had only a quarter of a core.**

## The checker

It was written from the promises and the user documents, before reading the node. It reads the file once, interns
all strings, and then runs each check on the whole record, because the lines are only roughly in time order.

| Input | CPU time | Memory |
|---|---|---|
| 16 nodes, 1.2 million transfers, 1.1 GB | 11 s | 0.65 GB |
| Synthetic: 800 nodes, 3 million transfers, 1 million accounts, 3.1 GB | 30 s | 2.1 GB |

A client cannot tell lost data from a replaced disk. Treating both as violations would fail every correct test with an
empty disk, and accepting both would check nothing. So the checker warns until it is told which disks were replaced.
The suite always tells it, and fails on any warning.

## Failures

**The suite was too weak at first.** With 8 nodes at 1,000 transfers/s, a healed 50/50 partition "recovered" in 58.6 s
and passed, but then finalized a few blocks per minute with 80,000 transfers waiting (load average 425). Leaders skipped
transactions that they knew only from rival blocks, which d082c39 fixed: 25.3 s (load average 102). The suite now also
requires a further final block, and an empty backlog 30 s after the last submission instead of 120 s.

**Nodes failed to bind their ports** in 6 of 11 devnets of 32 nodes. Those machines take ephemeral ports from 16384 to
32767, the devnet's own range. Devnets now use 12000 to 16383.

**A stall with a backlog ends in congestion collapse.** After 35 s at 4,000 transfers/s, 160,000 transfers wait. A block
with that backlog takes longer than `leader_timeout` to check, so further leaders propose it again. Checking those rivals
saturates the nodes, and the next height repeats it. Over ten rivals per height were common. One 32 GB machine ran out of
memory. At load average 250 on the shared machine, the same collapse began without any fault.

Changes, in the order tried, with 32 nodes on 8 cores. "Passed" counts runs of `delay`, `pause` and the 50/50, one-way
and flapping partitions. The samples are small, the mix of scenarios varies, and the machines differ in speed.

| Step | Change | Evidence for it | Passed |
|---|---|---|---|
| 0 | None | | 0 of 3 |
| 1 | Leaders fill a block to a target size that follows the parent's size and speed | Rivals of over 100,000 transactions | 0 of 6 |
| 2 | Rival transactions come from one scan of the mempool. No transactions are proposed during `delay_exceeded`. Leaders wait for a rival's payload (`proposing-policy.md`) | A look-up per copy took a quarter to a third of the CPU time | 2 of 7 |
| 3 | All nodes share one limit on repeated gossip | The whole backlog was announced on every link every 5 s. One node sent 1.4 GB in 2 minutes | 4 of 11 |
| Not kept | Step 3, with an omission's age measured when the block arrives | A check of over 8 s makes any block overdue, and then all leaders propose at once | 4 of 8 |
| Not kept | Step 3, and no proposal for up to 20 s while two siblings are unchecked | The rivals themselves are the load | 6 of 8 |

Step 1 gained nothing alone: it moved the load from the network thread to the ledger thread. The parts of step 2 were
not measured separately. Step 1 has a price: a censoring leader needs to pad only a quarter of `max_payload_bytes` with
its own transactions. Measuring omissions at arrival showed no clear gain, and would let a censor send its header early
and its payload late.

Waiting for unchecked siblings did best. Of its other two runs, one failed, and one was stopped with a growing backlog.
It is not kept because an attacker could block proposals with two withheld payloads.

Wrong guess: rescanning the transaction cache for each batch of short ids looked like the network thread's main cost,
but was at most a tenth of the profile. Not tried: checking one sibling's payload at a time instead of all at once, and
sending short ids only to peers that ask.

## Reacting to the node's own overload

After a heal, the network thread took 55% of the CPU time. It ran or waited for a core over 95% of the time, against 17%
to 26% before the heal. Execution took only 0.3 to 0.6 s per block, so waiting for the ledger's queue would not have
helped. That busy share became the signal for overload. A withheld payload does not raise it.

Each step includes the earlier ones. The runs had 32 nodes on 8 cores of the shared machine, and other work intruded on
those cores, most of all in step 4.

| Step | Change | All runs, with the time to recovery |
|---|---|---|
| 3 | | `delay` **failed**. `partition-half` 32.2 s, stopped 80 s after the heal with 188,000 transfers waiting. `partition-half` 28.8 s † |
| 4 | A payload's transactions stay cached until they are final. They used to expire within 20 s, so later rivals were downloaded and verified again | `delay` **failed**. `partition-half` **failed** |
| 5 | An overloaded leader waits for unchecked siblings, and then for its rank again | `partition-half` **failed**. `delay` 50.7 s, stopped with 339,000 waiting |
| 6 | Under overload: pull timeouts ten times as long, a sixteenth of the repeated gossip, and no rival to a child with more support than the votes on its parent | `partition-half` 33.3 s and 28.0 s, `delay` 38.9 s, `partition-flapping` 29.2 s, `pause` 22.8 s. `partition-one-way` **failed**, and 22.7 s † |

† The last two runs, side by side on a quieter machine.

The wrong guess was that rivals were the only loop. With step 5, one node still received 3.5 copies of each new
transaction, because round trips of 0.1 to 0.6 s exceeded the gossip timeouts. And nodes that passed along the other side's
branch built 13 full payloads at heights that were long decided. The parts of step 6 were not measured separately, and
steps 4 and 5 showed no gain without it. In the failed run of step 6, a node switched to the other branch, and
rivals at its low heights kept it there for a minute.

Costs:

- With a burst of 12,000 transfers/s in 30 s at 4,000, alternating runs had a p99 of 9.1, 9.3 and 9.5 s, against 10.2,
  9.5 and 8.3 s before. Peak throughput was not measured again.
- The simulator never reports overload, so it does not test these rules. One seed of `censor` and `cold-block`, with
  ordinary and with chosen delays, gave the same transcripts as before.
- An attacker that can keep the leaders' network threads busy can delay a block by `10Δ` with a withheld payload. That
  was not measured.

## What saturated the network thread

Steps 4 to 6 reacted to the overload without explaining it. Temporary counters of the bytes and the time per kind of frame
did. These runs had 32 nodes on one dedicated 8-core VM, confined with `taskset`: on 8 or 7 cores the collapse was too
rare to study (four runs, all passed).

| Step | Finding, per node | Change |
|---|---|---|
| 7a | After `delay`, one height had 24 rival blocks without a transaction. Their late votes were too old for a reference, so a node sent 150 MB of "compact" blocks in 40 s, and 59 MB of whole ones | An overloaded node only announces such a block, and waits longer before it asks another peer. No node sends a block to a peer that has sent it |
| 7b | Batches of announcements took up to 1.2 MB/s, about as much as the transactions. The cache renews a waiting transaction every 20 s, which made it look recent. Each change of a tree parent announced those to the new child, which repeated them to its whole subtree | Renewed entries are not announced |
| 8a | Two nodes stayed a minute behind. One, with 20 peers, read ten times 256 KiB per second, and its payload keys and sync responses waited behind gossip. Each unfinished payload slowed its loop further. Meanwhile it proposed full blocks at old heights | Transaction gossip is dropped undecoded once a socket has had unread bytes for 2 s |
| 8b | Origins repeated 16,384 announcements every 5 s during `delay_exceeded`, when no leader includes anything | The overloaded limit applies then too |

Time to recovery, one run each:

| Version | `delay`, 6 cores | `partition-one-way`, 6 cores | The same, 5 cores |
|---|---|---|---|
| Before (a939fbc) | 43.9 s | **Failed** | |
| Step 7 | 23.3 s | 26.3 s | **Failed** |
| Steps 7 and 8 | | | 35.0 s |

The parts of a step were not timed separately, and the rows also differ by other commits: step 7 by the adoption rule, and
step 8 by [cheaper gossip](network-cpu.md). The counters do separate 7a: compact blocks fell from 150 to 6 MB, and whole
ones from 59 to 21 MB. In the network's simulation, 7a cuts 216 copies of such a block to at most 32, and 7b cuts 101
announced ids to one. On real nodes, 7b did not lower the peak rate of announcements after `delay`.

With both steps (faf24dc), 15 of 15 runs passed:

| Time to recovery | `delay` | `pause` | `partition-half` | `partition-one-way` | `partition-flapping` |
|---|---|---|---|---|---|
| 8 cores, seed 1 | 13.6 s | 14.3 s | 15.3 s | 19.5 s | 16.4 s |
| 8 cores, seed 2 | 13.5 s | 14.6 s | 16.2 s | 17.0 s | 12.0 s |
| 6 cores, seed 1 | 14.9 s | 18.7 s | 21.1 s | 21.1 s | 24.2 s |

Not built: announcing every large block. An attacker chooses the size of its blocks, and with many links to a node it could
then announce one on each and serve it on none. A pushed block is immune to that, so only an overloaded node announces.

## Results before step 4

32 nodes and 4,000 transfers/s at 7305d41. Recovery is the time until every node has finalized a new block. The load
average is in parentheses. Each run had 180,000 to 700,000 transfers.

| Scenario | Recovery on 8 cores | Recovery on 32 shared cores |
|---|---|---|
| `kill` | 8.7 s (20) | |
| `kill-all` | 31.9 s (25) | |
| `partition-minority` | 13.5 s (35) | |
| `partition-one-node` | 8.0 s (19) | |
| `old-disk` | 7.5 s (45) | |
| `empty-disk` | 7.2 s (32) | |
| `full-disk` | 8.9 s (50) | |
| `clock-step` | 12.7 s (39) | |
| `catch-up` | 34.8 s (95) | |
| `pruning` | 7.3 s (9) | |
| `pause` | 39.6 s (63), **failed** (89) | 20.3 s (133) |
| `partition-half` | 32.1 s (85), **failed** (102, 98) | 15.4 s (21), **failed** (267) |
| `partition-one-way` | 25.0 s (53), **failed** (88) | 17.3 s (155) |
| `partition-flapping` | **failed** (104) | 28.6 s (40) |
| `delay` | 37.8 s (85), **failed** (91, 88) | 22.6 s (64), **failed** (267) |

Every failure in the table is a missed timeout with all cores saturated. `kill-all` includes the 25 s of
`restart_timeout`. The two failures on the shared machine ran side by side during other builds, and were
repeated one at a time. The four scenarios of `cargo test` take 134 s on two cores.

## Many replaced disks, skewed clocks and a strong miner

The first fifteen scenarios replaced one disk at a time, and `9b2e6f3` passed them all. Six more were written before the new engine
ran, and tried on that release with `--node-binary`, once each at 200 transfers/s.

| Scenario | Nodes | Failure of `9b2e6f3` |
|---|---|---|
| `old-disks-third` | 13 | Two final histories with a double spend; 20,530 violations |
| `old-disks-most` | 12 | The same; 10,006 violations |
| `isolated-pair` | 8 | Left `syncing` within 0.5 s; 644 answers from below a reported height |
| `empty-disks-third` | 12 | No finality for the remaining 90 s; 34 such answers |
| `clock-ahead` | 8 | All reported `is_signing`, and the first restart stopped finality |
| `strong-miner` | 8 | No finality for the remaining 84 s |

A scenario used to end at its first failed expectation. That would have shown only a wrong status after 0.5 s, and never the fork, so
these continue. With a quarter of the disks intact, the right result is that nothing resumes, which no history can pass because transfers
stay pending. The scenario therefore ends by returning the original disks. It switches `data_directory`, since a renamed directory is untrusted.

The new engine's first run, on 8 nodes at 1,000/s, passed 20 of 21 scenarios.

| Failure | Cause | Fix |
|---|---|---|
| `clock-step` stalled for 64 s | A node whose own clock stepped forward found every heartbeat late. It recalibrated promptly only while blocks were being prepared, and the quorum needed it | The engine's clock no longer steps |
| `old-disks-most`, 32 nodes at 4,000/s: 219,919 pending | The generator sent the backlog of all 300 brokers to the first node that returned. That node accepted 215,000 in 10 s, and all nodes then refused submissions for 16 s | Clients wait 2 s for their own node. That was not enough; see below |
| `old-disks-third`, 32 nodes at 4,000/s: 128,660 pending | Load average 190. A node's consensus and network threads waited for a core 50 to 100% of the time, while all 32 verified a backlog of 400,000 | None. Two other runs passed, with recoveries of 15 and 42 s |
| `catch-up`, 32 nodes: two of eight restarted nodes panicked, in one of three runs | During sync, a block became prepared before its parent | A block waits for its parent. One run since passed |
| `strong-miner`, 32 nodes: passed, but with a p99 of 33 s | Probably the vote bound's unit, which lagged behind `vote_work` | The unit follows the tip; p99 8.5 s |

`pause` on 32 nodes recovered in 11, 24 and 31 s, at load averages of 50, 117 and 187.

**`old-disks-most` on 32 nodes at 4,000/s.** After the generator's fix it failed twice more, with 89,619 and 193,219 transfers pending,
at load averages near 100. It passes on 8 nodes at that rate. In the last run, the nodes accepted 248,000 transfers within 5 s. For the next
30 s they finalized six blocks with 9,000, and then 193,000 within 10 s. So throughput falls below the normal rate while the backlog spreads.

There were two causes. The drain costs about 20 µs per transfer and node, or 190 to 220 s of CPU time, within 35 to 40 s. The first guess was that this
explained everything. But the history showed lanes whose first transfer a node had accepted 40 s earlier, while that node answered 429 and the cores
were partly idle. The [origin's limit](overload.md) starts at the node's recent rate, which is zero after a start. A node whose first flush met congestion released
16 bytes per flush, and needed 30 s to recover.

Each row includes the previous one. Cores are what the nodes used during the drain, on a machine at load averages of 117 to 1,065:

| Origin's limit | Runs: pending at the limit (cores) |
|---|---|
| Unchanged | 105,200 (5.0), 110,847 (5.4), 89,458 (5.2) |
| Grows fast while all nodes together send under half of their peak rate | 0 (6.8) |
| Starts at no less than 1/128 of the queue | 0 (8.9), 54,230 (4.9), 100,170 (5.0) |
| 1/64, and decays for at most 3 s of unbroken congestion; the build also had unrelated speed-ups | 152,395 (4.9), 0 (6.4), 0 (7.4) |

The cores that were available varied and were not controlled, so these runs do not isolate the gain. The traces do: the slowest origin reached
10 kB per flush after about 30, 20 and 10 s in one run each of the first three rows. With 24 simulated nodes on limited links (two seeds), a burst's p99 went from 6.4 and 6.1 s
to 6.4 and 5.9 s, and an overload's final transfers from 137,000 and 119,000 to 139,000 and 120,000. The real `bandwidth` scenario was not compared with and without the change.

## Results of the whole suite

Real processes with `--seed 3`, on one 32-core VM that also ran other jobs. Each cell is one run: its longest recovery, the longest time
without a new final block on any node, and the p99 including the fault, in seconds.

| Scenario | 8 nodes, 1,000/s, at `85d4e4b` | `--nodes 32 --rate 4000`, at `4d36366` |
|---|---|---|
| `kill` | 4.6 / 4.0 / 3.7 | 5.6 / 3.8 / 6.0 |
| `kill-all` | 5.6 / 5.4 / 8.4 | 6.3 / 6.4 / 9.9 |
| `pause` | 5.6 / 38.1 / 41.0 | 10.6 / 39.7 / 44.7 |
| `partition-half` | 5.6 / 38.6 / 40.4 | 6.6 / 37.5 / 40.0 |
| `partition-minority` | 5.1 / 3.9 / 34.2 | 9.6 / 3.8 / 35.4 |
| `partition-one-node` | 4.6 / 4.0 / 24.2 | 5.5 / 3.8 / 10.0 |
| `partition-one-way` | 5.1 / 37.8 / 39.7 | 9.1 / 37.7 / 41.0 |
| `partition-flapping` | 3.0 / 11.1 / 27.8 | 3.0 / 11.1 / 21.1 |
| `delay` | 4.6 / 38.4 / 40.2 | 5.1 / 38.2 / 40.2 |
| `old-disk` | 4.8 / 4.0 / 3.7 | 4.7 / 3.8 / 3.7 |
| `empty-disk` | 6.2 / 4.0 / 3.5 | 6.6 / 3.8 / 3.4 |
| `full-disk` | 4.8 / 3.9 / 3.7 | 4.7 / 3.8 / 3.5 |
| `clock-step` | 5.4 / 4.0 / 3.5 | 6.0 / 3.8 / 5.9 |
| `catch-up` | 4.6 / 3.8 / 3.2 | 6.4 / 3.8 / 3.7 |
| `pruning` | 6.6 / 3.9 / 2.7 | 6.2 / 3.8 / 3.2 |
| `old-disks-third` | 14.1 / 102.0 / 138.9 | Failed |
| `old-disks-most` | 5.9 / 86.6 / 90.3 | 6.9 / 90.0 / 114.0 |
| `isolated-pair` | 5.6 / 0.9 / 3.0 | 6.1 / 3.7 / 3.3 |
| `empty-disks-third` | 8.3 / 8.5 / 10.9 | 9.4 / 9.9 / 13.2 |
| `clock-ahead` | 4.8 / 4.0 / 3.4 | 5.6 / 3.8 / 3.5 |
| `strong-miner` | 5.3 / 4.0 / 6.6 | 7.1 / 4.6 / 10.4 |
| `bandwidth` | 2.5 / 3.9 / 3.2 | 5.6 / 3.8 / 56.8 |
| `loss` | 2.5 / 4.0 / 3.3 | 2.5 / 4.0 / 4.3 |
| `account-operations` | 4.9 / 8.3 / 25.1 | 7.4 / 10.1 / 35.8 |
| `parameter-change` | 6.6 / 3.9 / 5.4 | Not run |
| `recovery` | 5.1 / 12.5 / 14.6 | Not run |
| `recovery-interrupted` | 6.9 / 20.0 / 31.7 | Not run |
| `recovery-old-disks` | 5.0 / 11.3 / 14.1 | Not run |
| `recovery-refused` | 5.5 / 15.4 / 17.8 | Not run |

`pruning` on 8 nodes [failed](bugs/api-pruned-node-refuses-settled-batch.md) at `85d4e4b`, and its figures are those of the fix, `dc1a340`.
`old-disks-third` on 32 nodes left 14,328 of 663,539 transfers pending at a load average of 157. At `51f1daa` and a load average of 11, it passed with 7.8 / 100.2 / 128.4.
`old-disks-most` on 32 nodes needs about six free cores to drain its backlog of 90 s in time, and [has failed with five](fault-suite.md).

### A long run and a large one

Real processes, one run each, with `load --rate 4000 --history --account-workers 2`, 0.2% each of double spends, resends and overdrafts, and data on tmpfs.
Random faults of 10 to 35 s followed each other after 30 to 80 s: a quarter killed or paused, all but one killed, partitions, a 5 s delay or 5% loss.
The 32-core VM also ran other jobs. `check-history --intact-disks` passed, and no transfer stayed pending.

| Commit | Nodes | Duration | Faults | Transactions | Longest recovery | p99 with the faults | Load average |
|---|---|---|---|---|---|---|---|
| `4a90aa5` | 8 | 1 hour | 46 | 14.4 million | 8.0 s | 26.5 s | 9 to 45 |
| `221ebcd` | 104, `--regions` | 400 s | 3: a quarter killed, a 50/50 partition, loss | 1.6 million | 25.5 s | 44.5 s | 79 to 154 |

### With the state on disk, the immediate commit and re-election

Commit `fbfb535`, debug build, 8 real nodes at 1,000 transfers/s, seed 3, three scenarios at a time on a busy 32-core VM. All 32 scenarios passed in one run.

| Scenario | Recovery (s) | Longest stall (s) | p99 (s) |
|---|---|---|---|
| `account-operations` | 2.5, 6.1, 5.3, 5.0 | 15.1 | 18.5 |
| `bandwidth` | 2.5 | 3.8 | 3.3 |
| `block-version` | 4.9, 6.2 | 3.8 | 3.3 |
| `catch-up` | 5.1 | 3.9 | 3.1 |
| `clock-ahead` | 4.7, 4.8, 4.9, 5.0 | 3.8 | 3.4 |
| `clock-step` | 4.7, 5.2 | 4.1 | 3.5 |
| `delay` | 5.0 | 31.6 | 39.7 |
| `empty-disk` | 6.6 | 3.8 | 3.5 |
| `empty-disks-third` | 8.3 | 8.3 | 10.7 |
| `full-disk` | 4.7 | 3.9 | 3.8 |
| `isolated-pair` | 5.0, 6.5 | 3.8 | 3.0 |
| `kill-all` | 5.7 | 5.4 | 8.0 |
| `kill` | 6.0 | 3.8 | 3.6 |
| `loss` | 2.6 | 4.1 | 3.3 |
| `old-disk` | 4.6, 4.6 | 3.9 | 3.8 |
| `old-disks-most` | 5.9 | 85.0 | 88.3 |
| `old-disks-third` | 6.1 | 99.7 | 129.4 |
| `parameter-change` | 4.8, 6.7 | 3.8 | 3.4 |
| `partition-flapping` | 2.5 | 13.7 | 15.9 |
| `partition-half` | 4.5 | 34.7 | 39.2 |
| `partition-minority` | 5.0 | 3.8 | 33.8 |
| `partition-one-node` | 4.5 | 3.8 | 24.1 |
| `partition-one-way` | 5.0 | 37.5 | 39.4 |
| `pause` | 8.1 | 36.1 | 40.3 |
| `pruning` | 6.7, 4.7, 5.2 | 3.8 | 2.4 |
| `recovery-interrupted` | 6.8, 5.0, 4.5, 5.5 | 19.4 | 31.1 |
| `recovery-old-disks` | 5.5 | 11.2 | 14.6 |
| `recovery-refused` | 5.0 | 9.6 | 14.2 |
| `recovery` | 6.1, 6.0 | 6.6 | 11.8 |
| `strong-miner` | 8.5, 5.8 | 4.1 | 7.8 |
| `upgrade` | 5.9, 4.8 | 6.4 | 18.6 |
| `vote-rate` | 4.8, 6.6 | 3.8 | 3.5 |

On 4 nodes, `recovery-refused` failed once: blocks from before the partition became final three seconds into it, so two nodes still reported that finality advances. A node now reports that only while its tip advances too.

### With settlement sets, and view timeouts that follow the ledger

Release builds, 8 real nodes at 1,000 transfers/s, seed 3, three or four scenarios at a time on a shared 32-core VM. Every run passed, and none was repeated.
Each cell has the longest recovery, the longest stall and the p99, in seconds.

| Scenario | `3f25f009`, load average 75 to 340 | `e3db3693`, load average about 60 |
|---|---|---|
| `account-operations` | 6.3 / 6.9 / 18.5 | 5.9 / 8.7 / 13.2 |
| `bandwidth` | 2.7 / 3.8 / 3.1 | 2.5 / 3.9 / 3.3 |
| `block-version` | 6.6 / 3.9 / 3.4 | 6.6 / 3.8 / 3.3 |
| `catch-up` | 8.6 / 3.7 / 3.0 | 5.8 / 3.8 / 3.0 |
| `clock-ahead` | 5.2 / 3.8 / 3.3 | 5.2 / 4.1 / 3.5 |
| `clock-step` | 6.6 / 3.8 / 3.3 | 5.2 / 3.8 / 3.3 |
| `delay` | 5.3 / 38.3 / 40.4 | 4.7 / 31.6 / 39.5 |
| `empty-disk` | 7.2 / 3.9 / 3.5 | 6.6 / 3.8 / 3.5 |
| `empty-disks-third` | 8.3 / 8.4 / 10.5 | 9.4 / 9.4 / 11.6 |
| `full-disk` | 6.0 / 3.7 / 3.5 | 5.2 / 3.8 / 3.7 |
| `isolated-pair` | 6.5 / 3.7 / 2.9 | 6.6 / 3.8 / 3.0 |
| `kill` | 6.2 / 3.5 / 3.2 | 4.6 / 3.9 / 3.7 |
| `kill-all` | 5.8 / 5.8 / 9.1 | 5.7 / 5.2 / 7.9 |
| `loss` | 2.6 / 3.8 / 3.3 | 2.5 / 3.9 / 3.3 |
| `old-disk` | 5.7 / 3.7 / 3.6 | 4.8 / 3.8 / 3.7 |
| `old-disks-most` | 6.4 / 87.0 / 92.7 | 5.9 / 85.9 / 88.6 |
| `old-disks-third` | 12.4 / 105.4 / 137.8 | 4.5 / 99.7 / 128.3 |
| `parameter-change` | 6.7 / 3.9 / 3.4 | 6.7 / 3.9 / 3.5 |
| `partition-flapping` | 2.6 / 18.5 / 24.3 | 2.6 / 12.6 / 16.0 |
| `partition-half` | 6.4 / 37.1 / 41.3 | 4.5 / 33.7 / 39.1 |
| `partition-minority` | 10.3 / 3.8 / 36.2 | 5.1 / 3.8 / 33.8 |
| `partition-one-node` | 6.5 / 0.8 / 24.0 | 5.1 / 3.9 / 24.0 |
| `partition-one-way` | 5.3 / 37.9 / 40.4 | 4.6 / 37.5 / 39.3 |
| `pause` | 11.7 / 35.3 / 40.4 | 5.6 / 33.2 / 39.1 |
| `pruning` | 8.7 / 0.9 / 2.8 | 6.6 / 3.8 / 2.5 |
| `random` | 7.0 / 5.4 / 12.8 | 6.6 / 4.6 / 7.3 |
| `recovery` | 5.0 / 6.4 / 14.1 | 5.0 / 10.1 / 14.4 |
| `recovery-interrupted` | 6.8 / 19.2 / 30.4 | 6.9 / 19.4 / 31.4 |
| `recovery-old-disks` | 5.6 / 11.5 / 14.2 | 5.1 / 13.2 / 16.0 |
| `recovery-refused` | 5.5 / 12.0 / 17.3 | 5.6 / 14.1 / 17.8 |
| `strong-miner` | 11.6 / 4.5 / 10.1 | 9.6 / 5.3 / 10.9 |
| `upgrade` | 7.3 / 5.8 / 21.2 | 6.3 / 5.2 / 19.4 |
| `vote-rate` | 6.7 / 3.9 / 3.5 | 6.7 / 3.8 / 3.5 |

Under `nilvara-replay`, `random` with power losses passed 45 seeds from 101 at the first commit, and 22 from 201 at the second.
`check_promises.py` and `check_payments.py` passed at the first, one run each.

### With the switch timeout, the clients' hedging and sets in parts

A model that had written none of the product ran release builds on a 32-core VM, at load averages of 25 to 770. **No history had a violation, those of the failed runs included.**
Each cell lists all runs in order, with the longest recovery, the longest stall and the p99 in seconds. † marks a higher scheduling priority. The 32 nodes of `b89b1c64` stored their data on tmpfs, where `fsync` is free.

| Scenario | `88716611`, 32 nodes, 1,000/s, seed 1 | `b89b1c64`, 8 nodes, 1,000/s, seed 3 | The same, 32 nodes | The same, 32 nodes, 4,000/s |
|---|---|---|---|---|
| `account-operations` | 14.1 / 10.7 / 32.0 | 6.4 / 12.7 / 19.4 | 7.8 / 12.7 / 21.2† |  |
| `bandwidth` | 2.6 / 3.8 / 11.0 | 2.7 / 3.8 / 3.1 | 4.6 / 0.9 / 7.8† |  |
| `block-version` | 6.2 / 3.8 / 3.2 | 6.9 / 3.8 / 3.2 | 6.9 / 3.7 / 3.2† |  |
| `catch-up` | 15.2 / 1.6 / 5.9 | 5.2 / 3.8 / 3.0 | 6.3 / 3.8 / 3.0† |  |
| `clock-ahead` | 6.5 / 3.8 / 3.6 | 5.6 / 3.9 / 3.4 | 5.3 / 0.5 / 2.4† |  |
| `clock-step` | 7.4 / 1.0 / 3.0 | 5.5 / 3.6 / 3.2 | 5.5 / 3.8 / 3.3† |  |
| `delay` | 5.8 / 38.4 / 40.8 | 5.1 / 38.5 / 40.2 | 4.7 / 38.0 / 39.8† |  |
| `empty-disk` | 7.3 / 0.5 / 2.9 | 6.9 / 3.8 / 3.5 | 6.2 / 3.8 / 3.5† | **Failed**; 6.2 / 3.8 / 3.5† |
| `empty-disks-third` | 9.7 / 10.5 / 13.7 | 8.6 / 9.3 / 11.4 | 9.4 / 10.7 / 13.3† |  |
| `full-disk` | 5.2 / 0.8 / 2.8 | 5.1 / 3.8 / 3.6 | 4.8 / 3.8 / 3.6† | **Failed**; 4.9 / 3.8 / 3.6† |
| `isolated-pair` | 10.2 / 3.7 / 3.5 | 6.7 / 3.8 / 3.1 | 6.2 / 0.4 / 2.4† |  |
| `kill` | 5.0 / 3.7 / 3.5 | 5.3 / 3.9 / 3.6 | **Failed**; 5.4 / 3.8 / 3.5† | 8.1 / 3.7 / 7.0 |
| `kill-all` | 6.7 / 6.9 / 11.0 | 5.8 / 5.5 / 8.1 | **Failed**; 5.9 / 6.3 / 8.9† | **Failed**; 6.2 / 6.7 / 9.9† |
| `loss` | 3.0 / 3.8 / 3.7 | 2.1 / 2.7 / 2.8 | 2.5 / 0.3 / 2.4† |  |
| `old-disk` | 5.3 / 0.5 / 2.8 | 5.5 / 3.9 / 3.8 | 8.6 / 0.8 / 4.0; 5.3 / 3.8 / 3.7† | **Failed**; 4.9 / 3.9 / 3.7† |
| `old-disks-most` | 7.3 / 90.2 / 103.9 | 6.2 / 86.4 / 90.6 | 8.5 / 92.4 / 108.4; 6.2 / 89.4 / 93.8† | 7.2 / 90.5 / 99.2†; 8.2 / 91.5 / 99.5† |
| `old-disks-third` | 30.5 / 117.2 / 146.4 | 14.8 / 104.9 / 128.8 | **Failed**; 8.7 / 100.2 / 126.7† | 20.9 / 103.5 / 135.4† |
| `parameter-change` | 6.9 / 3.8 / 3.3 | 6.7 / 3.8 / 3.4 | 6.3 / 0.4 / 2.5† |  |
| `partition-flapping` | 4.4 / 12.1 / 23.5 | 3.1 / 14.8 / 20.4 | 3.6 / 14.2 / 19.5† |  |
| `partition-half` | 18.4 / 40.0 / 44.8 | 5.1 / 33.9 / 39.4 | 5.8 / 34.9 / 39.5† | 4.7 / 33.2 / 39.3† |
| `partition-minority` | 8.3 / 1.1 / 36.2 | 5.6 / 3.8 / 24.1 | 5.1 / 3.8 / 27.3† |  |
| `partition-one-node` | 5.8 / 3.8 / 3.8 | 5.7 / 3.8 / 24.1 | 24.1 / 11.8 / 56.5; 5.0 / 3.8 / 3.7† | **Failed**; 5.1 / 3.8 / 3.7† |
| `partition-one-way` | 5.3 / 37.4 / 40.0 | 5.2 / 37.5 / 40.2 | 9.9 / 41.4 / 43.2† |  |
| `pause` | 10.2 / 32.1 / 41.0 | 8.3 / 37.2 / 40.8 | 7.4 / 33.7 / 40.3† |  |
| `pruning` | 13.1 / 1.3 / 3.4 | 8.4 / 3.9 / 2.6 | 24.1 / 7.9 / 242.9 |  |
| `random` | 9.4 / 7.6 / 9.1 | 6.7 / 5.0 / 7.8 | 6.7 / 4.9 / 9.0† |  |
| `random-operations` |  | 6.9 / 12.2 / 20.2 | **Failed**; 6.4 / 20.0 / 20.3 |  |
| `random-upgrade` |  | 6.7 / 26.2 / 26.8 | 4.9 / 16.7 / 19.2 |  |
| `recovery` | 6.6 / 10.7 / 13.2 | 4.5 / 10.4 / 14.8 | 6.1 / 12.5 / 15.6† |  |
| `recovery-interrupted` | 7.2 / 21.0 / 35.3 | 7.0 / 20.3 / 31.9 | 7.4 / 21.5 / 38.0† |  |
| `recovery-old-disks` | 5.6 / 14.9 / 17.8 | 5.6 / 11.4 / 14.6 | 6.1 / 13.3 / 16.3† |  |
| `recovery-refused` | 6.9 / 12.9 / 18.2 | 5.6 / 12.6 / 17.2 | 5.1 / 12.0 / 17.6† |  |
| `strong-miner` | 12.2 / 19.9 / 42.7 | 8.1 / 3.9 / 8.3 | 10.6 / 4.1 / 9.3 |  |
| `upgrade` | 7.6 / 7.1 / 23.0 | 5.7 / 5.1 / 18.7 | 7.4 / 7.8 / 22.1† |  |
| `vote-rate` | 6.8 / 0.8 / 2.9 | 6.7 / 3.8 / 3.4 | 6.2 / 0.9 / 2.8† |  |

**The machine could not carry 32 nodes at the normal priority.** With priority, they used about 5.6 cores at 1,000/s. The failed runs got 1.2 to 3 cores, partly because I started three at once, and most fell behind before their fault.
All left transfers pending, `old-disks-third` also missed its 60 s, and `partition-one-node` had a warning about a block that the generator had not read. No limit was changed, and each repetition differs in its CPU time. Empty cells were not run.

`970580cb` passed all 35 scenarios on 8 nodes with seed 2. On 32 nodes at 4,000/s it passed `partition-half` with a recovery of 40 s, and failed two scenarios. So those were compared with the earlier build, once each:

| Scenario | `970580cb` | `970580cb` † | `88716611` † |
|---|---|---|---|
| `old-disks-most` | **1,189 pending** | Recovery 7.9 s | 7.2 s |
| `old-disks-third` | **2,039 pending** | 14.9 s | 15.7 s |

That showed no regression of the node, but one of the generator. With 300,000 transfers pending, it fell 23.9 s behind its schedule, against 0.9 s before its hedging. `358d18c8` limits its failovers, but a passing run of it still lagged 26.6 s, so the cause is unknown.
Both builds resent 17 to 23 million times there, because the generator repeats a refused request after 100 ms.

**The failure of `random-operations` exposed a bug in sync.** A restored node needed 130 s for one block of 6,138 transfers, on a link of 50 Mbit/s, and then fetched 43 blocks in 10 s.
The downloader takes a piece's duration beyond the peer's shortest one for transfer time, and that minimum never ages. So once the round trip has risen by over 0.5 s, pieces shrink to 8 KiB and stay there.
The scenario passed when the machine was idle enough, which does not clear the bug. The failed run has no log of its piece sizes, but four nodes with enough CPU time show the effect. One of them was 100,000 transfers behind, on a link of 25 Mbit/s:

| `fault delay 400ms` | Time to catch up, one run each |
|---|---|
| Never | 15 s |
| From before the node's start | 25 s |
| From 2 s after it | Over 150 s |

My first guess, that a long round trip alone causes it, was wrong, as the second row shows.

## 32 nodes at 4,000/s and normal priority

A release build of `2c09a661` without LTO, one run each with seed 0 and unchanged limits. Three scenarios ran at once on one 32-core VM, beside other tests. The table omits the upgrades, `random-operations` and the random schedules of the storage.

| Scenario | Longest recovery, s | Longest stall, s | p99, s | Load average |
|---|---|---|---|---|
| `account-operations` | 7.2 | 9.5 | 17.2 | 111 |
| `bandwidth` | 5.1 | 3.8 | 68.4 | 95 |
| `block-version` | 6.2 | 3.9 | 3.3 | 102 |
| `catch-up` | 24.0 | 3.7 | 6.6 | 290 |
| `clock-ahead` | 6.4 | 3.8 | 3.4 | 203 |
| `clock-step` | 11.6 | 3.7 | 4.7 | 277 |
| `delay` | 6.9 | 38.2 | 41.1 | 234 |
| `empty-disk` | 17.2 | 3.4 | 6.2 | 281 |
| `empty-disks-third` | 10.3 | 11.4 | 16.8 | 224 |
| `full-disk` | 15.3 | 3.8 | 4.6 | 263 |
| `isolated-pair` | 9.3 | 3.7 | 3.1 | 262 |
| `kill` | 6.1 | 3.8 | 3.7 | 132 |
| `kill-all` | 6.2 | 6.7 | 11.7 | 165 |
| `loss` | 2.6 | 3.8 | 3.2 | 146 |
| `old-disk` | 7.7 | 3.8 | 4.1 | 205 |
| `old-disks-most` **failed** | 7.3 | 93.9 | 107.7 | 144 |
| `old-disks-third` | 14.1 | 107.4 | 135.8 | 164 |
| `parameter-change` | 5.8 | 3.8 | 3.4 | 128 |
| `partition-flapping` | 17.5 | 17.9 | 30.5 | 217 |
| `partition-half` | 9.4 | 38.3 | 41.3 | 132 |
| `partition-minority` | 12.3 | 3.8 | 24.3 | 151 |
| `partition-one-node` | 5.9 | 3.8 | 3.8 | 161 |
| `partition-one-way` | 13.1 | 40.6 | 42.6 | 154 |
| `pause` | 10.5 | 36.6 | 42.7 | 107 |
| `pruning` | 7.2 | 3.7 | 4.8 | 264 |
| `random` | 6.7 | 6.6 | 10.2 | 48 |
| `recovery` | 8.3 | 12.6 | 15.8 | 124 |
| `recovery-interrupted` | 7.7 | 20.4 | 37.6 | 120 |
| `recovery-old-disks` | 6.1 | 14.7 | 18.8 | 104 |
| `recovery-refused` | 5.3 | 12.1 | 17.7 | 127 |
| `strong-miner` | 12.2 | 5.5 | 10.8 | 104 |
| `vote-rate` | 6.7 | 3.8 | 3.3 | 103 |

`old-disks-most` had no violation, but 1,599 of 580,206 transfers were pending 30 s after the last submission. Blocks still carried about 8,000 transfers a second then.
Of those 1,599, 1,553 had one sender, and 1,573 went last to one node, which took the sampled ones only 6 s before the end. So the backlog of a stall of 94 s drained too slowly, and nothing was stuck.
Whether a machine with enough cores suffices is not shown. The p99 of `bandwidth`, against 7.8 s at 1,000/s, was not examined.
