# A keyed transfer paid a row of `9b2e6f3` again

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `INV-7 – May` or `O’Brien rent` was paid by the row, and then with a key.

**Cause.** That release normalized less, so its row is in a lane that keyed transfers did not read.

**Fix.** Both SDKs read the lane that each release selects for the reference.

**Test.** `keyed_transfer_finds_a_row_in_the_lane_of_the_first_release`, `test_keyed_transfer_finds_a_row_in_the_lane_of_an_earlier_release`.

**Cost.** Three more lanes for such a reference.

**Remains.** An uncommon other spelling in the row, for the reason in `clients-quoted-row-does-not-exclude-its-value.md`.
