# A survivor that was replacing its key lost its weight in the successor

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of four signers reported, and `create` counted 25%. With `--allow-lost-finality` the successor had one founder.

**Cause.** The report named only `key_file`, while `previous_key_file` still had the weight.

**Fix.** A report names both keys and has both signatures. The new key becomes the founder, with the sum of their weights. `create` refuses
two reports that claim one key for different founders, and prints each reporter without weight.

**Test.** `the_weight_of_a_previous_key_goes_to_the_key_that_replaces_it`.

**Cost.** Reports have version 3.
