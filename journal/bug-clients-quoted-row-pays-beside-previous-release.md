# A quoted row paid beside an open transaction of `c5a38ba`

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** An old transfer or row with `="00123"` settled after the new release had paid that row.

**Cause.** A regression: the row took only the lock of `00123`.

**Tried.** Also taking the lock of earlier releases. The ledger allows two locks per row, and a quoted row needs three: two for its
reference and one for its amount. Each choice of two left a double payment, as of `="Zürich"` beside an open transfer with `Zürich`.

**Fix.** `pay` signs only rows with one identity. It recognizes a paid quoted row, and refuses a file with an unpaid one. Every row again
locks its reference and its amount. A transfer has room for both locks of a quoted reference.

**Test.** `unpaid_reference_with_two_readings_is_refused`, `reference_that_was_paid_with_its_quotation_marks_is_recognized`.

**Cost.** A file with `="00123"`, or a space before a quoted reference, must be edited. The error says how.
