# One start with a wrong key setting made an intact disk untrusted

Found on real processes by an independent, model-run test of the operator's procedures.

**Symptom.** Two of four signers started once with a wrong `key_state_directory` or `previous_key_file` at an epoch boundary, and signed nothing.
With the right settings they stayed `syncing`, and finality did not resume.

**Cause.** The engine stores its state at a boundary, including that the disk is untrusted. That replaced the trusted signing state.

**Fix.** A state without a signature from an untrusted start has a record of its own, which only another untrusted start of that key reads.

**Test.** `an_unsigned_state_under_wrong_key_settings_leaves_the_signing_state_trusted`.

**Cost.** A new kind of record in storage format 3.
