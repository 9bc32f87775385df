# `exchange accept` exited with 1 for a settled exchange if its key was unavailable

**Found by** an independent, model-run test of the clients.

**Symptom.** A repetition without the token reported that the exchange never settles.

**Cause.** The key and the file were loaded outside the block that classifies errors.

**Fix.** An unreadable key or file, or a wrong `--binding`, exits with 4.

**Test.** `accept_without_its_key_or_file_does_not_deny_an_earlier_settlement`.

- **Cost.** None known.
