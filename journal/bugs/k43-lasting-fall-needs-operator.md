# After a lasting fall of the hash rate, finality needs the operators (open)

Found in the [simulator](../liveness-check.md#a-tenfold-miner-for-110-s-k43). `c5a38ba` followed the fall within half a signer window, and so
[finalized a double spend](history-k14-attacker-gains-third-double-spend.md). Two cases that stalled only joining nodes are fixed:
[a departed signer](consensus-joiner-needs-departed-signer.md) and [unrelayed commits](consensus-joiner-needs-unrelayed-commits.md).

## Why no fix is possible

Let the miners that a node still sees have the share `I` of the reference rate. In execution A the others have left. In execution B they are cut off, and the attacker
with `α` behaves like an honest miner on each side in turn. The node receives the same messages in both, for any length of time.

- Let the attacker have mined `f` of the weight, and the remaining signers hold at most `(1 + f)/2`. In B the absent signers and the attacker hold as much, and if
  `I ≤ (1 + α)/2`, which is 62.5%, they also have as much hash rate. So a rule that resumes in A finalizes both sides of B.
- Let `I ≤ α`, as after a tenfold miner. In B every vote that the node sees can be the attacker's, and with stolen keys or after a window, every signature.

Any timeout therefore assumes that partitions are shorter. The fall of the reference by 1/64 per window is such a timeout, but it needs final blocks.

The rules are stricter than these limits: `1/3 + f` instead of `(1 + f)/2`, because a rival needs only two thirds to be prepared, and 30 or 41% instead of `α`.
Closing the first gap needs a higher prepare quorum, with which the chain would stop instead of only its finality.
