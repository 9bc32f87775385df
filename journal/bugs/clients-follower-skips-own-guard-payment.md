# Followers skipped a payment to its sender with the reference `guard duty May`

Found on real processes by an independent, model-run test of the [fix for padding](clients-padding-reads-as-incoming-payment.md), which caused it.

**Cause.** Both followers tested only the prefix `guard `.

**Fix.** They also require one minor unit and 16 hexadecimal digits.

**Tests.** `follower_delivers_a_transfer_to_its_sender_that_only_resembles_padding`, `test_follower_skips_only_the_padding_of_a_row`.

**Cost.** None.
