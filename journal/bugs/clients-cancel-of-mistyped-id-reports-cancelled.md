# `cancel` of a mistyped id reported a final payment as cancelled

Found on real processes by an independent, model-run test of compatibility.

**Symptom.** Exit code 0. The id had one wrong digit, and the node received the payment only while `cancel` waited.

**Cause.** A regression: `cancel` vouched for an id although its no-op had lost the slot.
The only search for a mistyped id had run before the node had the payment.

**Fix.** Undone. It vouches only if its no-op has won.

**Test.** `predecessor_does_not_report_a_payment_of_its_successor_as_cancelled`,
`test_cancellation_that_has_lost_does_not_vouch_for_an_unseen_id`. Both cover the rule that the two bugs share.

**Cost.** `clients-cancel-of-loser-never-resolves.md` is open again.
