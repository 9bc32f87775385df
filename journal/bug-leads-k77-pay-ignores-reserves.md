# `pay` passed its check, and then paid a third of the file

Found on real processes by an independent, model-run test of suspicions from a reading of the code.

**Symptom.** With 0.2 NIL, 115 to 118 of 300 rows settled.

**Cause.** The check added only amounts and fees.

**Fix.** It adds an estimate of the reserves for new lanes, locks, recipients, currencies and bytes.

**Test.** `file_whose_reserves_exceed_the_balance_is_refused`.

**Cost.** One request for the prices, and one per recipient if the balance is tight.

**Remains.** No route lists an account's cells. The estimate is too low at raised prices for an account after the first 512,
and if earlier rows were paid without locks. `pay` then pays a part, reports it, and can be repeated. It is too high by the
sender's unused prepaid cells, and by locks that only keyed rows of other files have used.
