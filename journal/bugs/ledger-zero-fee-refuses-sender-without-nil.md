# A network without fees refused senders without NIL

Seen by an independent, model-run test.

**Symptom.** After `genesis --operation-fee 0`, nodes refused a transfer of an account that held only USD, although a block with it is valid.

**Cause.** Admission took a native balance of 0 to mean that the account does not exist. `c5a38ba` has the same check.

**Fix.** It checks that the account exists, as execution does.

**Test.** `network_without_fees_admits_every_existing_account`.

**Cost.** None. The rules for blocks, and admission on networks with fees, are unchanged.
