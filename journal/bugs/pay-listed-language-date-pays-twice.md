# Dates in the listed languages paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `ENERO DE 2027`, `KASIM 2027`, `1 października 2027`, `1 октября 2027 г.`, `Oktober2027` and `setiembre 2027` were paid again in their short forms.

**Cause.** The parser lacked those capitals, genitives and suffixes, and needed a separator.

**Fix.** It reads them.

**Test.** `dates_match_their_short_form_in_both_directions`.
Without the fix, it fails at `ENERO DE 2027`.

**Cost.** `OUT01` and `OUT-01` count as copies if their recipient, asset and amount are equal.
