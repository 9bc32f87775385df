# A node that had stopped on a full disk pruned nothing

Found by an independent, model-run test of the operator's tools.

**Symptom.** With `retained_heights` newly set, every start stopped again at once.

**Cause.** One call copies 2,048 headers, and a segment was deleted only after all of its own. The check of the free space came first.

**Fix.** Below 4 MiB, pruning drops the remaining headers and removes the files before that check.

**Test.** `a_full_disk_is_pruned_before_it_is_an_error`.

**Cost.** A returning peer must get those headers from another node.
