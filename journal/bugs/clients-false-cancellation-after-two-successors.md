# After two successors, `pay` reported rows as cancelled that nobody had cancelled

Found on real processes by an independent, model-run test of the clients on pruned nodes and successor networks.

**Symptom.** 7 or 8 of 8,000 rows were `cancelled`: those signed on the second network for a slot that was cancelled on the first.

**Cause.** The cancelled slots of all histories were merged, although sequence numbers start again on each network.

**Fix.** A history of version 2 has its network id, and applies only to that network's records. A file of version 1 applies to the
records of any network without such a history. If several of them disagree about a row's slot, the run fails and asks for new exports.

**Test.** `cancellation_applies_only_to_the_records_of_its_network` and `history_of_version_1_applies_only_to_a_network_without_a_history`.

**Cost.** 32 bytes in version 2, which no release has written.

**Remains.** A file of version 1 can still match the record of a waived or unrelated network. A new export corrects that.
