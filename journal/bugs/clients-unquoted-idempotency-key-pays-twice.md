# A quoted idempotency key paid twice

Found on real processes by an independent, model-run test of successor networks and upgrades.

**Symptom.** A row with the key `="007"` and a transfer with that text both settled.

**Cause.** A regression: only `pay` removed the quotation marks from a key.

**Fix.** Undone. A key is always its literal text.

**Test.** `idempotency_key_that_a_spreadsheet_has_rewritten_is_refused` reads `="7"` and `7` as two keys.

**Cost.** None.
