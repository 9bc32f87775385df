# Re-election of approved leaders

## Problem

A 25% attacker leads three heights in a row once in 64. Each costs a timeout and a commit, and a late certificate adds `Δ`. Those runs set the p99: 8 to 12 s.

## Design

The leader of height `h` outranks the draw at `h + 2` if approvals outweigh complaints in the certificate that `h + 1` carries. The odd and the even heights are each drawn anew once in 16. A signer complains if:

- the block arrives over `2d` after its leader could propose, or the signer lags;
- it omits a vote that the signer held when the previous height started; or
- its leader also led `h - 2`, and that block omitted a transaction that the signer had held for `2d`, is contested, or its parent is uncommitted.

| Choice | Reason |
|---|---|
| The opinion is the lowest bit of the prepare's random nonce | No format changes, and all signers sign one statement. It costs a second signing attempt on average |
| Omitted transactions count against the leader's next block | The check runs the leader's own selection on the real mempool, which would delay each prepare |
| No exemption for full blocks | An attacker can fill a block. A complaint only restores the draw, so overload is safe |
| A block counts by its own parent | Nodes whose tips are siblings must agree on the best block |
| Terms of 16 heights, not 64 | In a model-run review's Monte Carlo model, an attacker that provokes complaints and evades them got 34.4% of the weight at 64, 25.9% at 32 and 25.05% at 16 |
| The limit for votes counts heights, not time | An incumbent could otherwise lower the vote work until 32 heights pass within the limit |
