# A stranger's instruction put times beyond `int64` into events

**Found by** an independent, model-run test of the clients and the gateway.

**Symptom.** The event did not match its schema, and Python could not convert such a deadline.

**Cause.** The ledger has no upper bound for these times.

**Fix.** The views and Python clamp them to the end of the year 9999.

**Test.** `the_times_of_a_strangers_instruction_fit_the_schema`.

- **Cost.** None known.
