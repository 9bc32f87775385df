# Only one block in eight ended expired instructions

- **Found by** an independent, model-run test of the limits, on real nodes. At 10,000 holds/s, 3,600/s ended, and 339,000 to 365,000 were open after 50 s.
- **Cause.** The solver listed one block's worth from the final state, and the next leaders repeated that list.
- **Fix.** It lists sixteen blocks' worth, and a leader skips what its ancestors have closed. The limit of a block grows with the interval. The script then had 72,000 open and none overdue, at a load average of about 100.
- **Cost.** A leader hashes the closed numbers of its tentative ancestors.
- **Test.** `a_block_ends_expired_instructions_before_its_parent_is_final`.
