//! The state after the last block below a gap, from which the balances of the blocks before it derive.
//!
//! The ledger never removes or moves a cell. So the files hold only values, and the present state supplies their keys.

use std::sync::Arc;

use nilvara_ledger::LedgerReader;
use nilvara_storage::StoreReader;
use nilvara_types::{Amount, PublicKey};

use super::samples::Sample;
use crate::{
    context::{Context, Pool},
    error::Result,
};

const KIND_PREFIX: &str = "closing-state-1-";
/// 2 MiB.
const CHUNK_CELL_COUNT: usize = 1 << 18;

/// The kind of the value that holds the number of cells. It is written last.
fn get_count_kind() -> String {
    format!("{KIND_PREFIX}count")
}

fn get_chunk_kind(cell_index: usize) -> String {
    format!("{KIND_PREFIX}{}", cell_index / CHUNK_CELL_COUNT)
}

/// Stores the final state of `ledger`. Its writer calls this before it installs a snapshot.
pub fn write_closing_state(ledger: &LedgerReader, store: &StoreReader) {
    let (height, cell_count) = ledger.get_final_height_and_cell_count();
    if height == 0 {
        return;
    }
    for first_index in (0..cell_count).step_by(CHUNK_CELL_COUNT) {
        let values = ledger.list_cell_values(first_index..cell_count.min(first_index + CHUNK_CELL_COUNT));
        store.write_span_value(&get_chunk_kind(first_index), &(height..=height), &values);
    }
    store.write_span_value(&get_count_kind(), &(height..=height), &cell_count);
}

/// Deletes the states whose gap has been filled.
pub fn remove_unneeded_states(store: &StoreReader) -> Result<()> {
    // A snapshot that is installed during this call can end the last range at `stored_height` or above.
    let stored_height = store.get_stored_height();
    let ranges = store.list_held_ranges();
    let has_successor = |height| ranges.iter().any(|range| range.contains(&(height + 1)));
    Ok(store.remove_span_values(KIND_PREFIX, |height| height < stored_height && has_successor(height))?)
}

/// Returns the balances of `account` at the end of the held range around `height`, if that state is stored.
pub async fn find_closing_sample(context: &Arc<Context>, account: PublicKey, height: u64) -> Result<Option<Sample>> {
    let find_state = move |context: &Context| {
        let range = context.find_held_range(height + 1).or_else(|_| context.find_held_range(height)).ok()?;
        let height = *range.end();
        let cell_count: usize = context.backend.store().read_span_value(&get_count_kind(), &(height..=height))?;
        let mut cells = context.backend.ledger().list_balance_cells(&account);
        cells.retain(|cell| cell.0 < cell_count);
        Some((height, cells))
    };
    let state = context.run_blocking(Pool::Scans, move |context| Ok(find_state(context))).await?;
    let Some((height, cells)) = state else { return Ok(None) };
    let mut balances = Vec::new();
    for chunk_cells in cells.chunk_by(|first, second| first.0 / CHUNK_CELL_COUNT == second.0 / CHUNK_CELL_COUNT) {
        let kind = get_chunk_kind(chunk_cells[0].0);
        let read_values = move |context: &Context| {
            Ok(context.backend.store().read_span_value::<Vec<Amount>>(&kind, &(height..=height)))
        };
        let Some(values) = context.run_blocking(Pool::Scans, read_values).await? else { return Ok(None) };
        balances.extend(chunk_cells.iter().map(|(index, asset)| {
            (context.backend.genesis().get_currency(asset).into_owned().code, values[index % CHUNK_CELL_COUNT])
        }));
    }
    balances.retain(|balance| balance.1 > 0);
    Ok(Some(Sample { account, height, balances }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::{EPOCH_LENGTH, TestNode};

    #[tokio::test]
    async fn only_the_state_below_a_gap_is_kept() {
        let (source, node) = (TestNode::start(), TestNode::start());
        let backend = node.create_context().backend.clone();
        let blocks = Vec::from_iter((0..EPOCH_LENGTH).map(|_| source.finalize_mempool()));
        node.finalize_block(&blocks[0]);
        write_closing_state(backend.ledger(), backend.store());
        node.finalize_block(&blocks[1]);
        node.install_snapshot(&source);
        let has_state = |height| backend.store().has_span_value(&get_chunk_kind(0), &(height..=height));
        assert_eq!([1, 2].map(has_state), [true, true]);
        remove_unneeded_states(backend.store()).unwrap();
        assert_eq!([1, 2].map(has_state), [false, true]);
    }
}
