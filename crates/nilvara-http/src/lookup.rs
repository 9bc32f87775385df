//! Determines the status of transactions, and waits for their outcomes.

use std::sync::Arc;

use nilvara_api::{MAX_WAIT, MIN_RISK, Position, Reason, Status, TransactionStatus, WaitQuery};
use nilvara_consensus::ConsensusStatus;
use nilvara_ledger::PendingTransaction;
use nilvara_storage::BlockSummary;
use nilvara_types::{Hash, PendingReason, RejectionReason, TransactionId};
use tokio::time::{Instant, sleep_until};

use crate::{
    FinalityState,
    context::{Context, Pool},
    error::{HttpError, Result},
};

/// What this node knows about one id.
#[derive(Clone, Copy)]
pub enum Record {
    Unknown(Reason),
    Pending { reason: PendingReason, witness_hash: Hash },
    Outcome(Outcome),
}

#[derive(Clone, Copy)]
pub struct Outcome {
    pub block: BlockSummary,
    pub index: u32,
    pub rejection: Option<RejectionReason>,
    /// Of the transaction that consumed the sequence number.
    pub witness_hash: Hash,
}

impl Record {
    pub fn to_status(self, context: &Context, id: TransactionId) -> TransactionStatus {
        let (status, reason, position, risk) = match self {
            Self::Unknown(reason) => (Status::Unknown, Some(reason), None, None),
            Self::Pending { reason, .. } => (Status::Pending, Some(reason.into()), None, None),
            Self::Outcome(Outcome { block, index, rejection, .. }) => (
                Status::from_rejection(rejection),
                rejection.map(Reason::from),
                Some(Position { height: block.height, index, block_hash: block.hash }),
                Some(context.compute_risk(block.height, block.risk)),
            ),
        };
        TransactionStatus { id, status, reason, position, risk, meets_max_risk: None, error: None }
    }

    /// Returns whether a later final block can change this record.
    fn is_open(&self) -> bool {
        !matches!(self, Self::Outcome(_) | Self::Unknown(Reason::HistoryUnavailable))
    }

    /// Returns whether further votes can bring the risk down to `max_risk`. They never lower `signer_risk`.
    fn is_awaiting_votes(&self, finality: &FinalityState, max_risk: f64) -> bool {
        let Self::Outcome(Outcome { block, .. }) = self else { return false };
        let risk = finality.compute_current_risk(block.height, block.risk);
        risk.vote_risk > max_risk && risk.signer_risk <= max_risk
    }
}

/// Returns the record of each id. Reads the store only for consumed sequence numbers.
pub async fn find_records(context: &Arc<Context>, ids: &[TransactionId]) -> Result<Vec<Record>> {
    let (ledger, consensus) = (context.backend.ledger(), context.backend.get_consensus_status());
    let is_syncing = consensus.withheld_reason == Some(PendingReason::Syncing);
    let (mut records, mut consumed_ids) = (Vec::with_capacity(ids.len()), Vec::new());
    for (index, id) in ids.iter().enumerate() {
        // The mempool is read first, so a transaction that turns final between the two reads is in both.
        records.push(match ledger.find_pending(id) {
            Some(pending) => Record::Pending {
                reason: compute_pending_reason(&consensus, &pending),
                witness_hash: pending.transaction.witness_hash(),
            },
            None => Record::Unknown(if is_syncing { Reason::Syncing } else { Reason::NotSeen }),
        });
        if id.sequence < ledger.get_next_sequence(&id.lane_key) {
            consumed_ids.push((index, *id));
        }
    }
    if consumed_ids.is_empty() {
        return Ok(records);
    }
    let read_outcomes = move |context: &Context| {
        for (index, id) in consumed_ids {
            records[index] = read_outcome(context, &id)?;
        }
        Ok(records)
    };
    let records = context.run_blocking(Pool::PointReads, read_outcomes).await?;
    // The ledger is briefly ahead of the published height. Every other route must already serve a reported outcome.
    let is_published = |state: &FinalityState| {
        !records.iter().any(|record| matches!(record, Record::Outcome(outcome) if outcome.block.height > state.height))
    };
    context.finality.clone().wait_for(is_published).await.map_err(HttpError::from_internal)?;
    Ok(records)
}

fn read_outcome(context: &Context, id: &TransactionId) -> Result<Record> {
    let Some(found) = context.backend.store().find_transaction(&id.lane_key, id.sequence)? else {
        return Ok(Record::Unknown(Reason::HistoryUnavailable));
    };
    Ok(Record::Outcome(Outcome {
        block: found.block,
        index: found.index,
        rejection: if found.transaction.id() == id { found.rejection } else { Some(RejectionReason::Conflict) },
        witness_hash: found.transaction.witness_hash(),
    }))
}

fn compute_pending_reason(consensus: &ConsensusStatus, pending: &PendingTransaction) -> PendingReason {
    if let Some(reason) = consensus.withheld_reason.filter(|reason| !reason.is_stage()) {
        return reason;
    }
    if pending.blocks.is_empty() {
        return PendingReason::AwaitingBlock;
    }
    let containing = consensus.blocks.iter().filter(|block| pending.blocks.contains(&(block.height, block.hash)));
    match containing.max_by_key(|block| block.is_on_best_chain) {
        Some(block) if block.confirmed_after.is_some() => PendingReason::AwaitingCertificate,
        Some(block) if block.rival_support * 2.0 > block.support => PendingReason::RivalVotes,
        None if pending.blocks.iter().all(|(height, _)| *height <= consensus.final_height) => {
            PendingReason::AwaitingCertificate
        }
        _ => PendingReason::AwaitingVotes,
    }
}

/// Returns the status of each id once all have an outcome that meets `query.max_risk`, or after `query.wait`.
pub async fn wait_for_statuses(
    context: &Arc<Context>,
    ids: &[TransactionId],
    query: WaitQuery,
) -> Result<Vec<TransactionStatus>> {
    let (wait, max_risk) = (query.wait.unwrap_or_default(), query.max_risk.unwrap_or(1.0));
    if wait > MAX_WAIT {
        return Err(HttpError::from_malformed(format!("wait is {wait:?}, the limit is {MAX_WAIT:?}")));
    }
    if !(MIN_RISK..=1.0).contains(&max_risk) {
        return Err(HttpError::from_malformed(format!("max_risk is {max_risk:e}, expected {MIN_RISK:e} to 1")));
    }
    let (deadline, mut finality) = (Instant::now() + wait, context.finality.clone());
    let mut read_height = context.get_final_height();
    let mut records = find_records(context, ids).await?;
    let (mut is_expired, mut permit) = (wait.is_zero(), None);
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
        is_expired = tokio::select! {
            result = finality.wait_for(|state| state.height > read_height || is_complete(state)) => result.is_err(),
            () = sleep_until(deadline) => true,
            () = context.shutdown.cancelled() => true,
        };
        read_height = context.get_final_height();
        let open_ids: Vec<_> = open_indexes.iter().map(|&index| ids[index]).collect();
        for (index, record) in open_indexes.into_iter().zip(find_records(context, &open_ids).await?) {
            records[index] = record;
        }
    }
    let convert_record = |(record, id): (Record, &TransactionId)| {
        let status = record.to_status(context, *id);
        let meets_max_risk = query.max_risk.map(|_| status.risk.as_ref().is_some_and(|risk| risk.risk <= max_risk));
        TransactionStatus { meets_max_risk, ..status }
    };
    Ok(records.into_iter().zip(ids).map(convert_record).collect())
}
