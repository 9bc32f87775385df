//! Determines the status of an account's payment ids, and waits for their outcomes.

use std::sync::Arc;

use foldhash::HashMap;
use nilvara_api::{PaymentList, PaymentLookupRequest, PaymentState, PaymentStatus, Reason, WaitQuery};
use nilvara_index::{IndexError, OutcomeEntry, select_retired_lane};
use nilvara_ledger::PendingTransaction;
use nilvara_storage::BlockSummary;
use nilvara_types::{Action, BlockRisk, Outcome, Payment, PaymentId, PublicKey};
use tokio::time::{Instant, sleep_until};

use super::{STEP_DURATION, completeness::AccountIndex, convert_index_error, create_position};
use crate::{
    context::{Context, Pool},
    error::Result,
    lookup::{compute_pending_reason, validate_wait},
};

/// The stored risk of a block that the node lacks. The epoch's proof and the later blocks supply its bounds.
const MISSING_BLOCK_RISK: BlockRisk = BlockRisk { vote_risk: None, signer_risk: 0.0 };

/// Each id can be in another batch of 256 payments, and decoding this many takes about 70 ms.
const IDS_PER_READ: usize = 512;

/// What this node knows about one id.
#[derive(Clone)]
enum Record {
    Unknown(Reason),
    NotFound,
    /// With [`PaymentStatus::is_closed`].
    Pending(PendingTransaction, bool),
    /// `is_voided` tells that a change of keys keeps the open instruction from settling.
    Outcome {
        entry: Box<OutcomeEntry>,
        block: Option<BlockSummary>,
        is_voided: bool,
        is_reuse_checked: bool,
    },
}

impl Record {
    fn is_terminal(&self) -> bool {
        matches!(self, Self::Outcome { entry, .. } if entry.outcome.is_terminal())
    }

    /// Returns whether a request with `wait` continues for this id.
    fn is_open(&self, after_height: Option<u64>) -> bool {
        match self {
            Self::Unknown(reason) => *reason == Reason::Syncing,
            Self::NotFound | Self::Pending(..) | Self::Outcome { is_voided: true, .. } => true,
            Self::Outcome { entry, .. } => !self.is_terminal() && entry.location.height <= after_height.unwrap_or(0),
        }
    }
}

/// The records of a request's ids at one height.
struct Answer {
    records: Vec<Record>,
    checked_height: u64,
    ledger_time_ms: u64,
    /// The account's outcome count in the ledger before the records were read.
    outcome_count: u64,
}

/// Returns the status of each id once all have an outcome that meets `query.max_risk`, or after `query.wait`.
pub async fn wait_for_payments(
    context: &Arc<Context>,
    account: PublicKey,
    request: PaymentLookupRequest,
    query: WaitQuery,
) -> Result<PaymentList> {
    let ((wait, max_risk), request) = (validate_wait(query)?, Arc::new(request));
    let (deadline, mut is_expired, mut permit) = (Instant::now() + wait, wait.is_zero(), None);
    let (mut finality, mut index_states) = (context.finality.clone(), context.backend.payment_index().watch_state());
    let mut conflict_height = context.get_conflict_height();
    let mut answer = read_answer(context, account, &request, Vec::new()).await?;
    loop {
        context.request_risk(max_risk);
        // A halt may have withdrawn any outcome, and a recovery may have restored it.
        if std::mem::replace(&mut conflict_height, context.get_conflict_height()) != conflict_height {
            answer = read_answer(context, account, &request, Vec::new()).await?;
            continue;
        }
        let is_waiting = |record: &Record| {
            record.is_open(request.after_height)
                || matches!(record, Record::Outcome { block: Some(block), .. } if finality.borrow().is_awaiting_votes(block, max_risk))
        };
        if is_expired || !answer.records.iter().any(is_waiting) {
            return Ok(build_list(context, &request.ids, answer, query.max_risk));
        }
        if permit.is_none() {
            permit = Some(context.waiters.acquire_permit(1)?);
        }
        is_expired = tokio::select! {
            result = finality.changed() => result.is_err(),
            result = index_states.changed() => result.is_err(),
            () = sleep_until(deadline) => true,
            () = context.shutdown.cancelled() => true,
        };
        // A block without an outcome of the account costs no read of the index.
        if is_expired
            || context.backend.ledger().get_outcome_state(&account).chain.count != answer.outcome_count
            || answer.records.iter().any(|record| matches!(record, Record::Unknown(Reason::Syncing)))
        {
            answer = read_answer(context, account, &request, answer.records).await?;
        }
    }
}

/// Reads the ids whose entry in `records` is missing or not terminal.
async fn read_answer(
    context: &Arc<Context>,
    account: PublicKey,
    request: &Arc<PaymentLookupRequest>,
    mut records: Vec<Record>,
) -> Result<Answer> {
    records.resize_with(request.ids.len(), || Record::NotFound);
    let open_ids = request.ids.iter().zip(&records).filter(|entry| !entry.1.is_terminal());
    let (open_ids, after_height) = (Vec::from_iter(open_ids.map(|entry| *entry.0)), request.after_height);
    let ledger = context.backend.ledger();
    let attempts = ledger.list_pending_attempts(&account, &open_ids);
    let mut index = AccountIndex::open(context, account, ledger.get_outcome_state(&account), request.from_height).await;
    let lacks_lane =
        |index: &AccountIndex| open_ids.iter().any(|id| !index.has_retired_lane(context, select_retired_lane(id)));
    index.complete_account(context, lacks_lane).await;
    let (checked_height, outcome_count) = (index.checked_height, index.ledger.chain.count);
    let (inputs, mut open_records) = (Arc::new((index, open_ids, attempts)), Vec::new());
    let ledger_time_ms = loop {
        let (inputs, first_index) = (inputs.clone(), open_records.len());
        let run_step = move |context: &Context| {
            let ((index, ids, attempts), start_time, mut records) = (&*inputs, Instant::now(), Vec::new());
            for (ids, attempts) in
                ids[first_index..].chunks(IDS_PER_READ).zip(attempts[first_index..].chunks(IDS_PER_READ))
            {
                records.extend(match read_records(context, index, ids, attempts.to_vec(), after_height, 0) {
                    Ok(found) => found,
                    Err(error) => {
                        let is_block_error = matches!(error, IndexError::MissingBlock(_) | IndexError::Store(_));
                        let error = convert_index_error(context, account, error);
                        let has_answer = |found: &Vec<Record>| {
                            ids.len() < inputs.1.len()
                                || found.iter().any(|record| !matches!(record, Record::Unknown(_)))
                        };
                        let found =
                            is_block_error.then(|| read_local_records(context, index, ids, attempts, after_height));
                        found.filter(has_answer).ok_or(error)?
                    }
                });
                if start_time.elapsed() >= STEP_DURATION {
                    break;
                }
            }
            // 0 lets no deadline pass.
            let is_finished = first_index + records.len() == ids.len();
            Ok((records, is_finished.then(|| context.read_timestamp_ms(checked_height).unwrap_or(0))))
        };
        let (step_records, ledger_time_ms) = context.run_blocking(Pool::PointReads, run_step).await?;
        open_records.extend(step_records);
        if let Some(ledger_time_ms) = ledger_time_ms {
            break ledger_time_ms;
        }
    };
    records.iter_mut().filter(|record| !record.is_terminal()).zip(open_records).for_each(|(old, new)| *old = new);
    Ok(Answer { records, checked_height, ledger_time_ms, outcome_count })
}

/// Like [`read_records`] after it has failed on a block. An id that needs the archive or such a block is `unknown`, so that it
/// does not keep the others from being paid.
fn read_local_records(
    context: &Context,
    index: &AccountIndex,
    ids: &[PaymentId],
    attempts: &[Vec<PendingTransaction>],
    after_height: Option<u64>,
) -> Vec<Record> {
    let first_height = context.backend.store().get_first_local_height();
    let read_record = |(id, attempts): (&PaymentId, &Vec<_>)| {
        let found = read_records(context, index, &[*id], vec![attempts.clone()], after_height, first_height);
        found.map_or(Record::Unknown(Reason::Syncing), |mut records| records.remove(0))
    };
    ids.iter().zip(attempts).map(read_record).collect()
}

/// `attempts` has the pending attempts of each of `ids`.
fn read_records(
    context: &Context,
    index: &AccountIndex,
    ids: &[PaymentId],
    attempts: Vec<Vec<PendingTransaction>>,
    after_height: Option<u64>,
    first_readable_height: u64,
) -> nilvara_index::Result<Vec<Record>> {
    let Some(view) = &index.view else {
        return Ok(vec![Record::Unknown(index.unknown_reason.unwrap_or(Reason::Syncing)); ids.len()]);
    };
    let mut reader = view.create_reader(Some(context.backend.store()), index.checked_height);
    reader.first_readable_height = first_readable_height;
    let mut entries = reader.find_outcomes(ids)?;
    if index.ledger.last_legacy_height != Some(0) {
        entries = reader
            .find_legacy_outcomes(ids)?
            .into_iter()
            .zip(entries)
            .map(|(legacy, entry)| {
                let Some(legacy) = legacy else { return entry };
                let height =
                    entry.filter(|entry| entry.outcome != Outcome::Cancelled).map(|entry| entry.location.height);
                Some(OutcomeEntry { reuse_height: height.max(entry.and_then(|entry| entry.reuse_height)), ..legacy })
            })
            .collect();
    }
    let unknown_reason = index.unknown_reason.or((!index.has_all_batches()).then_some(index.incomplete_reason));
    let mut read_outcome = |entry: OutcomeEntry, is_voided| {
        let height = entry.location.height;
        let is_reuse_checked =
            entry.outcome.is_terminal() && view.find_batch_gap(height..=index.checked_height).is_none();
        Ok(Record::Outcome { entry: entry.into(), block: reader.read_summary(height)?, is_voided, is_reuse_checked })
    };
    let read_record = |((id, attempts), entry): ((_, _), Option<OutcomeEntry>)| {
        if let Some(entry) = entry.filter(|entry| entry.outcome.is_terminal()) {
            // An index with a gap could name an earlier trade's acceptance.
            let queuing_id = entry.queuing_id.filter(|_| unknown_reason.is_none());
            return read_outcome(OutcomeEntry { queuing_id, ..entry }, false);
        }
        let lacks_lane = || !index.has_retired_lane(context, select_retired_lane(id));
        let unknown_reason = unknown_reason.or_else(|| lacks_lane().then_some(index.incomplete_reason));
        let outcome_height = entry.map_or(0, |entry| entry.location.height);
        // No attempt can settle beside an open instruction.
        let is_awaited = after_height.is_some_and(|height| outcome_height > height)
            || entry.is_some_and(|entry| entry.outcome == Outcome::Queued);
        let attempt = select_attempt(id, attempts, outcome_height).filter(|_| !is_awaited);
        let create_pending = |attempt| Record::Pending(attempt, entry.as_ref().is_some_and(is_closing_outcome));
        if let Some(reason) = unknown_reason {
            // A node that is behind reports its attempt, if the index has all that the attempt's signer has checked.
            let is_checked = |attempt: &PendingTransaction| {
                attempt.transaction.as_batch().is_some_and(|batch| batch.checked_height <= index.checked_height)
                    && index.is_only_behind
                    && index.has_all_batches()
                    && !lacks_lane()
            };
            return Ok(attempt.filter(is_checked).map_or(Record::Unknown(reason), create_pending));
        }
        match (attempt, entry) {
            (Some(attempt), _) => Ok(create_pending(attempt)),
            (None, Some(entry)) if entry.outcome == Outcome::Queued => {
                // The index lacks the block that has just resolved it.
                let Some(is_voided) = context.backend.ledger().is_instruction_voided(&index.account, id) else {
                    return Ok(Record::Unknown(Reason::Syncing));
                };
                read_outcome(entry, is_voided)
            }
            (None, Some(entry)) => read_outcome(entry, false),
            (None, None) => Ok(Record::NotFound),
        }
    };
    ids.iter().zip(attempts).zip(entries).map(read_record).collect()
}

fn is_closing_outcome(entry: &OutcomeEntry) -> bool {
    entry.is_last_attempt && matches!(entry.outcome, Outcome::Rejected(_))
}

/// Returns the oldest attempt that an outcome at `outcome_height` has not voided, and prefers one that may settle.
fn select_attempt(
    id: &PaymentId,
    attempts: Vec<PendingTransaction>,
    outcome_height: u64,
) -> Option<PendingTransaction> {
    let is_valid = |attempt: &PendingTransaction| {
        attempt.transaction.as_batch().is_some_and(|batch| batch.checked_height >= outcome_height)
    };
    let ends_payment =
        |attempt: &PendingTransaction| matches!(get_payment(attempt, id).action, Action::Cancel | Action::Close);
    attempts.into_iter().filter(is_valid).min_by_key(ends_payment)
}

fn get_payment<'a>(attempt: &'a PendingTransaction, id: &PaymentId) -> &'a Payment {
    let mut payments = attempt.transaction.as_batch().into_iter().flat_map(|batch| &batch.payments);
    payments.find(|payment| payment.id == *id).expect("an attempt is a batch with the id")
}

fn build_list(context: &Context, ids: &[PaymentId], answer: Answer, max_risk: Option<f64>) -> PaymentList {
    let (consensus, mut risks) = (context.backend.get_consensus_status(), HashMap::default());
    let build_status = |(record, &payment_id): (Record, &PaymentId)| {
        let not_found = PaymentStatus {
            payment_id,
            status: PaymentState::NotFound,
            reason: None,
            transaction_id: None,
            content_hash: None,
            action: None,
            position: None,
            timestamp_ms: None,
            payment_index: None,
            posted_amount: None,
            queuing_id: None,
            reuse_height: None,
            follows_rejection: false,
            is_closed: false,
            is_reuse_checked: false,
            risk: None,
            meets_max_risk: max_risk.map(|_| false),
        };
        match record {
            Record::NotFound => not_found,
            Record::Unknown(reason) => {
                PaymentStatus { status: PaymentState::Unknown, reason: Some(reason), ..not_found }
            }
            Record::Pending(attempt, is_closed) => {
                let action = &get_payment(&attempt, &payment_id).action;
                PaymentStatus {
                    status: PaymentState::Pending,
                    reason: Some(compute_pending_reason(&consensus, &attempt).into()),
                    transaction_id: Some(*attempt.transaction.id()),
                    content_hash: Some(action.compute_content_hash()),
                    action: Some(action.into()),
                    is_closed,
                    ..not_found
                }
            }
            Record::Outcome { entry, block, is_voided, is_reuse_checked } => {
                let (height, stored_risk) =
                    (entry.location.height, block.map_or(MISSING_BLOCK_RISK, |block| block.risk));
                let risk = risks.entry(height).or_insert_with(|| context.compute_risk(height, stored_risk));
                PaymentStatus {
                    payment_id,
                    status: entry.outcome.into(),
                    reason: Reason::from_outcome(entry.outcome).or(is_voided.then_some(Reason::KeysChanged)),
                    transaction_id: Some(entry.transaction_id),
                    content_hash: Some(entry.content_hash),
                    action: Some(entry.action),
                    position: Some(create_position(entry.location, block)),
                    timestamp_ms: block.map(|block| block.timestamp_ms),
                    payment_index: Some(entry.payment_index),
                    posted_amount: entry.posted_amount,
                    queuing_id: entry.queuing_id,
                    reuse_height: entry.reuse_height,
                    follows_rejection: entry.follows_rejection,
                    is_closed: is_closing_outcome(&entry),
                    is_reuse_checked,
                    meets_max_risk: max_risk.map(|max_risk| risk.is_within(max_risk)),
                    risk: Some(risk.clone()),
                }
            }
        }
    };
    PaymentList {
        checked_height: answer.checked_height,
        ledger_time_ms: answer.ledger_time_ms,
        operation_fee: context.backend.ledger().get_fee_schedule().get_fee(answer.checked_height + 1),
        age_seconds: Some(crate::visibility::compute_age_seconds(answer.ledger_time_ms)),
        withheld_reason: context.get_answer_reason(answer.checked_height),
        block_version: Some(context.backend.ledger().get_final_version()),
        retention: None,
        results: answer.records.into_iter().zip(ids).map(build_status).collect(),
    }
}
