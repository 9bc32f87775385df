# The tie-break

## Problem

An attacker can keep two branches level, and a healed partition leaves two. No block is then confirmed, so nobody
prepares. Some rule must produce a prepare certificate without confirmation, to move the root and reunite the votes.

## Prior modelling

From the design study, with 40 nodes and 2 s blocks, not rerun: choosing the branch with the smallest leader hash let the
attacker split 40% of the rounds, for a p99 of 117 s. One signer per height, drawn by weight, gave 24 s at the median and
41 s at p99 under a balancing attack. That study did not include the condition on confirmed blocks, or an attacker that
uses its own turns.

## Decisions

- **What counts as a stall.** The first rule was a timeout since the last prepare certificate. That sustains itself: a
  tie-break prepares the tip, ordinary prepares must then wait until confirmation passes that height, and if that takes
  longer than the timeout, as on `k51`, the next tie-break fires. So a rise of the highest confirmed block also resets
  the timer. This was found by reasoning; the first rule was not run.
- **The timeout** is `stall_timeout + 2T`. Block intervals vary, and are a third longer with a silent attacker.
- **The attacker's old turns.** The first implementation accepted a tie-break up to 8 heights below the tip. A 25%
  attacker has a turn among 8 heights 90% of the time and can send it early, so it could usually choose the branch,
  including a shorter one of its own. The limit is now the heights of `2Δ`, which an honest tie-break needs at worst.
- **Equivocation in a turn** splits the honest prepares of that height. The next honest turn is higher, so P1 allows
  it, and nobody has committed, so P2 does. It costs one height per attacker turn.
- **Confirmed blocks.** A signer ignores a tie-break that conflicts with a block that it has confirmed. It still
  follows once over a third of the weight has prepared the block, so a few such signers cannot deadlock the rest.

`cargo test -p nilvara-consensus liveness` covers the last three with scripted level branches.
