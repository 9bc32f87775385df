# A file with appended separators paid 100.50 for `100,05`

Found on real processes by an independent, model-run test of the clients.

**Cause.** A spreadsheet that splits at commas saved `05` as `5`, and the check of the header had been removed. Changed and cancelled rows of such a file were paid too.

**Fix.** That check is restored, beside the comparison without trailing separators.

**Test.** `unpaid_amount_under_a_padded_header_is_refused`.

**Cost.** New rows need the original file.
