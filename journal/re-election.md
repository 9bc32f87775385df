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

A key now leads an eighth as often, so [any leader may include its handover](key-handover.md#a-signature-in-heartbeats).

## Waiting before a second prepare

Re-election alone left `withhold` at 33 s with slow links. Its block arrived just after the signers had prepared an honest one, they prepared both, and the height had no commit and a rival certificate. A signer now waits `2d` for the first
block's certificate. That helps `balance`, which shows its block to half of the signers in time, so the wait ends once over a third has prepared the better block.

## Figures

Simulated p99 in seconds, with a 25% attacker that has 100 keys, and two seeds. Each row adds to the previous one. A p99 rests on a few episodes, so differences under 10% mean nothing. Commits still waited for the next height.

- Ordinary: `--nodes 17 --relays 783 --delays ordinary --rate 0 --fault '10s load 1000' --duration 10m`
- Slow: `--nodes 12 --delays ordinary --tick 50ms --rate 0 --fault '10s delay 1800ms' --fault '40s load 100' --duration 20m`

| Rules | Ordinary: `withhold` | `balance` | `combined` | Slow: `withhold` | `balance` | `combined` |
|---|---|---|---|---|---|---|
| `dbad859` | 10.5 | 10.4 | 11.7 | | | |
| [Measured view timeouts](view-timeouts.md), with a commit lag of 4 | 12.5 | 9.9 | 7.8 | | | |
| Their final form, pipelined votes and echoes | 8.1 | 8.0 | 7.2 | 50.3 | 42.2 | 20.7 |
| Re-election | 7.7 | 7.4 | 6.4 | 32.9 | 25.3 | 15.1 |
| The wait before a second prepare | 6.5 | 8.0 | | 21.6 | 28.6 | |
| Its end at a third | | 7.4 | | | 23.6 | |

With terms of 16, the attacker still has 3% of the heights, so the p99 is the cost of one hostile height: a view timeout, and for `balance` a commit and the `Δ` of a contest. [Other attackers](re-election-attackers.md) were written against the rule.

## Rules L1 to L7 with their constants

1. The leaders of a height are 32 draws by weight, followed by all other signers, so all nodes agree on which of two blocks is *better*. The draws are from the previous epoch's
   signers that remain, or from the new table if over a third has left. The seed is that epoch's smallest vote, so another seed costs an epoch of work.
2. A height *starts* at a node when its quorum block has `k` new votes, and again when the quorum returns. A leader's *rank* is the number of better leaders whose
   [heartbeats](../docs/protocol.md#delay-monitor) then say that they sign. Rank 0 is *due* at once, and rank `i` after the *view timeout* `2.5d · log3(2 + i)`.
   `d` is the median heartbeat delay, at most the duration of the last height, and between `Δ/10` and `Δ`. It is at least `Δ/4` above rank 2, and that minimum rises by `max(Δ, T)/4`
   while a better payload is being fetched. At a node whose [link lags](../docs/network.md#backpressure) it is `Δ`.
   Each better leader up to rank 2 that has signed the tip adds [twice the ledger's longest recent task](lost-region.md), at most `Δ/2`. At a backoff score under 4, one without a signature at the last two heights has no rank, or above rank 0 without one on the tip.
   While no better payload is pending, "rank 2" is rank 4, here and in rule 3. From rank 1 to that rank, a block is due [later if it is small](late-blocks.md#the-changes).
3. A leader proposes `d` before it is due, unless it has executed a better block. Ranks above 2 carry no transactions. A leader replaces its block by an empty one if that is stale, or has had no certificate for `4Δ`.
   Outside backoff, a leader that
   lags abstains while over 60% of the weight signs and does not. After slow payloads, leaders propose only transactions that have had time to spread. They propose
   fewer after a payload has lost to an empty block in backoff, and while the quorum waits for signers that lag.
4. A node relays and fetches a block from `d` before it is due, unless a better one is executed, and fetches any block with a
   certificate. Two blocks with transactions, or two without, disqualify their leader at that height. Both are relayed, and worse leaders move up one rank.
   A signer prepares a second block no sooner than `2d` after its first, since it can then commit neither, unless over a third of the weight has prepared only it, and the first has no more prepares. A block with a third is also due at once.
5. In *backoff*, `d` is `Δ`, because an attacker can delay blocks and not heartbeats. A node is in backoff at a score of 8 to 11. A win of rank 0 subtracts 1, and any other adds its rank,
   at most 3. A height also adds 3 if it takes over `1.5Δ + 2T` (`2Δ + 2T` if `2T > Δ`), or is over 8 above the committed one. For 256 heights after a disqualification, backoff also spreads the two blocks after the best one.
6. On each connection, and every `Δ/2` once its tip is `Δ + 2T` old, a node sends a summary to one peer. The peer answers with
   the certificates, votes, block and prepares that the node lacks, also those that end a delay of rule C7.
7. Each prepare *approves* or *complains*, by the lowest bit of its nonce. If approvals outweigh complaints in the certificate that a block carries, the leader of its parent outranks the draw for its child.
   A signer complains if it lags, if the header is `2d` late or the payload [later than its size allows](late-blocks.md#the-changes), if the block omits a vote that the signer has held for a height, or if the same leader's block two heights below has omitted a transaction held for `2d`,
   or has hindered finality. So an attacker stays leader only while an honest signer approves. The odd and the even heights are each drawn anew once in 16, which is before omitted votes expire.
   So are the heights whose median time [ends an epoch](../docs/protocol.md#lost-work).
