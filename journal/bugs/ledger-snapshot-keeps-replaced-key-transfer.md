# A snapshot left a replaced key's transfer pending

**Found by** an independent, model-run test of clients' histories, on real nodes.

**Symptom.** A node that learned of a key rotation from a snapshot kept the old key's transfer `pending`. The new key's next transfer
waited behind it, and ended as unknown. The same transfer, signed again, counted as a duplicate (read, not run).

**Cause.** Only a finalized block evicted the transactions of replaced keys.

**Fix.** Installing a snapshot does so for every pending sender.

**Test.** `rotation_in_a_snapshot_evicts_what_the_old_key_signed`.

**Cost.** One more pass over the mempool per installed snapshot.
