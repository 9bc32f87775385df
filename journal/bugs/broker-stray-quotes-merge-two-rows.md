# Two stray quotation marks merged two rows

- **Found by** an independent, model-run test of brokers' files. With ditto marks and an omitted last cell, one row was skipped, and the other took its reference.
- **Cause.** The test for a swallowed row counted the optional columns, which a row may omit.
- **Fix.** It counts the required columns only.
- **Cost.** A multi-line note with as many separators as the shortest row is refused.
- **Test.** The first case of `ambiguous_files_are_refused`.
