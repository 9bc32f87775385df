//! Finds an account's settled and pending transfers by recipient, asset and reference.

use std::{sync::Arc, time::Instant};

use foldhash::{HashMap, HashSet};
use nilvara_api::{
    ErrorCode, MAX_REFERENCE_MATCHES, Reason, ReferenceList, ReferenceLookupRequest, ReferenceMatch, ReferenceQuery,
    UnstableTransfer, list_legs, strip_non_ascii, strip_placeholders,
};
use nilvara_index::{AccountCounts, AccountReader, TransferEntry, TransferKey, TransferSearch, has_reference_key};
use nilvara_ledger::PendingTransaction;
use nilvara_types::{MAX_REFERENCE_BYTES, PublicKey, Transaction};
use parking_lot::Mutex;

use super::{
    STEP_DURATION,
    completeness::{AccountIndex, create_unknown_error},
    convert_index_error, create_position,
    truncations::find_truncated_transfers,
};
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
};

/// Leaves space for the characters that normalization removes.
const MAX_QUERY_REFERENCE_BYTES: usize = 8 * MAX_REFERENCE_BYTES;

struct PendingTransfer {
    found: ReferenceMatch,
    /// Of its batch.
    checked_height: u64,
    /// As in [`TransferEntry`].
    is_lossy: bool,
}

type PendingMatches = HashMap<TransferKey, Vec<PendingTransfer>>;

/// The distinct keys of a request, and for each query the indexes of its own.
#[derive(Default)]
struct QueryKeys {
    keys: Vec<TransferKey>,
    /// The inverse of `keys`. Emptied once the mempool is searched.
    indexes: HashMap<TransferKey, usize>,
    recipients: HashSet<PublicKey>,
    /// The key of the reference, and that of the reference without its placeholders.
    reference_indexes: Vec<[usize; 2]>,
    /// Each distinct key of an amount, and a query with it.
    amount_indexes: Vec<(usize, ReferenceQuery)>,
}

impl QueryKeys {
    fn add_query(&mut self, context: &Context, query: &ReferenceQuery) -> Result<()> {
        let index = self.reference_indexes.len();
        let create_error = |cause: String| HttpError::from_malformed(format!("queries[{index}]: {cause}"));
        if query.reference.len() > MAX_QUERY_REFERENCE_BYTES {
            return Err(create_error(format!("reference has over {MAX_QUERY_REFERENCE_BYTES} bytes")));
        }
        let asset = context.backend.genesis().parse_asset(&query.asset);
        let (recipient, asset) = (query.recipient, asset.map_err(|error| create_error(error.to_string()))?);
        self.recipients.insert(recipient);
        let mut add_key = |key: TransferKey| {
            let next_index = self.keys.len();
            let index = *self.indexes.entry(key.clone()).or_insert(next_index);
            self.keys.extend((index == next_index).then_some(key));
            (index, index == next_index)
        };
        let mut add_reference = |reference: &str| add_key(TransferKey::from_reference(recipient, &asset, reference)).0;
        let exact_index = add_reference(&query.reference);
        let lossy_index = strip_placeholders(&query.reference).map_or(exact_index, |text| add_reference(&text));
        self.reference_indexes.push([exact_index, lossy_index]);
        if let Some((index, true)) =
            query.amount.map(|amount| add_key(TransferKey::Amount { recipient, asset, amount }))
        {
            self.amount_indexes.push((index, query.clone()));
        }
        Ok(())
    }
}

/// Normalizes the queries, and then the account's pending transfers.
#[derive(Default)]
struct MempoolSearch {
    account: PublicKey,
    queries: Vec<ReferenceQuery>,
    keys: QueryKeys,
    /// The unread transactions, and the account's counts after they were listed.
    snapshot: Option<(std::vec::IntoIter<PendingTransaction>, AccountCounts)>,
    pending: PendingMatches,
}

/// Returns whether `search` is finished.
fn advance_mempool_search(context: &Context, search: &mut MempoolSearch) -> Result<bool> {
    let MempoolSearch { account, queries, keys, snapshot, pending } = search;
    if let Some(query) = queries.get(keys.reference_indexes.len()) {
        return keys.add_query(context, query).map(|()| false);
    }
    let ledger = context.backend.ledger();
    let read_snapshot = || (ledger.list_pending_of_sender(account).into_iter(), AccountCounts::read(ledger, account));
    let next = snapshot.get_or_insert_with(read_snapshot).0.next();
    Ok(next.map(|next| add_pending(pending, &next.transaction, keys)).is_none())
}

pub async fn find_references(
    context: &Arc<Context>,
    account: PublicKey,
    request: ReferenceLookupRequest,
) -> Result<ReferenceList> {
    let ReferenceLookupRequest { queries, from_height } = request;
    let search = MempoolSearch { account, queries, ..MempoolSearch::default() };
    let MempoolSearch { mut queries, keys, snapshot, pending, .. } =
        context.run_steps(search, advance_mempool_search).await?;
    let AccountCounts { outcomes, plain_count } = snapshot.expect("the search is finished").1;
    let inputs = Arc::new((QueryKeys { indexes: HashMap::default(), ..keys }, pending));
    let _input_permit = context.reserve_response(estimate_input_memory(&inputs.0.keys, &inputs.1))?;
    let mut index = AccountIndex::open(context, account, outcomes, from_height).await;
    index.complete_account(context, |index| !index.has_plain_transactions(plain_count)).await;
    let (Some(view), None) = (&index.view, index.unknown_reason) else {
        return Err(create_unknown_error(context, index.unknown_reason.unwrap_or(Reason::Syncing)));
    };
    if !(index.has_plain_transactions(plain_count) && index.has_all_batches()) {
        return Err(create_unknown_error(context, index.incomplete_reason));
    }
    let (view, checked_height, first_height) = (view.clone(), index.checked_height, from_height.unwrap_or(0));
    let last_legacy_height = index.ledger.last_legacy_height.unwrap_or(checked_height);
    let mut truncated_transfers = Vec::new();
    if plain_count > 0 && first_height.max(1) <= last_legacy_height {
        queries.retain(|query| query.amount.is_some());
        truncated_transfers =
            find_truncated_transfers(context, view.clone(), queries, first_height, last_legacy_height).await?;
    }
    let _permits = context.acquire_search_permits().await;
    let progress = Arc::new(Mutex::new(None::<TransferSearch>));
    let shared_progress = progress.clone();
    // Yields `None` while the search continues, and `Some(None)` if there are too many matches.
    let advance_search = move |reader: &mut AccountReader| {
        let ((query_keys, pending), mut progress) = (&*inputs, shared_progress.lock());
        if progress.is_none() {
            *progress = TransferSearch::start(reader, &query_keys.keys, first_height, MAX_REFERENCE_MATCHES)?;
        }
        let Some(search) = &mut *progress else { return Ok(Some(None)) };
        search.read_transactions(reader, &query_keys.keys, Instant::now() + STEP_DURATION)?;
        if search.entry_count > MAX_REFERENCE_MATCHES {
            return Ok(Some(None));
        }
        search.is_finished().then(|| build_list(reader, query_keys, &search.entries, pending, first_height)).transpose()
    };
    let run_step = move |context: &Context| {
        let mut reader = view.create_reader(Some(context.backend.store()), checked_height);
        advance_search(&mut reader).map_err(|error| convert_index_error(context, account, error))
    };
    loop {
        let progress_bytes = progress.lock().as_ref().map_or(0, TransferSearch::estimate_memory_bytes);
        let _permit = context.reserve_response(progress_bytes + size_of_val(&truncated_transfers[..]))?;
        if let Some(list) = context.run_blocking(Pool::Scans, run_step.clone()).await? {
            let mut list = list.ok_or_else(create_limit_error)?;
            list.unstable_transfers.append(&mut truncated_transfers);
            context.check_not_withdrawn(checked_height)?;
            return Ok(ReferenceList {
                checked_height,
                withheld_reason: context.get_answer_reason(checked_height),
                ..list
            });
        }
    }
}

/// `entries` has the settled transfers of each key. Returns `None` if there are too many matches.
fn build_list(
    reader: &mut AccountReader,
    QueryKeys { keys, reference_indexes, amount_indexes, .. }: &QueryKeys,
    entries: &[Vec<TransferEntry>],
    pending: &PendingMatches,
    first_height: u64,
) -> nilvara_index::Result<Option<ReferenceList>> {
    let pending = remove_decided(reader, keys, entries, pending)?;
    let mut list = ReferenceList { cancelled_lanes: reader.list_cancelled_lanes(first_height)?, ..Default::default() };
    let mut match_count = 0;
    for &[exact_index, lossy_index] in reference_indexes {
        let list_matches = |index: usize, is_lossy: bool| {
            let entries = entries[index].iter().filter(|entry| entry.is_lossy == is_lossy);
            let convert_entry =
                |&TransferEntry { location, block, transaction_id, payment_id, secondary_id, amount, .. }| {
                    let (position, timestamp_ms) =
                        (Some(create_position(location, block)), block.map(|block| block.timestamp_ms));
                    ReferenceMatch { payment_id, secondary_id, transaction_id, amount, position, timestamp_ms }
                };
            let pending = pending[index].iter().filter(|transfer| transfer.is_lossy == is_lossy);
            Vec::from_iter(entries.map(convert_entry).chain(pending.map(|transfer| transfer.found.clone())))
        };
        let (matches, lossy_matches) = (list_matches(exact_index, false), list_matches(lossy_index, true));
        match_count += matches.len() + lossy_matches.len();
        if match_count > MAX_REFERENCE_MATCHES {
            return Ok(None);
        }
        list.results.push(matches);
        list.lossy_results.push(lossy_matches);
    }
    for (index, query) in amount_indexes {
        list.unstable_transfers.extend(entries[*index].iter().map(|entry| UnstableTransfer {
            transaction_id: entry.transaction_id,
            recipient: query.recipient,
            asset: query.asset.clone(),
            amount: entry.amount,
            reference: entry.reference.clone(),
            is_truncated: false,
        }));
    }
    Ok(Some(list))
}

/// Normalization can make a key many times as long as its query, whose body is already charged.
fn estimate_input_memory(keys: &[TransferKey], pending: &PendingMatches) -> usize {
    let estimate_key = |key: &TransferKey| {
        size_of::<TransferKey>() + if let TransferKey::Reference { reference, .. } = key { reference.len() } else { 0 }
    };
    let pending_bytes =
        pending.iter().map(|(key, transfers)| estimate_key(key) + transfers.capacity() * size_of::<PendingTransfer>());
    keys.iter().map(estimate_key).chain(pending_bytes).sum()
}

/// Adds the transfers of `transaction` that have one of `keys`.
fn add_pending(matches: &mut PendingMatches, transaction: &Transaction, keys: &QueryKeys) {
    let batch = transaction.as_batch();
    let transfers = list_legs(transaction).filter(|leg| has_reference_key(transaction, leg));
    for leg in transfers.filter(|leg| keys.recipients.contains(&leg.recipient)) {
        let create_key = |reference: &str| TransferKey::from_reference(leg.recipient, leg.asset, reference);
        let exact_key = create_key(leg.reference);
        let lossy_key = strip_non_ascii(leg.reference).map(|text| create_key(&text)).filter(|key| *key != exact_key);
        let (payment_id, transaction_id) = (leg.payment_id, *transaction.id());
        let secondary_id = batch.and_then(|batch| batch.payments[leg.operation_index].secondary_id);
        let (amount, checked_height) = (leg.amount, batch.map_or(0, |batch| batch.checked_height));
        let leg_keys = [(exact_key, false)].into_iter().chain(lossy_key.map(|key| (key, true)));
        for (key, is_lossy) in leg_keys.filter(|entry| keys.indexes.contains_key(&entry.0)) {
            let found =
                ReferenceMatch { payment_id, secondary_id, transaction_id, amount, position: None, timestamp_ms: None };
            matches.entry(key).or_default().push(PendingTransfer { found, checked_height, is_lossy });
        }
    }
}

/// Returns the pending matches of each of `keys`, without the transfers that have settled since the mempool was read, and
/// without the payments that a block would skip.
fn remove_decided<'a>(
    reader: &mut AccountReader,
    keys: &[TransferKey],
    settled: &[Vec<TransferEntry>],
    pending: &'a PendingMatches,
) -> nilvara_index::Result<Vec<Vec<&'a PendingTransfer>>> {
    let list_pending = |key| pending.get(key).into_iter().flatten();
    let ids = Vec::from_iter(keys.iter().flat_map(list_pending).filter_map(|transfer| transfer.found.payment_id));
    let outcomes = HashMap::from_iter(ids.iter().zip(reader.find_outcomes(&ids)?));
    let list_open = |(key, settled): (_, &Vec<TransferEntry>)| {
        let settled_ids = HashSet::from_iter(settled.iter().map(|entry| entry.transaction_id));
        let is_open = |PendingTransfer { found, checked_height, .. }: &&PendingTransfer| {
            let outcome = found.payment_id.and_then(|id| outcomes[&id]);
            !settled_ids.contains(&found.transaction_id)
                && outcome.is_none_or(|entry| entry.location.height <= *checked_height)
        };
        list_pending(key).filter(is_open).collect()
    };
    Ok(keys.iter().zip(settled).map(list_open).collect())
}

fn create_limit_error() -> HttpError {
    let message = format!("the queries match over {MAX_REFERENCE_MATCHES} transfers; send fewer");
    HttpError::new(ErrorCode::RequestTooLarge, message)
}
