# `pay` paid 12 NIL for an unquoted `12,3450` in a file with `idempotency_key`

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Under `amount,reference,idempotency_key`, the cells `12,3450,INV-2` paid 12 NIL with the reference `3450`.

**Cause.** The reader inferred from column positions whether a shifted row could parse, and took optional columns for required ones.

**Fix.** It reads each row a second time, with the comma as a part of the amount. If that gives a recipient, an asset, an amount
and a reference, the row is ambiguous. This replaces the rule of `clients-split-amount-before-reference-or-key.md`.

**Test.** `split_amount_is_refused_in_every_column_order`, over 984 headers.

**Cost.** More whole amounts need quotation marks or decimals: `USD,12,5000,order-1` can also mean 12.50 with the reference `order-1`.
That also refuses such a file if an earlier release has paid it.
