# A backfill leaves index runs that never merge

**Found by** an independent, model-run test of the core. With one archive segment per height and a limit of 600 descriptors, 31% of the segments
remained as runs. The node exited with `Too many open files` at 515 runs, and again after each restart.

**Cause.** A merge took the lowest eight adjacent runs of a level. The archive grows downward, so of 9 to 15 waiting runs the upper ones remained
between two runs of the next level. They never got neighbours of their own level, and blocked every higher merge across them.

**Fix.** The archive's index merges from its upper end. A merge also includes the runs of lower levels between its eight inputs, which repairs existing
directories, and the remainder of a rebuilt run.

**Tests.** Both tests of `index_merge_policy.rs` fail with the earlier selection.

**Cost.** A merge that includes stranded runs is larger. The format is unchanged.
