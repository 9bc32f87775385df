# Nodes reported `awaiting_certificate` while half of the weight did not sign

Found on real nodes by an independent, model-run test of the operator's tools.

- **Cause:** The reason ignored the signing weight.
- **Fix:** It is `insufficient_signers` if that weight is no quorum.
- **Cost:** None.
- **Test:** `present_signers_that_do_not_sign_are_reported_as_insufficient`.
