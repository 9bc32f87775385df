# A `from_height` above the chain disabled idempotency keys

Found on real processes by an independent, model-run test of the clients on pruned nodes and successor networks.

**Symptom.** Two identical keyed calls paid twice. Heights start again on a successor, so an unchanged setting sufficed.

**Cause.** Only `pay` compared `from_height` with the final height. A wallet's payment settled below it, where no repetition reads.

**Fix.** A keyed call continues only if `from_height` is at most the final height plus 1, so its transaction settles inside the
range that a repetition reads. Otherwise the outcome is unknown, because an earlier attempt may exist. `successor history` had
the same mistake, and wrote a history without payments. It now fails.

**Test.** `keyed_transfer_sends_nothing_while_from_height_is_above_the_next_height`, its equivalent in
`test_missing_history.py`, and `history_export_refuses_a_from_height_above_the_next_height`.

**Cost.** A call also fails if all of its nodes lag behind `from_height`.
