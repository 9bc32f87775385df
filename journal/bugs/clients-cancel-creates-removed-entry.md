# Python's `cancel_transaction` created a removed journal entry again

Found by a model-run reading of the journal.

**Symptom.** An empty entry stayed, counted as a call, and made later retries ambiguous.

**Cause.** The cancellation listed the entries before it took the directory's lock, and opened each in a mode that creates it. Its call could remove it in between.

**Fix.** It checks under the lock that the entry exists.

**Test.** `test_cancellation_does_not_create_an_entry_that_its_call_has_removed`.

**Cost.** One `stat` per entry.
