# The disk use of an idle network

**Problem.** An idle network of 800 signers should add at most 3 GB a day, which is 35 KB/s. Real idle nodes added 4.03 GB with 4
signers and 4.73 GB with 32, over 90 s each. All measurements here are from a shared 32-core AMD EPYC VM, at a load average of up to 650.

## Where the bytes went

Computed for 800 signers, 512 votes/s and 1.25 heights/s:

| Part | Bytes per height | GB a day |
|---|---|---|
| Votes, 80 bytes each | 32,800 | 3.5 |
| The carried prepare certificate, 66 bytes per signer | 52,900 | 5.7 |
| The commit certificate | 52,900 | 5.7 |
| Headers, signing states, heights files and checksums | About 1,900 | 0.2 |
| Total | 140,500 | 15.2 |

Each of the first three misses the target alone.

## Votes

The first plan was to delete them and keep reward totals. That was wrong: a node that was away needs every vote to compute the weights, the
vote work and the leader seed, and `/v1/blocks` lists them. But 64 of a vote's 80 bytes are a parent and a miner, which repeat.

| Option | GB a day at 800 miners | Result |
|---|---|---|
| Delete them, and keep totals per span | 0.01 (computed) | Not built. A lagging node could only install a snapshot, and no header commits to the totals |
| A table of miners per segment, 13 bytes per vote | 0.6 (computed) | Not built. The smallest lossless option, but records are no longer self-contained, and the archive needs the same. It is the next step if the target falls |
| A table of miners per block | 1.7 (computed) | Not built. A codec of its own for 0.2 GB |
| LZ4 over each block's body | 1.9 (the measured total, less the computed rest) | Chosen. One library call, in the one function that encodes records for the log and the archive |

With 800 miners, 320 of a block's 410 votes have a new miner, so LZ4 saves only 45%. With 4 it saves nearly 80%.

The layout of a record is also in the heights files of format 1, and has no spare field. Compression is used only if it is shorter, so the
record's length tells whether it was.

## Signatures

They are random, so they must be deleted. A commit certificate on a descendant proves the block. The body hash covered the prepare
signatures directly, so a block without them could not be verified. In block version 3 it covers their hash.

| Option | Result |
|---|---|
| Never store them | Rejected. The restart rule needs the certificate of a tentative block on disk |
| Keep only a quorum of them, or half-aggregate them | At best a third of 11.4 GB remains (computed) |
| Separate files that are deleted after a window | Not built. A second fsync before every signature, and recovery must reconcile two logs |
| Punch holes into old segments | Not built. About 4 KiB stays per hole, which is 0.9 GB a day (computed). Certificates of under 62 signers free nothing, and copies grow back |
| Copy old heights into the archive, and prune the log | Not built. Over 600,000 files a year, and the index would have to move too |
| Rewrite a segment and its heights file | Not built. Two renames, and the next segment's heights also point into it |
| Rewrite a segment with a table of its records' new offsets | Chosen. One rename, and no other file changes. Any segment can be skipped |

A fixed spacing of 128 heights between commit certificates would have grown a proof of 4 signers from 0.5 to 25 KB. The spacing is therefore the
certificate's size over 256 bytes. The largest proof at 800 signers grew from 53,081 to 92,825 bytes.

## Gain of each change

GB a day. The figures of 4 and 32 are from real processes, and those of 800 from `idle_benchmark`.

| Signers | Before | LZ4 alone | Compaction alone | Both |
|---|---|---|---|---|
| 4 | 4.03 | 1.14 | 3.8 (computed) | 0.96 |
| 32 | 4.73 | 2.2 (from the segments' sizes before compaction) | 3.8 (computed) | 1.32 |
| 800 | 15.2 (computed) | 13.6 | 3.7 (computed) | 2.04 |

## Cost

`idle_benchmark --height-count 3000`, alternating `--certificate-heights` 0 and 999999. It writes far faster than real time, so many more commits overlap a
compaction than in a node.

| Commit a block and a signing state, ms | With compaction | Without |
|---|---|---|
| p50 | 1.5, 0.9, 1.4 | 3.1, 1.0, 1.2 |
| p99 | 11.7, 9.4, 9.8 | 11.5, 9.7, 9.1 |
| Maximum | 56, 25, 28 | 40, 21, 24 |

Reading an old proof at 800 signers takes 1.0 ms instead of 0.05, for its headers. Reading an old block takes 0.19 ms instead of 0.28.

## What went wrong

- A segment was first rewritten only if it shrank by a quarter. Four idle nodes save 22%, and would never have compacted. The cost to avoid is copying
  transactions, so the rule now compares the saving with their size.
- A segment holds tentative blocks above its last height. Compacted as soon as that height was old, they kept their signatures for good. Compaction now waits 16 heights longer.
- A block now has two encodings with one hash. The relay remembered delivered blocks by hash and leader's signature, so a pruned copy would have hidden the complete
  block. It does not remember pruned ones, and the engine refuses them from peers.
- Sync fetches an item in pieces, and penalized a peer whose item changed between two. A changed length now only fails that attempt.
- The first engine test passed although the empty certificates of replayed blocks entered the certificate pool. It now inspects the pool.

## Checks

The store's tests rebuild the files of each step of a compaction, and reopen them. Each of these changes made a test fail: dropping an epoch's or a segment's last
certificate, pruning a tentative block, dropping the final block instead of its rival, and stopping the writer after a failed compaction.

Two checks ran once, on real processes:

- A node without weight, with segments of 32 KiB, was killed 203 times, each time up to 5 ms after a compaction's temporary file had appeared. 173 kills left a temporary segment. It
  then had the hashes, votes and 3,400 transactions of its peer at all 592 heights, and had repaired nothing.
- Four nodes of `9b2e6f3` were upgraded and compacted. Their 40 old blocks kept every byte, and the old binary verified all 60 receipts.

A real power cut during a compaction was not tested.
