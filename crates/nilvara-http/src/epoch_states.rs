//! One chain state per epoch, with which a receipt proves the work behind that epoch's signer table, if the table
//! predates block version 4 and so states no thresholds.
//!
//! The store keeps only two snapshots, so the chain state of each epoch's last one is copied, and pruned with its block.

use nilvara_storage::StoreReader;
use nilvara_types::{Parameters, StateProof};

use crate::{context::Context, error::Result};

const KIND: &str = "chain-state-1";
/// Bounds the file look-ups per epoch.
const MAX_CANDIDATE_COUNT: usize = 1_024;

/// Returns the final snapshot heights whose children are in `epoch`, highest first.
fn list_snapshot_heights(context: &Context, epoch: u64) -> impl Iterator<Item = u64> {
    let parameters = &context.backend.genesis().parameters;
    let (first_height, interval) = (epoch.saturating_mul(parameters.epoch_length), parameters.snapshot_interval);
    let last_height = first_height.saturating_add(parameters.epoch_length - 1).min(context.get_final_height());
    let indexes = first_height.div_ceil(interval)..=last_height / interval;
    indexes.rev().take(MAX_CANDIDATE_COUNT).map(move |index| index * interval)
}

fn read_snapshot_state(store: &StoreReader, height: u64) -> Option<Vec<u8>> {
    let metadata = store.get_snapshot(height)?.read_metadata().ok()?;
    (metadata.block.header().version >= nilvara_types::MIN_ENGINE_BLOCK_VERSION).then_some(metadata.chain_state)
}

/// Returns whether the snapshot height `height` is the last one whose children are in their epoch.
pub fn is_last_epoch_state(parameters: &Parameters, height: u64) -> bool {
    height / parameters.epoch_length < height.saturating_add(parameters.snapshot_interval) / parameters.epoch_length
}

pub fn write_epoch_state(store: &StoreReader, height: u64, chain_state: &[u8], epoch_length: u64) {
    let proof = (height / epoch_length).checked_sub(1).and_then(|epoch| store.read_epoch_proof(epoch).ok()?);
    if proof.is_none_or(|proof| proof.next_table.bounds.is_none()) && !store.has_span_value(KIND, &(height..=height)) {
        store.write_span_value(KIND, &(height..=height), &chain_state);
    }
}

/// Copies the last chain state of the closed `epoch` from a snapshot, which may be a peer's or an earlier release's.
pub fn save_epoch_state(context: &Context, epoch: u64) {
    let store = context.backend.store();
    let mut heights =
        list_snapshot_heights(context, epoch).take_while(|&height| !store.has_span_value(KIND, &(height..=height)));
    if let Some((height, state)) = heights.find_map(|height| Some((height, read_snapshot_state(store, height)?))) {
        write_epoch_state(store, height, &state, context.backend.genesis().parameters.epoch_length);
    }
}

pub fn find_state_proof(context: &Context, epoch: u64) -> Result<Option<StateProof>> {
    let store = context.backend.store();
    let read_state =
        |height| read_snapshot_state(store, height).or_else(|| store.read_span_value(KIND, &(height..=height)));
    let found = list_snapshot_heights(context, epoch).find_map(|height| Some((height, read_state(height)?)));
    let Some((height, chain_state)) = found else { return Ok(None) };
    let is_boundary = context.backend.genesis().parameters.is_epoch_boundary(height);
    let finality = context.read_final(height, StoreReader::read_finality_proof)?;
    Ok(Some(StateProof {
        header: finality.headers[0].clone(),
        chain_state,
        finality: (!is_boundary).then_some(finality),
    }))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::test_node::{EPOCH_LENGTH, TestNode};

    #[tokio::test]
    async fn the_state_of_an_epoch_outlasts_its_snapshot() {
        let node = TestNode::start();
        let context = node.create_context();
        let store = context.backend.store();
        for epoch in 1..=4 {
            (0..EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
            node.write_snapshot(vec![epoch as u8]);
            let height = (epoch - 1) * EPOCH_LENGTH;
            let wait_for_copy = async {
                while height > 0 && !store.has_span_value(KIND, &(height..=height)) {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), wait_for_copy).await.unwrap();
        }
        assert!(store.get_snapshot(EPOCH_LENGTH).is_none());
        for epoch in [0, 1, 2, 3, 4, 5, u64::MAX] {
            let state = find_state_proof(&context, epoch).unwrap().map(|proof| proof.chain_state);
            assert_eq!(state, (1..=4).contains(&epoch).then(|| vec![epoch as u8]));
        }
    }
}
