# A sender could put a formula into a statement that is split at semicolons

- **Found by** an independent, model-run test of brokers' files. LibreOffice imported `=1+1` from the reference `INV-1;=1+1;x`.
- **Cause.** Only the first character of a reference was examined. Quotation marks protect it only if the file is split at commas.
- **Fix.** Each part after a semicolon or a control character gets an apostrophe if it may be a formula. No character is removed. An existing test expected `\t=1` to keep its formula after the tab, and now expects the apostrophe.
- **Cost.** Such references gain an apostrophe in statements and results, except with `--raw-references`.
- **Test.** `no_part_of_an_output_reference_is_a_formula`.
