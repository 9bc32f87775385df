# Unrelated concurrent runs with keys or dates ended with exit code 3

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Of 24 runs with `--ignore-other-transfers`, 7 to 17 failed, after about 11,000 rejected transactions with a fee each.

**Cause.** Those rows took one of only 64 amount locks exclusively, so about one run won each round.

**Fix.** They take it shared again. So do rows whose reference ends in a separator, which failed 7 and 8 of 24 runs in a later test.

**Tests.** `unrelated_concurrent_rows_with_keys_or_dates_do_not_conflict` and `unrelated_concurrent_rows_with_trailing_separators_do_not_conflict`.
Without the fix, 1 of the first's 4 rows settles.

**Cost.** Two runs that start together can pay one row under [two keys](clients-rekeyed-row-pays-twice.md), in two date formats, or with and without a trailing separator, as in `c5a38ba`.
