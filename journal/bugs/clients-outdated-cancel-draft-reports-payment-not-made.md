# An outdated cancellation reported its payment as not made

**Found by** an independent, model-run test of the clients.

**Symptom.** `draft submit` of a cancellation, 256 heights after its preparation, said that the payment was `expired`. The payment then settled.

**Cause.** The cancellation's own failure has its target's id, and was reported like a payment's.

**Fix.** Only `final` and `cancelled` are results of a cancellation; anything else exits with 3, or raises `UnresolvedError`. `draft cancel` takes `--expires-in` and `--retention-payer`, and warns without the latter.

**Test.** `an_old_cancellation_takes_effect_with_a_retention_and_otherwise_leaves_its_payment_open`.

- **Cost.** None known.
