# A file that was cut inside its last asset paid another currency (partly open)

Found on real processes by an independent, model-run test of the clients' fixes.

**Symptom.** `USD:ISSUER` in the last column was cut to `USD`, and `pay` sent the genesis currency.

**Cause.** Only amounts, references and keys were checked for truncation.

**Fix.** Without a line break, the last asset must not start the name of a currency that the sender holds or issues, or that another row has.

**Test.** `last_asset_that_starts_the_name_of_another_currency_needs_a_line_break`.

**Cost.** Such a sender's complete file needs the line break.

**Remains.** The first issue of a currency, in the last row only. The truncated file and the ledger then equal those of an ordinary payment in `USD`, so a fix
would refuse every file that ends in an asset without a line break. `first_issue_that_is_truncated_before_its_issuer_pays_no_genesis_currency` is expected to fail.
