# A quoted row paid beside an open transaction of `c5a38ba`

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** An old transfer or row with `="00123"` settled after the new release had paid that row.

**Cause.** A regression: the row took only the lock of `00123`.

**Tried.** Also taking the lock of earlier releases. The ledger allows two locks per row, and a quoted row needs three: two for its
reference and one for its amount. Each choice of two left a double payment, as of `="Zürich"` beside an open transfer with `Zürich`.

Next, `pay` refused an unpaid quoted row. That moved the gap to the edit which it demanded: `"00123"` does not exclude the old transfer.

**Fix.** The cell is paid unchanged, with all three locks. The limit is per transfer, so a transfer of one minor unit from the sender to itself makes room
without a new block version.

**Test.** `row_with_two_readings_and_an_open_transaction_with_any_of_its_locks_settle_once`, `rows_with_two_readings_are_paid_once_in_either_scope`.

**Cost.** At most one more fee per transaction with such rows, and a transfer to the sender in statements and followers. Concurrent runs of such files can need more rounds.
