# After a stall, `withheld_reason` clears before the final height moves

- **Found by** an independent, model-run test of the core. For milliseconds, answers had a height that was 16 s old, and no reason.
- **Cause.** The engine's status precedes the store and the ledger. Only `syncing` was extended until clients saw the new block.
- **Fix.** Every reason is.
- **Test.** `syncing_lasts_until_clients_see_the_block_that_ended_it`.
