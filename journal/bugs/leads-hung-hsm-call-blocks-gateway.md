# One blocked PKCS#11 call stopped a gateway for good

**Found by** an independent, model-run test of earlier leads.

**Symptom.** Every signature timed out, while `/ready` stayed 200.

**Cause.** One thread served all requests, and readiness ignored the keys.

**Fix.** After a timeout, a new thread with a new session takes over, with at most 16 such threads at once. It shares the record of a rejected PIN. `/ready` fails while a key's last signature has, and the gateway retries that key each second.

**Test.** `a_gateway_whose_signer_blocks_is_not_ready_until_a_replacement_signs`.

- **Cost.** Up to 16 blocked threads.
