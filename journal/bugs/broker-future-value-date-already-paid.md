# A CSV row with a future value date read `already_paid`

- **Found by** an independent, model-run test of brokers' files. Next month's rent was neither refused nor scheduled.
- **Cause.** Only pain.001 rows were compared with the time of their settlement.
- **Fix.** Every `already_paid` row with a date is refused if it has settled before that date, also once the date has come.
- **Cost.** A paid row whose date was later moved forward must be restored or removed.
- **Test.** `payment_before_the_value_date_is_not_the_row`.
