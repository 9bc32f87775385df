# `successor retire` on a restored backup ended `syncing`

Found while testing the fix of [the restored retired node](operator-restored-retired-node.md).

**Symptom.** A retired node was restored from a backup, and `retire` was repeated. It answered at height 7, after it had reported height 25.

**Cause.** A log that records the retirement answers queries, and `retire` recorded it in any log.

**Fix.** [The last reported block](operator-restored-retired-node.md) decides instead. A key's first `retire` on an untrusted disk records it as unknown.
`create` adds the blocks of the other reports and makes it known, so a network whose signers have lost their disks still answers.

**Tests.** `test_retired_node_serves_no_balance_of_an_earlier_backup` with `retires_backup`, and
`test_node_that_first_retires_on_a_backup_serves_no_old_balance`.

**Cost.** Such a node answers no account query between `retire` and `create`.
