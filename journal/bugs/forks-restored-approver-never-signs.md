# A restored approver never signed again

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** After its approval had expired, the node did not sign, and its status said that it took part in no recovery.
- **Cause.** Rule G8 restores an approval without a pledge. Its expiry did not update the signing rules.
- **Fix.** Each change of the promise updates them, and the expiry is stored. `recovery status` names the recovery that binds the key.
- **Cost.** None.
- **Test.** `a_restored_approver_signs_once_its_approval_has_expired`.
