# A client reported `final` although its slow first node had halted

**Found by** an independent, model-run test of the leads from a reading of the code.

**Symptom.** With 1.5 s of latency to the halted node, `transfer` exited with 0.

**Cause.** The request that lost the race was dropped, and no halt was remembered.

**Fix.** A node that is passed over gets a status request in the background. Any report of a halt [withholds the client's outcomes](../current-answers.md#halts) until that node reports otherwise.

**Cost.** One more request to a slow node. A new client whose first node is silent reports no outcome for 2 s. One halted node now stops a gateway that lists it.

**Test.** `halt_of_a_slow_node_withholds_outcomes_until_that_node_has_recovered`, in both SDKs.
