# `cancel` never resolved after a gap filler had taken the slot

Found by an independent, model-run test of the clients' fixes. The answer was unknown, not wrong, and `c5a38ba` gave the outcome.

**Symptom.** Of two unsent payments of one lane, the later is cancelled first. Its gap filler takes the earlier one's slot, whose `cancel` then exited with 3.

**Cause.** A client vouched for an id only if its own cancellation had won the slot.

**Fix.** It also vouches if the journal has a transaction with that id and a signature for this network. That covers a `transfer` or
`send_transfer` that has ended without an outcome, whether a gap filler or a payment has its slot.

**Test.** `journal_entry_resolves_the_cancellation_of_an_unseen_loser`, for the command line and Python.

**Cost.** `cancel` reads the journal.

**Remains.** An id without a journal entry: `clients-cancel-of-loser-never-resolves.md`.
