# An offer that had settled could read as not settled

Two leads of an independent, model-run test of the clients, reproduced in tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On a successor, Python's `accept_offer` raised `VerificationError` for an offer of the predecessor, as for an expired one | The network id was checked with the signature | `UnresolvedError`, like the CLI's exit code 3 | `test_acceptance_of_an_offer_of_another_network_is_unresolved` |
| `exchange show` gave a node's status without saying that it withholds finality | It ignored the response's freshness | It prints that, as `balance` does | `exchange_show_reports_withheld_finality` |

**Cost.** None.
