# The simulator: real engines on computed delays

The simulator has to run 800,000 attacked blocks, and also 800 nodes. At 512 votes per second, both are bounded by how
often a vote is handled.

## One delivery per message and node

Simulating each link delivers about ten copies of every vote. The network crate's `propagation` example does that. Here a
broadcast goes from its origin to each node once, with the delay of the fastest path in the same kind of graph. That also
gives the attacker what the proof gives it: one choice of delay per message and recipient.

Relays cannot all be ignored, or an attacker could feed one node in private for good. A message that was sent to single
nodes is broadcast when the first node on each side of a partition relays it.

## Calibration

The only free constant for votes is the wait per hop. Median time until a vote has reached 99% of the nodes, in ms:

| Nodes | `propagation` example | 20 ms per hop | **25 ms** | 30 ms |
|---|---|---|---|---|
| 16 | 155 | 165 | 175 | 185 |
| 50 | 190 | 190 | 205 | 220 |
| 200 | 245 | 225 | 245 | 265 |
| 800 | 250 | 260 | 280 | 300 |

In the example, transactions took 1.35 to 1.7 times as long as votes, and payloads 440 to 530 ms at every size. The model
uses 1.5, and 170 ms on top for a payload.

The first run of 800 real processes had a p50 of 10.0 s and a p99 near 10.5 s, against about 9.1 s and 10.1 s here. Those
machines were close to CPU saturation, with votes at 0.6 s, which the model does not cover.

## Speed

The aim was 600 blocks per second at 8 nodes. It is 250 without an attacker and 27 under 2 s delays. There a height
lasts 5.3 s and has three rival blocks, so each node handles 2,700 votes once from gossip and three times in blocks. Over
80% of the time is inside `Consensus`, at about 100 ns per vote and step, and no function has over 13%.

| Tried, `withhold` with chosen delays, one run each on a loaded machine | CPU seconds for 200 blocks |
|---|---|
| 8 nodes | 9.8 |
| Transparent huge pages | 10.8 |
| A tick of 100 ms instead of 25 ms | 9.0 |
| That tick and 5 nodes | 5.3 |

Sharing one validation of a block among all nodes would save at most 15% by the profile, and would put a simulator hook
into the node. So campaigns use few nodes and many seeds in parallel. That has a cost: the worst bug found needs over ten
nodes (`bound-review.md`).

## Size

At 800 nodes an engine needs about 190 kB per retained block, and the per-miner weights in it grow with the node count.
So 5,000 engines need about 90 GB. `--relays` instead puts 50 engines into a larger graph. It matches the full runs within
0.2 s up to 2,000 nodes (`docs/simulator.md`).

## What counts as a reverted confirmation

The first checker counted every confirmed block that a node later left. It reported failures that the bound does not
claim to prevent: blocks confirmed during a partition, blocks replaced by a tie-break certificate, and blocks whose votes
were lost when all nodes restarted. The last two now have their own counters, so they stay visible.

### Audit of the classes

A campaign then reported 0 outweighed, 237 overruled and 10,345 uncovered blocks. Reading the checker against the theorem
found six ways in which a covered loss could have been counted in another class, or in none.

| Gap | Now |
|---|---|
| Votes and a certificate arrived in one tick: overruled | Outweighed, if the votes suffice from the old root |
| One node had a certificate and another had outweighing votes: the lower node index decided | The votes decide |
| The root was read only when the tip changed, so a root that an epoch change had reset still overruled | Read after every poll |
| One node's crash, or lost attestations, uncovered every older fork | Neither uncovers any |
| Nothing counted for a fixed 10 s after a fault, and forks from those 10 s never did | A fork from after the heal counts at once |
| A block counted once, so an uncovered loss hid a later one | Once per class |

Older forks now count too once the nodes have caught up, which the theorem does not promise. Defining "caught up" took
three attempts (25% attackers, both partition scenarios, 300 blocks per run):

| A node has caught up when | Runs with "outweighed" blocks | Cause |
|---|---|---|
| It has validated every best-chain block that is `Δ` old | 19 of 20 | Each side holds out the other's branch for `3Δ` as overdue, since it omits that side's transfers |
| Also, no heavier branch is held out | 7 of 40 | The same hold-out on a level branch, or on a block without a sibling |
| Also, every timed hold-out of those blocks has ended | 0 of 40 | |

That takes 7 to 17 s, so the fixed 10 s was both too long and too short. Only the second row was traced. One of its runs
shows why the theorem cannot cover such forks: 7 s after the heal, every node had both branches, but one side counted
15,280 votes for a block and the other 12,382.

Confirmations during a fault were not recorded at all. They are now, so the uncovered count is higher than before.

## After the change to one block

The sections above describe `9b2e6f3`. Votes now confirm nothing by themselves, so the three classes are gone. A confirmation is a
final block with an established `vote_risk`, which is exactly what the bound speaks of.

**The simulator's own sync was wrong.** It copied blocks as soon as a peer had stored more, which restarted the wait of rule F4 again
and again: stalls of up to 601 s. Both network models now run the node's `Synchronizer`.

**That made a test vacuous.** The attacker's driver answered sync requests from its honest disk, so the cut-off victim saw the fork
and halted, and "no secret block became final" proved nothing. The halt count gave it away. An attacker now answers no such
request, and the test asserts that nobody halts.

**Links.** `--network links` runs the node's `Protocol` on modelled connections. Running the QUIC library too would have tested its
congestion control, at the price of encrypting every packet; the model assumes an ideal one. It needs about 0.5 s of CPU time per simulated
second at 16 nodes, so campaigns keep the message model. Before the network had backpressure, it showed the collapse that the message
model cannot: with `--nodes 16 --fault '10s bandwidth 5Mbit'` no block became final for 47 s, until the cap was lifted. At 25 Mbit/s a burst
raised p99 to 18 s.

**Speed.** A run with nine nodes makes about 30 final blocks per CPU second on a busy machine. The profile is flat: copies and comparisons
of votes and keys take 11% each, mostly inside the engine.

## Results before re-election

Submit to final on `fast` at 4,000 transfers/s, without an attacker: `nilvara simulate --nodes N --blocks 200 --seeds 2
--rate 0 --fault '10s load 4000' --parameter initial_vote_work=8`, at b7add70. Above 50 nodes, the others are `--relays`.

| Nodes | 16 | 50 | 200 | 800 | 2,000 | 5,000 | 10,000 |
|---|---|---|---|---|---|---|---|
| p50 (s) | 3.1 | 3.2 | 3.5 | 3.6 | 3.8 | 3.9 | 4.0 |
| p99 (s) | 3.6 | 3.8 | 4.0 | 4.3 | 4.5 | 4.7 | 4.8 |

The longest stall after a fault, at d4955aa, with `--nodes 12 --relays 788 --seeds 4 --parameter initial_vote_work=8`:

| Fault | Seconds |
|---|---|
| A 50/50 partition of one minute; of one hour | 5.6; 5.4 |
| `delay 5s` for one minute | 7.8 |
| All nodes restart | 6.2 |
| The same, with a third of the disks empty, at 41fb604 | 9.8 |
| A tenfold miner that crashes after three minutes | 8.5 |

One run each of `--network links --nodes 16 --duration 110s`, at 5580e36, with the fault from 10 to 70 s and 12,000 transfers/s from 30 to 35 s:

| Fault | p50 / p99 (s) | Longest stall (s) |
|---|---|---|
| `loss 10%` | 3.1 / 4.8 | 5.8, at the start |
| `bandwidth 25Mbit` | 3.0 / 5.2 | 5.8, at the start |
| `bandwidth 5Mbit`, which is less than the load | 18 / 57 | 5.8, at the start |

`scripts/stall_schedules.py` runs random schedules of partitions, delays, clock steps, crashes and lost disks, half of them with an attacker. It
prints the command of each run with a conflict, a halt, or a stall of over 15 s after the last fault (60 s under attack).
Of seeds 730,000 to 730,499 at c4b2ff4, six needed [over 15 s](liveness-check.md) without an attacker. None was unsafe.
