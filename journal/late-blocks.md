# A better block arrives late

## Problem

In a burst, `withhold` [displaced full blocks by empty ones](time-breakdown.md#the-tail-beside-withhold), and p99 was 9.5 s. Call the honest rival `X`, and the attacker's better, late block `Y`.
The first signers of `X` switched to `Y` after `2d`, before the slowest had executed `X`. With the attacker's quarter they were a third, which made all others switch.

## Options

| Option | Verdict |
|---|---|
| Add `ledger_time` to every switch timeout | Rejected on paper. An attacker shows `Y` to 10 to 33% of the signers and signs nothing. Then `X` cannot get a certificate, and the height waits the whole longer timeout |
| A third overrides the timeout only if `X` has less | Rejected on paper. An even split between two honest leaders would wait for the timeout, which it does not today |
| **A third overrides it only if those signers have not prepared `X`** | Kept. Exactly then `X` cannot get a certificate |
| **Signers that know `Y` also fetch and prepare an `X` that has a third** | Kept. Beside that third, honest signers cannot commit `Y` anyway. With over two thirds online, one of the two rules applies, so nobody waits for a timeout |
| Follow such an `X` at any time | Failed the test of a delayed block (rule C7), whose signer followed a worse block after 15 s. A signer now follows only during its switch timeout |
| **`ledger_time` applies only while `X` has a third** | Kept, after a model-run review: an attacker could otherwise disqualify its own first candidate with a twin, and get the longer timeout |

The engine tests in `late_blocks.rs` cover each case. Four of the five fail with the earlier rule, and the fifth checks that an exclusive third still ends the wait.

## Real nodes

23 honest nodes and the attacker in four regions with 0.5% loss, on one quiet 32-core AMD EPYC VM, which the bursts saturate. `b3427327` and `2755d758` differ only in this rule, and took turns. No history was checked.

    scripts/measure_latency.py BINARY withhold --nodes 24 --seconds 60 --interval-seconds 12 --burst-interval 12s --loss 0.5% --settle-seconds 2 --no-history

| | p50 (s) | p99 (s) | Longest stall (s) | Heights that the attacker won |
|---|---|---|---|---|
| Before | 6.1, 3.1, 3.1 | 20.3, 4.4, 5.9 | 11.3, 1.8, 3.3 | 5, 2, 0 |
| After | 3.0, 3.2, 3.2 | 3.9, 6.5, 6.3 | 1.0, 3.3, 4.5 | 0, 1, 1 |

The collapse of the first run did not recur, but the median p99 is no better, and three runs with different leader draws prove little.

**What remains.** If over 8% of the honest weight prepares `Y` before it sees a third on `X`, the attacker's prepares give `Y` the exclusive third, and `Y` wins. The attacker then completes the certificate of `X`, which doubles the age of that height.
Both slow runs withheld finality for `rival_votes`, which fits that, but their prepares were not traced. The best leader can always win with an empty block if it sends that early enough.
Untried: a signer that is already fetching a due `X` could wait for it as for a supported one. That would force `Y` out before `X` has prepares, but lets an unavailable payload delay a better block.

Two later runs of `b89b1c64` on 32 VMs show both costs:

- Beside `withhold`, p99 was 8.0 s. At one height rank 1 waited 1.1 s for the attacker. Its 51,526 payments won, but were final only 5.2 s after the proposal, which fits a contested height.
- Beside `combined`, p99 was 18 s. The attacker won six heights in a row, through a whole burst, with empty blocks that it released when the honest rival appeared. We did not trace which were drawn.
  The deadline for an approval includes `ledger_time`, so late empty blocks may have been re-elected. Excluding it for blocks without transactions is untried.

## Simulator

The simulator has no execution time, so it shows only what the new rules cost. Nine nodes, ordinary delays, ten seeds of 4 minutes each:

| Mean p99, and the worst (s) | `withhold` | `balance` | `bounce` | `censor` | `equivocate` | `combined` |
|---|---|---|---|---|---|---|
| Before | 6.1, 8.0 | 6.4, 7.8 | 5.6, 6.1 | 5.2, 6.3 | 4.2, 4.8 | 5.5, 6.8 |
| After | 6.0, 7.5 | 6.0, 7.2 | 5.6, 6.1 | 5.1, 5.8 | 4.3, 5.2 | 5.5, 6.8 |

`balance` no longer completed any rival certificate, so the test that every attack acts failed. It now signs its late block at every second height, which gives that block the exclusive third. The table has the earlier `balance`.

## Turns in a burst

The simulator now has a busy ledger thread (`ledger-time`), and showed the tail of real nodes. We logged each signer's reason for a complaint, there and on 12 real nodes.

- **The attacker's turns were drawn.** `combined` omits votes, so every signer complains about it. But they also complained about honest full blocks, whose prepare comes 0.5 to 1.3 s into the height, against a deadline of `2d` plus `ledger_time`.
  So most heights of a burst were drawn instead of two in 16, and the attacker won a quarter. Our guess that `ledger_time` re-elects its late blocks was wrong.
- **It also won at rank 1.** Its empty block was ready at once and due after 0.5 s plus `ledger_time`, before a slow leader's header had arrived. The backlog made the next build slower still.

### The changes

A block's *size factor* is its transaction count over half of the largest recent one, and at most 1. The *fetch allowance* is `2·(max(Δ/4, T/4, d) - d)`, normally 0.6 s.

- **A.** An approval needs the header within `2d` plus half of `ledger_time`. The payload gets the fetch allowance and the other half, times its size factor.
- **E.** Above rank 0, a block is due later by the fetch allowance and `ledger_time`, times one less its size factor.
- **W.** An exclusive third overrides the switch timeout only if the rival has no more prepares. This is the second option of the first table, but a tie goes to the better block.

Simulated p99 of a load of 28 s with one burst, in seconds: the mean, the median and the worst of 48 seeds, with switches that were not committed. All rows have payload notices.

    nilvara simulate --nodes 17 --relays 300 --delays ordinary --attacker-share 0.25 --attacker-keys 16 --attack combined --rate 0 --duration 46s --blocks 100000 --fault '0s ledger-time 3ms' \
        --fault '0s ledger-time 7ms 3,10,15' --fault '8s load 10000' --fault '15s load 30000' --fault '20s load 10000' --fault '36s load 0'    # the burst's start varies by seed

| No change | Without A | Without E | Without W | **All** |
|---|---|---|---|---|
| 7.5, 6.9, 20 or more | 7.8, 7.3, 18.9 | 6.2, 6.0, 12.6 | 6.1, 6.0, 10.5 | 6.1, 6.0, 10.5 |

A is nearly the whole gain. E matters with slower ledgers: at 4 and 12 ms and without notices, one of 32 seeds collapsed without it, and the worst took 11.6 s with it. W shows only in its engine test.
Before the notices, over 32 other seeds, as the median and the 90th percentile:

| | `combined` | `withhold` | `balance` | `censor` | `bounce` | `cold-block` |
|---|---|---|---|---|---|---|
| Before | 8.7, 13.3 | 6.9, 8.4 | 7.8, 11.8 | 7.2, 11.7 | 5.8, 7.1 | 7.1, 10.6 |
| After | 6.3, 8.7 | 4.9, 6.4 | 5.4, 7.3 | 5.0, 7.4 | 4.6, 5.3 | 5.6, 6.9 |
| With notices, and the stronger `balance` | 6.4, 8.9 | 4.6, 5.9 | 5.8, 6.9 | 4.9, 7.1 | 4.3, 5.1 | 5.4, 7.6 |

Real nodes, on eight cores of a shared machine, in turn and without a history. Each run has three bursts:

    scripts/measure_latency.py BINARY combined --nodes 12 --rate 7000 --seconds 48 --interval-seconds 16 --burst-interval 16s --loss 0.5% --settle-seconds 2 --account-count 200000 --no-history

| | p99 (s) | p99 of each burst's interval (s) |
|---|---|---|
| Before | 6.2, 8.9, 6.2 | 6.1, 6.2, 6.3; 3.8, 9.4, 3.9; 6.3, 5.9, 5.6 |
| After | 6.8, 5.3, 4.5 | 3.8, 6.9, 5.2; 3.5, 5.6, 3.8; 4.8, 3.9, 3.6 |

### Best replies

- `combined` was patched to pad its early blocks with unseen transfers, and to earn a re-election with honest votes and a padded payload as late as A allows. Its mean p99 was 6.1 to 6.2 s in all four combinations, as without them, so it is unchanged.
- `balance` rarely completed a rival certificate any more. Of 15 timings, the best follows the honest header by 100 to 200 ms. It now draws from 50 to 200 ms and signs at once, for several times as many certificates as before these rules.
- `future-timestamps` won no block in one test, and now mines for each of its turns.

### What stands in the way of 6 s

The attacker still wins a quarter of the two draws in 16 heights, which protect the weight. One such turn in a burst costs 6 to 7 s: it gets the time of a slow payload, about 1.6 s, and then splits the prepares, which contests the height for another `Δ`.
With a quarter of the weight signing both blocks, no rule for the second prepare prevents that. These were rejected:

| Option | Why not |
|---|---|
| Timeouts by the block's size, or a head start for a larger rival | On paper: the attacker announces a large payload, or shows its block to a few signers in time |
| Half of `ledger_time` for a leader without a header | Simulated: no gain with a region down, and more rivals of slow leaders |
| After a complaint, the other parity's leader takes over | On paper: an attacker that behaves gets both parities |
| A contested age of `1.5Δ`, if every commit certificate needs an age of `Δ/2` | The proof of section F seems to hold, and it would save up to 1 s. It changes the stated default level, and was not built |
