# One old block with a future timestamp ended a real retirement

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** A backup was taken under `c5a38ba` while miners with 62% had clocks an hour ahead. Its key retired within that hour, was later started on
the backup, and signed. The same funds were final on both networks.

**Cause.** A regression: [the end of an inferred retirement](retire-upgrade-retires-live-key.md) trusted the timestamp of the last stored block.

**Fix.** All of the last 64 votes must be newer than the successor's founding, so one miner among them with a correct clock prevents that. One vote must
not be over ten minutes ahead of the local clock. On an untrusted disk it must also be at most ten minutes old, and a running node checks only after a new block.

**Test.** `a_block_of_miners_whose_clocks_were_ahead_ends_no_retirement`.

**Cost.** A key that wrongly counts as retired waits longer if a miner's clock is behind. On an untrusted disk it waits until the network commits without it.
Both [can stop finality](retire-rehearsed-key-retired-again.md).

**Limit.** This remains evidence from clocks. It is wrong if every miner of those votes was ahead by more than the time until the founding, and the disk is trusted or starts within
ten minutes of their false time. Opening the retired directory once with this release replaces the inference with a record.
