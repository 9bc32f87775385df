# A rise of the delay slowed a sync until the next restart

- **Found by** the fault suite, and again by an independent, model-run test of unreproduced leads.
- **Symptom.** After a delay of 400 ms was added, a node needed over 120 s instead of 23 s.
- **Cause.** The size of a piece followed the time above a peer's shortest round trip, which never aged.
- **Fix.** The windows of [the downloader's rule](../sync-rate.md) take a delay that persists at their smallest size for a longer path, and then grow quickly again. An idle link's statuses renew the round trip.
- **Cost.** About ten round trips at a reduced rate after such a change.
- **Tests.** `a_replay_regains_its_rate_after_the_round_trip_has_risen` replaces a test of the removed piece size. The real node caught up in 13 s.
