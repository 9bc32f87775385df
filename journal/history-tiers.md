# History in tiers

**Problem.** A transfer took over 200 bytes of local disk for ever: 80 TB a year at 10,000/s (computed). Pruning bounded that, and lost statements and receipts.

## What is trusted

Headers prove what a block contains, and not that an index lists every block. An index from an archive could omit a height, and a statement would silently lack a row.

| Option | Result |
|---|---|
| Verify each block that a query reads, and trust the archive's index | Rejected: omissions are invisible |
| Scan all heights of a query | Rejected: 90 GB per day of a statement at 10,000/s (computed) |
| Keep the index local | Rejected: 28 to 47 bytes per transfer for ever |
| Build the index from verified blocks, store it in the archive, and keep its digest | Chosen. 250 local bytes per pack |

The price: a node with a new disk, or one that uses another broker's archive, downloads every pack once. From its own archive it uploads only new indexes, because equal blocks give
an equal `.blocks` object. A catalog that the node's key has signed would avoid that download, and is not built.

An import follows parent hashes down from a block that the node has. A certificate alone is not enough, because leaked keys of an old epoch can certify another branch.

## Who may wait

A status query and a statement shared a pool of two threads, and sync read old headers on its own thread. Choosing a pool at each call site would fail at the first forgotten one.
So a thread must opt in, and elsewhere the read fails at once. The API runs a job locally first, and repeats it in the archive's pool if it has touched the archive, even if it has ignored the error.

The scenario with a stopped S3 server found one dependency that this rule had only isolated: before a payment, a client shows the node its last final block, and the node read that header from the
archive. It now uses the local headers of deleted blocks.

## Deleting

- `object_store` does not fsync a directory's objects by default. A model-run review found that before the first line was written.
- Days can pass between the upload and the deletion, so the pack is checked again then. Reading S3 back in full would halve the rate of a backfill.
- An unmounted directory lacks every object. Treating that as damage would fetch years of history onto the root disk. So a marker object must exist before anything is marked or written.
- The default archive is inside the data directory. The review preferred a sibling, which survives "move `data` aside". But a container with one volume would then delete blocks whose only copy is on its temporary layer.
- The library's default credential chain ends at the instance metadata service, and its client follows redirects. The node passes its own client and static credentials, and has no default endpoint.

## Served accounts

An extract is a pack with only their transactions, so one writer and one reader serve both. A table in the payment index's database would answer with one seek instead of one probe per pack,
but would need its own rules for gaps, repairs and added accounts.

## Served accounts without an archive

| Option | Verdict |
|---|---|
| Refuse `served_accounts_file` beside pruning | Such nodes exist, and would not start after an upgrade |
| Keep the default archive | It fills the disk that pruning is meant to bound |
| Catalog entries without a pack | Every reader of the catalog, and a release after a rollback, would take the blocks for held |
| A second catalog of extracts in `extracts/` | Chosen. It shares the writer, the reader and the search |

A statement needs more than the account's transactions: dates need every header, and balances the account's votes. So these extracts have both. The catalog keeps the generations in which each account was served, so removing an account for one start hides nothing older.
Blocks are extracted only just before their deletion, so a new account gets the whole retention. With `min_free_bytes` the oldest eight segments are extracted in advance, because a full disk has no space for that.

Two wrong guesses, both found by `random-storage`. A damaged extract seemed beyond repair, but a peer may have its blocks, so pruning now waits a minute for them. And a damaged extract failed the searches of a node that had fetched all blocks again.

## What pruning waits for

Pruning for space had overridden the archive and the payment index, to keep the node running. That deleted the only copy of something that the operator had configured the node to keep. A stop can be undone, so it now waits, and `store/pruning.rs` alone decides.

Waiting must not deadlock. So the index's flushes and the packs may use the last free bytes, and a short disk lets the archive take recent blocks in small packs. The index first copies the blocks that no pack has, and start-up reads its manifest to prune before the index runs.
A damaged block holds neither the index nor, after a minute, the extracts.

## Not solved

A plain transaction's id names no height, so its search probes the packs from the newest on. Merged slot indexes need 48-bit keys in every pack and about 4 bytes per level (computed), which would
cost much of the saving. The search remembers its progress instead.

## The files of storage format 4

| Path in the data directory | Content | If it is deleted |
|---|---|---|
| `format`, `lock` | `nilvara-storage 4`. Formats 1 to 3 are upgraded in place, if 1 and 2 are intact | Written again |
| `identity/` | The mark of a [new key](../docs/storage.md#disk-identity) | The disk is untrusted |
| `log/*.log`, `*.heights` | Segments of 64 MiB, bound to the network id, and the locations of their heights | [Repaired](../docs/storage.md#repair) |
| `log/checkpoint-1`, `log/required-proof-1` | The [own checkpoint](../docs/operations.md#joining), and a [client's proof](../docs/api.md#rollbacks) | Forgotten |
| `log/*.running` | Exists until a clean stop | The node may serve withdrawn outcomes |
| `index/*.run` | The log's transactions and accounts | Rebuilt |
| `index/*.span` | Vote counts, sampled balances, and chain states from before block version 4 | Statements are slower; old [receipts](../docs/receipts.md#signer-risk) can have a risk of 1 |
| `index/dropped-ids-1` | Recently dropped transactions | The loser of a conflict reads `unknown` |
| `archive/*.log`, `*.heights`, `*.run` | [Blocks from peers](../docs/storage.md#backfill), until they are archived | Fetched again |
| `archive/packs/` | The default archive | See [repair](../docs/storage.md#repair) |
| `catalog/`, `served/` | The digests of the archive, and the history of served accounts | Rebuilt from the archive |
| `extracts/` | Extracts without packs, and their catalog | The served accounts' pruned history is gone |
| `epochs/*.proof` | The proof that closes each epoch | Fetched again |
| `epochs/headers/` | The headers of 8 million [deleted](../docs/storage.md#pruning) blocks | Returning peers need another node |
| `epochs/upgrade-3.record` | Signatures of the [upgrade](../CHANGELOG.md#upgrading-from-9b2e6f3) | Do not delete it |
| `network/` | Peer addresses, and the token for the operator's commands | The node needs `bootstrap_addresses` |
| `payment-index/` | The [payment index](../docs/storage.md#payment-index) | Rebuilt from the stored blocks. The outcomes in pruned blocks come from peers |
| `snapshots/<height>.snapshot` | One of the two newest snapshots | The node needs the other one, or every block since genesis |
| `state/` | The [state](../docs/storage.md#state), and the chunks of those snapshots | The node replays from the genesis, or fetches a snapshot |

| Directory in `state/` | Contents |
|---|---|
| `temporary-*` | The running tree, or a download. It has no journal, because each start deletes it, links the newest snapshot, and replays the log above that |
| `snapshot-<height>-*` | Hard links to the tree's immutable files. It is durable before its `.snapshot` file is written |
| `closing-<height>-*` | The same for the last block below a gap, from which past balances derive |
