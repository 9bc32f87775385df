# A moved signer was ready without its old blocks if its first start had failed

- **Found by** an independent, model-run test of [the earlier fix](storage-new-key-state-ready-without-history.md), before any release had it.
- **Symptom.** The first start on a new machine exited on a wrong setting. After the next, `/v1/ready` succeeded although the node lacked its old blocks.
- **Cause.** The node recognized a new machine by the absence of the key's directory, which the failed start had created.
- **Fix.** An untrusted log without a block and without the record of held heights counts as a new machine, whichever directories exist.
- **Cost.** A signer that never had that record, and starts on an empty disk in a pruned network, also needs the operator's acceptance.
- **Test.** `a_failed_first_start_on_a_new_machine_does_not_hide_the_lost_history`.
