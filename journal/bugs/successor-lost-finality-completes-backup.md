# A backup served old balances after `create --allow-lost-finality`

Found by a review of the code, and reproduced in a unit test.

**Symptom.** A node on a backup left `syncing` at a height below one that it had reported final before the restore.

**Cause.** `create` always recorded its result as the key's last block. Only reports without a finality risk contain every final block.

**Fix.** With a finality risk, `create` raises a known last block, and leaves an unknown one unknown. A later `create` with enough reports completes the node.

**Test.** `a_backup_stays_incomplete_after_create_with_allow_lost_finality`.

**Cost.** If no trusted disk survives, no old node serves balances or statements, or ends a follower with `network_replaced`. Events and
`successor history` work on a `syncing` node, so `pay` still runs on the successor.
