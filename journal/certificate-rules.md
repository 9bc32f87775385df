# Certificate rules and their model check

## Problem

Vote counts cannot tell a partition from a quiet network, so a final block also needs signatures. Those rules must be
safe for any delay and pipelined over heights, because a block is confirmed about every second and a round trip can
take longer than that.

## Prior modelling

These results come from the design study before this code existed, and were not rerun.

| Design | Result |
|---|---|
| Lock on the highest known certificate, and do not follow a third of the weight | An attacker that releases hidden certificates stalled 13 of 13 runs for good; with the rule, 0 of 10 |
| One sequence of views across epochs | A model checker found conflicting final blocks |
| Recover a lost lock from peers | The same |
| The rules that were kept | No conflict in 27 million states (three branches, four heights) or 39 million (three by three, with a table change); six weakened variants each failed; three larger runs did not finish |

That study checked a separate model of the rules, and the restart rule only with an earlier lock rule, without epochs
or the timeout.

## Changes made while implementing

- **Constant-size state.** The commit rule quantifies over every higher prepare, and a list of those grows through a
  stall. The state keeps the highest prepare and the height of the last change of branch instead. That is slightly
  stricter: a common ancestor below that height cannot be committed, but the next block finalizes it. Keeping only the
  highest prepare is not enough (`ignore-fork-height` below).
- **A final block justifies a prepare.** After sync, a node's final block may have no certificate of its own in memory.
  The original proof picked the lowest offending certificate, which does not cover this case; picking the earliest does.
- **The anchor's height is stored**, see `restart-rule.md`.

## The checker

A general checker such as stateright would store whole signer states. A signer's steps depend only on its own state and
the set of certificates, so the search here interns signer states, caches their successors, and stores a joint state as
four sorted 32-bit indexes. stateright was not tried. The search covers 51 million states in 102 s on one core of a
shared AMD EPYC VM.

The weakenings falsify the inputs of the real rules from outside, so the node has no switch for them. Each was run as
`check_model ARGUMENTS --weakening NAME`:

| Weakening | Arguments | Steps to a conflict |
|---|---|---|
| `repeat-height` | `--fan-out 2` | 8 |
| `ignore-lock` | `--fan-out 2,1` | 8 |
| `lower-lock` | `--fan-out 2,1,1` | 8 |
| `commit-uncertified` | `--fan-out 2` | 4 |
| `ignore-higher-prepares` | `--fan-out 2,1` | 8 |
| `ignore-fork-height` | `--fan-out 2,1,1` | 9 |
| `finalize-past-boundary` | `--fan-out 1,2 --epoch-length 1` | 8 |
| `reenter-epoch` | `--fan-out 2,1 --epoch-length 1` | 9 |
| `accept-old-anchor` | `--fan-out 1,2 --restarting-signer-count 1` | 10 |
| `ignore-anchor-height` | `--fan-out 2,1 --restarting-signer-count 2` | 16 |
| `timeout-on-empty-disk`, `timeout-on-old-disk` | `--fan-out 2 --restarting-signer-count 1` | 10 |

A wrong guess: one restarting signer looked sufficient for the restart rule. With one, `ignore-anchor-height` is safe
(96,330 states), because the two other honest signers finalize the anchor and remember it. The models therefore restart
two and three signers too.

These models were stopped at 200 million states, unfinished and without a conflict:

- `--fan-out 1,1,2,1 --epoch-length 2 --changes-table`
- `--fan-out 1,2 --epoch-length 1 --restarting-signer-count 3`
- `--fan-out 1,2,1 --restarting-signer-count 2`
- `--fan-out 2,1 --restarting-signer-count 3 --restart-count 2`
- `--fan-out 1,1,2,1 --epoch-length 2` (stopped after 270 s instead)
