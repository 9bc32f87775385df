# One party's consent to voiding a trade was reported as final

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** `draft submit` exited with 0, and the trade later debited that party. The gateway answered 200 `final`.

**Cause.** Both reported the decision's outcome, and not the trade's.

**Fix.** After a final void, all clients look the instruction up. An open trade gives exit code 3, 202 `queued` or `UnresolvedError`, and a settled one fails. Cost: one look-up per void.

**Test.** `one_consent_to_voiding_a_trade_is_no_success`, and Python's `check_trade`.
