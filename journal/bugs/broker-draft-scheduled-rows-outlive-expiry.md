# A draft's scheduled rows outlived its expiry

**Found by** an independent, model-run test of a broker's workflows.

**Symptom.** An expired and replaced draft queued a row for the wrong date. `show` printed the end of the queue as the deadline, and a dry run accepted an expired draft.

**Cause.** A queued transfer had only one deadline, which must follow its value date. Anyone can extend the retention record that otherwise ends it.

**Fix.** In [block version 5](../block-version-5.md) it has an acceptance deadline, which a draft sets to its expiry, and `show` prints. A dry run refuses an expired draft. A network at version 4 keeps the bug until it activates that. Cost: 8 bytes per scheduled row of a draft.

**Test.** `expired_draft_does_not_queue_a_scheduled_row`, `the_acceptance_deadline_of_a_queued_transfer_needs_version_5`.
