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

The engine tests in `late_blocks.rs` cover each case.

## Simulator

The simulator has no execution time, so it shows only what the new rules cost. Nine nodes, ordinary delays, ten seeds of 4 minutes each:

| Mean p99, and the worst (s) | `withhold` | `balance` | `bounce` | `censor` | `equivocate` | `combined` |
|---|---|---|---|---|---|---|
| Before | 6.1, 8.0 | 6.4, 7.8 | 5.6, 6.1 | 5.2, 6.3 | 4.2, 4.8 | 5.5, 6.8 |
| After | 6.0, 7.5 | 6.0, 7.2 | 5.6, 6.1 | 5.1, 5.8 | 4.3, 5.2 | 5.5, 6.8 |

`balance` no longer completed any rival certificate, so the test that every attack acts failed. It now signs its late block at every second height, which gives that block the exclusive third. The table has the earlier `balance`.
