# The wait for the vote bound

## Problem

On 800 real nodes, the vote bound was met 1.8 s after a block's proposal, and 3.3 to 4.0 s after it with a region down. That is later than the age of 2 s, so it [decided the default level](time-breakdown.md) in the worst minute.

## The floor

Let `g` be the time from an anchor to the arrival of the first vote that commits to it, `h` the honest share of the reference rate, and `r` the vote rate. The bound is met at the anchor's age

    w = (h·g + ln(2k/ε) / (θ·r)) / (h - 0.367·(exp(θ) - 1)/θ)

`g` is at least a round trip, `2d`. With a prepare as the anchor it is `d` plus the signer's wait for the quorum. At 512 votes/s and the better `θ` (formula):

| | `w` | `g` = 0.34 s, a round trip on 800 nodes | `g` = 0.62 s, as measured with a region down |
|---|---|---|---|
| All miners | `1.82·g + 0.23 s` | 0.85 s | 1.36 s |
| A quarter is away | `2.51·g + 0.43 s` | 1.28 s | 1.98 s |
| The same at any vote rate | Over `1.96·g` | 0.67 s | 1.21 s |

So 10 ms of message delay cost 50 ms. Before that age, an attacker with a third of the reference rate could have mined the same votes.

## Where the rest went

The suspects were the evaluation every 250 ms, and a wait for descendants. Both were wrong: a node evaluates the bound at every poll once it is the last condition, and counts loose votes.

I replayed the logs of the 800 nodes through the formula, with each node's times of signing and of moving to a block, and 0.17 s per message. The model ignores a node's own votes as anchors, and ends at 8 s.
Under load, the measurement matched the model *without* echoes. From the second in which the load ended, it matched the model with them. Seconds since the proposal, over 150 nodes per block, as p50 / p99:

| Each row adds to the one above | Steady, 28 blocks | A burst, 8 blocks | A region down, 9 blocks | Later than the age |
|---|---|---|---|---|
| *Measured, `7831c0f`* | *1.84 / 3.20* | *2.71 / 5.34* | *3.81 / 5.39* | *5%, 42%, 100%* |
| Model: no echoes | 1.96 / over 8 | 2.58 / over 8 | 3.76 / 4.94 | 5%, 19%, 100% |
| 1. Every echo arrives | 1.50 / 7.62 | 1.86 / over 8 | 2.56 / 3.27 | 2%, 3%, 9% |
| 2. Two values of `θ` | 1.38 / 6.50 | 1.74 / over 8 | 2.48 / 3.29 | 2%, 2%, 9% |
| 3. Late prepares on the parent | 1.38 / 1.70 | 1.74 / 4.97 | 2.48 / 3.24 | 0.1%, 0.8%, 9% |
| **And on the grandparent** | **1.38 / 1.64** | **1.72 / 2.76** | **2.48 / 3.24** | 0%, 0.1%, 9% |
| Not adopted: 1,024 votes/s, on row 3 | 1.26 / 1.56 | 1.60 / 4.08 | 2.20 / 2.88 | 0.1%, 0.5%, 0.4% |
| Not built: `g` = `2d` for all, on row 3 | 1.30 / 1.38 | 1.57 / 1.84 | 1.98 / 2.22 | 0% |

## Changes

1. **Echoes continue under load.** A relay dropped them for 10 s after any backlog of transactions, even one of CPU time, and on any link with 35 ms of queue. The rule was meant for slow links, and has no recorded measurement.
   The simulator's message model has no such rule, so it showed a gain that real nodes never had. Now only a starved link carries none.
2. **Two values of `θ`.** 0.2 was tuned for an anchor 3 s old. An echo's is half that, where 0.4 is faster, but needs 45% of the reference rate instead of 41%. Testing both, each with half of the risk, costs 3.5 votes and needs no new genesis.
   It gains nothing once `g` exceeds about 1 s.
3. **Late prepares.** A signer that executes later than the quorum is in no certificate, and its prepare reaches the miners when they are leaving that block. So 2% of the nodes could count almost no vote, and their clients are the p99.
   An echo now also covers each signer's prepare on the two blocks before, unless it has a newer one or a block carries it. Each block has its own digest, so a fast signer needs no straggler's prepare.
   Nodes also used to drop prepares once the next height had a certificate, which left echoes that named them unverifiable. They now accept them for four more heights.
   With 800 signers, an echo grows from 139 to an estimated 250 bytes, or from 1.1 to 2 Mbit/s per node. Sparse sets travel as lists.

Simulator, level `vote_bound`, 17 nodes with the delays of 800, one seed. Submission to final, p50 / p99 in seconds:

| Each row adds to the one above | All nodes | 4 of 17 crashed | One node executes 0.9 s late |
|---|---|---|---|
| No echoes, as real nodes under load | 2.85 / 3.43 | 3.93 / 4.75 | |
| 1 | 2.45 / 3.08 | 3.18 / 4.03 | |
| 2 | 2.33 / 2.98 | 3.05 / 4.00 | 2.45 / 3.80 |
| **3** | 2.30 / 2.95 | 3.05 / 4.00 | 2.45 / 3.35 |
| `k` = 256 and `θ` = 0.15 | 2.18 / 2.78 | 2.75 / 3.65 | |

    nilvara simulate --nodes 17 --relays 783 --delays ordinary --duration 120s --blocks 100000 --seed 1 --rate 0 --fault '31s load 500' --fault '20s crash 0,1,2,3' --finality-level vote_bound

Each of 17 nodes has 47 times the own votes of one among 800, which hides most of change 3.

### Real nodes

`measure_latency.py BINARY region-killed --nodes 8 --finality-level vote_bound --seconds 45 --interval-seconds 5`, with 200,000 accounts and no history, three alternating runs on a shared 32-core machine. In seconds:

| Build | Median p99 of the steady intervals | p99 of the run | Load average |
|---|---|---|---|
| Before | 1.61, 1.60, 1.82 | 7.0, 2.6, 15.4 | 39, 43, 193 |
| Change 1 | 1.66, 1.59, 1.63 | 3.1, 12.6, 10.9 | 60, 42, 224 |
| Changes 1 and 2 | 1.41, 3.78 | 2.3, 6.6 | 24, 60 |

**These runs establish no gain.** Stalls on the saturated machine set the p99, and eight nodes wait only for the reduced bound. Change 3 was not measured here. The last build's third run was lost.

On 32 VMs, in the 10 s in which a region fails in a burst, the median node met the bound this long after its prepare quorum, at the default level:

| Build | Seconds |
|---|---|
| `7831c0f` | 1.89 |
| `adc50ceb`, which no longer takes a backlog of CPU time for a full link | 1.58, 1.62 |
| With all three changes, and others | 1.50, 1.62 |

So on 32 nodes these changes show little or no further gain. The formula expects 0.14 s from change 2, and gives 1.5 s, with the mean wait of 125 ms for the next evaluation. The bound now precedes the age at the median node, but not for the worst block.

### Slow links

Simulator with `--network links`, 32 nodes at 4,000/s, one seed, before and after change 1. At 25 Mbit/s, p99 stayed 2.98 s. With 40 s at 5 Mbit/s it went from 45.0 to 43.8 s, and the longest stall from 10.1 to 11.4 s.
The echoes of 800 signers are several times larger, and were not tried on slow links.

## Not adopted

| Option | Gain with a region down | Why not |
|---|---|---|
| 1,024 votes/s | 0.3 s at `vote_bound` (simulator), and about nothing at the default level | Votes and echoes add about 2.6 Mbit/s to an estimated 12.5, against a limit of 15, and archives store twice the votes. A smaller network can choose it with `votes_per_block` |
| Commits as anchors | 0.25 s, and 0.55 s for the earliest signers (formula) | A further bitmap per echo, and all commits must spread instead of two thirds |
| Prepares on the child before it has a certificate | None (formula) | They are later by as much as they are fresher |
| A hash chain among peers: each flush carries a hash of the peers' latest values, a vote commits to its miner's, and each relay adds a Merkle path | 0.5 s, and 1 s at the p99 (model) | It gives every node `g` = `2d`, even without weight, and no faulty signer can spoil it. It replaces echoes in the engine, the gossip and the simulator, and gains little at the default level. It is the next step for `vote_bound` |
| Half of the risk for each height's first prepare, instead of `1/k` | 0.07 s (formula) | It changes what `vote_risk` states |

## What remains

With a region down, `vote_bound` cannot reach 2.5 s on 800 nodes: the bound alone needs 2.0 s after the proposal with the freshest possible anchor, and a transfer needs 0.6 s or more to be proposed.
The rest of the gap is the wait for a quorum that needs 89% of the remaining signers, which counts 2.5 times for the earliest of them.

## The estimate of `nilvara risk`

It still assumed the parent's prepare as the anchor, one `θ`, votes on the parent, and a deferred commit. It also tuned its own `θ` for a profile that has one.
Submission to final at a delay of 250 ms, in seconds. The measurement is one run of 11 real nodes at 20 transfers/s, on a shared machine with a load average of 100 to 190.

| Profile | Old median, longest | New median, longest | Measured p50, p99 |
|---|---|---|---|
| `fast` | 3.2, 3.8 | 3.0, 3.25 | 3.1, 3.4 |
| `k51` | 50.9, 58.8 | 29.9, 37.8 | 38.6, 64.2 |

The estimate is for a small node, and for votes at their mean rate. Each of the 11 nodes cannot count its own 9% of the votes, and `k51` has so few that their variance sets the p99.
The tuning of `vote_theta` keeps the old anchor, which suits the smaller `θ`, so `genesis` yields the same networks as before.

## The leader's own anchor

On slow links the slowest 1% were the leader's own clients. It prepared its block 2.1 s before the others, and so met the bound 11.1 s after the proposal instead of 9.5 s. The same holds in a burst with a region down.
A leader now prepares after the measured delay plus its recent time for a payload, which counts up to `Δ/4`, or once a third has prepared. No bound changes, and the prepare arrives with the others'.

Real nodes on a shared machine, in turn, with 200,000 accounts and no history. p99 in seconds:

| | `slow-links --seconds 40 --settle-seconds 30`, 4 cores | `region-killed --nodes 12 --seconds 40 --loss 0.5% --finality-level vote_bound`, 8 cores |
|---|---|---|
| Before | 16.7, 16.4, 16.3 | 2.9, 3.7, 4.2 |
| With it, and the [other leader rules](late-blocks.md#the-changes) | 15.5, 15.6, 15.8 | 3.0, 3.2, 3.1 |
| With payload notices and faster gossip too | 15.4, 15.2 | 3.0, 2.6, 3.0 |

The first figure of the first column is of `4e2b396a`. One more run with the change took 34.7 s, after [a suspension](bugs/consensus-waivers-after-suspension.md).
With the region down, the leader met the bound 0.2 to 0.4 s after the median node before, and now with it. Over 32 simulated seeds, the mean p99 of that case fell from 4.71 to 4.41 s at `vote_bound`, and from 4.78 to 4.69 s at the default level.

### Phases

The last run of the last row, in milliseconds, as the median and the mean of the slowest 1%:

| | `vote_bound`, steady | `vote_bound`, a region is killed in a burst | Slow links, default level |
|---|---|---|---|
| Client and admission | 34 / 28 | 44 / 108 | 36 / 58 |
| Spread to the leader | 77 / 74 | 96 / 100 | 1,820 / 1,871 |
| Wait for a proposal, with the build | 175 / 381 | 292 / 592 | 2,119 / 3,885 |
| Header | 63 / 71 | 77 / 29 | 1,831 / 1,820 |
| Payload, execution and fsync | 19 / 25 | 24 / 30 | 117 / 98 |
| Prepare quorum | 94 / 136 | 196 / 212 | 1,836 / 1,870 |
| Commit quorum | 86 / 90 | 155 / 168 | 1,833 / 1,890 |
| **Votes** | 685 / 858 | 1,575 / 1,886 | 3,340 / 3,711 |
| Storing, applying and answering | 16 / 18 | 24 / 40 | 50 / 161 |

### The floors

With the freshest anchor, `g` is `2d`, and the bound is met `w - d` after the certificate (formula).

- **Slow links: 14.2 s.** One delay to the leader, two until its proposal, two to the certificate, and 5.2 s to the bound, since a node cannot count its own twelfth of the votes. The rest is 0.3 s of the votes' variance and 0.7 s of flushes and execution.
  Only a proposal before the parent's certificate would remove a whole delay, and that changes rule C1, on which safety rests. The target of 15 s is missed by 0.2 to 0.4 s.
- **`vote_bound` with a region down on 800 nodes: 2.3 s** at `d` = 0.2 s, without any execution: five delays, and 1.24 s to the bound. Each 10 ms of delay add 90 ms, so 2.5 s is out of reach in a burst.

### The votes and the default level

From the logs of 128 VMs at `4e2b396a`, in the 7 s after the loss of a region in a burst. `q` runs from a node's prepare to its certificate. The bound is logged up to 250 ms late.

| `q` (s) | Under 0.4 | 0.4 to 0.6 | 0.6 to 0.8 | Over 0.8 | The leader |
|---|---|---|---|---|---|
| Pairs of a node and a block | 359 | 273 | 80 | 31 | 8 |
| Median time from the certificate to the bound (s) | 1.50 | 1.69 | 2.01 | 2.15 | 1.98 |
| Later than the age | 1% | 2% | 45% | 87% | 38% |

So the votes delay the default level only from about 0.67 s on, as computed, and by at most 0.4 s. At `ff375e8b`, whose heights are shorter, they delayed none of 864 pairs.
Commits as anchors would cap the wait at 1.5 s, which the median node already has. They were not built: they need another echo format, and half as many commits again must spread.
