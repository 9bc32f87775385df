# A slow proof of falsely claimed heights stopped the backfill

- **Found by** an independent, model-run test of faulty peers.
- **Symptom.** A joiner still downloaded zeros after 120 s, and `/v1/ready` answered 503.
- **Cause.** Only the faulty peer claimed the range, and its attempt had no deadline. Repairs, epoch proofs and snapshots used the same downloader.
- **Fix.** The minimum rate of [the downloader's rule](../sync-rate.md) applies to every item. The peer is then no source for 30 s, so the backfill takes the next claim, and reaches the 20 failures after which readiness stops waiting.
- **Cost.** A peer that stays just above the minimum holds a proof for about 35 s, and a run of blocks that no other peer has for about 10 minutes (computed).
- **Tests.** `a_slow_proof_of_falsely_claimed_heights_does_not_stop_the_backfill`. The real node was ready after 37 s.
