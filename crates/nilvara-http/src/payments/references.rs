//! Finds an account's settled and pending transfers by recipient, asset and reference.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use nilvara_api::{
    ErrorCode, MAX_REFERENCE_MATCHES, Position, Reason, ReferenceList, ReferenceLookupRequest, ReferenceMatch,
    list_legs, strip_placeholders,
};
use nilvara_index::{IndexView, LaneEntry, ReferenceKey, has_reference_key};
use nilvara_ledger::{OutcomeState, PendingTransaction};
use nilvara_types::{MAX_REFERENCE_BYTES, PublicKey};

use super::{
    completeness::{AccountIndex, create_unknown_error},
    convert_index_error,
};
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
};

/// Leaves space for the characters that normalization removes.
const MAX_QUERY_REFERENCE_BYTES: usize = 8 * MAX_REFERENCE_BYTES;

/// The pending transfers with one key, each with the `checked_height` of its batch.
type PendingMatches = HashMap<ReferenceKey, Vec<(ReferenceMatch, u64)>>;

pub async fn find_references(
    context: &Arc<Context>,
    account: PublicKey,
    request: ReferenceLookupRequest,
) -> Result<ReferenceList> {
    let ReferenceLookupRequest { queries, from_height } = request;
    let read_mempool = move |context: &Context| {
        let mut keys = Vec::with_capacity(queries.len());
        for (index, query) in queries.iter().enumerate() {
            let create_error = |cause: String| HttpError::from_malformed(format!("queries[{index}]: {cause}"));
            if query.reference.len() > MAX_QUERY_REFERENCE_BYTES {
                return Err(create_error(format!("reference has over {MAX_QUERY_REFERENCE_BYTES} bytes")));
            }
            let asset = context.backend.genesis().parse_asset(&query.asset);
            let asset = asset.map_err(|error| create_error(error.to_string()))?;
            let create_key = |reference: &str| ReferenceKey::new(&account, &query.recipient, &asset, reference);
            keys.push((
                create_key(&query.reference),
                strip_placeholders(&query.reference).map(|text| create_key(&text)),
            ));
        }
        let recipients = queries.iter().map(|query| query.recipient).collect();
        let pending = collect_pending(&context.backend.ledger().list_pending_of_sender(&account), &recipients);
        Ok((keys, pending, read_ledger_counts(context, &account)))
    };
    let (keys, pending, (ledger, plain_count)) = context.run_blocking(Pool::Scans, read_mempool).await?;
    let index = AccountIndex::open(context, account, ledger, from_height).await;
    let read_matches = move |context: &Context| {
        let convert_error = |error| convert_index_error(context, error);
        let (Some(view), None) = (&index.view, index.unknown_reason) else {
            return Err(create_unknown_error(context, index.unknown_reason.unwrap_or(Reason::Syncing)));
        };
        let has_plain_transactions = index.has_plain_transactions(view, plain_count).map_err(convert_error)?;
        if !(has_plain_transactions && index.has_all_outcomes(view).map_err(convert_error)?) {
            return Err(create_unknown_error(context, index.incomplete_reason));
        }
        let (mut results, mut remaining_count) = (Vec::with_capacity(keys.len()), MAX_REFERENCE_MATCHES);
        let mut lossy_results = Vec::with_capacity(keys.len());
        for (key, stripped_key) in keys {
            let mut read_settled = |key| {
                let [exact, lossy] =
                    list_settled(view, key, from_height.unwrap_or(0), remaining_count + 1).map_err(convert_error)?;
                remaining_count =
                    remaining_count.checked_sub(exact.len() + lossy.len()).ok_or_else(create_limit_error)?;
                Ok::<_, HttpError>((exact, lossy))
            };
            let (settled, lossy) = read_settled(key)?;
            lossy_results.push(stripped_key.map(read_settled).transpose()?.map_or(lossy, |found| found.1));
            let settled_count = settled.len();
            let matches = append_pending(view, &account, settled, pending.get(&key)).map_err(convert_error)?;
            remaining_count =
                remaining_count.checked_sub(matches.len() - settled_count).ok_or_else(create_limit_error)?;
            results.push(matches);
        }
        let lanes = view.list_retired_lanes(&account).map_err(convert_error)?.into_iter();
        let is_cancelled = |entry: &LaneEntry| entry.cancellation_height >= Some(from_height.unwrap_or(0));
        let cancelled_lanes = lanes.filter(|(_, entry)| is_cancelled(entry)).map(|(lane, _)| lane).collect();
        context.check_not_withdrawn(index.checked_height)?;
        let withheld_reason = context.get_withheld_reason();
        Ok(ReferenceList {
            checked_height: index.checked_height,
            withheld_reason,
            results,
            lossy_results,
            cancelled_lanes,
        })
    };
    context.run_blocking(Pool::Scans, read_matches).await
}

/// Returns the account's outcome state and its number of plain transactions, at one height.
fn read_ledger_counts(context: &Context, account: &PublicKey) -> (OutcomeState, u64) {
    loop {
        let ledger = context.backend.ledger();
        let (state, outcomes) = (ledger.get_account(account), ledger.get_outcome_state(account));
        if state.final_height == outcomes.final_height {
            return (outcomes, state.next_sequences.iter().map(|lane| lane.1).sum());
        }
    }
}

fn collect_pending(transactions: &[PendingTransaction], recipients: &HashSet<PublicKey>) -> PendingMatches {
    let mut matches = PendingMatches::default();
    for PendingTransaction { transaction, .. } in transactions {
        let checked_height = transaction.as_batch().map_or(0, |batch| batch.checked_height);
        let transfers = list_legs(transaction).filter(|leg| has_reference_key(transaction, leg));
        for leg in transfers.filter(|leg| recipients.contains(&leg.recipient)) {
            let key = ReferenceKey::new(&leg.sender, &leg.recipient, leg.asset, leg.reference);
            let (payment_id, transaction_id) = (leg.payment_id, *transaction.id());
            let found = ReferenceMatch { payment_id, transaction_id, amount: leg.amount, position: None };
            matches.entry(key).or_default().push((found, checked_height));
        }
    }
    matches
}

/// Returns the exact matches and the lossy ones.
fn list_settled(
    view: &IndexView,
    key: ReferenceKey,
    first_height: u64,
    max_count: usize,
) -> nilvara_index::Result<[Vec<ReferenceMatch>; 2]> {
    let mut matches = [Vec::new(), Vec::new()];
    for (location, entry) in view.list_transfers(key, first_height, max_count)? {
        let (block, transaction_id) = view.read_transaction(location)?;
        let position =
            Some(Position { height: block.height, index: location.transaction_index, block_hash: block.hash });
        matches[usize::from(entry.is_lossy)].push(ReferenceMatch {
            payment_id: entry.payment_id,
            transaction_id,
            amount: entry.amount,
            position,
        });
    }
    Ok(matches)
}

/// Omits the transfers that have settled since the mempool was read, and the payments that a block would skip.
fn append_pending(
    view: &IndexView,
    account: &PublicKey,
    mut matches: Vec<ReferenceMatch>,
    pending: Option<&Vec<(ReferenceMatch, u64)>>,
) -> nilvara_index::Result<Vec<ReferenceMatch>> {
    let Some(pending) = pending else { return Ok(matches) };
    let settled_ids = HashSet::from_iter(matches.iter().map(|found| found.transaction_id));
    for (found, checked_height) in pending.iter().filter(|entry| !settled_ids.contains(&entry.0.transaction_id)) {
        let outcome = found.payment_id.map(|id| view.find_outcome(account, &id)).transpose()?.flatten();
        if outcome.is_none_or(|entry| entry.location.height <= *checked_height) {
            matches.push(found.clone());
        }
    }
    Ok(matches)
}

fn create_limit_error() -> HttpError {
    let message = format!("the queries match over {MAX_REFERENCE_MATCHES} transfers; send fewer, or pass from_height");
    HttpError::new(ErrorCode::RequestTooLarge, message)
}
