# A successor without blocks could be continued twice

Found by an independent, model-run test of the fix for a second successor.

**Symptom.** S1 never had a quorum, and S2 replaced it and finalized a transfer. A later `create` with the configuration of S1 succeeded,
and lost that transfer.

**Cause.** The key's records were ordered by genesis timestamp, which S1 and S2 share.

**Fix.** They are ordered by the key's first starts. Only a network that already had blocks when its record was written, because an
earlier release ran it, is ordered by timestamp, and a tie then refuses both.

**Test.** `only_the_successor_that_the_key_has_started_last_has_none`. It has no cost.
