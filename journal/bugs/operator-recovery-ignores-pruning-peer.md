# A recovery discarded the final blocks of a connected node that prunes

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Four signers from backups approved base 17 while a connected node had height 120.
- **Cause.** Only a proven height held a proposal back. A pruning peer proves its height with a snapshot, which is tried after five failed replays.
- **Fix.** Sync tells the engine the highest unrefuted claim. The node offers and approves nothing while that is awaited, and reports the claimed height, so reporters without that link wait too. Sync refuses snapshots of a replaced branch. The script also showed `/v1/ready` failing for moments afterwards, because the backfill fetched a range again whenever it had grown with the stored height.
- **Cost.** A false claim delays a recovery by 60 s, and claims that peers keep renewing by 10 minutes.
- **Test.** `no_reporter_offers_or_approves_a_proposal_while_a_peer_of_one_claims_later_blocks`, `the_claim_of_a_peer_is_awaited_until_it_is_reached_or_refuted_or_overdue`, `a_range_that_has_grown_with_the_stored_height_is_not_fetched_again`.
