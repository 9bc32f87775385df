# Some copies in another encoding paid twice again (partly open)

Found on real processes by an independent, model-run test of the clients.

**Cause.** [The narrower comparison](pay-cyrillic-suffix-falsely-refused.md) kept a last byte 0xA0 of UTF-8, which the table reader trims from the copy. It also never matches two DOS code pages.

**Fix.** UTF-8 is also compared without that byte.

**Test.** `damaged_copies_match_their_original_in_both_directions`, with `Счет 15 ВР`.

**Cost.** One more fingerprint for such a reference.

**Remains.** `dos_text_matches_its_copy_in_another_dos_code_page` and `dos_text_matches_its_copy_of_letters_in_a_windows_code_page` are expected to fail.
The wider comparison caught both, but refused distinct references that `c5a38ba` pays.
