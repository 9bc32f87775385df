# A node's throughput

## Problem

Eight 2-core nodes should carry 160,000 single transfers/s at 9 µs each, and 600,000 batched. Without AVX-512 IFMA, a transfer should
cost at most 0.7 of what it did at `9b2e6f3`. Only the last was [reached](../docs/throughput.md).

All figures are from real processes on two VMs: a quiet Zen 3 without IFMA, and a heavily loaded Emerald Rapids with it ("Intel"), on
which only ratios count. On Zen 3, signatures took 17 of 25 µs. On Intel, the verifier, the ledger and the network thread took 27 to 28%
each, and no function outside the verifier exceeded 3.4%.

## Signatures

The vector verifier got a second field: ten limbs of 25.5 bits, with eight lanes per AVX2 register. Both fields share the curve code
through a macro. A trait would have needed `unsafe` in every operation, because `target_feature` cannot be generic.

µs per signature on Intel, in batches of 1,024 distinct keys. A row is the best of 12 interleaved runs, so compare within rows.

| Version (each includes the previous) | `ed25519-zebra` | AVX2 | IFMA at `9b2e6f3` | IFMA |
|---|---|---|---|---|
| AVX2 field; scalars reduced once per key | 20.1 | 23.6 | 3.9 | 3.3 |
| Carry chain unrolled, halves inlined | 22.7 | 14.2 | 4.6 | 4.2 |
| Fewer copies of 320-byte values | 32.8 | 17.1 | 6.1 | 5.0 |
| Cache of the keys' square roots, all hits | 24.2 | 10.5 | 5.6 | 3.9 |

The estimate had been 5 µs, and the first version lost to the library. The compiler had not unrolled the loop of twelve carries, which
took most of a squaring. Below 32 signatures the library is still faster than AVX2, and is used.

The cache takes 10 MiB. A cached root passes the same curve check as a computed one, so a wrong entry can only send a batch to the library.

The unit tests run on both fields, and fail under each of four injected bugs: a carry left out, a reduction off by one, no curve check,
and a wrong half of a weight. 200,000 random batches of edge cases (`SIGNATURE_TEST_SEEDS=2000`) agreed with single verification.

**Batch size.** Larger batches merge more keys, so the limit is 4,096 instead of 1,024. Gossip waited only 1 ms, though, and a longer fixed
delay would be paid at every hop at any load. Each batch now postpones the next by 50 µs per transaction, up to 25 ms, or by four times
the last verification, up to 100 ms. The first rule feeds back above 20,000/s, and the second once verification takes a quarter of a core.
Their cost in latency over many hops was not measured.

| Verifier threads on Zen 3 | Nodes, transfers/s | µs per transfer |
|---|---|---|
| `9b2e6f3` | 8, 40,000 | 22.5, 20.4, 20.1 |
| AVX2 and the first rule | 3, 60,000 | 13.1, 13.0, 12.9 |
| With the cache and the second rule, which were not timed apart | 8, 40,000 | 10.2, 8.9, 9.3 |

## Other threads

µs per transfer of each change's own thread, on four Zen 3 nodes at an offered 100,000/s, in alternating runs. The neighboring devnet
was busier in the "after" runs, in which the unchanged network thread took 14% longer.

| Change | Before | After | Share of the Intel profile |
|---|---|---|---|
| Ledger: 16 arrivals per B-tree value, and three inline sequence runs | 3.37, 2.99, 2.84 | 2.94, 3.07, 3.30 | B-trees had about 3% |
| HTTP: prefetching in the precheck | 1.14, 0.92, 0.88 | 0.81, 0.85, 0.93 | Account look-ups had 1.3%; the prefetch has 0.4% |
| Index: copying keys before hashing them | 0.41, 0.25, 0.24 | 0.26, 0.28, 0.27 | The thread fell from 2.6 to 2.2% |

None shows a gain above the noise.

Three devnets of three nodes side by side at 60,000/s, in µs per transfer:

| Build | Whole node | Resident MB |
|---|---|---|
| Default | 22.0, 22.5, 21.6 | 660 |
| Without overflow checks | 22.3, 22.7, 22.2 | 660 |
| `MIMALLOC_ALLOW_THP=2` | 21.2, 21.8, 20.8 | 720 |

Overflow checks cost nothing measurable. Huge pages stay off because of the [memory budget](node-cpu.md).

## Batched transfers

A debug log on Intel shows a full block's 0.75 to 0.85 s: about 250 ms of votes, 175 ms to build, 175 ms to execute and 75 ms to store.
Sometimes the block also waits 60 ms for a finalization.

Busy senders were refused once one block was waiting, which includes the block in flight. The limit is now two blocks. A leader also keeps
its built payload applied, instead of reverting it and applying it again. At an offered 750,000/s, eight nodes settled 376,000, 453,000 and
459,000/s before both changes, and 462,000, 462,000 and 472,000/s after. The guess that the limit was the bottleneck was mostly wrong.

## Untried

- Storing a block while it executes, and sending it while it is built: up to a third of a full block's time.
- SHA-512 on eight lanes (2.4% of the Intel profile), and no LZ4 on idle links (1.6%; batched, 4.7%).
- One allocation per transaction instead of three.
