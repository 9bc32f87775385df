# The hash labelled "Checkpoint hash" was not the one for `consensus.checkpoint`

- **Found by** an independent, model-run test of the operator's tools. A joiner with that value stayed `syncing`.
- **Cause.** `receipt checkpoint` prints two hashes, and the label of the wrong one had the setting's name.
- **Fix.** The boundary hash's label names the setting, and the other is a "Fingerprint". The JSON output is unchanged.
- **Test.** `check_receipt` in the command line's `broker.rs`.
