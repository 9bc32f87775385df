# Python raised `RequestError` after its void was final

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** A failed look-up after the decision read as "this call sent nothing".

**Cause.** The error was not converted.

**Fix.** Every request after a decision raises `UnresolvedError` instead.

**Test.** `check_failure_after_void`.

- **Cost.** None known.
