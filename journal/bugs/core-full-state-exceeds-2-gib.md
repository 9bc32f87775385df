# Submissions and queries took a node with a full state beyond 2 GiB

Found by an independent, model-run test of the core.

**Symptom.** With the state of `fill_state --open-lanes` and one peer, 16 senders submitted transactions of 256 no-ops while 24 clients
read blocks. The node peaked at 2,085 and 2,209 MiB.

**Causes and fixes.** The last two were found while reading for the same mistake.

| Cause | Fix | Test |
|---|---|---|
| The state left little memory. Its B-trees stay half empty after ascending insertions, and the lane index doubled. A lane took 63 bytes | Sorted leaves that allocate by their length, and a hash table that grows by a quarter. A lane takes at most 40 | `a_lane_takes_at_most_40_bytes` |
| Queries decoded whole blocks, and their cache counted blocks. Proof requests held a block each, without a limit. Two blocks took 180 MiB | The two scan threads decode 128 transactions at a time, with a cache of 32 MiB | `queries_of_the_largest_blocks_take_bounded_memory` |
| Each request held a copy of its account while it waited: 1 MiB with 65,536 lanes | The copy counts against the limit on responses. A query of a lane's head drops it before it waits | `waiting_queries_of_a_large_account_count_by_their_memory` |
| Up to 16 verified batches wait for the ledger, and only their length was limited: 84 MiB each (computed) | A batch ends at 4 MiB | `batches_of_large_transactions_are_bounded_by_memory_and_keep_their_order` |

Peak resident MiB of real nodes on a shared 32-core machine, without a memory limit. Each figure is one run:

| Node | Restart | The reported load | Also 1,500 requests for one large account |
|---|---|---|---|
| `6a055eb` | 1,451 | 2,079 | |
| Without the fix for accounts | 925, 1,160, 1,177 | 1,580, 1,613 | 2,919 |
| All fixes | 1,092 | | 1,763 |

`heaptrack` gave this peak under the reported load, for the second node with the system allocator:

| Allocation | MiB |
|---|---|
| Transactions from clients and from the peer | 327 and 241 |
| Cells | 392 |
| Lane index | 163 |
| Accounts and their index | 124 |
| Maps of further cells | 109 |
| Transactions for queries | 36 |

**Cost.** A restart with the full state took 14 to 16 s instead of 12 s. Readers of a block that exceeds the cache decode it separately.
One client gets HTTP 429 beyond 96 concurrent queries of an account with 65,536 lanes. Two nodes finalized all 559,999 transfers of two minutes at
4,000/s with bursts of 12,000/s, with a p99 of 2.6 s (before the fix for accounts).

**Limits.** None of these was reproduced:

- The limits of the API, the mempool, the verifier and the network are separate. With a full state their sum is about 2.3 GiB.
- The store's index holds up to 16 final payloads while its flush waits for the disk.
- A query of past balances below a gap can load a second copy of the genesis state, and keeps it.
- Pages of events that wait for their timestamp, and the changes that a query of past balances sums, are not charged.
