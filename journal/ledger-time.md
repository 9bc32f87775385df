# Ledger time

## Problem

Up to block version 3, a block's timestamp was the median of `k` votes that its leader selects. It could run backwards, so `/v1/heights` inferred the end of a day from
medians of medians, in 200 lines with seven expected-to-fail tests. Deadlines need a time that never decreases. That makes every error ahead permanent.

## Options

| Source | Result |
|---|---|
| The vote median, at most `8·max(T, Δ)` per block (the first design) | On paper: a 25% miner mines 65 of 128 votes in half a second, and gains 16 s in each block that it leads. That is 4 s per block of under a second, so the time runs away for good. After a day's pause it lags for 45 minutes |
| Each signer's latest vote timestamp, weighted | Votes are unsigned. One vote per honest key sets any time |
| The median of the votes of many blocks | 64 blocks fail once in 1e5 windows at 25% (computed), and lag by 32 blocks: 8 minutes on `one-block` |
| Times in prepares | Signers then sign different messages, which prevents their aggregation. The first block after a pause carries a certificate from before it |
| Signers refuse a block that is ahead of their clock, as in Tendermint | Signing would depend on clocks |
| Heartbeats alone | Sound, but the time would move in steps of about 4 s |
| **Heartbeats limit the vote median** | Chosen |

Heartbeats are signed and gossiped already. The proof of a time needs over half of the weight, not a third: a time that lags recovers, and one that is ahead does not.

## Cost

A reading takes 114 bytes, and a proof has those of half of the weight, about every `2Δ`. That is 0.5 kB/s with 32 equal signers, and 11 kB/s with 800, beside 41 kB/s of votes (computed).
Compaction drops them from old blocks. Compact blocks do not replace them by references, although peers hold those heartbeats.

## Measured

Four processes for 60 s, at a load average of 50, with the clock of 30% of the weight a year ahead or behind (libfaketime). The tip's time was 0.11 to 0.96 s, and 0.23 to 1.35 s,
behind the true time, and about 180 blocks became final in each run.

## What the model-run review found

- Readings never expired, so a leader could collect those of clocks that were wrong in different months. They now count only for `32 + 8Δ/T` heights.
- Without a proof, the first block after an upgrade had the time of the genesis, in a day that was long closed. That block now needs one. It ignores its parent's timestamp, which a leader can forge.
- The durations behind the lost work used `timestamp_ms`. They use the votes' times.

## A leader that omits the proof

It keeps its parent's time in the first block after a pause, and settles an offer whose deadline passed meanwhile. Validity cannot exclude that, because the chain has no evidence of the pause.

| Option | Result, on paper |
|---|---|
| Compare the block with the node's own clock | A wrong clock delays every block at that node, and the quorum may need it |
| Refuse the block | Signers that disagree at the threshold never prepare the same block |
| Compare at arrival only, as rule C7 does | After a restart of all nodes, the block arrives before the heartbeats |
| **Delay it once the node can prove a time `8Δ` later, until a third has prepared it** | Rule T3. It uses the proof that the node would include as a leader, so wrong clocks on under half of the weight have no effect |

In the engine test, the best leader sends such a block after a minute without mining, and after a restart of all nodes a year later. An honest block wins in both cases.

The first form used rule C7's delay of `6Δ` after the hold, and failed three simulator tests: recovery from an even partition took 19.75 s, against a limit of 15 s. Each side delayed the other's honest block from the
start of the partition, and never saw its prepares, because rule L6 sent only those of the peer's own candidate. It now also sends those of a stale candidate. Sides of under a third would still have waited, so the delay
is now `2Δ`, and overlaps with the hold, during which nothing becomes final anyway.

The block still won if no other was prepared within the delay, as when payloads take 10 s. And a block that signers have prepared at the start of a pause keeps its time, whoever leads it, so a deadline bounds the ledger time of a settlement and not the time of its finality.

## Refusing instead of delaying

The delay left a wrong answer, so rule T3 now refuses a stale block. The objection in the table above was wrong. A block that is stale at one node becomes stale at all of them, like a
disqualification, and a signer that has prepared it may still prepare another. Only one deadlock remained: in a small network every honest leader may already have proposed.

| Way out | Result, on paper |
|---|---|
| Accept a block that a third has prepared | Three blocks with a quarter each remain stuck |
| Forget stale blocks, so that any leader may propose again | The model-run review found no bound on a faulty leader's blocks, each fresh at some nodes |
| Call a block stale on the clocks of a third | With 29% of slow clocks and 29% down, no leader can prove the later time, and all payments stop |
| **One block with transactions and one without per leader** | Chosen. Stale blocks are still relayed and still disqualify, or a leader could fill the two slots of some nodes unseen |

A quorum can return before half of the weight has sent honest heartbeats, since the attacker's count toward it. So during the `2Δ` hold the node's own clock stands in. Nothing is final then anyway.

The engine test now holds every payload check for 10 s and 40 s, also after a restart a year later. An honest block wins each time. What remains is inherent: a block that was prepared before a pause
can become final after it, so a deadline bounds when signers accept a payment, and not when it is final.

## Section T with its constants

1. A *clock proof* of time `t` holds heartbeats of over half of the weight, each signed at `t` or later, and at most `32 + 8Δ/T` heights below the parent.
   A leader includes one if it raises the chain's *proven time* by `1.5Δ`. The first block of version 4 after an upgrade must have one.
2. The ledger time is the median timestamp of the block's `k` votes, limited to between the proven time and `4Δ` above it, and at least the parent's.
3. A leader can omit the proof. So a node refuses a block with transactions as *stale* once it can prove a time `8Δ` above the block's, unless that has a certificate.
   During the `2Δ` of F4, its own clock counts as proof. An empty block is never stale.

While faulty signers and wrong clocks have under half of the weight, the time is at most `4Δ` ahead of a correct clock. While over half is honest, connected and has correct clocks,
a payment settles only if honest signers have prepared it within `11Δ` of its deadline. That block keeps its time, however late it becomes final.
