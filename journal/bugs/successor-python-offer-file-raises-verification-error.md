# Python reported the file of a settled offer as invalid on a successor

Found by an independent, model-run test of successor networks.

**Symptom.** `Offer.from_json` raised `VerificationError`, the class of an expired offer.

**Cause.** Only `accept_offer` had the rule for other networks, and the documented code calls `from_json` first.

**Fix.** Both call `check_offer_network`. With a genesis that is no successor, a wrong `network_id` in a file stays a `VerificationError`.

**Tests.** `test_offer_file_of_the_predecessor_is_unresolved_on_a_successor`.

**Cost.** On a successor, an offer of an unrelated network is unresolved too.
