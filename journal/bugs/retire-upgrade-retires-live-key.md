# An upgrade in place retired a key that ran on a trial successor with the same name

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** Under `c5a38ba`, two of four signers rehearsed a successor on a staging network with the production name and keys. After both
networks were upgraded, their production keys counted as retired, and finality stopped.

**Cause.** A regression: [the fix for a forgotten retirement](retire-c5a38ba-retirement-still-forgotten.md) extends
[the inexact inference](retire-same-name-successor-retires-live-key.md) to trusted disks and replaced keys. Nothing could refute it.

**Fix.** The `successor` file holds a time at which the successor existed. A network that has committed a later block has not been replaced
by it, so the inference ends. A node on an older backup syncs as an observer, and restarts itself at such a block.

The successor's genesis timestamp was rejected as that time: after `--allow-lost-finality` from backups, the originals hold later blocks.

**Tests.** `a_successor_retires_no_key_from_a_network_that_has_committed_a_block_since_its_founding`, which also covers damaged
`successor` and `.predecessor` files. They refused the start, and now count as an unknown lineage.

**Cost.** A key that did retire under `c5a38ba` signs again if the old network finalizes without it, or on a disk on which it has already done so. Both
histories then exist anyway.

## Why no fix is possible

The rest is a network that has been stalled since before the trial successor's founding. In one run the successor descends from a certified
block of this network that the node lacks, perhaps through another successor. In the other it descends from a staging network. `c5a38ba` puts only the
name and that block's hash into the genesis, and nothing beside the key, so the node cannot tell them apart, and must not sign in the first.
`a_successor_of_another_network_with_the_same_name_retires_no_key` is expected to fail.
