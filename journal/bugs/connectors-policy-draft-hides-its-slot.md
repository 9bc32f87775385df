# A policy draft could be post-dated to follow the next change

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** The preparer raised the sequence number, and sent the signed draft after its own key was removed.

**Cause.** No command printed the slot, and `draft check` ignored plain drafts.

**Fix.** `show` prints the slot and the checked height. `check`, and Python's `add_signature` with a client, refuse a later slot or height, and from block version 5 a change without that height.

**Test.** `sign_refuses_a_policy_change_that_could_follow_another`.

- **Cost.** Signing a policy change needs a node or --offline.
