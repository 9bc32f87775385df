# A second process with the same key file ended the first

Found by the project's own test of the duplicated-key alarm. A regression from moving the marker beside the key.

**Symptom.** A stray start with an empty data directory ended the running node a second later, and left it untrusted.

**Cause.** The second process replaced the marker at its first signature, so the first one's rename failed.

**Fix.** A process holds a lock beside the marker. One without the lock is untrusted and writes no marker, until the other has ended. A
running node whose marker was deleted writes a new one.

**Test.** `a_running_store_keeps_its_trust_beside_a_second_process_and_without_its_marker`.

**Cost.** Not measured.

**Remains.** The first node stays trusted although it lacks what the second signed meanwhile. A key that runs twice is faulty weight anyway.
