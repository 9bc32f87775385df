# Unsigned blocks of a future epoch took 2.7 GiB per link

- **Found by** an independent, model-run test with a faulty peer, on real nodes.
- **Cause.** A block's operations were decoded without a limit, at 175 bytes of memory for 5 encoded ones. The queue of deferred messages counted only votes and signatures.
- **Fix.** The decoders of blocks, compact blocks and echoes limit the lists that expand. Each peer's deferred messages and its orphans are limited by bytes, and the peers that have left share one queue, so a new connection gains nothing.
- **Cost.** The length of each deferred message is computed once per deferral.
- **Checked.** The node now disconnects the sender of such blocks. An independent, model-run test then sent 701 blocks of 0.5 to 8 MB within the limit on operations, from six peers. Peak memory rose from 41 to 201 MiB.
- **Tests.** `a_block_with_too_many_operations_does_not_decode`, and both in `inbox.rs`.
