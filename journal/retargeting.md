# Retargeting against false timestamps

Simulated: `fast`, six honest nodes, a 25% attacker that delays honest messages by 2 s, `initial_vote_work` 32, 600 s,
one seed. The attacker's clock gains or loses 10 s per second. The run is the test in `nilvara-sim/src/attack/tests.rs`.

## Problem

The first rule read the median of nine block timestamps, each the median of a quorum. It assumed that a 25% miner rarely
leads five of nine blocks. The `censor` attack showed that with 2 s delays it can lead nearly all of them. It then needs
only 2 s to mine half of a quorum itself, and can include the honest votes in every third block, before they are overdue.

| Rule | Blocks led | `vote_work`, clock gaining | `vote_work`, clock losing |
|---|---|---|---|
| Median of nine block timestamps | 94-98% | 32 to 8, which is the floor | 32 to 56, still rising |
| **Median of all votes in 32 blocks** | 97-99% | stays 32 | stays 32 |

A falling work multiplies the vote traffic, and a rising one slows finality, both without limit.

## Options rejected on paper

- Hold out a block whose timestamp is far from the local clock. Confirmation would then depend on wall clocks.
- Take each block's median over all its votes, and weight the blocks by work. The attacker controls a block with half of
  its votes, so a quarter of the votes controls half of the weight.
- Keep every timestamp of the window in the chain state: about 200 KB per tentative block. Eight quantiles per block take
  64 bytes, and overstate the attacker's share by at most 1/16.

## What remains

The attacker can shift a midpoint within the honest timestamps of its window. By hoarding votes it may also hold the
majority of a single window. Each interval starts where the last ended, so the next step undoes either. This is an
argument, not a measurement. The first step now comes at about height 70 instead of 45.

## Block version 3

The rule above took one step of 9/8 per 32 certified blocks. After a tenfold miner had left, that is 640 slow blocks, and finality
stopped for over 12 minutes. Rule C6 asks for a minute, which is 22 blocks at the lowered rate.

Each height now has a time: the median timestamp of all votes on it that four blocks included. After every block, the 16 newest intervals
between those times give the hash rate as their work divided by their duration. Intervals below zero or above twice the median are dropped
with their work. The work moves to the estimate if that differs by a tenth, by at most a half down or a quarter up per height.

| Rejected on paper | Reason |
|---|---|
| Header timestamps | The leader selects the quorum. At 1.2 s per height a 25% miner can fill one alone |
| A controller on the accumulated schedule | An outage lowers the work in proportion to its length, and false times add up |
| The median of the intervals' rates | A sawtooth of false times lengthens two of three intervals, for a bias of about 17%. In a sum they cancel |
| Dropping intervals by their rate | A partition of up to 32 s passes as plausible, and halves the estimate |

Measured in the model of `chain/tests/retarget.rs`, with Poisson votes, one seed and no network. A height lasts `k` votes plus the spread.

| | Spread 50 ms | Spread 950 ms |
|---|---|---|
| Within 25% after a tenfold rise | 2 s | 18 s |
| Within 25% after a tenfold fall | 34 s | 49 s |
| Work under seven false clocks of a 25% attacker, 2,400 heights each | Unchanged | 0.88 to 1.15 |
| Reference hash rate in those runs | Within 1% | Within 1% |
| Work after an outage or a partition of 2 s to 1 hour | Unchanged | Not run |

The window counts heights, so on the 15 s profiles a tenfold fall takes about 13 slow blocks, or half an hour. A miner with most of the
votes controls the times, and can raise the work by a quarter per height for as long as it mines those blocks itself.

With the engine (`nilvara simulate --nodes 8 --duration 5m --rate 50 --fault '30s miner 0 10x' --fault '210s miner 0 0x'`, one seed), the work
was back within 50 s, the longest gap between final blocks was 5.3 s, and p99 was 7.0 s. With a 73-fold miner these were 135 s, 10.6 s and 19 s.

## A miner that leaves while the work rises

The estimate lags by four settling heights and its 16 intervals. A tenfold miner that stayed for only seconds therefore left the work rising for another 20 s,
from 48 to 81 where 8 was right. A rise is now skipped while the newest height is slow. An attacker can forge that, but only postpones the rise by a height.
Simulated beside a quarter that signs nothing, the longest stall of three seeds fell from 37.3 to 14.9 s for a stay of 6 s, and from 28.2 to 12.5 s for 10 s.
Stays of 15 and 20 s kept 16.2 and 12.1 s.

## A large miner that leaves

The estimate counts heights, so after a fall it needs about 13 slow ones. A rule that reacts to one or two heights reads times that one or two leaders select.

| Option | Result |
|---|---|
| Fall to the estimate of the last two heights, on paper | Two forged quorums lower the work a hundredfold, at one height in 16 |
| The same if the proven time agrees, on paper | With chosen delays, a leader can stall for 20 s and omit the honest votes. Miners then stop at the vote limit, and the vote bound stalls for a minute |
| **Return to the work of the reference hash rate, if the proven time shows under half of the vote rate** | Chosen. An attacker can at most cause what a miner does that joins |

A fall below the reference rate still takes its 13 heights, but it stops finality anyway until the signers approve the new rate. In the model, with clock proofs that lag by 9 s, one seed:

| Fall | Before | Now |
|---|---|---|
| Tenfold, `one-block` and `k51` | Half an hour | 147 s and 156 s |
| A hundredfold, `fast` | Five minutes | 24 s |
| Tenfold, `fast`, spread of 50 and 950 ms | 34 s and 49 s | 34 s and 14 s |

The model has a block's votes in its child. With pipelined votes, one more height keeps the old work. The cost: at over twice the reference rate, an outage also resets the work, for under 40 heights.
A miner with most of the votes and a slow clock still doubles the work within 60 heights.
