# `pay` passed its check, and then paid a third of the file

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** With 0.2 NIL, 115 to 118 of 300 rows settled.

**Cause.** The check added only amounts and fees.

**Fix.** It adds an estimate of the reserves for new lanes, locks, recipients, currencies and bytes.

**Test.** `file_whose_reserves_exceed_the_balance_is_refused`.

**Cost.** One request for the prices, and one per recipient if the balance is tight.

**At raised prices** the estimate was still too low, because a client could not tell whether its account pays them. The account route now has
`guaranteed_cell_count`: `file_is_refused_or_paid_completely_at_raised_prices`.

**Remains.** No route lists an account's cells. The estimate is too low if a price rises during the run,
and if earlier rows were paid without locks. `pay` then pays a part, reports it, and can be repeated. It is too high by the
sender's unused prepaid cells, and by locks that only keyed rows of other files have used.
