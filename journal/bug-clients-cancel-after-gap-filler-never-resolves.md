# `cancel` never resolves after a gap filler has taken the slot (open)

Found by an independent, model-run test of the clients' fixes. The answer is unknown, not wrong, and `c5a38ba` gave the outcome.

**Symptom.** Of two unsent payments of one lane, the later is cancelled first. Its gap filler takes the earlier one's slot, whose `cancel` then exits with 3.

**Cause.** A client vouches for an id only if its own cancellation has won the slot. See `bug-clients-cancel-of-loser-never-resolves.md`, whose
expected failure has the same cause.

**Not done.** Counting a gap filler as a win widens the rule that twice reported a final payment as cancelled. Resending the signed transaction gives its outcome.
