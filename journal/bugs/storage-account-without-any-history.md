# An account cannot pay if no node has its history

Found by an independent, model-run test of payments. **Open, and no node can fix it.**

A pruning node that loses its payment index answers `unknown` if no peer has the account's batches. The ledger keeps only a hash of an account's outcomes, from which no key can be recovered.
So any answer but `unknown` could pay a key twice. Keeping every id in the state would undo the bound on its size. Only the client knows that its key is new, and says so with `from_height`.

A served account's batches are now also in `extracts/`, from which the index is rebuilt.

**Test.** `test_account_can_pay_although_no_node_has_its_history`, which is expected to fail.
