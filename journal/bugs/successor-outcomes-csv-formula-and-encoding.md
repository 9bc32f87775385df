# `outcomes.csv` lacked the spreadsheet protections of statements

Found by an independent, model-run test of successor networks.

**Symptom.** The reference `INV-2;=1+1;` was not quoted, and the file had no byte order mark.

**Cause.** `format_outcomes` built its own CSV writer.

**Fix.** It uses `create_csv_writer`.

**Tests.** `each_transfer_has_a_row_with_its_recipient_amount_and_reference` compares the same cells, and now checks the quoting and the mark. The CLI test of recovery ignores quotation marks.

**Cost.** Programs must decode the file as `utf-8-sig`.
