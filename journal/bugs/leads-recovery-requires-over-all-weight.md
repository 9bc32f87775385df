# A recovery after lost work requires over all of the weight

- **Found by** an independent, model-run test of the leads. Commits needed 103% until the next epoch.
- **Cause.** `compute_recovered_bounds` divides `f` by the reporters' share, and the threshold of an automatic recovery does not keep `1/3 + f` below 1.
- **Open.** No fix was tried. Offering the confirmed recovery changes rule G2, and nodes of different releases would derive different proposals.
- **Test.** `a_recovery_after_lost_work_requires_an_attainable_share_of_the_commits`, which is expected to fail.
