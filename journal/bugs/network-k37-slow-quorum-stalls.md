# Slow nodes that the quorum needs stall finality (reduced, still open)

First simulated, and then shown by an independent, model-run test of real nodes: three of 12 honest nodes at 2 Mbit/s, a 25% `withhold` attacker and
1,000 transfers/s. The stall lasted until the run ended (118 to 165 s). The links are far below the documented 25 Mbit/s.

**Causes**, from a count of one simulated slow node's bytes by kind of frame:

| Cause | Change |
|---|---|
| A node that only lacked a payload got the whole block again with every repair, which filled its link | A repair announces the block |
| Late keys and chunks were requested again, about ten times the missing bytes | On a full link, timeouts grow with the age of the fetch |
| Each slow height made the next payload larger | Leaders limit payloads in proportion to the wait (rule L3) |
| Nothing throttled the origins | They treat late or full limited payloads as congestion, and then refuse clients as `overloaded` |
| Votes and copies of blocks nearly fill such a link, and a block after a stall has thousands of late votes | Not fixed |
| The first large payload can precede the limit | Not fixed |

The limit needs a real wait, so claims to lag cannot start it alone. An origin's rate also recovers sooner now: its growth doubles after 5 s without
congestion instead of 7 s. That may [cost a few percent](network-k50-slow-recovery-after-overload.md) in a steady overload.

**Results**, as the longest time without a new final block at any node:

| Case | Stall |
|---|---|
| Real, the case above, on a busy machine with a build of opt-level 1. One run, before the faster recovery | 90 s, after which finality resumed |
| The same with three earlier variants of the change | 59, 57 and 54 s, two of them until the run ended |
| Simulated, the same case, four seeds of 150 s | 39 to 62 s |
| Simulated, two of six nodes at 1 Mbit/s | 11, 13, 21 and 60 s. For the slowest node 16 to 98 s, against 116 to 137 s before |

Simulated bursts of 12,000/s at 25 and 100 Mbit/s, and sudden delays of 1 and 1.8 s, never started the limit, with or without `withhold`.

## Failed attempts

- Throttling the origins alone changed nothing, because repairs filled the link. Neither did [earlier limits](../backoff.md) on payloads.
- Empty payloads until a commit, and a throttle until every slow node had caught up, left simulated stalls of up to 88 s.
- Pushing a block to three peers and announcing it to the others: 11 to 127 s. A requested block is several times as large as a compact one.
- Without the condition that most signers are prompt, a sudden delay of 1.8 s started the limit, and cost 40% of the transfers.
- A threshold that counts on no attacker's signature would let 25% of the weight throttle all payloads by claiming to lag.

**Tests.** `finality_continues_although_the_quorum_needs_nodes_whose_links_cannot_carry_the_load` was the expected failure, and
`repeated_repairs_deliver_a_block_each_time_and_transfer_it_once` is new. Other seeds still fail:
`finality_continues_although_a_large_payload_precedes_the_limit_for_a_slow_quorum`.

**Cost.** The repair of a lost block takes one more round trip.

## Second attempt: starved nodes

New view timeouts brought the simulated case under 25 s, so that test is no longer an expected failure. **Real nodes still stall.**

A count of one simulated node's bytes showed where its 125 kB/s went: 30 to votes, 20 to 107 to copies of compact blocks, up to 81 to whole blocks, up to 70 to gossip and announcements, and often under 20 to the payload that it waited
for. It also fetched all payloads at once, so that the lowest took 20 s. Two of six nodes at 1 Mbit/s; each row includes the previous one, except the fourth:

| Version | Seeds | Stalls of 25 s or more | Longest | Final transfers |
|---|---|---|---|---|
| Before | 12 | 2 | 46 s | 15,900 to 20,800 |
| A starved node pauses its gossip, and gets blocks as announcements | 20 | 1 | 27 s | 18,300 to 25,200 |
| It requests a compact block before a whole one | 20 | 2 | 29 s | 17,100 to 25,200 |
| The new view timeouts alone | 20 | 0 | 15 s | 14,200 to 20,000 |
| Both, and the lowest payload first | 20 | 0 | 13 s | 18,700 to 23,100 |

With the last version, the original case of 13 nodes stalled for 18 to 28 s in five simulated seeds of 100 s. It also failed one seed of the test of a partition's backlog at 25 Mbit/s. That passed once a node counted as starved only while most of its peers keep up.

On real nodes, at a load average above 100, the original script stalled for 123 s, and for 114 s once a slow link was remembered for a minute. Both stalls lasted until the end, while the tip kept rising slowly. The likely cause,
which I did not trace: after about 17 s without a block, each block carries thousands of late votes in full, takes seconds on such a link, and delays the heartbeats behind it, so the next height is as slow. The simulator's ideal congestion control
hides that. A limit on late votes while signers lag is untried.

At `e33eeee`, three runs of 13 real nodes stalled for at most 31, 48 and 53 s at a load average near 45, and one of `dbad859` for 55 s. Two runs of a commit between them, at a load average over 100, stalled for 114 and 123 s.

## Third attempt: a backlog of consensus frames

A count of one real slow node's bytes, at load averages of 60 to 220, traced two causes:

1. Its consensus streams were 20 to 60 s behind. Their frames bypass the send window, and the pings in that queue made it look like a long path, which enlarges the window. The node never counted as starved, so it kept getting 50 kB/s of signatures and echoes, and 50 to 120 kB/s of pushed blocks, on a link of 250 kB/s.
2. After a long height, a block has 200 to 670 kB of late votes, which are too old for references. A few such rivals fill the link for the next long height.

| Build | Longest stall per run (s) |
|---|---|
| Unchanged | 116, 141, and 56 in a shorter run |
| A link is slow if pings take 0.5 s longer than packets | 20 |
| The same from three round trips of packets plus 0.5 s, which allows for loss on a long path | 68, 70, 98 |
| Such a link also gets only a quarter of the relayed votes, and no relayed transaction | 74, 154 |

The detection removed the first cause, and left the second. Nothing was kept, because the gain is within the spread of the runs, and a false detection costs every block a round trip. A limit on late votes would remove the second cause, but it drops honest work at a time that the attacker chooses, so it needs an analysis of the signers' weights first.

The expected failure is `finality_continues_although_a_withholding_attacker_makes_the_quorum_need_slow_nodes`: 58 s with two of seven simulated nodes at 1 Mbit/s.
