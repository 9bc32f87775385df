//! Recomputes the signer table of a version 2 boundary that is not stored. Its header holds only the table's hash.

use anyhow::{Context as _, Result, ensure};
use nilvara_consensus::ChainSnapshot;
use nilvara_storage::StoreReader;
use nilvara_types::{ExecutedBlock, Genesis, SignerTable};

use crate::legacy_weights::LegacyWeights;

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
    let mut weights = LegacyWeights::new(genesis, snapshot.as_ref())?;
    for height in stored_heights {
        let block = store.read_block(height)?.into_option();
        weights.add_block(&*block.with_context(|| format!("the store lacks the block at height {height}"))?)?;
    }
    branch.iter().try_for_each(|executed| weights.add_block(&executed.block))?;
    let table = weights.into_table();
    ensure!(
        boundary.next_table_hash == Some(table.compute_hash()),
        "the recomputed signer table does not match the boundary at height {}",
        boundary.height
    );
    Ok(Some(table))
}

#[cfg(test)]
mod tests {
    use nilvara_config::read_genesis;
    use nilvara_storage::{Store, StoreOptions};

    use super::*;
    use crate::tests::extract_archive;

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
