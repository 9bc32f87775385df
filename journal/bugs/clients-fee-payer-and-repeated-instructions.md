# Two wrong fields for instructions in the SDKs

**Found by** independent, model-run tests of the clients.

- **A fee payer's `follow_events` listed other accounts' instructions**, which a recipient would take for its own. A node lists all of a batch. Both followers now keep those with a followed party. Tests: `fee_payer_receives_no_instruction_of_other_accounts`, and Python's.
- **Concurrent equal calls of `queue_transfer` both omitted `is_repeated`** if both saw only the resolution, which is a transaction of its own. Nodes now report `queuing_id` for every instruction, at one more record read.
  Test: `of_two_calls_that_see_only_the_resolution_one_is_repeated`.
