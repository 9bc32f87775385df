//! Determines the status of transactions, and waits for their outcomes.

use std::{sync::Arc, time::Duration};

use nilvara_api::{
    ErrorCode, MAX_STATUS_PAYMENTS, MAX_WAIT, MIN_RISK, PaymentOutcome, Position, Reason, Status, TransactionResult,
    TransactionStatus, WaitQuery,
};
use nilvara_consensus::ConsensusStatus;
use nilvara_ledger::PendingTransaction;
use nilvara_storage::BlockSummary;
use nilvara_types::{Hash, PendingReason, RejectionReason, TransactionId};
use tokio::time::{Instant, sleep_until};

use crate::{
    FinalityState,
    context::{Context, MAX_INLINE_ITEM_COUNT, Pool},
    error::{HttpError, Result},
    limits::CONNECTION,
    mistyped_id::{SLOT_BUDGET, create_mistyped_error, find_similar_id, is_damaged_batch_id},
    worker_pool::STEP_DURATION,
};

/// A larger request is searched for mistyped ids only among its conflicts. Its other mistyped ids are `not_seen`.
const MAX_SEARCHED_UNKNOWN_COUNT: usize = 16;

/// An id whose outcome the store may have.
struct ConsumedId {
    /// In the request.
    index: usize,
    id: TransactionId,
    was_pending: bool,
}

/// What this node knows about one id.
#[derive(Clone)]
pub enum Record {
    Unknown(Reason),
    /// An old block that the node may still fetch can contain the transaction.
    AwaitingHistory,
    Mistyped {
        similar_id: Option<TransactionId>,
    },
    /// Another transaction has consumed the slot, but the id may be mistyped or belong to another network.
    Unverified {
        conflicting_id: TransactionId,
    },
    Pending {
        reason: Reason,
        witness_hash: Hash,
    },
    Outcome(Outcome),
}

#[derive(Clone)]
pub struct Outcome {
    pub block: BlockSummary,
    pub index: u32,
    pub rejection: Option<RejectionReason>,
    pub conflicting_id: Option<TransactionId>,
    pub payments: Vec<PaymentOutcome>,
    /// Of the transaction that consumed the sequence number.
    pub witness_hash: Hash,
    /// Whether the node has held the transaction, or verified it in an earlier request.
    pub is_seen: bool,
}

impl Record {
    pub fn into_status(self, context: &Context, id: TransactionId) -> TransactionStatus {
        match self.hide_unreportable(context) {
            Self::Unknown(reason) => TransactionStatus::without_outcome(id, Status::Unknown, reason),
            Self::AwaitingHistory => TransactionStatus::without_outcome(id, Status::Unknown, Reason::Syncing),
            Self::Mistyped { similar_id } => TransactionStatus {
                error: Some(create_mistyped_error(&id, similar_id)),
                ..TransactionStatus::without_outcome(id, Status::Unknown, Reason::NotSeen)
            },
            Self::Unverified { conflicting_id } => TransactionStatus {
                conflicting_id: Some(conflicting_id),
                ..TransactionStatus::without_outcome(id, Status::Unknown, Reason::NotSeen)
            },
            Self::Pending { reason, .. } => TransactionStatus::without_outcome(id, Status::Pending, reason),
            Self::Outcome(Outcome { block, index, rejection, conflicting_id, payments, .. }) => TransactionStatus {
                id,
                status: Status::from_rejection(rejection),
                reason: rejection.map(Reason::from),
                position: Some(Position { height: block.height, index, block_hash: Some(block.hash) }),
                conflicting_id,
                payments,
                risk: Some(context.compute_risk(block.height, block.risk)),
                meets_max_risk: None,
                error: None,
            },
        }
    }

    /// Returns the outcome if a final block contains the transaction, and otherwise an error that says why none does.
    pub fn require_inclusion(self, context: &Context, id: TransactionId) -> Result<Outcome> {
        Err(match self {
            Self::Outcome(outcome) if outcome.conflicting_id.is_none() => return Ok(outcome),
            Self::Mistyped { similar_id } => HttpError(create_mistyped_error(&id, similar_id)),
            Self::Unknown(reason) | Self::Pending { reason, .. }
                if matches!(reason, Reason::Syncing | Reason::Halted) =>
            {
                context.create_unavailable_error()
            }
            Self::Unknown(Reason::HistoryUnavailable) | Self::AwaitingHistory => {
                context.create_history_error("every block that may contain this transaction")
            }
            _ => {
                let is_open = self.is_open();
                let state = self.into_status(context, id).describe_state();
                let message = format!("no final block contains the transaction, which is {state}");
                if is_open {
                    context.create_not_final_error(message)
                } else {
                    HttpError::new(ErrorCode::NotFound, message)
                }
            }
        })
    }

    /// Replaces an outcome in a block that a halt has withdrawn, or that the node has not reported yet.
    fn hide_unreportable(self, context: &Context) -> Self {
        let Self::Outcome(Outcome { block, is_seen, witness_hash, .. }) = self else { return self };
        match is_seen {
            _ if context.is_withdrawn(block.height) => {
                Self::Pending { reason: context.get_withdrawal_reason(), witness_hash }
            }
            _ if block.height <= context.get_final_height() => self,
            true => Self::Pending { reason: Reason::Syncing, witness_hash },
            false => Self::Unknown(Reason::Syncing),
        }
    }

    /// Replaces the conflict of an id for which the node knows no signed transaction.
    pub fn hide_unseen_conflict(&mut self) {
        if let Self::Outcome(Outcome { conflicting_id: Some(conflicting_id), is_seen: false, .. }) = *self {
            *self = Self::Unverified { conflicting_id };
        }
    }

    /// Returns whether a later final block can change this record.
    fn is_open(&self) -> bool {
        !matches!(
            self,
            Self::Outcome(_)
                | Self::Mistyped { .. }
                | Self::Unverified { .. }
                | Self::Unknown(Reason::HistoryUnavailable)
        )
    }

    fn count_payments(&self) -> usize {
        if let Self::Outcome(outcome) = self { outcome.payments.len() } else { 0 }
    }

    fn is_awaiting_votes(&self, finality: &FinalityState, max_risk: f64) -> bool {
        matches!(self, Self::Outcome(outcome) if finality.is_awaiting_votes(&outcome.block, max_risk))
    }
}

/// Returns the record of each id, which must be that of a transaction of this network. Reads the store only for consumed
/// sequence numbers, and for batches that are not pending.
pub async fn find_records(context: &Arc<Context>, ids: &[TransactionId]) -> Result<Vec<Record>> {
    if context.backend.is_history_unconfirmed() {
        return Ok(vec![Record::Unknown(Reason::Syncing); ids.len()]);
    }
    let (ledger, consensus) = (context.backend.ledger(), context.backend.get_consensus_status());
    let node_reason = context.get_withheld_reason().filter(|reason| matches!(reason, Reason::Syncing | Reason::Halted));
    let (mut records, mut consumed_ids) = (Vec::with_capacity(ids.len()), Vec::new());
    for (index, id) in ids.iter().enumerate() {
        // The mempool is read first, so a transaction that turns final between the two reads is in both.
        records.push(match ledger.find_pending(id) {
            Some(pending) => Record::Pending {
                reason: node_reason.unwrap_or_else(|| compute_pending_reason(&consensus, &pending).into()),
                witness_hash: pending.transaction.witness_hash(),
            },
            None => Record::Unknown(node_reason.unwrap_or(Reason::NotSeen)),
        });
        let is_unknown = matches!(records[index], Record::Unknown(_));
        if if id.is_batch() { is_unknown } else { id.sequence < ledger.get_next_sequence(&id.lane_key) } {
            consumed_ids.push(ConsumedId { index, id: *id, was_pending: !is_unknown });
        }
    }
    if consumed_ids.is_empty() {
        return Ok(records);
    }
    let (consumed_ids, mut read_count, mut payment_count) = (Arc::new(consumed_ids), 0, 0);
    let mut permits = None;
    while read_count < consumed_ids.len() {
        if read_count > 0 && permits.is_none() {
            permits = Some(context.acquire_search_permits().await);
        }
        let step_ids = consumed_ids.clone();
        let read_step = move |context: &Context| read_outcomes(context, &step_ids[read_count..]);
        for record in context.run_blocking(Pool::PointReads, read_step).await? {
            if let Some(record) = record {
                payment_count += record.count_payments();
                records[consumed_ids[read_count].index] = record;
            }
            read_count += 1;
        }
        check_payment_count(payment_count)?;
    }
    drop(permits);
    let heights = records.iter().filter_map(|record| match record {
        Record::Outcome(outcome) => Some(outcome.block.height),
        _ => None,
    });
    // After a failure, the outcomes that are still unreported are hidden one by one.
    let _ = context.wait_until_reported(heights.max().unwrap_or(0)).await;
    Ok(records.into_iter().map(|record| record.hide_unreportable(context)).collect())
}

/// Reads the first of `ids`, for one step.
fn read_outcomes(context: &Context, ids: &[ConsumedId]) -> Result<Vec<Option<Record>>> {
    let (mut records, mut payment_count, start_time) = (Vec::new(), 0, std::time::Instant::now());
    for ConsumedId { id, was_pending, .. } in ids {
        let record = read_outcome(context, id, *was_pending || context.backend.ledger().is_dropped(id))?;
        payment_count += record.as_ref().map_or(0, Record::count_payments);
        records.push(record);
        if payment_count > MAX_INLINE_ITEM_COUNT || start_time.elapsed() >= STEP_DURATION {
            break;
        }
    }
    let is_seen_loser =
        |record: &Record| matches!(record, Record::Outcome(Outcome { conflicting_id: Some(_), is_seen: true, .. }));
    if records.iter().flatten().any(is_seen_loser) {
        context.backend.save_dropped_ids();
    }
    Ok(records)
}

/// Like [`find_records`], for ids that may be mistyped or belong to another network.
pub async fn find_typed_records(context: &Arc<Context>, ids: &[TransactionId]) -> Result<Vec<Record>> {
    let mut records = find_records(context, ids).await?;
    verify_ids(context, ids, &mut records, ids.len() <= MAX_SEARCHED_UNKNOWN_COUNT).await?;
    Ok(records)
}

/// Keeps a conflict only for a transaction that the node has seen, and searches for the original of other ids.
async fn verify_ids(
    context: &Arc<Context>,
    ids: &[TransactionId],
    records: &mut [Record],
    includes_unknown: bool,
) -> Result<()> {
    let mut slot_budget = SLOT_BUDGET;
    for (record, &id) in records.iter_mut().zip(ids) {
        record.hide_unseen_conflict();
        let is_unknown = includes_unknown && matches!(record, Record::Unknown(Reason::NotSeen));
        if slot_budget == 0 || !(is_unknown || matches!(record, Record::Unverified { .. })) {
            continue;
        }
        let connection = CONNECTION.get();
        if is_unknown && !connection.client.reserve_search() {
            continue;
        }
        let search_id = move |context: &Context| Ok((find_similar_id(context, &id, &mut slot_budget)?, slot_budget));
        let similar_id;
        (similar_id, slot_budget) = context.run_blocking(Pool::Scans, search_id).await?;
        // The search finds `id` itself if that transaction has just arrived.
        let similar_id = similar_id.filter(|similar_id| *similar_id != id);
        if similar_id.is_some() || is_damaged_batch_id(&id) {
            *record = Record::Mistyped { similar_id };
            if is_unknown {
                connection.client.refund_search();
            }
        }
    }
    Ok(())
}

fn check_payment_count(payment_count: usize) -> Result<()> {
    if payment_count > MAX_STATUS_PAYMENTS {
        let message = format!("the transactions have over {MAX_STATUS_PAYMENTS} payments; look up fewer at a time");
        return Err(HttpError::new(ErrorCode::RequestTooLarge, message));
    }
    Ok(())
}

/// Returns `None` for a batch that no stored block contains, if the store holds every block that could.
fn read_outcome(context: &Context, id: &TransactionId, was_held: bool) -> Result<Option<Record>> {
    let store = context.backend.store();
    // Read before and after the look-up, because the history can grow downward or be pruned meanwhile.
    let first_height = store.get_first_contiguous_height();
    let Some(found) = store.find_transaction_in_slot(id)? else {
        let last_missing_height = first_height.max(store.get_first_contiguous_height()) - 1;
        if id.is_batch() && id.sequence >= last_missing_height {
            return Ok(None);
        }
        let reason = match last_missing_height {
            height if context.is_withdrawn(height) => context.get_withdrawal_reason(),
            height if height > context.get_final_height() => Reason::Syncing,
            _ if context.may_fetch_history() => return Ok(Some(Record::AwaitingHistory)),
            _ => return Ok(Some(Record::Unknown(Reason::HistoryUnavailable))),
        };
        return Ok(Some(if was_held {
            Record::Pending { reason, witness_hash: Hash::ZERO }
        } else {
            Record::Unknown(reason)
        }));
    };
    let conflicting_id = Some(*found.transaction.id()).filter(|found_id| found_id != id);
    let result = TransactionResult { transaction: &found.transaction, rejections: &found.rejections };
    Ok(Some(Record::Outcome(Outcome {
        block: found.block,
        index: found.index,
        rejection: conflicting_id.map_or(result.find_rejection(), |_| Some(RejectionReason::Conflict)),
        conflicting_id,
        payments: result.list_payment_outcomes().filter(|_| conflicting_id.is_none()).collect(),
        witness_hash: found.transaction.witness_hash(),
        is_seen: was_held || conflicting_id.is_none(),
    })))
}

pub fn compute_pending_reason(consensus: &ConsensusStatus, pending: &PendingTransaction) -> PendingReason {
    if let Some(reason) = consensus.withheld_reason.filter(|reason| !reason.is_stage()) {
        return reason;
    }
    if pending.blocks.is_empty() {
        return PendingReason::AwaitingBlock;
    }
    let containing = consensus.blocks.iter().filter(|block| pending.blocks.contains(&(block.height, block.hash)));
    match containing.max_by_key(|block| block.is_on_best_chain) {
        Some(block) if block.is_contested => PendingReason::RivalVotes,
        Some(block) if block.is_committed => PendingReason::AwaitingVotes,
        None if pending.blocks.iter().all(|(height, _)| *height <= consensus.committed_height) => {
            PendingReason::AwaitingVotes
        }
        _ => PendingReason::AwaitingCertificate,
    }
}

/// Returns `wait` and `max_risk`, or their defaults.
pub fn validate_wait(query: WaitQuery) -> Result<(Duration, f64)> {
    let (wait, max_risk) = (query.wait.unwrap_or_default(), query.max_risk.unwrap_or(1.0));
    if wait > MAX_WAIT {
        return Err(HttpError::from_malformed(format!("wait is {wait:?}, the limit is {MAX_WAIT:?}")));
    }
    if !(MIN_RISK..=1.0).contains(&max_risk) {
        return Err(HttpError::from_malformed(format!("max_risk is {max_risk:e}, expected {MIN_RISK:e} to 1")));
    }
    Ok((wait, max_risk))
}

/// Returns the status of each id once all have an outcome that meets `query.max_risk`, or after `query.wait`.
pub async fn wait_for_statuses(
    context: &Arc<Context>,
    ids: &[TransactionId],
    are_computed: bool,
    query: WaitQuery,
) -> Result<Vec<TransactionStatus>> {
    let (wait, max_risk) = validate_wait(query)?;
    let (deadline, mut finality) = (Instant::now() + wait, context.finality.clone());
    let get_conflict_height = || context.backend.get_consensus_status().conflict_height;
    let (mut read_height, first_conflict_height) = (context.get_final_height(), get_conflict_height());
    let has_halted = || get_conflict_height() != first_conflict_height;
    let mut records =
        if are_computed { find_records(context, ids).await? } else { find_typed_records(context, ids).await? };
    let (mut is_expired, mut permit) = (wait.is_zero(), None);
    context.request_risk(max_risk);
    while !is_expired {
        let open_indexes: Vec<_> = (0..ids.len()).filter(|&index| records[index].is_open()).collect();
        let is_complete = |state: &FinalityState| {
            open_indexes.is_empty() && !records.iter().any(|record| record.is_awaiting_votes(state, max_risk))
        };
        if is_complete(&finality.borrow()) {
            break;
        }
        if permit.is_none() {
            permit = Some(context.waiters.acquire_permit(1)?);
        }
        let payment_count: usize = records.iter().map(Record::count_payments).sum();
        let _memory_permit = context.reserve_response(payment_count * size_of::<PaymentOutcome>())?;
        is_expired = tokio::select! {
            result = finality.wait_for(|state| state.height > read_height || is_complete(state) || has_halted()) => {
                result.is_err() || has_halted()
            }
            () = sleep_until(deadline) => true,
            () = context.shutdown.cancelled() => true,
        };
        context.request_risk(max_risk);
        read_height = context.get_final_height();
        let open_ids: Vec<_> = open_indexes.iter().map(|&index| ids[index]).collect();
        let mut open_records = find_records(context, &open_ids).await?;
        if !are_computed {
            verify_ids(context, &open_ids, &mut open_records, false).await?;
        }
        for (index, record) in open_indexes.into_iter().zip(open_records) {
            records[index] = record;
        }
        check_payment_count(records.iter().map(Record::count_payments).sum())?;
    }
    let convert_record = |(record, id): (Record, &TransactionId)| {
        let status = record.into_status(context, *id);
        let meets_max_risk = query.max_risk.map(|_| status.risk.as_ref().is_some_and(|risk| risk.is_within(max_risk)));
        TransactionStatus { meets_max_risk, ..status }
    };
    Ok(records.into_iter().zip(ids).map(convert_record).collect())
}
