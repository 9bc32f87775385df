# An answer from before a catch-up had no `withheld_reason`

**Found by** an independent, model-run test of clients' histories under faults.

**Symptom.** A search that spanned the end of a node's sync returned a height 21 s old as current.

**Cause.** The height was read at the request's start, and the reason at its end.

**Fix.** The server records the reason at the start. An answer below the final height then says `syncing`.

**Cost.** One more read of the consensus status per request.

**Test.** `an_answer_from_before_a_catch_up_keeps_a_withheld_reason`.
