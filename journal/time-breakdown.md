# Where the time goes

## The question

Which phases make up the time from submission to final on 800 nodes, at 10,000 payments/s with bursts of 30,000/s, and which of them grow when a region loses power in a burst?
One 32-core VM cannot answer it. 32 nodes already saturate that, so its queues hide the protocol's, and it has no paths of several gossip hops.
A rehearsal on 32 VMs of 2 cores comes first, which also separates the cost of the node count from that of the load.

The last runs ask what the final design does on 800 nodes at two finality levels, beside an attacker, and through a recovery from the loss of 40% of the weight. Each is rehearsed on 32 VMs,
which also compare the releases, and [a network of four](cold-reads.md) shows whether 100 million accounts fit 8 GiB of memory, whose page cache one large machine cannot reproduce.

## Method

Real processes: 800 nodes, four per 8-core VM (AMD EPYC), and one VM for the load. Four regions have round trips of 30 ms within one, and 58 to 278 ms between two,
with 0.5% loss each way and an MTU of 1,500. The VMs share hosts, and tunnels between them use their cores.
**There are 4 million accounts, not 100 million:** `load` records no history above that, and four such states would not fit a VM's 8 GiB of data disk.

The load lasts 125 s, with bursts from 27.5 and 87.5 s. Two to four seconds into the second burst, a region of 200 nodes is cut off and loses power. It restarts 20 s later.
[`--log-phases`](../docs/testbed.md#time-breakdown) logs every block, and one payment in 512. So a "slowest 1%" is the mean of five or six payments, whereas a p99 is the load's, over all of them.
The VMs' clocks agree within tens of milliseconds. The vote bound is evaluated every 250 ms unless a block waits for it, so up to that much of the age wait can appear as votes.

### The limit

This formula assumes direct links, no computation, and a leader that proposes at once. A payment travels to the leader, the block to the signers, and their prepares to the sender's node,
which needs those of three regions. The default level then waits for the age of 2 s, and `certificate` for the commits. The figures are the median and the worst pair of a sender's and a leader's region.

| Seconds | `delay_bound` | `certificate` |
|---|---|---|
| All regions | 2.15, 2.29 | 0.26, 0.33 |
| Without the first region | 2.31, 2.31 | 0.41, 0.56 |

Cores, links and disks add nothing to that. A burst needs half a core at the 17 µs per payment of `9d47542`, and an uncontended fsync takes under 1 ms on these disks.

## The current table: `956547bf`

One run of 180 s, with [payload notices](payload-notices.md) switched off, as they have since been removed. The VMs had AVX-512 IFMA. The region was cut off 1 to 3 s into the second burst, and again in the third.
The history of 2,104,240 transactions had no violation, and nothing stayed pending. [Another entry](burst-latency.md) has the other runs. Times are in milliseconds unless marked.

| | Steady, 5 to 27 s | A burst, 27 to 42 s | The region is down, 88 to 108 s | Again, 148 to 168 s |
|---|---|---|---|---|
| Limit, s | 2.15 to 2.29 | The same | 2.31 | 2.31 |
| **p99 of that minute, s** | | **3.36** | **4.12** | **5.15** |
| *Payments, at the sender's node* | *Median / slowest 1%* | | | |
| Client to node | 37 / 43 | 42 / 127 | 59 / 204 | 56 / 125 |
| Admission | 4 / 52 | 9 / 45 | 13 / 59 | 11 / 97 |
| Transaction spread to the leader | 135 / 196 | 149 / 173 | 203 / 231 | 213 / 554 |
| Wait for a proposal | 204 / 335 | 241 / 507 | 351 / 643 | 368 / 559 |
| Build | 13 / 16 | 13 / 5 | 20 / 83 | 18 / 114 |
| Block spread: header | 124 / 128 | 124 / 168 | 180 / 227 | 180 / 465 |
| Block spread: payload | 16 / 30 | 42 / 80 | 56 / 99 | 46 / 400 |
| Signatures that gossip has not verified | 0 / 1 | 0 / 6 | 0 / 1 | 0 / 137 |
| Execution, with its queue | 8 / 18 | 26 / 58 | 40 / 117 | 39 / 231 |
| fsync of the prepare | 5 / 62 | 9 / 42 | 14 / 19 | 13 / 1 |
| Prepare quorum | 185 / 161 | 214 / 146 | 276 / 206 | 293 / 47 |
| fsync of the commit | 4 / 40 | 6 / 35 | 11 / 57 | 8 / 7 |
| Commit quorum | 169 / 129 | 190 / 230 | 294 / 284 | 286 / 76 |
| Votes | 697 / 772 | 667 / 756 | 1,190 / 1,433 | 1,190 / 1,314 |
| Age wait | 1,116 / 1,067 | 1,138 / 981 | 498 / 348 | 516 / 672 |
| fsync of the final block | 2 / 129 | 6 / 30 | 9 / 97 | 8 / 129 |
| Applying it to the state | 0 / 58 | 14 / 122 | 31 / 194 | 26 / 487 |
| Answer | 0 / 10 | 0 / 23 | 0 / 106 | 0 / 414 |
| Submission to final | 2,785 / 3,246 | 2,940 / 3,539 | 3,329 / 4,411 | 3,334 / 5,829 |
| *Nodes, since the median block's proposal* | *50% / 90% / last* | | | |
| Transaction spread, since the first admission | 161 / 236 / 632 | 180 / 270 / 1,079 | 219 / 315 / 795 | 205 / 308 / 1,593 |
| Block spread: header | 145 / 189 / 415 | 143 / 203 / 525 | 152 / 210 / 425 | 163 / 234 / 913 |
| Block spread: payload | 169 / 224 / 570 | 186 / 245 / 1,186 | 187 / 267 / 651 | 191 / 269 / 3,015 |
| Execution, with its queue | 178 / 239 / 668 | 206 / 268 / 1,422 | 208 / 295 / 926 | 208 / 294 / 4,035 |
| fsync of the prepare, if signed | 186 / 261 / 986 | 216 / 292 / 1,158 | 223 / 334 / 1,013 | 225 / 322 / 1,962 |
| Prepare quorum | 348 / 405 / 805 | 387 / 451 / 1,427 | 501 / 563 / 971 | 496 / 553 / 4,035 |
| Commit quorum | 530 / 568 / 864 | 585 / 618 / 1,427 | 806 / 853 / 1,210 | 756 / 817 / 4,035 |
| Votes | 1,223 / 1,360 / 2,276 | 1,301 / 1,442 / 3,001 | 1,931 / 2,133 / 2,735 | 1,925 / 2,073 / 7,105 |
| Age wait | 2,350 / 2,406 / 2,794 | 2,387 / 2,452 / 3,854 | 2,502 / 2,565 / 2,967 | 2,497 / 2,554 / 7,537 |
| Applying it to the state | 2,373 / 2,435 / 3,123 | 2,415 / 2,495 / 4,292 | 2,539 / 2,626 / 3,345 | 2,521 / 2,590 / 8,365 |
| *Shares of the mean payment's time* | | | | |
| Computing, or queued for it | 2% | 3% | 5% | 6% |
| Sending and spreading | 12% | 13% | 16% | 16% |
| Disk | 1% | 1% | 2% | 2% |
| Waiting for a proposal / quorums / votes / the age | 8 / 13 / 25 / 40% | 9 / 13 / 23 / 38% | 11 / 16 / 36 / 15% | 12 / 16 / 34 / 14% |
| *Nodes by their time to the prepare quorum* | *First 90% / last 10%* | | | |
| Cores running | 0.43 / 0.45 | 0.59 / 0.63 | 0.49 / 0.51 | 0.54 / 0.59 |
| Of which the network thread | 0.19 / 0.18 | 0.25 / 0.23 | 0.22 / 0.20 | 0.23 / 0.22 |
| Threads waiting for a core | 0.25 / 0.77 | 0.52 / 1.82 | 0.46 / 1.74 | 0.50 / 1.91 |
| Idle share of their VM | 0.54 / 0.44 | 0.44 / 0.26 | 0.47 / 0.26 | 0.45 / 0.22 |
| Steal time, as a share | 0.09 / 0.20 | 0.10 / 0.31 | 0.14 / 0.38 | 0.13 / 0.40 |

The last nodes do as much work as the others, on VMs with three times the steal time. What remains:

1. **Heights of 0.64 to 0.9 s in a burst with the region down,** against 0.45 s with all regions. The quorum needs 89% of the survivors, and the VM at that percentile loses 33 to 42% of its time to steal. A payment waits for up to two heights.
2. **Clients of the slowest VMs.** In the third minute, 10 of the 18 slowest samples went through two nodes with 55 and 60% steal time. Such a node is late at every step, and the age counts from its own prepare certificate.
3. **Single nodes whose storage thread stalls.** Nine of the 36 slowest samples of the last two minutes waited 1.6 to 4.4 s for the fsync of a final block, outside any burst, on three nodes. One was a large broker's. We have not found whether the disk or the node causes that.

## The third table: `b89b1c64`

One run of 120 s, on VMs with AVX-512 IFMA and more steal time than those of the second table. The region was cut off 1 to 2 s into the burst. The history of 1,402,816 transactions had no violation, and nothing stayed pending. Times are in milliseconds unless marked.

| | Steady, 5 to 27 s | A burst, 27 to 42 s | The region is down, 89 to 107 s |
|---|---|---|---|
| Limit, s | 2.15 to 2.29 | The same | 2.31 |
| **p99 of that minute, s** | | **5.17** | **6.11** |
| *Payments, at the sender's node* | *Median / slowest 1%* | | |
| Client to node | 18 / 192 | 38 / 478 | 28 / 414 |
| Admission | 16 / 165 | 34 / 213 | 28 / 301 |
| Transaction spread to the leader | 210 / 286 | 325 / 764 | 294 / 878 |
| Wait for a proposal | 263 / 454 | 403 / 869 | 447 / 1,125 |
| Build | 20 / 26 | 101 / 112 | 72 / 190 |
| Block spread: header | 150 / 217 | 170 / 179 | 181 / 220 |
| Block spread: payload | 82 / 166 | 163 / 228 | 136 / 346 |
| Execution, with its queue | 20 / 38 | 69 / 118 | 67 / 256 |
| fsync of the prepare | 21 / 45 | 42 / 73 | 58 / 84 |
| Prepare quorum | 233 / 91 | 267 / 237 | 431 / 467 |
| fsync of the commit | 12 / 62 | 11 / 11 | 8 / 10 |
| Commit quorum | 229 / 193 | 262 / 282 | 339 / 379 |
| Votes | 691 / 877 | 778 / 654 | 1,505 / 1,612 |
| Age wait | 1,067 / 880 | 939 / 1,055 | 148 / 0 |
| fsync of the final block | 9 / 305 | 10 / 14 | 11 / 15 |
| Applying it to the state | 17 / 37 | 52 / 105 | 49 / 97 |
| Answer | 22 / 12 | 24 / 23 | 20 / 18 |
| Submission to final | 3,191 / 4,055 | 3,918 / 5,420 | 3,950 / 6,415 |
| *Nodes, since the median block's proposal* | *50% / 90% / last* | | |
| Transaction spread, since the first admission | 214 / 329 / 1,171 | 370 / 643 / 2,024 | 318 / 520 / 1,604 |
| Block spread: header | 143 / 217 / 626 | 152 / 234 / 847 | 181 / 228 / 764 |
| Block spread: payload | 223 / 365 / 1,004 | 250 / 381 / 2,441 | 274 / 394 / 1,408 |
| Execution, with its queue | 247 / 402 / 1,294 | 275 / 422 / 3,219 | 305 / 433 / 1,669 |
| fsync of the prepare | 273 / 446 / 1,500 | 298 / 465 / 2,147 | 339 / 495 / 2,101 |
| Prepare quorum | 518 / 557 / 1,319 | 542 / 587 / 3,227 | 711 / 776 / 1,743 |
| Commit quorum | 758 / 818 / 1,319 | 783 / 842 / 3,227 | 1,067 / 1,133 / 1,897 |
| Votes | 1,453 / 1,658 / 2,586 | 1,489 / 1,704 / 5,011 | 2,409 / 2,620 / 4,740 |
| Age wait | 2,519 / 2,560 / 3,390 | 2,542 / 2,590 / 5,652 | 2,717 / 2,777 / 4,740 |
| Applying it to the state | 2,547 / 2,637 / 3,716 | 2,567 / 2,652 / 5,934 | 2,755 / 2,845 / 5,366 |
| *Nodes by their time to the prepare quorum* | *First 90% / last 10%* | | |
| Cores running | 0.60 / 0.64 | 0.80 / 0.80 | 0.92 / 0.95 |
| Threads waiting for a core | 0.51 / 1.90 | 0.97 / 2.73 | 1.02 / 2.51 |
| Idle share of their VM | 0.42 / 0.24 | 0.34 / 0.17 | 0.31 / 0.17 |
| Steal time, as a share | 0.14 / 0.36 | 0.10 / 0.33 | 0.09 / 0.24 |

Failover is no longer the cause: the slowest payments reach a node after 0.4 s instead of 1.6 s, and the leader after 0.9 s instead of 3.3 s. The minute without a fault is as slow as before. What remains:

1. **Heights of 1.2 to 1.7 s while the burst lasts,** with 26,000 to 45,000 payments each, against 0.7 s afterwards. The quorum then needs 534 of 600 signers, which is nearly all but the slowest tenth. Spread, execution and the prepare's fsync take 0.7 to 0.95 s of such a height.
2. **A busy broker's payments miss a block.** 16 of the 22 slowest samples of that minute went through one node. Transaction spread takes 0.9 s for the slowest, who then wait 1.1 s for a proposal.
3. **The votes** appear to outlast the age for large blocks, but do not: the slowest 1% spend 2,001 ms after their prepare certificate, which is the age. The bound was first evaluated then.

The run at `vote_bound` had a p50 of 2.28 s, and p99s of 4.28 and 7.36 s. We have no table of that run, and one run each cannot say whether 7.4 against 6.1 s is chance.

### An attacker, and a recovery

One minute each on the same VMs, with a million accounts. Both histories passed, and nothing stayed pending. Beside `combined`, p99 was 8.13 s and the longest stall 4.6 s.

For the recovery, 80 of the 200 VMs were destroyed about 7 s into the load: one region, and 60% of another. Its `load` was that of `358d18c8`. Nodes refused 4.1 million submissions as overloaded, and the p99 was 39.6 s.

| Seconds of the load: first / median / last | 480 survivors |
|---|---|
| `recovery begin` | 10.7 / 10.8 / 12.7 |
| A VM's four nodes show the proposal, all with one hash | 19.0 / 20.4 / 28.4 |
| `recovery approve`, after the hashes were compared | 36.4 / 36.6 / 38.2 |
| Finality advances for good | 45.2 / 45.4 / 65.8 |

The rehearsal on 32 nodes needed 5 s for the proposal, and 6 s after the approvals.

### The same build on 32 nodes

[The manual](../docs/performance.md#32-nodes) has the comparison. Its six networks ran at once, on VMs with much steal time: 5 to 16% for most nodes, and up to 64% for a network's last one, which then had almost no idle time.
Hours earlier, with 8% for most nodes and 12% for the last, `f4dd2b7f` had p99s of 3.01 s and, with a power loss, 3.64 s. The builds differ too, so we have not shown that the VMs explain all of the difference.

- At `8871661` with hedging, a quarter was killed in each of two bursts and restarted 20 s later. The minutes had p99s of 3.73 and 3.25 s, and the history of 1,402,720 transactions passed.
- In the `combined` run with a p99 of 18 s, the attacker's empty blocks won heights 87 to 92, from 28.3 to 35.4 s. The next block with payments came at 39.3 s, and three large ones cleared the backlog.
- In the `withhold` run with 8.0 s, the burst's last block had 51,526 payments. It was proposed 1.3 s into its height, and was final 5.2 s later.
- The script stopped the `combined` run of `9d47542` while 8 payments were pending.

### The stall on slow links

The cause of the 42 s stall of `certificate` beside `withhold` is unknown, because the run kept only its summary: pass `--output-directory` next time.
**Recorded:** of 1,190 sampled statuses that withheld finality, 1,003 awaited a block or a certificate, 135 said `delay_exceeded` (about 6 s per node), 43 `insufficient_signers`, and 9 awaited votes. The samples have no times.
The load fell 1.1 s behind its schedule, against at most 0.34 s in the other 23 runs on slow links.
**Inferred:** the VM was briefly starved, and heartbeats exceeded `Δ`, which is only 0.2 s above the links' delay. Suspended nodes sign nothing (rule S4), and each restarts its view timeouts when it resumes, so the following heights may have been split and uncommitted.
The [switch rule](late-blocks.md) of `2755d758` is neither implicated nor excluded. It defers a better block by at most 5 s per round, but also changes which block a signer prepares. `9d47542` lacks it, and stalled for 15 to 26 s.
The default run with a p99 of 30.9 s differs: it stalled for 17 s, no sample showed a suspension, and 321 of 367 awaited votes, probably for the vote bound.

The simulator has since shown such stalls without any starvation: 13 nodes, 1.7 s added to each link, 12 seeds of 150 s.

| Longest stall (s) | No attacker | `silent` | `withhold` | Without backoff | Without re-election |
|---|---|---|---|---|---|
| `certificate` | 4.3 | 7.6 | 20.2 | 20.2 | 32.7 |
| Default | 6.8 | 12.8 | 23.1 | 23.1 | 36.4 |

In the two runs that were read, the attacker led a height and released its block late. That height then got no commit, and took about 7 s instead of 3.7 s. So this is the known stall of an attacker that
[wins draws in a row](liveness-check.md), and neither variant shortens it. Raising the delay above the bound for 4 s lengthened the longest stall of six seeds by at most 3.4 s. No run reached 42 s.

## The second table: `3f25f00`

One run. **Its VMs differ from those of the first table below:** they lack AVX-512 IFMA, and steal time was only 2% at the median VM, 12% at the 90th percentile, and at most 39%.
So the two tables do not separate the gain of the code from that of quieter hosts. The history of 1,452,931 transactions had no violation, and nothing stayed pending. Times are in milliseconds unless marked.

| | Steady, 5 to 27 s | A burst, 27 to 42 s | The region is down, 89 to 107 s |
|---|---|---|---|
| Limit, s | 2.15 to 2.29 | The same | 2.31 |
| **p99 of that minute, s** | | **5.26** | **8.50** |
| *Payments, at the sender's node* | *Median / slowest 1%* | | |
| Client to node, with failover | 13 / 39 | 29 / 249 | 36 / 1,645 |
| Admission, with refusals | 16 / 27 | 45 / 292 | 44 / 125 |
| Transaction spread to the leader, with resends | 191 / 215 | 356 / 799 | 405 / 3,334 |
| Wait for a proposal | 218 / 530 | 362 / 1,003 | 407 / 519 |
| Build | 16 / 16 | 58 / 135 | 43 / 172 |
| Block spread: header | 125 / 145 | 166 / 269 | 177 / 148 |
| Block spread: payload | 76 / 55 | 141 / 278 | 118 / 175 |
| Execution, with its queue | 14 / 19 | 65 / 168 | 58 / 69 |
| fsync of the prepare | 17 / 27 | 44 / 108 | 62 / 110 |
| Prepare quorum | 217 / 236 | 255 / 165 | 340 / 451 |
| fsync of the commit | 8 / 10 | 8 / 27 | 7 / 9 |
| Commit quorum | 217 / 214 | 249 / 281 | 320 / 280 |
| Votes | 650 / 685 | 769 / 856 | 1,257 / 1,442 |
| Age wait | 1,121 / 1,093 | 955 / 832 | 400 / 268 |
| fsync of the final block | 6 / 7 | 7 / 11 | 9 / 11 |
| Applying it to the state | 13 / 16 | 47 / 268 | 59 / 109 |
| Answer | 14 / 24 | 16 / 19 | 16 / 28 |
| Submission to final | 2,973 / 3,359 | 3,772 / 5,784 | 3,962 / 8,898 |
| *Nodes, since the median block's proposal* | *50% / 90% / last* | | |
| Transaction spread, since its admission | 197 / 280 / 532 | 449 / 642 / 1,695 | 402 / 597 / 1,971 |
| Header | 128 / 197 / 271 | 151 / 218 / 575 | 172 / 220 / 702 |
| Payload | 208 / 315 / 664 | 274 / 384 / 1,053 | 255 / 377 / 1,014 |
| Executed | 225 / 335 / 696 | 312 / 411 / 1,840 | 287 / 419 / 1,723 |
| Prepare fsynced, if signed | 246 / 354 / 734 | 334 / 439 / 1,629 | 324 / 444 / 1,842 |
| Prepare quorum | 450 / 487 / 706 | 532 / 581 / 1,843 | 653 / 697 / 1,724 |
| Commit quorum | 681 / 721 / 944 | 761 / 811 / 1,843 | 967 / 1,024 / 1,743 |
| Votes | 1,364 / 1,507 / 1,841 | 1,459 / 1,631 / 3,187 | 2,160 / 2,326 / 3,526 |
| Age | 2,451 / 2,487 / 2,703 | 2,532 / 2,581 / 3,874 | 2,652 / 2,699 / 4,235 |
| Final | 2,477 / 2,514 / 2,759 | 2,567 / 2,623 / 4,017 | 2,695 / 2,755 / 4,495 |
| *Shares of the mean payment's time* | | | |
| Computing, or queued for it | 2% | 7% | 6% |
| Sending and spreading | 15% | 21% | 29% |
| Disk | 1% | 2% | 2% |
| Waiting for a proposal / quorums / votes / the age | 8 / 14 / 22 / 38% | 12 / 14 / 20 / 24% | 10 / 15 / 28 / 10% |
| *Nodes by their time to the prepare quorum* | *First 90% / last 10%* | | |
| Cores running | 0.80 / 0.78 | 1.07 / 1.07 | 1.00 / 1.13 |
| Of which the verifier | 0.29 / 0.29 | 0.39 / 0.41 | 0.35 / 0.49 |
| Of which the network thread | 0.22 / 0.19 | 0.29 / 0.25 | 0.27 / 0.33 |
| Threads waiting for a core | 0.5 / 0.5 | 1.2 / 1.8 | 1.1 / 2.1 |
| Their VM is idle | 39 / 38% | 27 / 21% | 31 / 21% |
| Steal time | 3 / 6% | 2 / 9% | 2 / 5% |

No height had a second proposal during the load, and the longest time without a new final block was 1.3 s. Under the steady load the last nodes have no more work or queueing, and get the header and the payload later.
In a burst they are on VMs with more steal time and longer run queues.

### What stands in the way

The steady load is within 1.5 times the limit, a burst at 2.3 times, and the power loss at 3.7 times.

1. **Failover.** All 60 sampled payments over 6 s had gone to a node of the lost region, or had waited over 1 s to reach a node. The others' p99 was 5.2 s. Clients declared their node unreachable 2 to 3 s after the cut, and their payments reached another after 3 to 4 s.
   `load` gives a broker consecutive nodes, and then takes the next that answers, so one node received the backlog of the whole region. From there, those payments took another 0.5 to 1.7 s to reach half of the nodes.
   Brokers with a node in another region, and clients that resend before they declare a node unreachable, should remove most of this. Neither is measured.
2. **Heights of 1.0 to 1.2 s in a burst,** against 0.47 s. A payment waits for up to one, and then for its own block. Of such a height, the header takes 0.2 to 0.3 s, the payload another 0.2 to 0.3 s, execution and its fsync 0.2 s, and the quorum 0.3 to 0.4 s.
3. **Gossip in a burst,** which takes 0.45 s to half of the nodes, against 0.14 s on the longest direct link.
4. **The age,** which is 2 s of the limit itself. The vote bound is met before it again, by 0.4 s with a region down.

### A false warning after the restart

130 of the 200 restarted nodes warned that the hash rate is too far below the reference rate. The warning delayed nothing: no node logged `low_hash_rate` as its reason, and finality reads the votes, not the measured rate.
All 200 did withhold finality as `syncing`, as after any restart. They first had to catch up on about 60 heights under load, and then held finality for `2Δ`.

| Seconds: first / median / last | Warned (130) | Did not warn (70) |
|---|---|---|
| From the start to the first prepare | 9.5 / 13.4 / 17.1 (129 nodes) | 9.0 / 13.3 / 16.8 (63 nodes) |
| From the start to the warning | 9.1 / 13.3 / 17.9 | |
| From the first prepare to "finality advances", if the log covers 4.5 s of that | 2.3 / 3.9 / 4.3 (52 nodes) | 1.8 / 3.8 / 4.3 (31 nodes) |

So a restart withheld finality for about 17 s. The logs end 12 to 19 s after the start, when 115 nodes had resumed. None of the other 85 had been signing for over 4.0 s.

**Cause.** The measured rate is a moving average over 6.75 s, and a vote counts only if the tree holds its block. A syncing node lacks those blocks, so its average decayed, and fell below the threshold of 41% after 6 s.
The warning is suppressed until the node may sign, and so appeared with the first prepare. Deferred votes of the last 8 s can still count then, which probably kept the other 70 above the threshold. The logs do not contain the rate.

**Fix.** The average keeps its value while the node syncs. In the engine test `a_long_sync_does_not_lower_the_measured_hash_rate`, 13 s of sync had left 23% of a peer's rate, and the warning's condition held for 1.75 s.
Now it never holds, and the first final block comes after 4 s in both cases. The fix has not run on real machines.

## The first table: `7831c0f`

One run, on VMs with AVX-512 IFMA. Steal time was 9% at the median VM, 31% at the 90th percentile, and at most 63%. The history of 1,452,931 transactions had no violation, and nothing stayed pending. Times are in milliseconds unless marked.

| | Steady, 5 to 27 s | A burst, 27 to 42 s | The region is down, 89 to 107 s |
|---|---|---|---|
| Limit, s | 2.15 to 2.29 | The same | 2.31 |
| **p99 of the worst 5 s, s** | **5.8** | **28.4** | **50.8** |
| *Payments, at the sender's node* | *Median / slowest 1%* | | |
| Client to node, with failover | 21 / 168 | 60 / 12,389 | 112 / 4,188 |
| Admission, with refusals | 18 / 320 | 65 / 10,682 | 78 / 560 |
| Transaction spread to the leader | 217 / 326 | 516 / 817 | 826 / 1,684 |
| Wait for a proposal | 304 / 444 | 940 / 321 | 21,226 / 33,237 |
| Build | 57 / 60 | 402 / 95 | 1,341 / 1,341 |
| Block spread: header | 154 / 239 | 199 / 241 | 218 / 397 |
| Block spread: payload | 78 / 108 | 191 / 104 | 479 / 1,566 |
| Execution, with its queue | 57 / 294 | 341 / 109 | 755 / 936 |
| fsync of the prepare | 23 / 40 | 63 / 47 | 116 / 24 |
| Prepare quorum | 242 / 79 | 337 / 215 | 996 / 0 |
| fsync of the commit | 11 / 115 | 8 / 12 | 10 / 235 |
| Commit quorum | 235 / 57 | 318 / 261 | 395 / 117 |
| Votes | 984 / 1,469 | 1,713 / 1,422 | 4,664 / 6,013 |
| Age wait | 771 / 380 | 1 / 553 | 0 / 0 |
| fsync of the final block | 8 / 94 | 7 / 23 | 6 / 4 |
| Applying it to the state | 47 / 199 | 668 / 131 | 388 / 523 |
| Answer | 10 / 24 | 9 / 2,041 | 2 / 1 |
| Submission to final | 3,346 / 4,466 | 7,105 / 29,464 | 35,315 / 50,838 |
| *Nodes, since the median block's proposal* | *50% / 90% / last* | | |
| Transaction spread, since its admission | 236 / 381 / 1,374 | 594 / 1,262 / 4,021 | 761 / 1,422 / 6,566 |
| Header | 148 / 227 / 743 | 166 / 261 / 1,083 | 191 / 340 / 1,874 |
| Payload | 233 / 377 / 1,412 | 373 / 595 / 1,950 | 363 / 714 / 4,681 |
| Executed | 304 / 476 / 1,760 | 581 / 947 / 4,794 | 409 / 1,248 / 22,537 |
| Prepare fsynced, if signed | 339 / 538 / 1,942 | 643 / 1,080 / 3,966 | 421 / 1,341 / 5,050 |
| Prepare quorum | 576 / 615 / 1,761 | 923 / 1,009 / 4,794 | 1,691 / 1,781 / 22,542 |
| Commit quorum | 819 / 878 / 1,761 | 1,201 / 1,272 / 4,797 | 2,139 / 2,248 / 22,542 |
| Votes | 1,791 / 2,221 / 3,985 | 2,946 / 3,991 / 7,888 | 5,416 / 7,165 / 25,851 |
| Age | 2,577 / 2,625 / 4,107 | 2,951 / 3,992 / 7,888 | 5,416 / 7,165 / 23,757 |
| Final | 2,632 / 2,767 / 4,594 | 3,166 / 4,468 / 10,243 | 5,630 / 7,614 / 26,533 |
| *Shares of the mean payment's time* | | | |
| Computing, or queued for it | 7% | 19% | 9% |
| Sending and spreading | 16% | 18% | 13% |
| Disk | 2% | 1% | 1% |
| Waiting for a proposal / quorums / votes / the age | 10 / 14 / 31 / 21% | 16 / 20 / 18 / 7% | 58 / 5 / 15 / 0% |
| *Nodes by their time to the prepare quorum* | *First 90% / last 10%* | | |
| Cores running | 0.83 / 0.88 | 1.04 / 1.14 | 0.76 / 0.90 |
| Of which the network thread | 0.23 / 0.19 | 0.26 / 0.23 | 0.21 / 0.19 |
| Threads waiting for a core | 2.5 / 6.6 | 2.9 / 6.8 | 1.7 / 5.1 |
| Their VM is idle | 35 / 16% | 28 / 9% | 42 / 19% |
| Steal time | 11 / 32% | 8 / 27% | 10 / 29% |

### Why the last were last

They are on slower machines: they use as much CPU time as the others, with three times the steal time. That costs a second or two under the steady load.
The tens of seconds come from four mechanisms, of which 32 nodes showed only the beginning of the third.

1. **The throttle for slow links fired without a slow link.** Two heights each waited 4.2 s for their quorum, and among 600 signers some always report lag. Blocks then had 650 to 2,700 payments,
   and grew by a tenth per height for 20 s. The network served 1,000 payments/s of 10,000, and refused 3.8 million submissions.
2. **Backoff split the nodes.** At those two heights rank 0 did not propose, and rank 1 did. Most nodes prepared its block within a second. But 82 and 119 of the 600 fetched it 3 s and
   prepared it 5 s after the height's start, which are the timeouts of backoff. The quorum needs 534.
3. **A build outlasts the view timeout.** Rank 1 starts building after 0.3 s, and a payload of 30,000 to 98,000 payments takes 0.4 to 3 s. So every large block has full rivals, which most nodes execute too.
   In the first burst, prepares split 645 to 492 at one height, and nothing was committed for 6 s. After the throttle had ended, empty blocks won three heights in a row while other leaders built full ones.
4. **A node that falls behind stays behind.** About ten nodes were 3 to 50 s late for the rest of the run. Their ledger threads were always running or runnable, on blocks, and admissions took 10 s.
   A payload waited up to 18 s for its signature check while the verifier threads were hardly runnable. From the code, they block on the bounded queue of admissions, which the ledger serves last.
   The clients of such nodes are the slowest 1% for 30 s after a burst.

With a region down, the vote bound was met 3.3 to 4.0 s after the proposal even for small blocks. So the votes, not the age, then decide the default level.

## The rehearsal on 32 nodes

The same commit, load and faults, with each node on a 2-core VM. The p99 of the worst 5 s was 3.6 s between the bursts, 9.0 s in the first, and 8.2 s when the region lost power. The history had no violation.
A height took 0.36 s instead of 0.62 s. Constant loads of 20 s followed, from a million accounts and without a history:

| Offered per second | 20,000 | 25,000 | 30,000 | 40,000 |
|---|---|---|---|---|
| p50, p99 (s) | 3.0, 6.1 | 3.4, 5.3 | 3.8, 6.1 | 8.8, 16.0, and rising |
| Cores per node | 0.87 | 1.03 | 1.08 | 1.19 |

The ledger thread breaks first, with the VMs still 16% idle. It builds, executes and applies each block in series, at 7 to 10 µs of wall time per payment each. A longer height makes a larger block, so the time per height diverges.

## Between the two tables

A region is killed in a burst, with a million accounts and loads of 45 s. Each cluster had other VMs, so these rows show a trend and no single change's gain. Only the first two histories were checked.

| Build | Nodes | p99 (s) | CPU time per payment and node (µs) |
|---|---|---|---|
| `9d47542` | 32 | 6.2 | 17 |
| `afa41c7`, with the first changes to the ledger | 32 | 11.2 † | 38 |
| `adc50ce`, with [fixes for the four mechanisms](lost-region.md) | 32 | 4.7, 4.4 | 33, 32 |
| The same, without IFMA | 192 | 5.0 | 59 |
| The same, with huge pages and no purging in the allocator | 192 | 4.9 | 54 |

† The devnet was stopped before the last 11 payments had an outcome.

At `afa41c7` the ledger thread took 40% less CPU time at 10,000/s, but the capacity was the same: 30,000/s had a p99 of 4.6 s, and 45,000, 60,000 and 80,000/s all settled about 25,000/s. Later builds were not driven to saturation.

[Another entry](earlier-performance.md#32-nodes-at-b85e65b) has the comparison of `b85e65b` with `9d47542`. We also guessed that leaders include payments too early, which would explain the payload's fetch and the duplicates.
With `min_transaction_age` at 100 ms, p99 was 4.0 and 4.1 s without a fault (default: 3.7 and 4.1), and 6.1 and 4.9 s with the kill (4.3 and 5.9). Copies per payment stayed at 1.2, so the default stays 0.

Three runs on the third set of VMs were discarded. One VM was so slow that the load started late, and the measuring script stopped the devnet before the load had its outcomes. Their first minutes had a p99 of 6.3 s for `9d47542`,
4.2 s for `b85e65b`, and 3.5 s with that age. The first two were repeated with more time.

## The tail beside `withhold`

On 32 nodes with a 25% attacker, the one run of `b85e65b` had a p99 of 9.5 s, against 7.6 s for `9d47542`. Its history is unchecked, because we gave it to the earlier release's checker and had not kept it.

Heights 91 to 93, at the end of the burst, made the whole tail. All 114 sampled payments over 6 s were in the block of height 93, and the sampled payments of all other blocks had a p99 of 4.0 s.
The attacker was the best leader at 91 and 92. It hides an empty block until a rival has prepares of a tenth of the weight. It lost its three other turns from the load's start on, and height 49 is typical of them.

| Seconds since the height's start, at the median node | Height 49 | Height 91 | Height 92 |
|---|---|---|---|
| Payments in the honest rival | 7,684 | 48,079 | 68,602 |
| Its leader starts to build | 0.32 | 1.01 | 1.04 |
| The node signs its prepare of the rival | 0.56 | 1.54 | 1.75 |
| It signs that of the attacker's block | Never | 1.90 | 2.09 |
| The rival has a prepare certificate | 0.77 | 2.02 | 2.24 |
| The attacker's block has one | Never | 2.04 | 2.17 |
| Number of nodes that sign a commit | 31 | 2 | 3 |

1. **The switch timeout is shorter than a large block's quorum.** After its first prepare, a signer refuses a better block for `2d` (`Round::get_switch_time`), which was 0.4 s. Without the attacker, a certificate needs 28 of the 31 honest nodes.
   Their execution of a large payload ended up to 1 s apart, so the certificate came 0.5 s after the median prepare, against 0.2 s at height 49. The first signers switched at their timeout, and the slowest never prepared the rival. With the attacker's quarter they exceeded a third,
   which makes a block due at once (rule L4) and overrides the timeout of the rest. At both heights, no signer but the rival's leader had its two prepares over 0.40 s apart.
2. **The empty block then wins.** Both blocks have certificates, and a signer of both commits neither (rule S2). The tip is the one with more votes, and the attacker releases hidden votes with its block.
3. **The attacker gets the time for a busy ledger** (rule L2). Rank 1 started 0.7 s later than at height 49, at both heights. The logs lack `ledger_time`, but that is the rule's effect after blocks of 20,000 to 30,000 payments.
4. **The backlog slows the next height.** At 93 the best leader needed 1.6 s to build, and rank 1's block of 86,799 payments had its certificate after 1.85 s. That was 6 s after the certificate of the last block with payments.

`9d47542` has neither the switch timeout nor the time for the ledger. The third item accounts for about 1.4 s of the difference of 1.9 s, but that release logs no phases, and one run each cannot separate a regression from the leader draws.

The [rule for late blocks](late-blocks.md) has since addressed the first item. The first ideas were adding `ledger_time` to the switch timeout, which by these times would have just covered both certificates, and letting a third of the prepares override that timeout only if the first candidate has less.
Both lengthen heights that honest rivals split, so they need the simulator's attacks, and real nodes for the execution times.
