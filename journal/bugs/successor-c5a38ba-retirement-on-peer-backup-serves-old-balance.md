# A retirement by `c5a38ba` in a peer's backup counted as complete

Found by an independent, model-run test of successor networks.

**Symptom.** After the upgrade, the node served a balance from before a transfer that it had reported final.

**Cause.** The replay classified a retirement by the key's previous record, and this log had none.

**Fix.** A first record that is retired with `sequence` 0 is untrusted, because a trusted retirement raises `sequence`.

**Tests.** `a_retirement_by_c5a38ba_on_the_backup_of_a_peer_gives_no_last_block`.

**Cost.** Such a node is `syncing` until `successor create`.
