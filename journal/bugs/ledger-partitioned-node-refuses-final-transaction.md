# A cut-off node gave permanent errors for what was final elsewhere

**Found by** an independent, model-run test of the ledger. A partitioned node answered the resend of final transactions with
`unauthorized_signer` and `unfunded_fee`, both not retryable. A reading found permanent 404s in the same state.

**Cause.** Routes treated only `syncing` and `halted` as "may be behind", and `not_found` was never retryable.

**Fix.**

- A refusal that depends on the state is `syncing` unless finality advanced before and after the admission. That alone failed:
  4.5 s after a cut, 6 of 6 final payments still got `unfunded_fee` (real processes). So the last final block must also be younger than
  the delay bound or the block interval, because funding and payment take two finalizations in a row.
- A height, epoch, sequence number or transaction that is not final is a retryable 404 on a current node, and 503 on any other.
- Missing old blocks are `syncing` while the node syncs or a peer offers them, not `history_unavailable`.
- `allow_stale` returns no balance that a halt has withdrawn, and a halt ends waiting look-ups.

**Tests.** `crates/nilvara-http/tests/api/lag.rs`, and `halt_withdraws_every_answer_from_the_conflict_height_on`.

**Cost.** While a network stalls, a transfer without funds for its fee ends as unknown instead of refused. After a slow block,
such a transfer needs a retry to get its refusal.

**What remains.** A transaction that is only pending elsewhere can get such a refusal from a node that is one block behind, as can
any that is funded later. The manual states that a refusal is no outcome.
