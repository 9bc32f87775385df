# `Value Dt` = `20270215.0` was paid early

- **Found by** an independent, model-run test of the fix for [dates without a year](invoices-date-without-year-pays-early.md).
- **Cause.** Any decimal number counted as a quantity, as did `0215` and `02.15`. The exempt word `todate` also hid the `date` of `Pagamento date`.
- **Fix.** A quantity has no leading zero, is below 10,000, and is no day and month in either order. The exempt phrases are longer.
- **Cost.** A larger amount under a name that may be a date's refuses the file.
- **Test.** `number_that_may_be_a_date_is_no_quantity`.
