# `return` denied a payment that its node still held as pending

- **Found by** a reading of the clients' remaining single look-ups. `return` and `exchange show` already wait for a new final block.
- **Cause.** `pending` counts as current on any node, so a lagging one made `return` say that no such transfer exists.
- **Fix.** The outcome is then unknown, with exit code 3. No cost.
- **Test.** `pending_payment_is_not_denied`.
