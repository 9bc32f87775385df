# Hold-out and leader ranks

All figures are simulated: honest engines in a full mesh, `fast` profile, uniform random delays, empty payloads.
Latency runs from a block's proposal to its finality, over all nodes. Each figure is one seed unless several are listed.

## The hold-out split honest nodes

The first version held out a block whenever the node knew any smaller vote. p99 was 2.4 s above p50, and the gap
vanished with `holdout_ms = 0`, although rival blocks were almost as frequent. So the cost came from the hold-out and
not from the rivals. At 512 votes per second the smallest vote is often still in transit when the quorum completes. The
explanation that fits the runs below: some nodes hold the first block out and others vote on it, and the first group
cannot follow the heavier block for 2 s.

| Policy | p99 at 30-250 ms (20 nodes, 800 s) | p99 at 100-600 ms (20 nodes, 1,200 s) | p99 at 1.5-1.9 s (10 nodes, 1,000 s) |
|---|---|---|---|
| Any smaller vote causes a hold-out | 9.24 s | 10.60 s | 28, 25, 21 s |
| No hold-out (no defence against withholding) | 7.06 s | 9.14 s | 40 s |
| Only the first `k` arrivals rank, for proposing too | 7.32 s | 9.54 s | 35 s |
| The same, but a miner still proposes at once up to `9k/8` | 7.42 s | 10.16 s | 40, 39, 40 s |
| Hold-out by the first `k/2`, or by all once there are `2k` | 7.08 s | 9.24 s | 22, 28, 34 s |
| **Hold-out by the first `3k/4`, or by all once there are `2k`** | 7.08 s | 9.28 s | 22, 28, 34 s |
| The same, with the proposing rule of row 4 | 7.14 s | 9.24 s | 29, 35, 40 s |

p50 was 6.8 s and 8.2 s in every row of the first two columns, and 17 to 19 s in the third.

The wrong guess was that fewer proposals would help. Rows 3, 4 and 7 suppress them, and gain nothing over row 6. A fixed
cutoff also hurt near the delay bound, where several nodes propose and the smallest vote is what reunites them. Hence
the switch at `2k`. The third column is noisy, with about 220 blocks per run.

`3k/4` was chosen over `k/2` because a withholding attacker with a quarter of the rate completes a quorum when about
`3k/4` honest votes exist, so nearly all of them still rank. These runs had no attacker, so the effect on its share of
blocks is not measured here.

The `2k` votes were first counted at validation. [The proposing policy](proposing-policy.md) moved that to the block's
arrival, and suppresses proposals after all, to save CPU.

Not tried: a flag in the vote that marks it as found early and eligible to lead. Nobody can verify the flag, so an
attacker would set it on every vote.

## Two thresholds for omissions

Confirmation must wait for the longest hold-out that any honest node may apply. With one threshold for "overdue", a node
cannot know that no other node crossed it, so every block would wait `2Δ + 3Δ` = 10 s, more than the vote margin needs.
Nodes disagree on an omission's age by at most `2Δ`, and an honest leader omits nothing that is `2Δ` old. So `2Δ` marks
a block as suspected, `4Δ` applies the long hold-out, and an honest block pays for neither.

Up to `k/16` omitted votes are tolerated. Otherwise one vote lost in gossip would make the nodes that have it hold out
every block until it left the late vote range.
