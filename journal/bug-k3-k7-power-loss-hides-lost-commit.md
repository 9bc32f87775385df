# After a power loss, a log could lack its last commits and stay trusted

Both cases were known from reading the code.

| Case | Cause | Fix |
|---|---|---|
| K3: the log alone is restored to a state within the marker's lost renames | The rename was not synced | It is synced before the signature leaves. That costs a second fsync per signature |
| K7: the last watermark is lost and the last commit is corrupted, so start-up takes it for a torn write | Nothing else recorded that commit | The synced marker has the token of every commit with a signature, so the disk is untrusted without it |

**Test.** `a_signing_state_that_is_discarded_as_a_torn_write_makes_the_disk_untrusted`. No test cuts the power.

**Remains.** A discarded commit without a signature goes unnoticed. It holds final blocks, which the node fetches again because a quorum
has stored them, or a halt, which a peer must then show again. A fix is possible, and was not made: syncing the watermark too, for a second
`fdatasync` in every commit.
