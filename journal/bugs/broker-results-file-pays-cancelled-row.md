# `pay` accepted its own results file

- **Found by** an independent, model-run test of brokers' files. A job over `*.csv` paid a cancelled row from it, before its date.
- **Cause.** A results file has the required columns, but neither keys nor dates, so its rows had new ids.
- **Fix.** A file is refused if its `status` has a row's status, beside a `reason` column or a payment id. That also holds for a filtered copy.
- **Cost.** None.
- **Test.** `results_file_is_refused`.
