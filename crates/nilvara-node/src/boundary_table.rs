//! Recomputes the signer table of an epoch boundary that is not stored. Its header holds only the table's hash.

use std::sync::Arc;

use anyhow::{Result, ensure};
use nilvara_consensus::{
    ChainSnapshot,
    chain::{ChainState, check_transition},
};
use nilvara_storage::StoreReader;
use nilvara_types::{Block, ExecutedBlock, Genesis, MIN_ENGINE_BLOCK_VERSION, SignerTable};

use crate::{
    engine_launcher::has_current_rules,
    stored_history::{read_stored_block, read_stored_checkpoint},
    upgrade::LegacyWeights,
};

/// `branch` extends the stored block. Returns `None` unless its last block is a boundary.
pub fn compute_next_table(
    genesis: &Genesis,
    store: &StoreReader,
    branch: &[&ExecutedBlock],
) -> Result<Option<SignerTable>> {
    let last_header = branch.last().map(|executed| executed.block.header());
    let Some(boundary) = last_header.filter(|header| header.next_table_hash.is_some()) else { return Ok(None) };
    let first_height = branch[0].block.height();
    let snapshot = store.get_latest_snapshot().filter(|snapshot| snapshot.height() < first_height);
    let metadata = snapshot.map(|snapshot| snapshot.read_metadata()).transpose()?;
    let snapshot = metadata.map(|metadata| ChainSnapshot { block: metadata.block, chain_state: metadata.chain_state });
    let stored_heights = snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height()) + 1..first_height;
    let stored_blocks = stored_heights.map(|height| read_stored_block(genesis, store, height));
    let mut blocks = stored_blocks.chain(branch.iter().map(|executed| Ok(executed.block.clone())));
    let table = if boundary.version < MIN_ENGINE_BLOCK_VERSION {
        let mut weights = LegacyWeights::new(genesis, snapshot.as_ref())?;
        blocks.try_for_each(|block| weights.add_block(&*block?))?;
        weights.into_table()
    } else {
        replay_blocks(genesis, store, snapshot, blocks)?.build_checkpoint(genesis).table
    };
    ensure!(
        boundary.next_table_hash == Some(table.compute_hash()),
        "the recomputed signer table does not match the boundary at height {}",
        boundary.height
    );
    Ok(Some(table))
}

/// Returns the state after `blocks`, which follow `snapshot` or the genesis block, and may cross the upgrade.
fn replay_blocks(
    genesis: &Genesis,
    store: &StoreReader,
    mut snapshot: Option<ChainSnapshot>,
    blocks: impl Iterator<Item = Result<Arc<Block>>>,
) -> Result<ChainState> {
    let mut blocks = blocks.peekable();
    if !has_current_rules(genesis, snapshot.as_ref()) {
        let mut base = snapshot.map_or_else(|| genesis.build_block().into(), |snapshot| snapshot.block);
        while let Some(block) =
            blocks.next_if(|next| next.as_ref().is_ok_and(|next| next.header().version < MIN_ENGINE_BLOCK_VERSION))
        {
            base = block?;
        }
        let checkpoint = read_stored_checkpoint(genesis, store, base.height() / genesis.parameters.epoch_length)?;
        snapshot = Some(ChainSnapshot::from_upgrade_base(base, &checkpoint));
    }
    let state = match &snapshot {
        Some(snapshot) => ChainState::from_snapshot(genesis, snapshot)?,
        None => ChainState::from_genesis(genesis),
    };
    blocks.try_fold(state, |state, block| Ok(check_transition(genesis, &state, &*block?)?))
}

#[cfg(test)]
mod tests {
    use nilvara_config::read_genesis;
    use nilvara_storage::{Store, StoreOptions};

    use super::*;
    use crate::upgrade::tests::extract_archive;

    #[test]
    fn every_signer_table_that_release_9b2e6f3_stored_is_recomputed() {
        let directory = extract_archive("9b2e6f3-weights");
        let devnet_directory = directory.path().join("devnet");
        let genesis = read_genesis(&devnet_directory.join("genesis.json")).unwrap();
        let (data_directory, key) = (devnet_directory.join("nodes/0/data"), genesis.founders[0].key);
        let (store, recovered) = Store::open(&data_directory, &genesis, &key, StoreOptions::default()).unwrap();
        let (reader, epoch_length) = (store.create_reader(), genesis.parameters.epoch_length);
        let mut table = genesis.build_signer_table();
        for epoch in 0..recovered.stored_height / epoch_length {
            let (boundary, _) = reader.read_executed_block((epoch + 1) * epoch_length).unwrap().into_option().unwrap();
            table = compute_next_table(&genesis, &reader, &[&boundary]).unwrap().unwrap();
            assert_eq!(table, reader.read_epoch_proof(epoch).unwrap().unwrap().next_table);
        }
        assert_ne!(table, genesis.build_signer_table());
    }
}
