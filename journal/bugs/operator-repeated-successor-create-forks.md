# A repeated `successor create` gave a trusted, empty directory to a key that had signed

Found by an independent, model-run test of the operator's tools.

**Symptom.** Operators who repeated `create` with the same reports got the same network id and new directories that counted as
trusted. A quorum of them could finalize a second history of the successor.

**Cause.** `create` marks the key as new in the directory, and only the directory knew whether the key had signed.

**Fix.** The mark counts only while the key has no marker for that network in `key-state`. `create` also refuses once the key has run on
the successor.

**Test.** The end of `a_network_is_not_continued_again_once_the_key_has_run_on_its_successor`.

**Cost.** None beyond `key-state`.

**Remains.** A `key-state` that is restored from before the successor's first start hides that start from `create`.
