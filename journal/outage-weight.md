# The attacker's weight while honest miners are down

## Problem

With a third of the honest miners down, the chain has 75% of the reference hash rate, and a 25% attacker has a third of the weight after one window. The goal was
that it can neither stop nor halt the network during three such days.

## No rule prevents the stop

The honest miners that remain have 50%. Compare two executions.

- A quarter is down, and the attacker neither signs nor mines.
- Nobody is faulty, and a partition divides the network 50:50.

The remaining half receives the same messages in both, and so does the other half of the partition. If a rule finalizes in the first, both sides finalize in the second. Letting absent weight
decay only sets how long the partition must last. In general, finality with a share `q` needs `2q - 1 > α`, so at most a sixth of the honest hash rate can be down beside a silent attacker.
The same holds for miners below the weight floor, which never sign. An independent, model-run check found no flaw in this argument.

## Options

`cargo run -p nilvara-risk --example outage_rules` simulates expected shares per epoch, without engines. The attacker mines on a new key in each epoch. The shares are those after 72 epochs.
The last column is for the first execution above, if epochs also ended without certificates.

| The lost share goes to | Window | Attacker | Honest and online | That half has two thirds after |
|---|---|---|---|---|
| **The epoch's miners** (rule W) | 24 | 33.3% | 66.7% | 9 epochs |
| The same, with slow decay | 240 | 27.5% | 55.0% | 81 epochs |
| The previous table | 24 | 33.3% | 66.6% | 14 epochs |
| The keys that mined less than their weight | 24 | 49.2% | 50.0% | Never |
| Nobody: weight counts against the reference rate | 24 | 25.0% | 50.0% | Never |

Every row that gives the honest half a quorum gives one to both sides of a partition. The fourth looked best on paper, because an absent key keeps its weight. But the attacker's old keys are absent too.

The second and the last prevent the halt, since the attacker stays under a third. They pay with every outage, also without an attacker: a certificate needs 81% and 89% of the weight
that is online on the third day, instead of 67% (computed). With less, no block is certified, so no table renews and no proposal is recorded. A network that prefers this can choose a longer `epoch_length`.

The cheapest variant adds just enough vacant weight to keep `f` under a third. A certificate then needs `2f` of the online weight, where finality needs `1/3 + f` today: under a point more
in this outage. It was designed, and dropped in review. At `f` = 37%, a further loss of 27% to 33% today only withholds finality until the tables have renewed. With vacant weight
the chain would stop, and only `--confirm-lost-signers` would restart it. That needs no attacker, while a halt needs one that also divides the honest signers almost evenly.

## Choice

Rule W stays. The attacker can pause finality, and with control of the network halt nodes, but no rival becomes final: `signer_bound.rs` in the engine's tests has both cases.

## Restored nodes on reports of 60%

Recovery in place could replace that rule. But three empty disks among eight signers would then need every operator, and a region that is down plus 4% of restored disks too. The rule
does not make `signer_risk` too low: R2 also demands over `1/3 + f`, and the attacker exceeds `f` with a probability of at most `signer_risk`. It only narrows the margin above the assumed share.

## A frozen table, built and removed

The last candidate against the halt keeps the previous table whenever the next one would have `f` of a third or more. It took three lines in `close_epoch`, and ran against the tests of the engine and the simulator.

| Tests | Result |
|---|---|
| The expected failure for an outage | The attacker stays under a third |
| 15 that need it above a third, or need a raised threshold | No longer reach their case |
| 3 of the engine and 1 of the simulator | Fail for real: a lost key and an idle founder never leave the table, a new miner gains too little weight, and a restored node does not resume after an approved rate |

With a window of 16,000 votes, the loss of one signer in five froze the table. A smaller margin does not help there: the expected share is 31%, and `δ` over 3 points even at 1e-9 (computed).
An exception for tables whose keys have stopped mining is worthless, because the attacker can stop with its own. So the rule trades a halt that needs hours of partition and an attacker for frozen membership after every such departure, and it was removed.

Ignoring commits below `1/3 + f` fails like the vacant weight: no boundary closes. Both goals together need committed blocks that a node can take back, across epochs, which the store does not allow.

## Ending the halt

Designed, not built: halted nodes could make a confirmed recovery, which supersedes the evidence. But the attacker divides the honest signers evenly, so one side has under a third. The other side must erase its disks and sync from halted nodes,
whose evidence halts it midway. A halted engine adopts no blocks, and that is what keeps it from following the wrong side. `the_nodes_of_one_side_recover_after_a_halt` is expected to fail.

## Closing the gap of rule C7

In the [partition of a quarter](liveness-check.md#still-over-the-limits), the attacker ends each height between the leaders' timeout and the signers'. The two were made equal, at 24 s. Its share of the work, in one simulated run each:

| It ends a height after | 22 s | 24 s | 26 s |
|---|---|---|---|
| Timeouts of 20 and 24 s | 39.9% | Not run | 39.9% |
| Both 24 s | 27.8% | 32.6% | 39.9% |

So the gap is not the cause. An attacker whose prepares the quorum needs only waits longer. The change was removed.
