# Attackers against re-election

[Re-election](re-election.md) was to be adopted only if attackers that its author had not written get at most 27% of the weight, and censor nobody for long.

All three strategies approve their own blocks and complain about all others. As leaders they carry the quorum of prepares that most favours or harms the previous leader. They use the last two heights of a term freely,
because a failure counts only against the next block.

Simulator, 12 honest nodes, a 25% attacker with 12 keys, 200 transfers/s. Re-election has two runs, of 6 and 12 minutes, and the draw one of 6. "Ordinary" has the delays of 800 nodes.

| Strategy | Delays | Blocks led | Weight | Longest censorship (s) | p99 (s) | With the draw alone: censorship; p99 |
|---|---|---|---|---|---|---|
| `delaying-incumbent`, which also hides its votes | Ordinary | 47, 48% | 4% | 2.7, 3.1 | 5.3, 5.7 | 2.8; 4.3 |
| | Chosen | 24, 32% | 1% | 10.3, 11.3 | 21.0, 20.6 | 7.1; 20.0 |
| `censoring-incumbent` | Ordinary | 35, 29% | 25.0% | 4.3, 4.7 | 5.5, 5.3 | 2.4; 4.5 |
| | Chosen | 32, 30% | 25.2, 24.9% | 4.3, 4.9 | 11.6, 13.7 | 4.6; 12.2 |
| `vote-omitting-incumbent` | Chosen | 25, 24% | 25.3, 24.9% | 4.0, 4.3 | 11.8, 13.6 | 3.1; 10.9 |

The simulator has no rival transactions and no chosen delays for transfers, so a real attacker may provoke or evade more complaints than these. An experiment bounds that: the signers were patched to approve every block of the attacker and no honest one,
while the attacker omitted all transfers and all late honest votes. In six runs of 12 minutes it led 64 to 68% of the blocks, got 24.9 to 25.1% of the weight, and censored for at most 10.9 s. Its p99 was 9.0 to 9.5 s with ordinary delays.

So the term of 16 heights protects the weight by itself, and the complaints protect only latency. Re-election gives an attacker that behaves about 1 s of p99, and control of the order in half of the blocks.

Not attacked: the medians of vote timestamps that an incumbent selects at the end of an epoch.
