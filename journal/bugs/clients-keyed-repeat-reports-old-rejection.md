# A repeated keyed payment was reported as rejected, although it was final

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A stale node showed the key's rejected first attempt as pending. The call adopted it, and reported its
rejection.

**Cause.** The lane was read again only after a conflict.

**Fix.** After any rejection, a keyed call reads the lane again, prefers a later attempt, and reports the rejection only once
a node whose finality advances shows the same end of the lane.

**Test.** `rejection_that_a_stale_node_held_as_pending_does_not_decide_a_key`,
`test_rejection_of_a_joined_attempt_decides_a_key_unless_a_later_one_has_paid`.

**Cost.** Two more requests for a rejected keyed payment, which is unknown while finality is withheld.

**Remains.** A node that is cut off just after the rejection reports advancing finality for some seconds.
