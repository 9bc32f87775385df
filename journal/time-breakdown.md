# Where the time goes

## The question

Which phases make up the time from submission to final on 800 nodes, at 10,000 payments/s with bursts of 30,000/s, and which of them grow when a region loses power in a burst?
One 32-core VM cannot answer it. 32 nodes already saturate that, so its queues hide the protocol's, and it has no paths of several gossip hops.
A rehearsal on 32 VMs of 2 cores comes first, which also separates the cost of the node count from that of the load.

## Method

Real processes: 800 nodes, four per 8-core VM (AMD EPYC with AVX-512 IFMA), and one VM for the load. Four regions have round trips of 30 ms within one, and 58 to 278 ms between two,
with 0.5% loss each way and an MTU of 1,500. The VMs share hosts, and tunnels between them use their cores. Steal time was 9% at the median VM, 31% at the 90th percentile, and at most 63%.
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

## The first table: `7831c0f`

One run. The history of 1,452,931 transactions had no violation, and nothing stayed pending. Times are in milliseconds unless marked.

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
