# A node on a full disk stayed down after its archive had returned

Found by an independent, model-run test of the storage tiers. Caused by [the fix that makes pruning wait](disks-min-free-bytes-prunes-before-index.md).

It restarted every 5 s, because a start pruned once, before the archiver had released a block. The [same fix](tiers-served-accounts-deadlock-full-disk.md) and test cover it.

**Remains.** If no segment has a pack yet, the catalog needs a few free blocks.
