# A backup from before the return to a key was refused

Found by an independent, model-run test of the operator's tools. A regression from the refusal of contradictory key settings.

**Symptom.** After replacing key A by B and B by A, a backup from the time of B did not start with key A.

**Cause.** The check believed the log's last replacement, although the log was stale.

**Fix.** It is skipped if the key's marker belongs to another log. Such a directory is untrusted anyway.

**Test.** `a_backup_from_before_the_return_to_a_key_opens_untrusted`.

**Cost.** Not measured.
