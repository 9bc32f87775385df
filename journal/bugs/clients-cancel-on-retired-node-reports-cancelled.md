# `cancel` on a retired node reported a final payment as cancelled

Found on real processes by an independent, model-run test of compatibility.

**Symptom.** Exit code 0. The payment was final on the successor, and the sender had used that slot on the predecessor.

**Cause.** A regression: `cancel` vouched for an id although its no-op had lost the slot.
The retired node then reported a conflict for the successor's id.

**Fix.** Undone. It vouches only if its no-op has won.

**Test.** `predecessor_does_not_report_a_payment_of_its_successor_as_cancelled`,
`test_cancellation_that_has_lost_does_not_vouch_for_an_unseen_id`. Both cover the rule that the two bugs share.

**Cost.** `clients-cancel-of-loser-never-resolves.md` is open again.
