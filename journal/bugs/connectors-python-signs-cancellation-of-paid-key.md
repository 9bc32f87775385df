# The cancellation of a paid key was signed, and reported as an event

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** A preparer put a paid id into a cancellation's draft. The gateway then listed `cancelled` after `final`.

**Cause.** The check before a signature exempted cancellations, as did the first fix of `draft sign`.

**Fix.** Both check cancellations too. The gateway lists a cancellation only if the id's look-up names it. Cost: one look-up per page with a cancellation.

**Test.** `sign_refuses_a_draft_with_a_paid_id`, `the_cancellation_of_a_rejected_or_paid_key_is_no_event`.
