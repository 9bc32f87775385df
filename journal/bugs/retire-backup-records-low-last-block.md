# A backup on which a key had retired set too low a last block

Found by a review of the code, and reproduced in unit tests.

**Symptom.** A key first retired on an untrusted disk, and `key-state` was then lost or restored. The next start recorded that log's height as
the last reported block, which lets the node serve old balances without `syncing`.

**Cause.** Without `last-block`, any log with the retirement counted as the latest.

**Fix.** The log records whether it was complete, which needs a trusted disk or `successor create`.

A low `last-block` could not shorten a successor, because `create` never read it. So `create` also accepted reports that ended below a correct one,
which takes a faulty reporter. It now refuses them.

**Tests.** `after_the_loss_of_key_state_only_a_log_that_was_the_latest_gives_the_retirement_height` and
`a_successor_that_lacks_the_recorded_last_block_is_a_risk`.

**Cost.** A third value of one byte in the `Signing` record.

**`c5a38ba`.** That release raises the `Signer` record's sequence number with a retirement only on a trusted disk, so the replay tells the two cases apart
(`a_retirement_by_c5a38ba_on_an_untrusted_disk_gives_no_last_block`). A retirement at the start of a segment has no previous record, and so counts as incomplete unless the directory is the original.
A backup on which that release had stored a signing state has a new identity, and only that state's own trust flag shows the restore.
The cost is that a copy of a complete log can stay `syncing`, where a backup used to serve old balances.
