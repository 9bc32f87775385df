# An ASCII copy of a queued row was queued again

- **Found by** an independent, model-run test of brokers' files. `Gebühr 7` and `Geb?hr 7` both settled on their date.
- **Cause.** Open instructions and pending transfers were compared only by their exact reference.
- **Fix.** Both are also compared without their non-ASCII characters, as settled transfers are.
- **Cost.** One more hash for each open instruction with such characters.
- **Test.** `ascii_copy_of_a_queued_row_is_refused`, `ascii_copy_of_a_pending_row_is_refused`.
