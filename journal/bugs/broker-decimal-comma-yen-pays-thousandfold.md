# `500,000` JPY beside decimal commas paid 1,000 times the amount

- **Found by** an independent, model-run test of brokers' files. A file with semicolons and three decimals paid 500,000 JPY for 500.
- **Cause.** A currency without decimals always took the thousands reading, whatever the other rows showed.
- **Fix.** Every table refuses `N,ddd` as ambiguous if another amount has a decimal comma, or if none shows its mark and the separator is no comma. The table is scanned only once such a cell appears. Command-line amounts, and files with commas and no other evidence, keep the thousands reading, because spreadsheets in Japan save it so.
- **Cost.** A file with tabs or semicolons whose amounts are all like `150,000` needs `150000`.
- **Test.** `comma_before_three_digits_is_ambiguous_in_a_table_that_may_have_decimal_commas`.
