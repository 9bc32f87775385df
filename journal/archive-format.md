# The bytes of an archived transfer

**Problem.** The log and its index take 216 to 286 bytes per single transfer. The goal was half of that, or the floor.

## Signatures

A leaf of the transactions root is the hash of the id's digest and the signatures. So nothing can be verified against a header without them, and a receipt contains them.

| Option | Bytes of signatures | Result |
|---|---|---|
| Keep them | 64 | Chosen |
| A leaf with the signatures' own hash | 32 | Not built. It changes receipts in both SDKs, and saves nothing on existing blocks |
| One root for digests and one for signatures | 0 | Not built. The relay verifies chunks against one root, and an archive could no longer show that a sender has authorized a payment |
| Half-aggregation | 32 | Not possible afterwards: the leaves need the original bytes |

A single transfer with an id thus has 88 random bytes: signature, id and nonce. Two keys that no other transfer of the pack uses add 64. Naming those by an account number of the ledger would
take 7, but an archive would then need a state to be read.

## The codec

A hand-written column per field would have to follow every new transaction version. Instead the codec observes the lengths of the serializer's writes, and assigns columns by them.
It restores exact bytes, so old packs need no old types. Sync uses it too.

Keys go into a dictionary per pack only if several frames use them. One dictionary of all keys would have up to 16 MB, which every look-up of one transaction would download.

Generated blocks of 3,000 transfers, one run each (`archive_benchmark`), in bytes per transfer. CPU time is that of the archiver, on a busy machine.

| Workload | Log + index | Blocks + index | Ratio | Random bytes | CPU |
|---|---|---|---|---|---|
| Ids, Zipf over 100,000 accounts | 238.4 + 28.1 | 102.0 + 4.6 | 0.40 | 88 | 4.5 µs |
| Plain, the same | 188.2 + 28.1 | 86.8 + 4.4 | 0.42 | 72 | 3.7 µs |
| Ids, Zipf over 100 million | 238.4 + 37.8 | 123.3 + 6.1 | 0.47 | 88, and some keys | 5.4 µs |
| Plain, the same | 188.2 + 37.8 | 108.0 + 5.9 | 0.50 | 72, and some keys | 4.4 µs |
| Ids, uniform over 100 million | 238.4 + 47.4 | 155.2 + 7.8 | 0.57 | 152 | 5.3 µs |
| Ids, 100 per transaction, Zipf over 100,000 | 66.3 + 7.8 | 23.6 + 0.8 | 0.33 | 16.7 | 1.3 µs |

The uniform case misses the half, and its blocks are within 2.1% of their random bytes. The workloads have no references.

The index has a fingerprint of 11 bits beyond the key count, and the number of a chunk, instead of 16 bytes. A reader scans the chunk, so results stay exact.

With 800 signers an empty height takes 2,848 bytes with 200 votes, and 5,086 with 410, against 18,900 in the [compacted log](compaction.md). That is 10.7 bytes per further vote, of which 8 are its nonce,
and about 700 per height, of which 410 are the certificate of every 128th. Votes arrive at a fixed rate, so three times the heights add 0.15 GB to 0.55 GB a day (computed).

## Bytes per transfer, with indexes

| Bytes per transfer, with indexes | Log | Archive | Of that, random |
|---|---|---|---|
| With an id, Zipf over 100,000 accounts | 266 | 107 | 88 |
| The same, 100 per transaction | 74 | 24 | 17 |
| With an id, Zipf over 100 million | 276 | 129 | 88 |
| With an id, uniform over 100 million | 286 | 163 | 152 |
| Plain, Zipf over 100,000 | 216 | 91 | 72 |

The last column counts signatures, ids, nonces, and keys that never repeat. Votes add 12 bytes each: 0.55 GB a day with 800 signers. All are from generated blocks
(`cargo run --release -p nilvara-storage --example archive_benchmark`).

## Real nodes

A lone node took 5,000 payments/s from `load`, with new seeds, `certificate_heights = 8`, `segment_bytes` of 32 MiB and `recent_bytes` of 100 MB. Each has an id and a reference, and a uniform recipient. One run each.

| Accounts, senders | Archived payments | Bytes each, with the packs' indexes | Random bytes (computed) | Payment index |
|---|---|---|---|---|
| 1 million, skewed | 660,000 | 142 | About 120, and some senders' keys | 65 |
| 4 million, uniform | 656,000 | 164 | 152 | 65 |
| 20 million, uniform | 1,460,000 | 164 | 152 | 65 |

That is 61 to 71% of the 231 bytes of `9d47542`, whose transfers had no id. So the half is missed, and uniform payments are within 8% of their floor. The first two histories were checked.
The log stayed at 92 to 117 MB. The payment index is the part of the local disk that is not bounded, unless the node has served accounts.
