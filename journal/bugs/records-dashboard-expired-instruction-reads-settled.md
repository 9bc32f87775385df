# The dashboard showed an expired instruction as settled or locked once its key was used again

- **Found by** an independent, model-run test of payment records, in Chromium. An expired transfer of 700.00 USD read "It has settled" after its key had paid 1.00 USD to another account.
- **Cause.** The fix of `dashboard-misreports-instructions` took any later outcome or open instruction of the id for this instruction's. The pages of posts and voids, and the search by reference, share that code.
- **Fix.** They count only with the same terms and deadline. The content hash would not do, because a repetition of the payment has the same one, and the queuing event has no number.
  Otherwise the page takes the id's first resolution after the transaction from the sender's history. If four pages lack it, the status is `ended` or `unknown`.
- **Remaining imprecision.** Two instructions with the same id, terms and deadline in milliseconds read alike. That needs a key change between them.
- **Cost.** One request per resolving transaction, and up to four pages of history if the look-up does not identify the resolution.
- **Test.** `test_expired_instruction_reads_as_expired_after_its_key_is_reused` in `tests/test_dashboard_instructions.py`.
