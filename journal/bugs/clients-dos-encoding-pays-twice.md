# A file that was saved in a DOS or ISO code page paid twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** `Miete März` was saved in code page 850, read with the suggested `--encoding windows-1252`, and paid again as `Miete M„rz`.

**Cause.** The index of damaged copies lacked those encodings.

**Fix.** It has DOS code pages 437, 737, 775, 850, 852, 857 and 866, and ISO 8859-2, -7 and -15. A match of a DOS page with another encoding ignores the byte 0xA0 at either end, which the table reader trims.

**Test.** `damaged_copies_match_their_original_in_both_directions`.

**Cost.** Ten more encodings per reference that is not ASCII. More references that differ in their only such letter count as copies, for one recipient, asset and amount.
