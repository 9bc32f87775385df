# Swapped key settings erased the signing state

Found by an independent, model-run test of the operator's tools.

**Symptom.** The disk stayed untrusted after the settings were corrected.

**Cause.** The previous key's empty record was copied over the key's own.

**Fix.** One signing state covers all keys of a directory. Keys that contradict the log are refused before any record is written.

**Test.** `replacements_keep_the_signing_state_and_contradictory_keys_are_refused`.

**Cost.** A start with contradictory key settings is refused.
