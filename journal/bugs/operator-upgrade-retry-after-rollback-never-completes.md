# After an aborted upgrade from `9b2e6f3`, the second never completed

Found by an independent, model-run test of the operator's tools.

**Symptom.** Two of four nodes had started the new release, and gone back to their backups. Later all four upgraded and stayed `syncing`.

**Cause.** The empty file `node.key.upgraded-*` excluded every other directory of the key, however new.

**Fix.** The file holds the highest block on which the key may have signed a ballot, and the maximum once the signers have agreed. A
directory that has stored a higher block is not excluded. The file is written before a ballot leaves, beside the key and into
`key-state`. A node ignores a quorum of proposals below its stored block, so the first attempt's ballots cannot be replayed
into the second.

Comparing the file's time with the last block's was rejected: with a clock that is a few seconds slow, the backup taken at the upgrade
would count again.

**Tests.** `a_directory_that_has_advanced_since_an_aborted_upgrade_is_an_original` and
`the_proposals_of_an_aborted_upgrade_are_not_accepted_below_a_committed_block`.

An attempt with `c5a38ba` has [its own fix](operator-retry-after-c5a38ba-attempt-stalls.md).

**Cost.** Not measured.

## Why no fix is possible for a third on copies and an absent signer (K48)

`9b2e6f3` writes nothing outside the data directory, so a copy of the last state and a copy of an earlier one differ in nothing that a node can check.
Three copies and a signer that never returns look the same as three old backups and a signer that is cut off and has newer
final blocks. The second case must not agree, so the first cannot. Accepting reports of 60% of the weight from originals, as rule R2 does,
would help only between 60% and two thirds. The way out is a successor. That an attacker with exact timing can prolong the agreement
is true of every deterministic one.
