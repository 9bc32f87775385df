# The gateway answered an offer's excessive validity with a retryable 503

**Found by** an independent, model-run test of recent changes.

**Symptom.** A client that follows the manual repeated the request for ever.

**Cause.** The retention's format error became a string, and so an error of the nodes.

**Fix.** `retain_draft` checks the format first, which the gateway reports as 400.

**Test.** `an_excessive_validity_is_not_retryable`.

- **Cost.** None known.
