//! The state after the last block below a gap, from which the balances of the blocks before it derive.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_ledger::{Ledger, PastState};
use nilvara_storage::{AccountSet, StoreReader};
use nilvara_types::{Hash, PublicKey};
use parking_lot::Mutex;

use super::samples::Sample;
use crate::{
    balances::name_balances,
    context::{Context, Pool},
    error::Result,
};

const LABEL_PREFIX: &str = "closing-";
/// Release 9d47542 stored the values of all cells by row, in files of 2^18 each, and then their count.
const LEGACY_KIND_PREFIX: &str = "closing-state-1-";
const LEGACY_CHUNK_CELL_COUNT: usize = 1 << 18;

fn format_label(height: u64, hash: Hash) -> String {
    format!("{LABEL_PREFIX}{height:012}-{hash}")
}

fn read_block_hash(store: &StoreReader, height: u64) -> Option<Hash> {
    Some(store.read_header(height).ok()?.into_option()?.compute_hash())
}

/// By the height and the hash of their block.
#[derive(Default)]
pub struct ClosingStates(Mutex<BTreeMap<(u64, Hash), PastState>>);

impl ClosingStates {
    /// Keeps `state` if `label` is that of a closing state, and returns whether it is.
    pub fn insert_state(&self, label: &str, state: PastState) -> bool {
        let parse_label = || {
            let (height, hash) = label.strip_prefix(LABEL_PREFIX)?.split_once('-')?;
            Some((height.parse().ok()?, hash.parse().ok()?))
        };
        let Some(block) = parse_label() else { return false };
        state.checkpoint.set_retained(true);
        self.0.lock().insert(block, state).inspect(|replaced| replaced.checkpoint.set_retained(false));
        true
    }

    /// Preserves the final state of `ledger`. Its writer calls this before it installs a snapshot.
    pub fn capture_state(&self, ledger: &mut Ledger) {
        if ledger.final_height() > 0 {
            let label = format_label(ledger.final_height(), ledger.final_hash());
            self.insert_state(&label, ledger.capture_state(&label));
        }
    }

    /// Replaces the files of release 9d47542. `capture_values` turns their values into a state with a label.
    pub fn convert_legacy_states(
        &self,
        store: &StoreReader,
        capture_values: impl Fn(&[u64], &str) -> Option<PastState>,
    ) {
        for height in store.list_held_ranges().iter().map(|range| *range.end()) {
            let convert_state = || {
                let cell_count: usize =
                    store.read_span_value(&format!("{LEGACY_KIND_PREFIX}count"), &(height..=height))?;
                let read_chunk = |index| {
                    store.read_span_value::<Vec<u64>>(&format!("{LEGACY_KIND_PREFIX}{index}"), &(height..=height))
                };
                let chunks =
                    (0..cell_count.div_ceil(LEGACY_CHUNK_CELL_COUNT)).map(read_chunk).collect::<Option<Vec<_>>>()?;
                let label = format_label(height, read_block_hash(store, height)?);
                let state = capture_values(&chunks.concat(), &label)?;
                state.checkpoint.wait_for_result().ok()?;
                self.insert_state(&label, state);
                store.remove_span_values(LEGACY_KIND_PREFIX, |other| other == height).ok()
            };
            convert_state();
        }
    }

    /// Deletes the states whose gap has been filled, or whose blocks have been pruned.
    pub fn remove_unneeded_states(&self, store: &StoreReader) {
        // A snapshot that is installed during this call can end the last range at `stored_height` or above.
        let stored_height = store.get_stored_height();
        let ranges = store.list_account_ranges(&AccountSet::default());
        let is_needed =
            |height| height >= stored_height || ranges.iter().any(|range| !range.is_empty() && *range.end() == height);
        let mut states = self.0.lock();
        states
            .extract_if(.., |block, _| !is_needed(block.0))
            .for_each(|(_, state)| state.checkpoint.set_retained(false));
    }
}

/// Returns the balances of `account` at the end of the held range around `height`, if that state is stored.
pub async fn find_closing_sample(context: &Arc<Context>, account: PublicKey, height: u64) -> Result<Option<Sample>> {
    let find_sample = move |context: &Context| {
        let find_range = |height| context.find_account_range(&AccountSet::from_iter([account]), height);
        let range = find_range(height + 1).or_else(|_| find_range(height)).ok()?;
        let block = (*range.end(), read_block_hash(context.backend.store(), *range.end())?);
        let state = context.backend.closing_states().0.lock().get(&block)?.clone();
        let balances = name_balances(context, &state.read_account(&account).ok()?);
        Some(Sample {
            account,
            height: block.0,
            balances: balances.into_iter().filter(|balance| balance.1 > 0).collect(),
        })
    };
    context.run_blocking(Pool::Scans, move |context| Ok(find_sample(context))).await
}

#[cfg(test)]
mod tests {
    use crate::test_node::{EPOCH_LENGTH, TestNode};

    #[tokio::test]
    async fn only_the_state_below_a_gap_is_kept() {
        let (source, node) = (TestNode::start(), TestNode::start());
        let backend = node.create_context().backend.clone();
        let blocks = Vec::from_iter((0..EPOCH_LENGTH).map(|_| source.finalize_mempool()));
        node.finalize_block(&blocks[0]);
        node.capture_closing_state();
        node.finalize_block(&blocks[1]);
        node.install_snapshot(&source);
        let list_heights = || Vec::from_iter(backend.closing_states().0.lock().keys().map(|block| block.0));
        assert_eq!(list_heights(), [1, 2]);
        backend.closing_states().remove_unneeded_states(backend.store());
        assert_eq!(list_heights(), [2]);
    }
}
