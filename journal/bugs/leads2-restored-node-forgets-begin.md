# A restored node forgets `recovery begin`

- **Found by** an independent, model-run test of the leads. The node signed again without an `abort`.
- **Cause.** The pledge had the number of a recovery that the node had yet to sync, and ended with that.
- **Fix.** An unused pledge moves to the next number, as not binding, if the recovery lists another pledge of the key, is in its promise, or comes with a snapshot to an untrusted disk.
- **Cost.** An untrusted reporter that learns of a recovery only from a snapshot, without its proposal, stays stopped until `abort`.
- **Test.** `a_begin_on_a_disk_from_before_the_last_recovery_counts_for_the_next_one`.
