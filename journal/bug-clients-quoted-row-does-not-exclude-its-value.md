# A row with `="00123"` did not exclude a transfer with `00123`

Found on real processes by an independent, model-run test of compatibility.

**Symptom.** After the row, a keyed transfer with the plain reference paid again. So did two concurrent runs whose copies of the
row differed in both the quotation marks and the amount.

**Cause.** Lanes, locks and the wallets' comparisons kept the quotation marks.

**Fix.** A payment's identity omits them, in `pay` and both SDKs. A transfer with a quoted reference also takes the lock and reads the lane of
earlier releases. Journal entries keep their names.

**Tried.** Paying the plain text opened the same gap for the quoted text: `bug-clients-unquoted-row-escapes-guard.md`.

**Test.** `tests/payments/spreadsheets.rs`, and `test_row_excludes_a_transfer_that_differs_in_its_quotation_marks` on real processes.

**Cost.** A quoted transfer has two locks. For a row's locks, see `bug-clients-quoted-row-pays-beside-previous-release.md`.

**Remains.** An earlier release's row is in the lane of its exact spelling, which `00123` does not determine. Finding it would make every
keyed payment read all 1,024 lanes. `plain_keyed_transfer_finds_a_quoted_row_of_the_previous_release` is expected to fail.
