# One sender's expired holds delayed everyone's expiry

- **Found by** an independent, model-run test of the ledger, on real nodes. Behind 250,112 holds, a trade stayed open for 280 heights after its deadline.
- **Cause.** All holds sorted before all other instructions.
- **Fix.** A sender's holds and its other instructions are two queues, and all queues take turns. The script then measured 10 heights. The posts, voids and new instructions that a leader resolves in their own block take turns too.
- **Cost.** None measured.
- **Test.** `the_expired_holds_of_one_sender_do_not_delay_the_expiry_of_another` and `senders_take_turns_in_the_instructions_that_a_leader_settles_itself`.
