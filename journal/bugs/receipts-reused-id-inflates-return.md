# A reused payment id made `return` pay the earlier amount

- **Found by** an independent, model-run test of receipts and counterparties. A return of 5.00 USD paid 1,000,000.00 USD.
- **Cause.** A sender asserts its own checked height, so it can settle an id twice, and a look-up reports the first settlement.
- **Fix.** `return` refuses an id with a later outcome, and names both heights. It first waits for a new final block. The look-up's `reuse_height` counts only with `is_reuse_checked`. For a node of `1e56fed8`, an index with a gap or a lagging node, the recipient's history is scanned instead.
- **Cost.** One round of finality for each return. A payment with a reused id is returned by `transfer`.
- **Test.** `id_that_its_sender_has_reused_is_not_returned`.
