# The second trade offer with one key was reported as final

**Found by** an independent, model-run test of the clients.

**Symptom.** Two offers had one key and equal terms. Accepting the second returned the `queued` or `final` of the first.

**Cause.** A resolution does not name its offer, so the clients compared only the content hash.

**Fix.** The look-up returns `queuing_id` for a resolved trade, and both SDKs and `exchange show` compare it with the offer's transaction. A node of `1e56fed8`, or one with a gap in the account's index, omits it, and the content hash then still decides. Cost: one more record read per resolved trade.

**Test.** `a_second_trade_offer_with_equal_terms_is_a_duplicate`, and Python's `check_second_trade_offer`.
