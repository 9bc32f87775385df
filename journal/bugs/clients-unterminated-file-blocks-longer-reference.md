# A complete file without a last line break blocks longer references (open)

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** After a file that ends in `INV-1`, a file with `INV-10` for that recipient and amount is refused unless it lists both. No funds move.

**Cause.** The fix in `clients-truncated-reference-pays-twice.md`. It stays, because a double payment is worse.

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

## Verdict of a second model

Both arguments hold. Each narrower rule pays some truncated row twice:

| Refuse only if | Pays twice if |
|---|---|
| The references differ in length | `01234` is cut to `0123`, and saved again as `1234`. With this rule built, `00125` was accepted, and so was `1234` |
| They are not both padded to one width (on paper) | `000125` is cut, and exported again with five digits. That is unlikely, but the manual promises that padding makes no difference |
| The later file has another row of the earlier one (on paper) | The file is regenerated with only the rows that look unpaid |
| The last reference is shorter than the one before it (on paper) | `INV-10` is cut after `INV-9` |
| The rows do not have different idempotency keys (on paper) | The regenerated file has new keys |

`truncated_row_is_recognized_without_the_other_rows_of_its_file_and_at_the_same_width` covers the first, third and fourth.
