# Permanent journal entries slowed plain calls

Found on real processes by an independent, model-run test of the payment journal.

**Symptom.** After 200 concurrent identical retries, 50 plain Python calls took about 10 s instead of 2.6 s.

**Cause.** Each call decoded every permanent entry and listed the directory for it, under the directory's lock.

**Fix.** In both SDKs, a plain call recognizes a permanent entry by its name and two markers, and skips it.

**Test.** `test_plain_call_skips_permanent_entries`, `plain_call_does_not_open_permanent_entries`.

**Cost.** Two `stat` calls per permanent entry. The entries stay, because the journal cannot tell whether a caller has read
an outcome, and retries still read them.
