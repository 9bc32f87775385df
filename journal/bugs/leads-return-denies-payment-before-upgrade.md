# `return` denied a final payment of an earlier release

- **Found by** an independent, model-run test of suspected bugs. It said that the final blocks have no such transfer.
- **Cause.** Such a payment is a plain transaction, whose transfer has no id.
- **Fix.** The error says so. Returning it was rejected: the look-up matches only 74 bits of the id, so a sender could name one payment by many ids, and have it returned once for each.
- **Cost.** None.
- **Test.** `payment_of_an_earlier_release_is_not_denied`.
