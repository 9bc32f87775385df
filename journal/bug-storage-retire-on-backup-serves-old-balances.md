# `successor retire` on a restored backup ended `syncing`

Found while testing the fix of [the restored retired node](bug-operator-restored-retired-node.md).

**Symptom.** A retired node was restored from a backup, and `retire` was repeated. It answered at height 7, after it had reported height 25.

**Cause.** A log that records the retirement answers queries, and `retire` recorded it in any log.

**Fix.** An untrusted log does not record the retirement of a key that has already retired. `key-state` keeps that key from signing.

**Test.** `test_retired_node_serves_no_balance_of_an_earlier_backup` with `retires_backup`.

**Cost.** Such a node answers no account query.

**Remains.** A key's first `retire` on a backup has the same symptom: `test_node_that_first_retires_on_a_backup_serves_no_old_balance`.
Rejected without a trial: answering only from trusted disks. A network that ended because its signers lost their disks, or whose old
directories were moved, would then answer no account query at all.
