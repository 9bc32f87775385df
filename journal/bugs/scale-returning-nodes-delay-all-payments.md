# Nodes that caught up delayed everyone's payments

- **Found by** an independent, model-run test of scale.
- **Symptom.** When three of twelve nodes returned, p99 rose from 2.6 s to between 6.2 and 8.5 s.
- **Cause.** A replay kept half a second of pieces in its peers' uplinks, and payments yield from a queue of 100 ms.
- **Fix.** Replays and snapshots aim at a queue below 70 ms on each peer's uplink, and blocks are compressed. See [the downloader's rule](../sync-rate.md).
- **Cost.** A node catches up only with the capacity that live traffic leaves. Nodes of `1e56fed8` that catch up still fill the links.
- **Tests.** `a_replay_fills_the_link_but_not_its_queue`.
