# The nodes of a successor found no peer

Found by an independent, model-run test of the operator's tools.

**Symptom.** If `bootstrap_addresses` named only lost nodes, the successor's nodes had no peers and stayed `syncing`.

**Cause.** `create` copied the old configuration, and the new data directory has no address book.

**Fix.** A report carries its node's `advertised_address`, and `create` appends the valid ones to `bootstrap_addresses`. It also drops
`reference_hash_rate`, which described the miners of the larger network.

**Test.** `the_successor_dials_the_other_reporters_and_has_its_own_reference_hash_rate`.

**Cost.** Reports have version 3.
