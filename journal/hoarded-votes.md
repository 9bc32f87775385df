# Votes hoarded during a pause

Figures are simulated seconds of recovery: `fast`, eight honest nodes, the 25% attacker `hoard`, and a fault of one hour.

## Problem

An attacker mines 460,000 votes in an hour's pause. `V` counted every vote that arrived after the anchor, so a steady release
prevented confirmation until the hoard ran out. The release also raised the measured vote rate, and took all 16 leading
ranks on the tip, so that no honest node proposed.

The earlier figures came from temporary attackers. `hoard` draws a plan per seed, and is part of the campaign. After a 50/50
partition with chosen delays, its first 16 runs took a mean of 66 s and at most 111 s, and 8 exceeded 60 s.

## Options

| Option | Result |
|---|---|
| Drop votes on old blocks | Rejected on paper. Nodes would disagree on support if the root returned there, and blocks carry 4,096 late votes each |
| Cap the votes per block | Rejected on paper: the attacker spreads them over a thousand blocks |
| Filter by timestamp | Rejected on paper: an attacker that knows the time of the heal postdates them |
| Flag votes as stale on arrival | Rejected on paper: a change of root would have to undo the flags, or discard the anchors |
| Take the root from a certificate that the parent includes | Unsound. The attacker can hide both, while honest miners are elsewhere |
| Count only votes under a root that the node had `Δ` before the anchor | Chosen: `shared_root.rs`, with the proof in `docs/protocol.md` |
| Also exclude votes on deferred blocks, and on blocks with a mature child | Not built. It would save about one height |

The shared root must be above the final block, because a node ignores rival certificates at final heights. Without a stall,
finality has usually passed it, and `V` is unchanged.

Three more changes went in with it:

- The measured rate is capped by the votes that can be honest. A first version divided them by the time since the anchor,
  although they exclude what the parent's chain includes. A review showed the required margin falling from 3,429 to 2,169
  votes, at three times the target rate with an old anchor. The period now starts at the parent's arrival.
- The fallback proposal waited about 26 s on eight nodes (computed). It now follows the expected rank of the own vote.
- A branch response has four timed batches, so a paused side's 192 blocks take one round trip instead of three.

Together they gave a mean of 42 s and at most 66 s in 28 runs. They were not measured apart, but without the shared root alone,
`finality_resumes_although_votes_from_a_pause_keep_arriving` exceeds its 40 s.

Confirmation also skips blocks whose parent has no anchor. That was over half of the CPU time of a simulated partition.

## After an outage of all honest nodes

Restarted nodes have not paused, so neither the height limit nor the fallback proposal applied. Mean / longest of 14 runs:

| Rule | Ordinary delays | Chosen delays | Slow runs of `stall_schedules.py`, of 300 |
|---|---|---|---|
| None | 47 / 153 | 80 / 281 | |
| An old final block starts a recovery | 39 / 41 | 57 / 77 | 16, at least three over 300 s |
| **`16k` votes on the tip enable the fallback proposal** | 38 / 48 | 55 / 78 | 5 |

The guess was that the private branch caused the delay. It was the leading ranks. The second rule also gave restarted nodes a
limit 190 heights below a signer that had kept running. The last row has a stronger attacker, which keeps hoarding after the
restart.

The restart rule takes 25 s of these times. Shortening it when no signing quorum exists was not built, because a node on an old
disk would then resume sooner too.

A minority that installed a snapshot after the heal also waited those 25 s, because the snapshot replaces the engine. A process
that has signed now keeps signing. With ordinary delays, the longest recovery from a 25/75 partition fell from 63 s (10 runs)
to 29 s (12 runs), although the block version and the transfer rate changed between the two.
