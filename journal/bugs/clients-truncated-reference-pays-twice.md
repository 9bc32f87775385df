# A file that was cut inside its last reference paid that row twice

Found by the model-run promise check.

**Symptom.** The truncated copy paid `INV-12`, and the complete file then paid `INV-123`.

**Cause.** A truncated file equals a complete one without a last line break.

| Option, on paper | Result |
|---|---|
| Require the line break | Refuses valid files, which `c5a38ba` accepts |
| Refuse every reference that continues a paid one with the same recipient and amount | Refuses `rent 10` after `rent 1` |
| Record the row in the state directory | Fails on another machine |
| Infer it from the exclusive lock of the amount | Every reference that is not ASCII has that lock |

**Fix.** The row's transaction offers one minor unit above the minimum fee, which every event shows. Only such a reference, or the current file's own
unterminated one, contradicts a longer one. The row also locks its amount exclusively, which stops a concurrent run. History files carry the mark.
A file that ends inside an idempotency key is refused, because an SDK cannot find a shortened key.

**Test.** `tests/payments/truncation.rs`.

**Cost.** 0.000001 NIL, and up to one lock's reserve, per such file. An intended `rent 10` after an unterminated `rent 1` needs both rows in the file.
