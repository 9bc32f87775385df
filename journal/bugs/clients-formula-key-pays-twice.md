# A key cell such as `="00123"` paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `pay` paid the row, and `transfer --idempotency-key 00123` paid it again. The same held for `'00123`, and for a quoted cell after a space.

**Cause.** The key is the literal cell, because [unquoting it](clients-unquoted-idempotency-key-pays-twice.md) pays twice in the other direction.

**Fix.** An unpaid row with such a key is refused. A row that an earlier release has paid stays `already_paid`.

**Test.** `idempotency_key_with_two_readings_is_refused_unless_its_row_is_paid`.

**Cost.** `pay` cannot send a key that really starts with an apostrophe or a quotation mark.
