# A second successor continued the first network

Found by an independent, model-run test of the operator's tools.

**Symptom.** After a second loss, the manual's commands named the first network's `node.toml`. They succeeded, and the new network lacked
every transfer of the first successor.

**Cause.** Nothing connected a retired directory to the network that had replaced it.

**Fix.** Each start on a successor records its name and timestamp beside the key. `create` refuses to continue a network if the key has
run on a later one of the same base name. Both commands print the old network's name and id, and the manual renames the old file.

A record written by `create` was the other option. It misses the successors that `c5a38ba` has created, and would refuse the harmless
repetition with more reports before anyone has started.

**Test.** `a_network_is_not_continued_again_once_the_key_has_run_on_its_successor`.

**Cost.** To abandon a successor that has started takes `--allow-lost-finality`.

**Remains.** The record is missing if `key-state` is lost and the successor has not started since, or has only run `c5a38ba`.
