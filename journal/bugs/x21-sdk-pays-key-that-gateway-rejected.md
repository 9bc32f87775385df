# The command line and the SDKs paid a key that the gateway had reported as `rejected`

- **Found by** an independent, model-run reading of the manual. The gateway advises a new key, and a file or a command with the old one then paid too.
- **Cause.** Only gateways treated a rejection as permanent.
- **Options.** Cancelling the id first costs a round and a fee, turns each repetition's answer into `cancelled` without the reason, and covers neither events nor the expiry of a queued transfer.
- **Fix.** The gateway marks its batches in the nonce. Nodes report `is_closed` after the rejection or expiry of such a batch, and no client or draft signs that id again. The main job pays nothing for it.
- **Open.** It needs this release's gateway, node and client. A rejected attempt of an SDK stays open even after a gateway has reported it, because retrying that is the SDKs' contract. A look-up, an event or a webhook leaves nothing on the ledger, so the SDK cannot know of it. The gateway would have to cancel every rejected key of the account, which ends that contract.
- **Test.** `a_delayed_duplicate_does_not_pay_after_a_rejection`, `the_sdk_does_not_queue_a_key_again_that_has_expired_after_the_gateway_queued_it`, `key_whose_last_attempt_is_rejected_stays_unpaid`, `test_key_that_a_gateway_has_reported_as_rejected_is_not_signed`.
