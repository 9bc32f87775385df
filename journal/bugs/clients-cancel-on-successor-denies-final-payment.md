# On a successor, `cancel` denied a payment that was final before

Found on real processes by an independent, model-run test of the clients.

**Symptom.** It printed "never moves funds", and exited with 0.

**Cause.** An id does not name its network, and a successor's sequence numbers start again.

**Fix.** On a successor, a cancellation needs a target that is pending or in a block, or `--ignore-predecessor`. Otherwise it
sends nothing, which also spares the successor's own payment in that slot. The same mistake was in three more places: `find`
exits with 3, settling a stored transaction of the predecessor is an error, and Rust no longer signs one again for the
successor.

**Test.** `successor_denies_no_payment_of_its_predecessor`, `test_successor_denies_no_transaction_of_its_predecessor`, and
the Rust SDK's `tests/sdk/successor.rs`.

**Cost.** On a successor, cancelling a transaction that no node holds, or repeating a cancellation, needs the option. Python
verifies each signature once more there.
