# `exchange show` reported an offer as open after its window

**Found by** an independent, model-run test of receipts and instructions.

**Symptom.** An offer without a retention record showed an expiry in 8 hours, and `open` when it could no longer settle.

**Cause.** No look-up showed the retention record.

**Fix.** The look-up of one id returns its `retention`. `show` prints the earlier limit, and `expired` after it. Python's `wait_for_offer` still waits until the deadline, and reports no outcome meanwhile.

**Test.** `an_offer_without_a_retention_shows_its_last_height_and_then_its_expiry`.

- **Cost.** 1 request; `show` waits for a new final block. Python's wait_for_offer still waits until the deadline.
