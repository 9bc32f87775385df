# Work below the weight floor

## Problem

A key below 1/10,000 of the work has no weight, and the signer bound must assume that all such work is honest. With a
quarter of the work below the floor, a 25% attacker could hold a third of the rest, so the new table was refused. An
attacker that split its own quarter over small keys thus kept the old table in force indefinitely. New miners gained no
weight, and finality would have stopped once a third of the old signers had left.

## Options

Shares are computed, in percent of the window's work on `fast`. The bound needs a table total of about 76.

| Option | Result |
|---|---|
| Remove the floor | The table and its certificates have no size limit |
| Assume that the small keys are the attacker's | Unsafe if they are honest |
| Give their weight to the previous table | If they are honest, the attacker's share converges to 25/75 all the same |
| Vacant weight: a quarter of the work without weight | Built first. With 25 below the floor the total is 81, so a silent attacker stops finality once 21 of the honest 75 are below the floor. The table freezes again at 32 |
| Vacant weight: the least that the bound needs | Chosen. The total is 76, so the first limit is 24. The table freezes at 33, where the vacant weight reaches an eighth |

The limit of 24 cannot be raised by any table of the keys above the floor: the honest 51 are then just twice the
attacker's 25. The old rule kept the previous table in that case. The chain cannot distinguish it from the attack, and it
needs at least 2,400 honest miners below the floor, while the attack needs one miner.

The search aims at 1e-9 and not at `risk_bound`, since a client's `max_risk=1e-9` could otherwise never be met. A table
that met the bound before has no vacant weight and keeps its hash.

The weight belongs to a key that is no curve point, and not to a new field, so tables, receipts and epoch proofs keep
their format. The all-zero key would have been wrong: it has small order, and anyone can sign for it.

## Stored chains

An older build may have kept a table where this one computes a new one. A boundary that is stored or final may therefore
keep the previous table, while one from a peer may not.

Tested with four real processes, `epoch_length=20` and `window_epochs=2`. A build of 36ba8d4 wrote four epochs, a receipt
and a checkpoint: once unchanged, and once with a miner patched to put a quarter of its votes on single-use keys. In both
cases the new build opened the directories, an empty node replayed the chain, the old receipt verified, and a new receipt
verified against the old checkpoint. Without the exception, the replay of the second chain fails with `NextTableHash`.

With the same miner patch on the new build and `window_epochs=3`, the tables of epochs 4 and 6 had vacant weight, and the
same checks passed.
