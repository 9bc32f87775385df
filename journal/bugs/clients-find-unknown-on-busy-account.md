# `find` rarely denied a reference of a busy account on the 15 s profiles

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Exit code 3 in 33 of 40 searches on a healthy network, with one unrelated transfer every 5 s.

**Cause.** The waits for a new final block and for pending transactions shared 20 s, less than one finality latency there.

**Fix.** The timeout is 20 block intervals if that is longer.

**Test.** `timeout_scales_with_the_block_interval`.

**Cost.** On those profiles, a blocked lane or a node that was just cut off gives exit code 3 only after 5 minutes.
