# Finished pages waited for their timestamp outside every memory limit

- **Found by** an independent, model-run test of the limits, on real nodes. One client kept the point reads busy, and 2,800 pages of instructions took the node beyond 4 GiB.
- **Cause.** A handler built its page in the pool for scans, and then waited for the pool for point reads. A response counts only once its handler has returned.
- **Fix.** Pages of instructions, holders and events read the timestamp before or with the page, so a finished page waits for no pool.
- **Rejected.** Charging the page during the wait, which would refuse requests that the node can answer.
- **Cost.** None: most pages need one job fewer.
- **Test.** `a_finished_page_waits_for_no_point_read`, which fails without the fix.
