# After a power loss, a log could lack its last commits and stay trusted

Both cases were known from reading the code.

| Case | Cause | Fix |
|---|---|---|
| K3: the log alone is restored to a state within the marker's lost renames | The rename was not synced | It is synced before the signature leaves. That costs a second fsync per signature |
| K7: the last watermark is lost and the last commit is corrupted, so start-up takes it for a torn write | Nothing else recorded that commit | The synced marker has the token of every commit with a signature, so the disk is untrusted without it |

A discarded commit without a signature still went unnoticed. So a commit with final blocks, a reported block or a halt now syncs its watermark
before the node reports it.

**Tests.** `a_signing_state_that_is_discarded_as_a_torn_write_makes_the_disk_untrusted`, and
`a_synced_commit_that_is_corrupted_after_a_power_loss_is_not_discarded_silently`, which reverts the file to its last sync. No test cuts the power.

**Cost.** A second `fdatasync` in those commits.
