# Settling a long set in parts, and searching only what has changed

## Problem

Ordinary payments missed their target of 1.5 times the usual p99 in [two of six runs](instruction-clients.md#measurements). A run with debug logs (four real nodes on a shared VM, 200,000 trades, one defaulter) showed three costs:

- Building the block with the large set took 0.51 s and executing it 0.25 to 0.28 s. The view timeout is 0.5 s, so it got a rival.
- While an earlier set was tentative, each leader read its own outdated set from the state, for 0.11 to 0.15 s, and then dropped it.
- Every search read the whole book, so a million unfunded instructions added 0.8 s to each, after every block.

A party could cause the second cost in every block by defunding a long set. Nodes therefore limited their sets to 16,384 for a while after a failure, which let anyone shrink everybody's sets.

## The block's part

| Option | Why not |
|---|---|
| Execute a set on several threads | Gains nothing on a small node, and the block still has 1.7 MB that only its leader knows. Not built |
| Verify the set ahead of the build | Helps only the leader. Build and execution together would still be near the timeout. Not built |
| A fixed limit per set | Each set waits for the finality of the last, 2.4 s, and brokers without funds need large atomic sets |
| A budget per leader for failed sets | With 800 leaders, each would spend its own |
| **Each leader takes a part of the same set** | Chosen |

The rest of a feasible set stays feasible, so parts follow each other in consecutive tentative blocks. The solver's thread sorts its set by size and indexes it. A leader drops what later blocks have closed, reads only the paying balances,
and repairs the first 32,768 with a small budget. If fewer than 16,384 remain, it doubles that prefix, up to the whole set. Only then does it read instructions from the state. So a failing set costs no such read, and the limit after a failure is deleted.

In one process on a shared VM, selecting a part takes 5 to 20 ms, and 200,000 trades with one defaulter settle in seven parts of at most 31,000. With ten defaulters, one part has 85,000 to 107,000 trades and takes 0.15 s to select.

| Real nodes, seed 2, one run each | Longest build | Longest execution | Ordinary p99, worst 5 s | Value settled | After the last pay-in |
|---|---|---|---|---|---|
| One block | 0.51 s | 0.28 s | 3.20 s | 98.5% | 5.2 s |
| Parts, and the solver that [restores trades](settlement-solver.md#restoring-removed-trades) | 0.12 s | 0.12 s | 2.56 s | 99.0% | 5.7 s |

[The manual](../docs/netting.md#measurements) has the runs on a quiet machine. Their seeds, by row, were 3518, 9330 and 4933; 2353, 8194 and 7672; 1715, 6676 and 6353; 7478, 8391 and 2953; and 7342, 7231 and 2402.
With a defaulter, one of them took 16.3 s. That was not examined. The likely cause is that searches after each final set found a little more, each one round of finality later.

A new search on what the first parts have left can be worse than the rest of the old set: 85.2% instead of 87.8% of the value when all pay in half. So a node keeps that rest if it is longer and still feasible.
Always extending the previous set was rejected on paper, because each node would then follow a plan of its own.

A set debits at most 32,768 balances. A ring of 200,000 accounts would otherwise make every leader read them for a set that fits no payload.

## The search

An instruction that a search has left out can settle only after one of its paying positions gains. So the solver's thread indexes the due debits by position, and searches what new instructions, higher balances and its last set reach from payer to payee.
Deadlines and earliest times are in a queue of timers. Unfunded instructions that pay brokers are examined once, because no broker's activity reaches their payer.

The sender can still credit itself in every block. With a million instructions and two such credits a second, a search took 1.0 s by itself and up to 2.4 s with the trades, at a load of 270. The trades settled after 6.1 s.

| Remedy | Why not |
|---|---|
| Skip a debit that exceeds the balance and all credits | One huge unfunded transfer from a second account defeats it |
| Count only the credits that the change has reached | Misses a cycle that lacks one unit |
| Back off on positions that were searched in vain | Those of honest brokers are, until the last pay-in |

## Two deadlines for a trade

With one deadline, the taker of an offer for a later value date held a free option until then. A shorter retention record does not end it, because anyone can extend one. A field in the instruction would change its content hash with each repetition.
So the payment has an optional acceptance deadline, which only the check for expiry before queueing reads.

## Cutting a set to its limits

Halving a set until its payers fit [split others' sets](bugs/ledger-oversized-ring-splits-others-sets.md) and [kept too little](bugs/limits-many-payers-slow-settlement.md).

| Option | Result |
|---|---|
| A share of the paying balances per account | Rejected on paper: a ring of 33,000 accounts has one each |
| Connected components | Rejected on paper: anyone can join one by a transfer |
| **Strongly connected components, short ones first** | Chosen. Rounds take whole components, and what fails uses none of the limits, so instructions that only the ring funds displace nothing |

A ring can still join the component of a party that pays it and is paid by it. That component is then divided by size.

## Skipping debits that nothing could fund

The first remedy of [the search](#the-search) is now built, because it costs one sum per position: a credit of 1 makes a search examine none of 1,000 debits of 60.
Real nodes showed no gain. With seed 7342, a defaulter and the million's top-ups, the trades settled 8.9 s after the last pay-in, against 8.1 s at `1e56fed8`, at load averages of 85 to 175. A busier run took 12.6 s, with an ordinary p99 of up to 8.4 s.
The settled value rose from 97.9 to 98.6% in the quieter run. The solver's CPU time was not measured.
One unfunded transfer to the spammer still defeats it (`an_unfunded_credit_does_not_make_a_search_examine_all_debits`). Discounting such credits by their payers' funds fails, on paper, against two accounts that owe each other 3X and twice 2X.
Such spam looks like brokers before their last pay-in, so a back-off or a second thread would delay those too.
