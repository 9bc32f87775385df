# `pay` took `счет 15а` for a copy of `счет 15` (partly open)

Found on real processes by an independent, model-run test of the clients.

**Cause.** The byte 0xA0, which is `а` in code page 866, was trimmed before every comparison. DOS pages also matched Windows pages letter for letter (`б-1052`, `с-1052`),
and months matched across languages (`OUT-01`, `OTT-01`).

**Fix.** The bytes of a DOS page match only those of another kind of encoding: Windows-1252, or others if a byte is in 0x80 to 0xBF. Dates match only within one language.

**Test.** `texts_that_differ_in_one_letter_or_in_their_language_do_not_match`.
Without the fix, it fails at `счет 15`.

**Cost.** A DOS copy goes unnoticed if all its letters outside ASCII are from 0xC0, and it is read in another encoding than Windows-1252.

**Remains.** `Mõgi` in code page 850 is exactly `Mägi` in Windows-1252. Accepting that pair would also pay `Comissões` again as `Comissäes`.
`names_with_equal_bytes_in_two_encodings_do_not_match` is expected to fail.
