# A file that ended inside a thousands group paid a thousandth (partly open)

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `12.500,00`, cut to `12.50`, paid 12.50.

**Cause.** An amount without a line break counted as complete once it had all decimals, but its mark can be a group separator.

**Fix.** Such an unpaid row is refused, unless the file is comma-separated or the previous amount with decimals has the same mark.

**Test.** `last_amount_that_can_end_inside_a_thousands_group_needs_a_line_break`.

**Cost.** A file of one row with semicolons or tabs that ends in an amount below 1,000 needs a line break.

**Remains.** `1.250.000` in a comma-separated file, or after an amount with a decimal point. Refusing that too also refused a complete file that ends in `24.00`, which an existing
test requires. `comma_separated_file_that_ends_inside_a_thousands_group_is_refused` is expected to fail.
