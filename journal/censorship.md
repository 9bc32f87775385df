# Censorship by an attacker that sets delays

All figures are simulated: `fast`, the `censor` attack at a 25% share, every honest message delayed by 2 s. The limits
are 120 s of censorship or stall, and 27% of the signer weight. With ordinary delays the attack never came near them.

| Rules, each added to those above | Runs | Blocks led | Weight | Longest censorship | Longest stall |
|---|---|---|---|---|---|
| A `3Δ` hold-out for overdue transfers or votes | 13 nodes, 500 blocks | 100% | 25% | 721 s, to the end of the run | 15 s |
| 1. An omitted commit certificate counts too | 13 nodes, 2 × 900 s | 96% | 67% | 493 s, to the end | 16 s |
| 2. An overdue block must outweigh its siblings combined | 9 nodes, 2 × 500 s | 64% | 25.6% | 42 s | 31 s |
| 3. The tie-break ignores overdue rivals (with the new stall rule of `tie-break.md`) | 9 nodes, 16 × 500 blocks | 61% | 26.9% | 829 s | 196 s |
| 4. Two overdue blocks start the tie-break | 9 nodes, 64 × 500 blocks | 57% | 25.0% | 64 s | 196 s |
| 5. It ignores all overdue blocks, and reaches 32 heights above the tip | the same | 57% | 25.0% | 35 s | 63 s |

## What each rule answers

1. The attacker wins every height against a 2 s hold-out. It included all transfers and votes, and omitted only
   certificates. After 96 blocks the chain counted as stalled, so blocks were empty by rule and nothing was overdue.
2. Rule 1 pushed it to its next tactic, which broke the signer bound: 67% of the weight can finalize anything. With 2 s
   delays, each honest node believes that its own vote is the smallest, proposes, and sees its own block ahead. The fork
   choice is a plurality vote, so 25% beats twelve groups of 6% after any finite hold-out. Overdue siblings are left out
   of the sum, or a height with only overdue blocks would deadlock. Confirmation uses the same sum as the rival support,
   so a confirmed block has ended its hold-out everywhere.
3. The attacker named its own held-out blocks in its tie-break turns. With a partition every 220 s it gained 41% of the
   weight, and 25% after the change (one run of 880 s each).
4. Row 2 looked like success only because its runs were short. About one run in four reached a state in which the
   attacker was two blocks ahead. The hold-outs of its blocks then overlap, honest siblings get 2 s of visible votes,
   and their loss does not reduce its lead. A certificate on one honest sibling discards the whole lead.
5. One node that had admitted a borderline block followed the attacker's longer branch, and used up its heights there.
   The other seven had 66% of the weight, and dropped tie-breaks more than eight heights above their tips.

Rejected on paper for 4: hold-outs that run one after another (the attacker gains 768 votes in each and spends 512), and
a comparison summed over the last eight ancestors (after a heal it would hold out the whole winning branch).

## After a partition

A censor sends its blocks to both sides, so at the heal it is the only source of the other side's orphans, and it
answers no request. Nodes stayed 13 to 30 s behind, which breaks the delay bound, and their tips conflicted with blocks
that others had confirmed. The first guess, that orphans expire too early, was true but did not help by itself.

| Scenario `partition-chosen`, 64 × 500 blocks | Confirmed blocks outweighed | Longest recovery |
|---|---|---|
| Rules 1 to 4 | 232 | 131 s |
| Rule 5, and descendants of an orphan wait 32 s instead of 8 s | 281 | 126 s |
| Also ask other senders of orphans, and prepare only one branch at a time | 8 | 93 s |

The last change answers a 124 s stall: one side prepared its own tip and, in the same step, a rival over 20 heights
lower. The rival became the root, and that side could sign nothing until the chain had grown past its old tip.

Not solved: 8 of 32,425 is above 1e-4, and 6 of the 64 runs had a recovery over 60 s. In the first event of each of the
four affected runs, a node was still fetching the other side's branch about 50 s after the heal, and lacked the
confirmed block or had just received it. Why that fetch is still sometimes so slow is not known.
