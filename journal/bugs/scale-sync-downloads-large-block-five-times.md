# Sync fetched a large block from up to five peers at once

- **Found by** an independent, model-run test of scale.
- **Symptom.** A node on 25 Mbit/s received 38 to 46 MB for 21.6 MB of blocks, in 13 to 15 s.
- **Cause.** Pieces of an item above 2 MiB earned no time, so it was overdue after a second, and each hedge started a whole download.
- **Fix.** A hedge fetches one piece, and takes over only if it would finish in half of the time. See [the downloader's rule](../sync-rate.md).
- **Cost.** One piece, and its peer's encoding of the run, for about every second and a half that an item takes.
- **Tests.** `a_large_block_is_downloaded_once`. The real node received 9.2 MB in 3.7 s, because the blocks are now compressed too.
