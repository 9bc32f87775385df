# A cut-off node gave permanent errors for what was final elsewhere

**Found by** an independent, model-run test of the ledger. A partitioned node answered the resend of final transactions with
`unauthorized_signer` and `unfunded_fee`, both not retryable. A reading found permanent 404s in the same state.

**Cause.** Routes treated only `syncing` and `halted` as "may be behind", and `not_found` was never retryable.

**Fix.**

- A refusal that depends on the state is `syncing` unless finality advanced before and after the admission.
- A height, epoch, sequence number or transaction that is not final is a retryable 404 on a current node, and 503 on any other.
- Missing old blocks are `syncing` while the node syncs or a peer offers them, not `history_unavailable`.
- `allow_stale` returns no balance that a halt has withdrawn, and a halt ends waiting look-ups.

**Tests.** `crates/nilvara-http/tests/api/lag.rs`, and `halt_withdraws_every_answer_from_the_conflict_height_on`.

**Cost.** While a network stalls, a transfer without funds for its fee ends as unknown instead of refused.

**What remains.** In the first seconds of a partition the node cannot know that it is behind. To close that, each refusal would
have to wait for a later final block, which takes longer than clients wait for a node. The manual states that a refusal is no outcome.
