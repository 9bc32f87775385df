# One stuck `transfer` blocked all commands of its key file

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Commands with `--timeout 10s` and a healthy node still waited after 60 s, and would have paid late.

**Cause.** One blocking lock without a deadline covered every lane, keyed payments and `pay`.

**Fix.** The lock is per lane and counts toward the timeout. Keyed payments and `pay` take none.

**Test.** `lock_of_lane_0_blocks_only_that_lane_and_only_until_the_timeout`.

**Cost.** None.

**Remains.** In lanes other than 0, commands of different releases or state directories do not exclude each other. One then
reports a conflict.
