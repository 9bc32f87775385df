# A short partition made a node deny an account's history

- **Found by** an independent, model-run test of clients' histories. For 75 s after it had healed, look-ups answered `history_unavailable`, and clients advised `from_height`.
- **Cause.** A fetch that no peer answered counted like one in which every peer lacked the account, and its timeouts lengthened the wait.
- **Fix.** The history is unavailable only if every source has answered, no peer has connected since, and the node reports finality. Otherwise the reason is `syncing`. Timeouts do not lengthen the wait.
- **Cost.** A peer that never answers keeps the reason at `syncing`.
- **Test.** `the_history_is_unavailable_only_after_every_peer_has_answered`.
