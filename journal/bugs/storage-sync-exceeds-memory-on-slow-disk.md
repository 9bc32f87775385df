# Sync needed 2.9 GiB with a slow disk

Found by an independent, model-run test of real nodes. The prefetch was bounded by 128 blocks and 400,000 transactions, but a transaction has up
to 256 operations. With two unapplied batches, up to 384 decoded blocks were in memory.

The prefetch is bounded by 96 MiB of decoded transactions plus one block, and so is each of the two batches. Blocks in flight count with the size
of the last block's transactions.

A response was also decoded before it was verified, and no-ops expand 55 times. Its header is checked first. Transactions
beyond five times the response's length are only hashed, and decoded again once the root matches.

Test: `the_download_waits_for_a_blocked_disk_once_its_blocks_fill_the_memory_limit`. The second change has no test of its memory use.

The original test then peaked at 406 MiB (real, one run). Fewer large blocks are fetched at once. A valid block that is full of no-ops, as `c5a38ba` allowed, still takes its decoded size.

**Cost.** Not measured.
