# Prepares far above the tip

Figures are simulated seconds of recovery on `fast`, with eight honest nodes and a 25% attacker.

## Problem

Heights are also the rounds of the certificate protocol. A signer that has prepared height `H` is of no use until the chain exceeds `H`.

The attacker `old-certificate` relays just enough heartbeats across a partition to let both sides sign in its own turns. It collects a
hidden certificate on a childless block in each, and releases them one by one after the heal. After a partition of only 60 s, recovery
took 64 to 479 s with chosen delays. One run with ordinary delays **never recovered**: every node had evicted the certified block, and
waited for it without a timeout.

## Changes

1. The wait for a certified block ends after one stall timeout, and ignores blocks at or below the own prepare. Pinning every prepared
   block would also have worked until a restart.
2. A stalled node mines on a prepared block three heights above its tip. Before, it prepared that block, which fails if the height is split.

| 60 s partition, 26 runs: median / longest | With 1 only | With 1 and 2 |
|---|---|---|
| 50/50, ordinary delays | 20 / 142 | 15 / 20 |
| 50/50, chosen | 37 / 367 | 30 / 41 |
| 25/75, ordinary | 66 / 145 | 16 / 23 |
| 25/75, chosen | 161 / 380, the end of the run | 31 / 38 |

The first column also lacks the old rule of preparing the far block.

A wrong guess: an attacker alone needs 4 s per height and delayed honest miners about 5 s, so it seemed able to keep using up heights
without a partition. `outrun` tries that, and reached 51 s against the old rules. It loses its lead with each honest root. A new root
still suppresses unproven provisional roots for 24 s, because more leader timeouts would change that race. This has no measured gain.

## The vote bound

Miners on a provisional root can vote outside the shared root, where `V` does not count them. A first version dropped the shared root
whenever a validated rival was long enough. A review found three kinds of rival that it missed (unvalidated, refused and pruned), and
200 ms per evaluation on 3,000 blocks. One `hoard` seed also took 69 to 96 s in three scenarios, against 39 to 65 s after this and other changes.

The theorem now assumes that no honest node has a conflicting provisional root. The precondition, a stall and one signer with a lead of three
heights, is the one under which the old rule let a certificate overrule the block. The difference is that other nodes may not notice.

## Not solved: a commit on the short branch

`split-lock` shows a certificate to one side, which commits it, and then lets the other side prepare ever higher on a rival. P2 binds the
first side to the short branch, and P1 excludes the second from it. No signing policy helps after the heal. With a timeout of 60 s on the
provisional root, two seeds in which the lock forms gave:

| Partition | 60 s | 5 min | 15 min |
|---|---|---|---|
| 50/50, ordinary delays | 16 | 64 | 137 |
| 50/50, chosen | 55 | 479 | 653 |
| 25/75, ordinary | 132 | 284 | 236 |
| 25/75, chosen | 232 | 877 | 1,016 |

The provisional root makes this worse if under a third has committed: 70 to 96 s of the first column's last two rows. Without its
timeout, the two branches would grow side by side. Ending it on any signer's commit would let the attacker restore `old-certificate`
with one signature. The timeout is now 36 s, about six turns. Seeds 1 to 6 then gave at most 178, 913, 208 and 1,011 s in the last column.

| Remedy | Why it was not built |
|---|---|
| Back off after failed turns | The attacker lets the side sign only once, just before the heal |
| Prepare at most eight heights above the root | It bounds the gap, but each long partition then needs 24 rounds to reach its tip: at least 48 s more at the full delay |
| Heights in heartbeats, and signing only near a quorum's | It fails if one side has a quorum with the attacker alone |
| Order blocks by the certificate that they carry, then by height | Omitting a certificate would then fail honest turns |
| A round number in each statement, ordered before the height | This removes the cause. It changes the safety rules, the restart anchor, the stored signing state and the statement in every receipt, so each verifier must upgrade |

The attack needs a partition that the attacker bridges, and it never risks a final block. The last row is the remedy if that is not acceptable.

The same attacker exposed one more defect. Old blocks that became final at the heal reset the window for prepares above the height limit, so
the sides stayed apart for 423 s. The window now counts from the start of the stall, and that run took 44 s.
