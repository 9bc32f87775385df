# A rollback below the file system is undetected

Known from the model check, and shown on real processes by an independent, model-run test of the history. **Partly fixed.**

**Symptom.** Three of four nodes started from volume snapshots while the fourth was unreachable, and finalized a double spend.

**Cause.** Everything that the disk check reads was rolled back together.

**What is fixed.** The marker is beside the key, or in `key_state_directory`. If that is on another volume than the data directory, a
rollback of either one alone is detected.

## Why no fix is possible

Compare two runs. In one, three nodes lose power at time `t`, and start again later while the fourth is
down. In the other they go on after `t`, finalize a payment with the fourth, and are then rolled back to images of time `t` while the
fourth is unreachable. Their disks, their clocks and the messages that they receive are equal in both, so they act alike. The first run must
resume, because a network has to survive a restart with a quarter of the weight absent. So the second does too.

| Option | Why it fails |
|---|---|
| The boot id | It also changes in the first run |
| Distrust a disk after a long outage | The first run can last as long, and a network would never resume after a long power loss |
| Wait for the reports of all signers | One absent signer would block every restart |
| Distrust a disk after an unclean stop | An image of a stopped node is clean, and a power loss of 40% of the weight would end the network |
| Ask observers or clients for their last block | They can be on the fourth node's side of the partition. Those that are reachable as peers already supply their blocks |
| Evolve the key after each signature, and erase the old one | The image holds the old key |
| A TPM counter or the hypervisor's generation id | They are state outside the image, so they would work where they exist. A virtual TPM can be part of the image, and neither could be tested here |

A quorum that forgets signatures is faulty weight above the third that any agreement tolerates. The nodes halt once they meet the fourth.

### Restores from before the upgrade (K4, K5)

The same argument applies if every signer restores its data and its key's directory from before the upgrade (K4), or if over two
thirds return to images or old machines from before it (K5). They are then in the state of a network that has not upgraded yet, which must
be able to. One case of K5 is fixed: a key on a read-only mount had no `node.key.upgraded-*`, which now also goes into `key_state_directory`
(`a_marker_without_a_height_covers_all_and_an_unwritable_one_has_a_fallback`).

### A successor from under a third (K9)

Every block that was reported final has a commit quorum of over two thirds. With under a third of honest reporters, a quorum can consist of
lost and faulty signers alone, and then no survivor has seen the block. No procedure can restore data that nobody holds, so `create`
refuses unless the operators accept that loss. It cannot tell which reporters are faulty.
