# Python refused the drafts of cancellations, queued transfers and decisions

**Found by** an independent, model-run test of the clients.

**Symptom.** `Draft.from_json` raised the error of an altered file.

**Cause.** It accepted only the bodies that Python prepares.

**Fix.** It accepts them, and shows their terms as `action` and `decision`. A batch without a deadline ends with its window.

**Test.** `check_command_line_drafts`.

- **Cost.** None known.
