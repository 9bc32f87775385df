# A paid file with `Café 7` and `Café 7,` was refused

Found on real processes by an independent, model-run test of the clients.

**Cause.** The index of damaged copies trimmed separators, and it also compares the rows of one file.

**Fix.** It keeps them again.

**Test.** `texts_that_differ_in_one_letter_or_in_their_language_do_not_match`.

**Cost.** A copy with both encoding damage and a trailing separator is caught only by its header.

**Remains.** A file with both `OUT1` and `OUT01` is refused, as a [pair of dates](clients-localized-month-pays-twice.md).
