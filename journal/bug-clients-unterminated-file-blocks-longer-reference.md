# A complete file without a last line break blocks longer references (open)

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** After a file that ends in `INV-1`, a file with `INV-10` for that recipient and amount is refused unless it lists both. No funds move.

**Cause.** The fix in `bug-clients-truncated-reference-pays-twice.md`. It stays, because a double payment is worse.

**Changed.** The error began with "remove the row", which skips an intended payment. It now gives the step for each case, and so does the changelog.

## Why no fix is possible

A complete file with `INV-1` has the same bytes as a file with `INV-10` that was cut before its zero. The next file, with `INV-10`, must pay in the first
case and not in the second. Only a refusal is wrong in neither. A time limit would pay twice after a late rerun.

**Test.** `complete_file_without_a_last_line_break_does_not_block_a_longer_reference` is expected to fail.

## Numbers of one width

An independent, model-run test found on real processes that `00012` also blocks `00125`, and `00000` any number, since the check compares normalized references.
Exempting numbers of one width would pay twice: `01234` is cut to `0123`, and a spreadsheet saves the complete file with `1234`. Exempting only two padded ones
would do so if `000125` is cut, and then padded to five digits. The refusal moves no funds, so it stays.
`complete_file_without_a_last_line_break_does_not_block_a_number_of_the_same_width` is expected to fail.
