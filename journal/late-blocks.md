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
