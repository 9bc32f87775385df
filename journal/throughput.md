# A node's throughput

## Problem

Eight 2-core nodes should carry 160,000 single transfers/s at 9 µs each, and 600,000 batched. Without AVX-512 IFMA, a transfer should
cost at most 0.7 of what it did at `9b2e6f3`. The first was [missed](../docs/throughput.md).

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

## Building during the votes

The guess was that a fast processor would be bound by something other than CPU time. Eight Zen 3 nodes with three cores each stood in
for IFMA. They saturated with half a core idle: a block holds 135,000 single transfers, and a height took 1.0 s.

| Option | Verdict |
|---|---|
| A larger `max_payload_bytes` | Not built. At 4.8 µs in series, 160,000/s needs heights of 1.6 s, and rank 1 then proposes a rival |
| Select early, and execute once the votes are known | Not built: execution is most of the building |
| **Build without rewards once the parent is prepared, and add them afterwards** | Chosen |

A block pays its rewards first. Paying them last is equal unless a reward creates a row, a miner is the payer of a rejected transaction, or
the supply would overflow. The leader then builds again. A seeded test compares results and state roots with a validator's. Transactions
that arrive during the votes lose a height, so a leader built early only once half a block was waiting. [That threshold is now lower](early-payloads.md).

Mean ms per height, in the last of three alternating pairs, with a 1 GiB mempool and huge pages:

| Offered | Version | Building | Spreading | Execution | Storing | Votes | Outcomes per second, all three runs |
|---|---|---|---|---|---|---|---|
| 160,000 single, 3 cores | Before | 256 | 189 | 135 | 74 | 354 | 119,000, 135,000, 118,000 |
| | After | 20 | 175 | 133 | 72 | 381 | 125,000, 151,000, 136,000 |
| 700,000 batched, 2 cores | Before | 133 | 20 | 136 | 54 | 313 | 626,000 in each |
| | After | 11 | 23 | 116 | 46 | 323 | 692,000, 714,000, 671,000 |

Single transfers then used 2.7 of the 3 cores, and their blocks were no longer full. "After" also marks a leader's transactions in the
cache after sending the block, which shows no gain in the time of spreading per transaction.

## A second pass over the CPU time

Eight Zen 3 nodes with three cores at 100,000/s, in µs per transfer. Builds alternated within a series.

| Series | Build | Whole node | Network thread | Resident MB |
|---|---|---|---|---|
| 1 | Reference; the output of two runs was lost | 18.3 | 3.84 | 795 |
| | Without the inlined writes in `Hash::compute` | 18.2, 17.6, 17.0 | 3.58, 3.40, 3.36 | 790 |
| | Retaining 32 final payloads of any size, and marking before sending | 17.5, 18.0, 16.2 | 3.36, 3.43, 3.08 | 1,020 |
| | Fat LTO and one codegen unit: the `production` profile | 16.6, 16.1, 16.0 | 3.16, 3.02, 3.02 | 790 |
| | `MIMALLOC_ALLOW_THP=2` | 18.4, 15.5, 16.0 | 3.75, 2.94, 2.98 | 850 |
| 2 | Reference | 18.0, 18.2 | 3.63, 3.66 | 800 |
| | Without prefetching a payload that is stored or freed | 17.0, 18.1 | 3.36, 3.62 | 810 |
| | Without more prefetching in gossip, assembly and eviction | 16.5, 17.4 | 3.22, 3.48 | 800 |

A starved host overloaded a further round of series 2. The Intel profile had shown about 6% in the loops that got the prefetching, so I expected
that gain. There was none, and both changes were removed. The limit on retained payloads saves only memory: at saturation, 1,060 instead of 1,530 MB.

The heap of pull timers had 1.6% of a congested node's profile, and now holds one timer per batch. That was not timed by itself.

| Verifier on Intel, from `perf` samples of interleaved runs | µs per signature, before | After | Kept |
|---|---|---|---|
| SHA-512 on eight lanes, AVX-512 | 0.56 | 0.22 | Yes |
| The same code on AVX2 | 0.56 | 0.85 | No |
| The point addition inlined into the bucket loop | 1.56 | 1.51 | No |
| Four interleaved square roots instead of two | 0.74 | 0.77 | No |

## The load generator

| Limit | Change | Result |
|---|---|---|
| Constant-time signing was about three quarters of its profile | A table of multiples of the base point | About 27 instead of 40 µs per transfer in all, in different series |
| One request of 4,096 per round trip and node | Up to four at a time under a backlog | Not timed by itself |
| One task encoded every history record | Encoding in parallel, in the signing threads' pool | 61,000/s with idle cores: a thread that waited for records took a whole signing job |
| | A separate pool for signing | On schedule at 140,000/s |

## Untried

- Storing a block while it executes, and sending it while it is built: up to a third of a full block's time.
- No LZ4 on idle links (1.6% of the Intel profile; batched, 4.7%).
- One Merkle root per payload and node. The network thread and the ledger each compute it.
- One allocation per transaction instead of three.

## Cost, saturation and tuning before the state moved to disk

Eight real nodes run on loopback on one 32-core VM, each pinned to two virtual cores. The processor is an AMD EPYC (Zen 3)
**without AVX-512 IFMA**, on a shared host. Any of a million accounts may send, [unevenly](../docs/testbed.md#nilvara-load). A load lasts
20 s, which is too short to include a snapshot. Lists are three runs, alternating with the other build.

| Build | Transfers/s | Per signature | CPU per transfer and node, µs | p99 to final, s | Largest node, MB |
|---|---|---|---|---|---|
| `9b2e6f3` | 40,000 | 1 | 31.3, 68.4\*, 29.2 | 8.1, overloaded\*, 7.9 | 710 |
| `d52fd78` | 40,000 | 1 | 52.5\*, 17.7, 18.4 | Overloaded\*, 2.8, 2.9 | 710 |

\* The host starved the VM. In the last pair the ratio is 0.63, against a target of 0.7.

Outcomes per second in the last 10 s of the load, with the default settings. One block more or less changes a figure by up to 10%.
These runs use a quiet 32-core VM and `--timeout=10s`. An overloaded node's CPU time includes its work on transfers that it refused or left pending.

| Offered | Build | Outcomes per second | CPU per transfer, µs | Largest node, MB |
|---|---|---|---|---|
| 160,000 single | `9d47542` | 72,000, 97,000, 114,000 | 24.7, 20.1, 20.7 | 1,000 |
| | `e19a375`, `--plain` | 80,000, 57,000, 72,000 | 28.0, 33.7, 29.6 | 1,900 |
| | `e19a375`, with ids | 54,000, 45,000, 54,000 | 43.3, 49.9, 43.5 | 1,970 |
| 600,000 batched | `9d47542` | 600,000, 620,000, 586,000 | 1.5, 1.5, 1.5 | 880 |
| | `e19a375`, with ids | 160,000, 159,000, 138,000 | 11.8, 12.3, 12.8 | 2,440 |

Only the batched load on `9d47542` was not overloaded. Its p99 was 3.4 to 3.6 s.

- **Single payments miss** the targets of 160,000/s and 9 µs, because they use up both cores. Of 43.5 µs, the payment index takes 14.8,
  signatures 11.0, the ledger 9.2 and the network thread 6.4. The index also costs a plain transfer about 9 µs.
- **Batched payments miss** the target of 600,000/s, which `9d47542` met without ids. Of 12.3 µs, the payment index takes 7.4 and the ledger 2.7.

The other sections predate payment ids and their index.

With a larger mempool and transaction cache, and huge pages, as of `9b31b92`:

| Cores per node | Offered | Outcomes per second | p99, s | History with double spends, retries and overdrafts |
|---|---|---|---|---|
| 2 | 600,000 batched, 15 s, production build | 569,000, none refused | 3.5 | Passed |
| 2 | 700,000 batched, 18 s | 692,000, 714,000, 671,000 | 3.8, 3.5, 3.7 | |
| 2 | 900,000 batched | 625,000 | Overloaded | |
| 3 | 140,000 single, 18 s | 126,000 | 5.3 | Passed |
| 3 | 160,000 single, 18 s | 125,000, 151,000, 136,000 | 8.7, 6.3, 6.2, and rising | |

Per singly signed transfer of 185 bytes, on two cores. Costs are the median of three runs of each benchmark alone, at `e8125d0`.
Limits are computed from them.

| Resource | Cost | Limit per second | Source |
|---|---|---|---|
| Signature, in batches of 1,024 distinct, cached keys | 8.6 µs with AVX2; 18.8 µs with `ed25519-zebra` | 230,000 | `signature_benchmark` |
| Decoding and hashing | 0.8 µs | 2,500,000 | `signature_benchmark` |
| Admission, execution and finalization | 2.7 µs, on one thread | 370,000 | `ledger_benchmark --blocks 24` |
| **These three together** | 12.1 µs | 165,000 | |
| A block of 135,000 per 0.38 s of votes plus its spreading, execution and fsync | 3.6 µs, in series | 155,000 | Debug logs of saturated 3-core nodes |
| Network, assuming 1 Gbit/s | About 240 bytes each way | 520,000 | |
| Disk, at 1.7 GB/s of synced writes | About 240 bytes | 7,000,000 | `dd bs=8M oflag=dsync` |

A node takes 1.4 times that sum. With AVX-512 IFMA a signature [costs about a third](throughput.md#signatures).
[An earlier measurement](earlier-performance.md#larger-networks-and-loads) has eight such nodes on separate VMs.

The benchmarks are examples: `cargo run --release -p nilvara-types --example signature_benchmark`, and likewise with
`nilvara-ledger`.
