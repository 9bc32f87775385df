# A successor of another network with the same name retires a live key (open)

Found on real processes by an independent, model-run test of the fixes to retirement and disk trust.

**Symptom.** Two of four signers rehearsed a successor with their production keys and network name, and later restored production backups.
Both counted as retired, and finality stopped.

**Cause.** A regression: [the inferred retirement](bug-operator-retirement-of-c5a38ba-forgotten.md) matches only the name and the timestamp.

**Not attempted.** A successor's genesis names its predecessor's last block, which an empty or restored directory lacks. The inference
stays, because without it the same funds can be final on two networks.

**Test.** `a_successor_of_another_network_with_the_same_name_retires_no_key` is expected to fail.
