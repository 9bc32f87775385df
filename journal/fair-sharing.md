# Fair sharing among paying accounts

**Problem.** A 25 Mbit/s link is full at 8,000 to 15,000 transfers/s, far below the target rate, so the base fee never rises. Every node's queue was first come, first served, and congestion throttled all of them.

## Who gets priority

| Measure of an account's recent bytes | Result |
|---|---|
| Equal shares | Rejected on paper. 1,000 accounts get 77% against 300 brokers, and the busiest honest account sends about 20 times as much as one of them |
| Shares by NIL balance | Splitting gains nothing, but a rich spammer wins, and on a devnet all balances are equal. Kept as one of two measures |
| Shares by the account's usual bytes without congestion | Separates established brokers from any new flood, but not a new broker. Kept as the other |
| A fair queue in every link | Not built. Two classes need no state per account in the network thread |

A node does not know its links' capacity, so the threshold of each measure is the median of the recent traffic. A count-min sketch holds the bytes, in 1.5 MiB for any number of accounts.

A full block was limited to a quarter per account, which four accounts defeat. It is now divided max-min fairly, in bytes or in payments, whichever limit is nearer.

## Steps

Real processes: `scripts/measure_spam.py`, 8 nodes in four regions with 25 Mbit/s each, 1,000 honest payments/s and 20,000/s of spam. The 32 cores had a load average of 70 to 175 from other
jobs, which moved one build's result by a factor of almost three. So the gain of a single step is uncertain. Figures are the honest p99 of the worst 10 s, in seconds, one per run.

| Build | Before the flood | One account | 1,000 accounts | Honest refusals per run |
|---|---|---|---|---|
| `9d47542` | 2.9 to 4.7 | 29.3, 10.6 | 21.0, 22.4 | 25,000 to 195,000 |
| 1. Two classes, by the medians of the last second | 3.7 | 4.9 | 10.0 | 0 and 4,784 |
| 2. Also normal within four times the usual bytes; medians over 3 s; excess enters blocks 1.5 s later | 3.3 to 4.1 | | 15.8, 5.8 | 10,081 and 1,281 |
| 3. Large requests and more of the mempool for normal senders | 2.7 to 3.5 | 4.8, 3.9 | 7.5, 4.3, 5.6 | 0 |

The builds of the first and last rows alternated, apart from the runs with 29.3 and 7.5 s. The run with 7.5 s had its history checked.

- Step 1 had a flaw, found by reasoning about its refusals: while congestion throttles the spam, the last second is mostly honest, so the median falls among the honest accounts.
- A flood's first seconds precede the detection of congestion, and would become its history. So traffic counts only 3 s later, if no congestion has followed.
- After step 2 honest clients were still refused. A node refused every request over 64 KiB undecoded, and the requests of a refused broker only grow. Step 3 looks at the first transaction.
- Leaving fresh excess out of a block could reject a payment whose funds it carries. So the funding timeout stops at the oldest transaction that is left out.

## Open

A spammer that is richer than the brokers and has built up a history wins both measures. A third one, without a weight, gives priority to an account that sends under a quarter as much as the median traffic's account.
That lifts a new broker beside one such spammer from no priority to the spammer's own, and fails if the spammer uses 20 accounts. Demoting the spammer was rejected on paper, since it looks like the largest broker. A broker with neither history nor balance is treated like spam. Untested:
a spammer that only sends rivals, or one that runs its own node.

## Thousands of accounts in the mempool

Excess senders had 1/4,096 of the mempool each, so 2,700 accounts filled the clients' two thirds. In a test with 4,000 accounts and simulated time, 3,500 of 4,000 honest payments were refused during the flood.

The first fix kept 1/12 from excess traffic. The test passed, and failed after a payment had grown by 16 bytes: part of a flood has normal priority, and filled the reserve too.
Now half of that reserve is only for senders within four times their usual bytes. No honest payment is refused at 41 mempool sizes from 15 to 35 MB. A client without a history has no such protection.

A further 1/24 now takes a small transaction of a sender that has no other, so 3,000 accounts no longer lock a new broker out. About 5,000 more that each refill one after every block still do, by arithmetic.
A threshold that falls with the free space was rejected on paper: 1,000 fresh accounts would exhaust it. Only evicting admitted transactions would end that.

## Every limit of a block

Shares in bytes left [new state](bugs/ledger-growth-limit-not-shared.md), [payment ids](bugs/ledger-full-batches-defeat-fair-share.md) and operations to the oldest backlog.

| Question | Options | Chosen, and why |
|---|---|---|
| The share of new state | Read every recipient of the backlog first; build the block twice; a first quarter by arrival, and the rest to the payer that has used least | The last. Only execution knows what is new, and most blocks stay within the quarter |
| A batch above its share | The first may overshoot; it waits for a second pass | It waits. Four accounts with one batch each would use all new state |
| The order of that pass | By arrival; by a pseudorandom part of the batch | The part. By arrival, a batch waits for the whole backlog of eight senders. Drawing for every payer broke "oldest first" among equals, so only a payer that has used less than its next batch draws |

`ledger_benchmark` with 40,000 transfers per block, three alternating runs on a saturated machine: a build took 1.11 to 1.14 times as long as a check before, and 1.07 to 1.21 times after. With payment ids it was 1.12 to 1.26, and 1.06 to 1.13.

## On a quiet machine

The same script with checked histories. Figures are the honest p99 of the worst 10 s in each run, against 2.6 to 2.7 s in the first 10 s.

| Build and machine | One account | 1,000 accounts | Honest refusals |
|---|---|---|---|
| `27a6ec52`, on 12 cores of a quiet VM | 4.13, 4.45, 3.77 | 5.05, 5.37, 5.52 | 0 |
| `b89b1c64`, with a high priority on the shared VM | 4.54 | 4.95, 5.27, 4.91 | 14 in one run |

With 1,000 accounts that is 1.85 to 2.10 times the usual p99, so the target of 2 has no margin. The earlier 7.5 s came from the machine's load, as far as these runs show.

## A region that falls behind in a flood of large batches

After the node became faster, `scripts/measure_spam.py BINARY large-batches --seconds 30 --quiet-seconds 10` became bimodal. In a bad run the two most distant nodes, which the
quorum does not need, fall behind in the flood's first seconds and never catch up. One of them received as many bytes as a timely node while it lost 11 heights, so it downloads something twice.
The flood is throttled only once most peers lag, which leaves such a node no spare bandwidth. Its clients' p99 grows to between 10 and 19 s.

Four networks at a time on eight cores of a busy VM:

| Build | Runs with an honest p99 above 7 s |
|---|---|
| `4e2b396a` | 0 of 5 |
| `ffee84c3` | 1 of 5 |
| `cd9e87f7` | 5 of 10 |
| The same without key pushes; without arrival times; without both and without silent peers | 2 of 5 each |
| `53ecde47`; the same with every admission on the ledger's thread | 1 of 10; 3 of 10 |
| A later build without payload notices | 7 of 16 |

These runs found no single cause. Single runs first pointed to the key pushes, and then to the admission, both wrongly. `many-accounts` was unchanged in one pair, at 5.0 against 4.9 s.
