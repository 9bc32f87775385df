# `pay` repeated a row whose letters or last digits were rewritten

Found on real processes by an independent, model-run test of the clients. The test wrote the copies itself, without a spreadsheet.

**Symptom.** `Lódz 7` was paid after `Łódź 7`, and `12345678901234567890` after `12345678901234500000`.

**Cause.** No fingerprint replaced letters with their base letters, and truncated digits were compared in one direction.

**Fix.** Both pairs contradict each other in either order. A file that lists both numbers is accepted.

**Test.** `copy_with_base_letters_or_truncated_digits_is_refused_in_either_order`.

**Cost.** Equal payments to one recipient with consecutive numbers of over 15 digits need the one that ends in zeros in their file.
