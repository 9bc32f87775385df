# A run of one row read every open instruction of its account

- **Found by** [a measurement](../scheduled-rows.md#measurements): 12 s with 600,000 instructions.
- **Cause.** No look-up by reference covers open instructions.
- **Fix.** A run with up to 256 unpaid rows sends short hashes of their references, and the node returns only the matches. It falls back to the whole list on an earlier node.
- **Cost.** The node still visits each instruction, 32,768 per request. A larger run reads them all.
- **Test.** `a_run_of_one_row_does_not_read_every_open_instruction`.
