# A file that was cut inside its last asset paid another currency

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** `USD:ISSUER` in the last column was cut to `USD`, and `pay` sent the genesis currency.

**Cause.** Only amounts, references and keys were checked for truncation.

**Fix.** `pay` refuses a file that ends in a bare currency code without a line break, unless that row is paid. The error names the row, the cause and the remedy.
A first fix refused only the start of a currency that the sender or the file had. It missed a first issue, whose truncated file equals a complete one in `USD`.

**Test.** `last_asset_that_starts_the_name_of_another_currency_needs_a_line_break`.

**Cost.** A complete file whose last column is the asset needs the line break.
