# A trial of this release on a copy made the original untrusted

Found by an independent, model-run test of the disk identity. `operator-second-upgrade-after-rollback-stalls.md` has the cause, the
fix, the test and the cost, which the two share.
