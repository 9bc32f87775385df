# Each proof from a large block decoded the whole block

Found on real nodes by an independent, model-run test of [the memory limits](core-full-state-exceeds-2-gib.md), whose fix caused it.

**Symptom.** 300 proofs from a block of over 32 MiB decoded took 8 s instead of 0.6 s, and delayed history queries as long.

**Cause.** A proof scans all chunks in order, so the LRU cache missed on each.

**Fix.** The leaves and rejections of the last four proven blocks are cached. That costs at most 40 bytes per transaction.

**Test.** `a_repeated_digest_decodes_no_evicted_chunk`.
