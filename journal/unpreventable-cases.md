# Cases that no node can prevent

Each argument gives two executions in which a node has the same state and inputs. In A it must go on, and in B that breaks a promise. A rule can then only give up A, and the last line names that price.
A model wrote these arguments. An independent, model-run check disputed five: those on 26.6%, wrong clocks, the floor, a power loss and a retired node's balances. They are corrected below, and three are choices, not impossibilities.

## Two histories

**Over 26.6% hide final blocks from restored nodes.** A: restored signers and absent ones have 40%, all are honest, and the network stopped at `h`. B: the restored and the absent signers finalized `h + 5` with faulty ones, which now report `h`.
A certificate has over 2/3 and the reporters 60%, so B needs over 26.6% in both. Requiring two thirds would close it, so this is a choice. A node without its `key-state` already needs them. The further price is a recovery whenever a third of the data directories is lost, which the fault suite's `empty-disks-third` forbids. [Details](rollbacks.md#what-no-node-can-prevent).
With one faulty key below a third, the price is that [the largest of three signers can never be restored](bugs/consensus-restored-nodes-fork-with-28-percent.md). It now can be only beside its own `key-state`. Both attackers exceed `attacker_share`.
After that check, two thirds were required of every untrusted disk, without the allowance for its own third. That closed all three simulated forks, and failed five tests of the engine and one of the simulator in which restored nodes must resume. It was removed.

**A false `--confirm-lost-signers`.** A: the other signers are destroyed. B: they are cut off, for longer than any timeout, and confirm too, or have final blocks that no reporter and no client of one has.
The reporters receive nothing from them in either. Requiring over half would exclude two recoveries only without an attacker, and never the lost blocks. The price of refusing is that a network which loses 35% ends for good.

**A lower reference rate while miners are cut off.** A: they have left. B: they are cut off, and the attacker mines on both sides. [The node sees the same votes](bugs/k43-lasting-fall-needs-operator.md), so it cannot check its operator's statement.
The proposal still needs two thirds of the weight. The price of refusing is that no network survives the departure of its miners.

**One key on two machines.** A: the only copy runs, beside a partition. B: a second copy with the same disk and `key-state` runs on the other side. No message crosses, and whatever a node can read to identify its machine, an image copies.
The price of refusing is that no node signs during any partition. Once the two see each other, one stops.

**Originals that are started after an upgrade on copies.** A: the originals of `9b2e6f3` start the new release for the first time. B: copies with copied keys have upgraded elsewhere and are unreachable. The copies have written nothing that the originals can read.
It is the [old machine](rollbacks.md#what-no-node-can-prevent) again. The price of refusing is that no such network can upgrade.

**A rolled-back quorum and a client without a usable proof.** A client without a stored block sends what it would send in A, so the [same pair](rollbacks.md#what-no-node-can-prevent) applies.
A proof of a later epoch differs: the node lacks the table, so it cannot tell that proof from one with a stranger's keys. Stopping on it would let anyone stop any node. That client still refuses the node, so it sees one history.
This second part is a cost, not an impossibility: the client could keep and send every epoch's proof.

**A checkpoint from before a recovery.** A: no recovery follows. B: one later discards the receipt's block. The checkpoint and the receipt are the same files, and verification reads nothing else.
The price of refusing is that no receipt above a checkpoint verifies without a node.

## Risk figures

**A third of the hash rate in two keys.** A: two honest miners have 17% each. B: one attacker owns both, and behaves until it forks. A figure that showed B would be 1 on every network.

**A node without weight waits for no vote bound.** A: the history is public. B: it was mined slowly in secret with stolen keys, and is replayed at full speed. Only a value of the node's own in the chain tells them apart, so it must mine, [at a measured cost](bugs/k75-large-and-small-signers-skip-vote-bound.md).
It now does so for any client that passes `max_risk`.

**A node with over a tenth waits for less.** Its own votes cannot count, since they would follow a secret history too. With a share `s`, the rest of the smallest quorum mines `2/3 - s` of the reference rate, and the full bound needs 41%.
So above 26% it could never finalize with that quorum. Between a tenth and that, it is a choice of latency, and `max_risk` overrides it.

## Time

**A payment is final long after its deadline.** A: it was prepared in time, and committed at a node that is now cut off, which has reported it final. B: it was prepared in time, and nobody has committed it. The other signers see the same, so they must keep the block.
The price of voiding it is a reversed final payment. The 22 s before that are the delay of the clock proof, by which an honest block that took `Δ` per step must not be refused.

**Wrong clocks.** This covers only half of the weight. The check showed that a minority sufficed, which is [partly fixed](bugs/rivals-wrong-clock-keeps-corrected-reading.md). A: the network was down for a day. B: half of the weight has clocks that are a day ahead. A block carries only signed readings, and a node that replays it later has no other evidence of when it was made.
Bounding each step would leave the time behind after every outage, so that expired payments settle. A faulty leader's 8 s are the slack between an honest proof, which is up to a heartbeat and two delays old, and the votes' timestamps.

**A day that `c5a38ba` closed under wrong clocks.** That release closed one period [at two heights](recovery-check.md#what-the-manual-called-assumptions), depending on when it was asked, and stored neither. No function of the blocks equals both.

## Stalls

| Case | A, in which it could go on | B, with the same inputs |
|---|---|---|
| A tenfold miner has left | It has left | It is cut off, and the remaining votes are the attacker's. [Details](bugs/k43-lasting-fall-needs-operator.md) |
| A restored node beside an honest key with over 26.6% | That key reports the truth | It hides final blocks. This attacker exceeds `attacker_share`, so it is a choice: a recovery costs less than a reversal |
| A restored node after a quarter of the hash rate has left | All reporters are honest | A 25% attacker has mined a third of the table, and hides final blocks. A rate that is approved after the restore needs the same reporters, so only a recovery helps |
| A quorum that mines under 30% beside the node | The quorum is honest | Its keys are stolen, and the attacker mines as much. The level `certificate` gives that protection up |
| A quarter of the work is below the floor | The honest signers have half of the work, the attacker is silent and does not mine, and the small miners are unreachable | [A partition of two equal halves](outage-weight.md#no-rule-prevents-the-stop). If the small miners' votes do arrive, the inputs differ, and this is no impossibility. Letting small keys sign [by lot](bugs/k47-small-miners-stop-finality.md) is untried |

## Withheld answers

**Outcomes after a power loss.** A: the node lost power. B: it saw a conflict while its disk was blocked, withdrew its outcomes, and then lost power. The disk is the same, and no peer answers.
Serving in A serves a payment in B that the node knew to have a final rival. B needs a conflict, which the assumptions exclude, so this is a choice. The outcomes are intact and the answer is an error, and the halt exists for just the cases outside the assumptions, so the node waits. A boot id would separate a new container from a reboot, but not A from B. [Details](rollbacks.md#the-run-token).

**A node that has retired on a copy.** A: the copy is complete. B: it is an old backup. `c5a38ba` recorded no last block elsewhere, so serving A's balances serves B's old ones.

**A retired node above its final block.** A: the fetched blocks are the network's last. B: old keys have certified them beside a rival. No signer is left to report or to mine, so rule F can never hold. That justifies refusing the fetched blocks' balances. Those of its final block could be served as past ones, which was not built.
