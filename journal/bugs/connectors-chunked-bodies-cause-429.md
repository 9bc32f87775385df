# The 65th concurrent chunked body got 429

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** 36 of 100 small requests were refused.

**Cause.** A body without a length reserved 1 MiB of 64.

**Fix.** It takes its permits as its bytes arrive.

**Test.** `small_chunked_bodies_take_little_of_the_body_budget`.

- **Cost.** None known.
