//! Finds the transfers that release `9d47542` has paid from a file that ended inside their reference. Indexes have no key for that
//! mark, and a pruning node cannot add one, so this looks up each prefix of a reference in the blocks before version 4.

use std::{sync::Arc, time::Instant};

use foldhash::HashSet;
use nilvara_api::{ReferenceQuery, UnstableTransfer, list_truncations};
use nilvara_index::{AccountReader, AccountView, TransferKey, TransferSearch};
use nilvara_types::Genesis;
use parking_lot::Mutex;

use super::{STEP_DURATION, convert_index_error};
use crate::{
    context::{Context, Pool},
    error::Result,
};

/// Each has up to 140 prefixes.
const QUERIES_PER_SEARCH: usize = 64;

struct TruncationSearch {
    /// Those that are still to be started.
    queries: Vec<ReferenceQuery>,
    first_height: u64,
    current: Option<(Vec<TransferKey>, TransferSearch)>,
    transfers: Vec<UnstableTransfer>,
}

impl TruncationSearch {
    /// Returns whether the search is finished. An error loses no progress.
    fn run_step(&mut self, reader: &mut AccountReader, genesis: &Genesis) -> nilvara_index::Result<bool> {
        let deadline = Instant::now() + STEP_DURATION;
        while Instant::now() < deadline {
            let Some((keys, search)) = self.current.as_mut().filter(|(_, search)| !search.is_finished()) else {
                if self.queries.is_empty() {
                    return Ok(true);
                }
                let start = self.queries.len().saturating_sub(QUERIES_PER_SEARCH);
                let keys = list_keys(&self.queries[start..], genesis);
                self.current =
                    TransferSearch::start(reader, &keys, self.first_height, usize::MAX)?.map(|search| (keys, search));
                self.queries.truncate(start);
                continue;
            };
            search.read_transactions(reader, keys, deadline)?;
            for (key, entries) in keys.iter().zip(&mut search.entries) {
                let (TransferKey::Reference { recipient, asset, .. } | TransferKey::Amount { recipient, asset, .. }) =
                    key;
                for entry in entries.drain(..).filter(|entry| entry.marking_fee == Some(genesis.operation_fee)) {
                    let transfer = UnstableTransfer {
                        transaction_id: entry.transaction_id,
                        recipient: *recipient,
                        asset: genesis.get_currency(asset).into_owned().code,
                        amount: entry.amount,
                        reference: entry.reference,
                        is_truncated: true,
                    };
                    if !self.transfers.contains(&transfer) {
                        self.transfers.push(transfer);
                    }
                }
            }
        }
        Ok(false)
    }
}

fn list_keys(queries: &[ReferenceQuery], genesis: &Genesis) -> Vec<TransferKey> {
    let mut keys = HashSet::default();
    for ReferenceQuery { recipient, asset, reference, .. } in queries {
        let Ok(asset) = genesis.parse_asset(asset) else { continue };
        keys.extend(list_truncations(reference).map(|prefix| TransferKey::from_reference(*recipient, &asset, prefix)));
    }
    keys.into_iter().collect()
}

/// Returns the marked transfers from `first_height` to `last_legacy_height` whose reference one of `queries` continues.
pub async fn find_truncated_transfers(
    context: &Arc<Context>,
    view: AccountView,
    queries: Vec<ReferenceQuery>,
    first_height: u64,
    last_legacy_height: u64,
) -> Result<Vec<UnstableTransfer>> {
    let search = Arc::new(Mutex::new(TruncationSearch { queries, first_height, current: None, transfers: Vec::new() }));
    let run_step = move |context: &Context| {
        let (mut reader, mut search) =
            (view.create_reader(Some(context.backend.store()), last_legacy_height), search.lock());
        let result = search.run_step(&mut reader, context.backend.genesis());
        Ok(result
            .map_err(|error| convert_index_error(context, view.account(), error))?
            .then(|| search.transfers.clone()))
    };
    loop {
        if let Some(transfers) = context.run_blocking(Pool::Scans, run_step.clone()).await? {
            return Ok(transfers);
        }
    }
}
