# Only some errors of a full disk restarted the node

Found by reading.

**Symptom.** None was seen. The node would exit if a background thread or a file outside the store had met the full disk first, or if space returned after the state had.

**Cause.** The check knew only `StorageError::Io`, and `Poisoned` had lost its cause's kind.

**Fix.** Any cause in the error's chain counts.

**Cost.** None.

**Test.** `every_error_of_a_full_disk_restarts_the_node_although_the_space_has_returned`.
