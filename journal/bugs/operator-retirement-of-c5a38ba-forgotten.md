# A key that retired under `c5a38ba` signed on the old network again

Found by an independent, model-run test of the operator's tools.

**Symptom.** From an empty directory, a survivor joined the returning lost nodes. The same funds were final to two recipients.

**Cause.** `c5a38ba` records a retirement only in the old log, which an upgrade of the successor never opens.

**Fix.** On an untrusted disk, a key counts as retired if `key-state` shows that it has run on a newer successor of the network.
A trusted disk needs the inference only [if the key has run with format 2](retire-c5a38ba-retirement-still-forgotten.md).

**Test.** `a_key_that_has_run_on_a_successor_is_retired_in_an_empty_directory_of_the_predecessor`.

**Cost.** Successors are ordered by name and time. A key that has also run on an abandoned, newer one does not sign after a restore.

**Limit.** The inference fails for a genesis timestamp in the future, and can fail between two successors. The changelog has the upgrade step.
