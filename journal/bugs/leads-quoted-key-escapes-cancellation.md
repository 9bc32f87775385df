# A quoted idempotency key escaped its cancellation

**Found by** an independent, model-run test of earlier leads.

**Symptom.** `Idempotency-Key: "order-7"` paid, and cancelling `order-7` succeeded.

**Cause.** The quotation marks were part of the key.

**Fix.** The gateway refuses a quoted header. Removing the marks would pay again for keys that have paid with them. Cost: such callers must change.

**Test.** `a_quoted_idempotency_key_is_refused`.
