# A repeated acceptance or decision stayed `unknown` if `wait` was shorter than a round of finality

- **Found by** an independent, model-run test of the gateway with 15 s blocks.
- **Cause.** Each request started a new confirmation, and a fixed timeout ended it first.
- **Fix.** These requests, offers and jobs last at least the client's confirmation timeout while they need it. A request can thus exceed its `wait`, as a payment's does.
- **Test.** `a_repeated_acceptance_awaits_a_new_block_beyond_its_wait`.
