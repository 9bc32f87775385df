# A joiner never caught up with peers that prune for space

- **Found by** a model-run check of the promises.
- **Symptom.** The peers deleted the blocks above a snapshot during its download. The joiner then fetched the next one, or stayed `syncing` if they had deleted the headers too.
- **Cause.** Peers spare those blocks only while they have space, and the joiner fetched them only after the installation.
- **Fix.** If at least half of the peers lack old blocks, a download of over 3 s fetches the blocks above the snapshot too. They wait in an unnamed file in `log/`, and are stored after the installation, also at start-up.
- **Cost.** Until then they take their uncompressed size on the disk. The peers must still keep a block for as long as the node needs to install the snapshot and start.
- **Tests.** `a_joiner_installs_one_snapshot_although_its_peers_prune_the_next_blocks_during_the_download`. On real nodes with 200,000 accounts, a snapshot every 32 heights and a link of 4 Mbit/s, the joiner finalized after 51 s with one snapshot. Without the file it had not after 130 s. One run each.
