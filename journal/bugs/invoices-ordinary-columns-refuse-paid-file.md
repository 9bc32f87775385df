# Payroll and refund files were refused

- **Found by** an independent, model-run test of the fixes for unread value dates and results files. No release has this bug.
- **Cause.** Stems matched inside words (`Holiday pay`, `Payment mandate`), and then any digit counted as a date. Any column `reason` beside a `status` proved a results file.
- **Fix.** Under a stem that also names durations, a count or a decimal number is no date. A reason that `pay` never writes shows that the file is not its own.
- **Cost.** A day of the month alone, as in `Payment day` = `15`, is ignored, as in `1e56fed8`.
- **Test.** `column_that_may_be_a_value_date_or_a_key_is_refused`.
