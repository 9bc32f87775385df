# Followers delivered the padding of a row as a payment

Found on real processes by an independent, model-run test of the [fix for the padding's asset](clients-padding-needs-transferable-nil.md).

**Symptom.** For each row with a reference such as `="00123"`, the sender's follower delivered 0.01 USD, which the documented loop credits.

**Cause.** Followers selected transfers only by their recipient.

**Fix.** Both SDKs skip a transfer to its own sender that has [the form of padding](clients-follower-skips-own-guard-payment.md).

**Test.** `follower_of_the_sender_delivers_no_padding`, in both SDKs.

**Cost.** They also skip a user's own transfer of that form. Statements still list both directions.
