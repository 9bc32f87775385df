# The dashboard denied or misreported queued transfers, holds and trades

- **Found by** an independent, model-run test in Chromium. A search for a held payment said "The final blocks have none", ended instructions stayed "queued", and expired ones read "cancelled".
- **Cause.** The page, and the node's search by reference, read only an event's `transfers`. A final batch's event also omitted its rejected rows. The nonce 0 of a resolution passed for a cancellation.
- **Fix.** Events state `rejected_transfers` and `decisions`, and `/recent` matches those and instructions with `unsettled=true`. That is an option, because a program may take each final event of that search as paid.
  An account lists its open instructions and held amounts. Every view of a queued payment asks for its present status, and ignores an outcome of the same id from before it.
- **Cost.** The account's page reads the totals of its instructions every 5 s.
- **Tests.** `tests/test_dashboard_instructions.py`.
