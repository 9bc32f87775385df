# A gateway that refused everything after a halt stayed ready

**Found by** an independent, model-run test of the fixes for invoices.

**Symptom.** After a halted node was stopped, payments answered `unknown` while `/ready` was 200.

**Cause.** The [remembered halt](../current-answers.md#halts) was new, and readiness counted only advancing nodes.

**Fix.** `/ready` fails with the halted node's URL.

**Test.** `a_gateway_that_knows_a_halt_is_not_ready`.

- **Cost.** None known.
