# A replaced key can regain weight after `is_handover_pending` has cleared

- **Found by** a model's reading, after an intermittent failure of `two_of_four_signers_replace_their_keys_at_once`.
- **Cause.** Late votes that a block includes after the boundary count in the previous epoch, under the old key. The check read only the current epoch. The test failed for another reason: `final_height` can be newer than the engine's published status.
- **Fix.** The check adds the key's weight in the rest of the window. The test reads one status, on both nodes.
- **Test.** `late_votes_of_a_key_that_has_handed_over_announce_its_return_to_the_table`.
