# A peer could hide a payment in an account's history

- **Found by** an independent, model-run test of faulty peers. A joiner answered `not_found` for a final payment, and one key paid twice.
- **Cause.** A record tagged as plain could hold an outline, whose id is whatever its `digest` says, so the outcome chain matched. The sender was not compared with the account.
- **Fix.** A record's id is always the hash of its content, and its sender must be the account. An index of `1e56fed8` keeps its tables but loses its claims about fetched batches. The next look-up verifies the account from those tables, and asks peers only if that fails. A stored outline is skipped, and loses against the true record.
- **Cost.** Manifest version 2. One scan of each fetched account after the upgrade.
- **Test.** `a_peer_cannot_hide_a_batch_behind_an_outline_with_its_id`, `no_form_of_a_record_accepts_an_outline`, `an_index_of_release_1e56fed8_keeps_its_entries_but_claims_no_fetched_batch`.
