# An upgrade stopped finality beside a key with two thirds, without a logged cause

Found on real nodes by an independent, model-run test of the operator's tools.

**Symptom.** Four equal founders mined 70%, 10%, 10% and 10% under `c5a38ba`. Each upgraded node stayed `syncing`.

**Cause.** Rule F1 counts that key as the attacker's. That is intended, since the key can sign two histories alone. But the changelog had no upgrade step, and the node logged no cause.

**Fix.** The changelog has the step, and the node logs the key's share with the remedy, by the [rule for every unmet commit share](operator-returning-node-stays-syncing-at-80-percent.md). The stall itself stays until the weight has moved.

**Test.** `the_status_names_a_key_with_two_thirds_only_if_it_stops_finality`. On real nodes, all five logged the cause (one run).

**Cost.** None.
