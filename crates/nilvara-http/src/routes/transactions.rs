//! Submission and status.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use nilvara_api::{
    ApiError, ErrorCode, ErrorResponse, LookupRequest, NETWORK_ID_HEADER, PaymentContent, Reason, StatusList,
    SubmitRequest, TransactionContent, TransactionStatus, WaitQuery, list_legs,
};
use nilvara_ledger::AdmissionError;
use nilvara_types::{Batch, Payment, Transaction, TransactionId, verify_transactions};

use super::SharedContext;
use crate::{
    SubmitError, compute_backlog_charge,
    context::{Context, MAX_INLINE_ITEM_COUNT, Pool},
    error::{HttpError, Result, build_error_response},
    extract::{Path, Query, RequestBody, check_batch_length},
    history::convert_legs,
    limits::{CONNECTION, Permit},
    lookup::{Outcome, Record, find_records, find_typed_records, wait_for_statuses},
    submission_body::decode_submission,
};

/// An upper bound on the JSON encoding of a [`TransactionStatus`] without its payments, and on that of each payment.
const MAX_STATUS_BYTES: usize = 1_024;
const MAX_PAYMENT_BYTES: usize = 160;

/// A larger submission is refused without being decoded while the node is congested. See `journal/overload.md`.
const MAX_CONGESTED_BODY_BYTES: usize = 64 << 10;
/// The same if its first transaction has priority.
const MAX_PRIORITY_BODY_BYTES: usize = 512 << 10;
/// On a full link that refusal is delayed, so that a client that resends at once takes under 3 Mbit/s. The SDKs' timeouts
/// allow 4 µs per byte.
const REFUSAL_DELAY_PER_BYTE: Duration = Duration::from_micros(3);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(3);

/// One submitted transaction, the backend's answer, and what the node knew about its id afterwards.
struct Submission {
    transaction: Transaction,
    error: Option<SubmitError>,
    record: Record,
}

/// Submits one or many signed transactions.
///
/// A binary body is the concatenation of their encodings. A resend has no further effect, and returns the current
/// status. If any part of the body is malformed, nothing is submitted.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    request_body(content((SubmitRequest = "application/json"), ("application/octet-stream"))),
    responses(
        (status = OK, body = StatusList, description = "No transaction was refused"),
        (status = MULTI_STATUS, body = StatusList, description = "Some were refused; their results have an `error`"),
        (status = "default", body = ErrorResponse, description = "All were refused, or the request is invalid"),
    )
)]
pub async fn submit_transactions(State(context): SharedContext, body: RequestBody) -> Result<Response> {
    if body.bytes.len() > MAX_CONGESTED_BODY_BYTES && context.backend.is_congested() && !has_priority(&context, &body) {
        if context.backend.is_backlog_full() {
            let delay = (REFUSAL_DELAY_PER_BYTE * body.bytes.len() as u32).min(MAX_REFUSAL_DELAY);
            drop(body);
            tokio::time::sleep(delay).await;
        }
        return Err(HttpError(convert_error(&context, &SubmitError::Overloaded)));
    }
    let memory_permit = Arc::new(context.decoded_bytes.acquire_permit(0)?);
    let transactions = decode_submission(&body, &memory_permit)?;
    // A refusal after the submission would state that nothing was submitted.
    let payment_count: usize =
        transactions.iter().filter_map(Transaction::as_batch).map(|batch| batch.payments.len()).sum();
    let permit = context.reserve_response(estimate_list_bytes(transactions.len(), payment_count))?;
    let ids: Vec<_> = transactions.iter().map(|transaction| *transaction.id()).collect();
    let answers = admit_transactions(&context, &transactions, memory_permit.clone()).await?;
    let records = find_records(&context, &ids).await?;
    let submissions = transactions.into_iter().zip(answers).zip(records);
    let submissions =
        submissions.map(|((transaction, answer), record)| Submission { transaction, error: answer.err(), record });
    let submissions = verify_remaining_signatures(&context, submissions.collect()).await?;
    record_losers(&context, &submissions).await?;
    let results: Vec<_> = submissions.into_iter().map(|submission| submission.into_status(&context)).collect();

    let refusal_count = results.iter().filter(|result| result.error.is_some()).count();
    let error = results[0].error.clone().filter(|_| refusal_count == results.len());
    let response = match error.clone() {
        Some(cause) => build_error_response(&cause, StatusList { results, error }),
        None if refusal_count > 0 => (StatusCode::MULTI_STATUS, Json(StatusList { results, error })).into_response(),
        None => Json(StatusList { results, error }).into_response(),
    };
    Ok((Extension(permit), response).into_response())
}

fn has_priority(context: &Context, body: &RequestBody) -> bool {
    body.is_binary
        && body.bytes.len() <= MAX_PRIORITY_BODY_BYTES
        && borsh::BorshDeserialize::deserialize(&mut &body.bytes[..])
            .is_ok_and(|first| context.backend.admits_with_priority(&first))
}

/// Returns no refusal that may derive from a block that is unreported or withdrawn, or that the node lacks.
async fn admit_transactions(
    context: &Context,
    transactions: &[Transaction],
    memory_permit: Arc<Permit>,
) -> Result<Vec<std::result::Result<(), SubmitError>>> {
    let permits = CONNECTION.get().client.submission_permits.clone();
    let backlog_permit = permits.acquire_many_owned(compute_backlog_charge(transactions) as u32).await;
    if context.get_conflict_height().is_some() {
        return Ok(vec![Err(SubmitError::Syncing); transactions.len()]);
    }
    let was_recent = context.check_recent().is_ok();
    let (backend, transactions) = (context.backend.clone(), transactions.to_vec());
    // The backend keeps the transactions if the client disconnects, so the permits must outlive the request.
    let submission = tokio::spawn(async move {
        let _permits = (memory_permit, backlog_permit);
        backend.submit_transactions(transactions).await
    });
    let mut answers = submission.await.map_err(HttpError::from_internal)?;
    let depends_on_state = |answer: &std::result::Result<_, _>| matches!(answer, Err(SubmitError::Admission(error)) if error.depends_on_state());
    if answers.iter().any(depends_on_state) {
        let stored_height = context.backend.store().get_stored_height();
        if !was_recent || context.wait_until_reported(stored_height).await.and(context.check_recent()).is_err() {
            answers
                .iter_mut()
                .filter(|answer| depends_on_state(answer))
                .for_each(|answer| *answer = Err(SubmitError::Syncing));
        }
    }
    Ok(answers)
}

/// The status of one transaction.
#[utoipa::path(get, path = "/v1/transactions/{id}", params(("id" = String, Path), WaitQuery), responses(
    (status = OK, body = TransactionStatus),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_transaction(
    State(context): SharedContext,
    Path(id): Path<TransactionId>,
    Query(query): Query<WaitQuery>,
) -> Result<Json<TransactionStatus>> {
    let status = wait_for_statuses(&context, &[id], false, query).await?.remove(0);
    match status.error {
        Some(error) => Err(HttpError(error)),
        None => Ok(Json(status)),
    }
}

/// The sender, fee and transfers of a transaction that is pending on this node or in a final block.
#[utoipa::path(get, path = "/v1/transactions/{id}/content", params(("id" = String, Path)), responses(
    (status = OK, body = TransactionContent),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_transaction_content(
    State(context): SharedContext,
    Path(id): Path<TransactionId>,
) -> Result<Json<TransactionContent>> {
    let (transaction, base_fee) = match context.backend.ledger().find_pending(&id) {
        Some(pending) => (pending.transaction, context.backend.ledger().get_fees().base_fee),
        None => {
            find_typed_records(&context, &[id]).await?.remove(0).require_inclusion(&context, id)?;
            let read_transaction = move |context: &Context| {
                let found = context.backend.store().find_transaction_in_slot(&id)?;
                let found = found.ok_or_else(|| context.create_history_error("this transaction"))?;
                Ok((found.transaction, context.read_base_fee(found.block.height)?))
            };
            context.run_blocking(Pool::PointReads, read_transaction).await?
        }
    };
    let (body, batch) = (transaction.as_plain().map(|plain| &plain.body), transaction.as_batch());
    let last_window_height = batch.filter(|batch| !batch.is_long_lived).map(Batch::get_last_window_height);
    let convert_payment = |payment: &Payment| PaymentContent {
        payment_id: payment.id,
        action: (&payment.action).into(),
        deadline_ms: payment.deadline_ms,
        acceptance_deadline_ms: payment.acceptance_deadline_ms,
        content_hash: payment.action.compute_content_hash(),
    };
    Ok(Json(TransactionContent {
        id,
        sender: *transaction.sender(),
        fee_payer: batch.and_then(|batch| batch.fee_payer),
        checked_height: batch.map(|batch| batch.checked_height),
        lane: body.map_or(0, |body| body.lane),
        sequence: body.map_or(0, |body| body.sequence),
        expiry_height: body
            .map(|body| body.expiry_height)
            .or(last_window_height)
            .filter(|&height| height < nilvara_types::EXPIRY_TIME_FLAG),
        deadline_ms: body.and_then(|body| body.find_deadline_ms()),
        read_height: body.and_then(|body| body.find_guard()).map(|guard| guard.read_height),
        fee: transaction.compute_charge(base_fee),
        max_fee: Some(transaction.fee()),
        transfers: convert_legs(&context, list_legs(&transaction)),
        payments: batch.into_iter().flat_map(|batch| &batch.payments).map(convert_payment).collect(),
        is_atomic: batch.is_some_and(|batch| batch.is_atomic),
    }))
}

/// The status of many transactions. With `wait`, waits for all of them.
#[utoipa::path(post, path = "/v1/transactions/lookup", params(WaitQuery), request_body = LookupRequest, responses(
    (status = OK, body = StatusList),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_transactions(
    State(context): SharedContext,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    body: RequestBody,
) -> Result<Response> {
    let LookupRequest { ids, are_computed } = body.parse_json()?;
    check_batch_length(ids.len(), "ids")?;
    let network_id = headers.get(NETWORK_ID_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    let are_computed = are_computed && network_id == Some(context.network_id);
    // A long wait must not hold the body budget that submissions need.
    let _permit = context.lookup_ids.acquire_permit(ids.len())?;
    drop(body);
    let list = StatusList { results: wait_for_statuses(&context, &ids, are_computed, query).await?, error: None };
    let payment_count: usize = list.results.iter().map(|status| status.payments.len()).sum();
    let is_large = payment_count > MAX_INLINE_ITEM_COUNT;
    let permit =
        is_large.then(|| context.reserve_response(estimate_list_bytes(ids.len(), payment_count))).transpose()?;
    context.encode_response(payment_count, |_| (permit.map(Extension), Json(list)).into_response()).await
}

fn estimate_list_bytes(status_count: usize, payment_count: usize) -> usize {
    (status_count + 1) * MAX_STATUS_BYTES + payment_count * MAX_PAYMENT_BYTES
}

/// The backend skips the signature of a known id or a consumed sequence number. A bad one must still be refused.
async fn verify_remaining_signatures(context: &Arc<Context>, submissions: Vec<Submission>) -> Result<Vec<Submission>> {
    if !submissions.iter().any(|submission| submission.needs_verification(context)) {
        return Ok(submissions);
    }
    let verify_next = |context: &Context, (submissions, index): &mut (Vec<Submission>, usize)| {
        let submission = &mut submissions[*index];
        if submission.needs_verification(context)
            && !verify_transactions(&context.network_id, std::slice::from_ref(&submission.transaction))
        {
            submission.error = Some(SubmitError::InvalidSignature);
        }
        *index += 1;
        Ok(*index == submissions.len())
    };
    Ok(context.run_steps((submissions, 0), verify_next).await?.0)
}

/// Makes later look-ups of the verified transactions that have lost a conflict report it.
async fn record_losers(context: &Arc<Context>, submissions: &[Submission]) -> Result<()> {
    let losers = submissions.iter().filter(|submission| {
        submission.get_refusal().is_none()
            && matches!(submission.record, Record::Outcome(Outcome { is_seen: false, .. }))
    });
    let ids = Vec::from_iter(losers.map(|submission| *submission.transaction.id()));
    if ids.is_empty() {
        return Ok(());
    }
    let save_ids = move |context: &Context| {
        ids.into_iter().for_each(|id| context.backend.ledger().record_dropped(id));
        context.backend.save_dropped_ids();
        Ok(())
    };
    context.run_blocking(Pool::PointReads, save_ids).await
}

impl Submission {
    /// Returns the error to report. A transaction that is already pending or final is not refused, unless its
    /// signature is invalid.
    fn get_refusal(&self) -> Option<&SubmitError> {
        let is_unknown = match self.record {
            // The transaction may have settled in a missing block, so a refusal must not state that it is outdated. A plain one
            // has consumed its sequence number, whereas a batch may still be valid and meet another refusal.
            Record::Unknown(Reason::HistoryUnavailable) | Record::AwaitingHistory => {
                use AdmissionError::{OutdatedBatch, OutdatedFee, PaymentsDecided};
                let is_outdated = matches!(
                    self.error,
                    Some(SubmitError::Admission(OutdatedBatch { .. } | OutdatedFee { .. } | PaymentsDecided { .. }))
                );
                self.transaction.id().is_batch() && !is_outdated
            }
            Record::Unknown(_) => true,
            _ => false,
        };
        self.error.as_ref().filter(|error| is_unknown || matches!(error, SubmitError::InvalidSignature))
    }

    fn needs_verification(&self, context: &Context) -> bool {
        let is_held = matches!(
            self.record,
            Record::Pending { witness_hash, .. } | Record::Outcome(Outcome { witness_hash, .. })
                if witness_hash == self.transaction.witness_hash()
        );
        !is_held && self.get_refusal().is_none() && !self.transaction.is_verified(&context.network_id)
    }

    fn into_status(self, context: &Context) -> TransactionStatus {
        let error = self.get_refusal().map(|error| convert_error(context, error));
        let (id, mut record) = (*self.transaction.id(), self.record);
        if error.is_some() {
            record.hide_unseen_conflict();
        }
        TransactionStatus { error, ..record.into_status(context, id) }
    }
}

fn convert_error(context: &Context, error: &SubmitError) -> ApiError {
    match error {
        SubmitError::InvalidSignature => {
            ApiError::new(ErrorCode::InvalidSignature, format!("invalid signature for network {}", context.network_id))
        }
        SubmitError::Overloaded => ApiError::new(ErrorCode::Overloaded, "the node is overloaded; retry later"),
        // A consumed sequence number is a refusal only while the node cannot report the block that has consumed it.
        SubmitError::Syncing | SubmitError::Admission(AdmissionError::SequenceConsumed { .. }) => {
            context.create_unavailable_error().0
        }
        SubmitError::Admission(error) => {
            let code = match error {
                AdmissionError::CannotPayFee { .. }
                | AdmissionError::CannotCoverReserve { .. }
                | AdmissionError::UnknownSender => ErrorCode::UnfundedFee,
                AdmissionError::OutdatedFee { .. } => ErrorCode::OutdatedFee,
                AdmissionError::Unauthorized => ErrorCode::UnauthorizedSigner,
                AdmissionError::OutdatedBatch { .. } | AdmissionError::PaymentsDecided { .. } => {
                    ErrorCode::OutdatedBatch
                }
                AdmissionError::TooManyConflicts => ErrorCode::SequenceInUse,
                _ if error.is_retryable() => ErrorCode::Overloaded,
                _ => ErrorCode::InvalidTransaction,
            };
            ApiError::new(code, error)
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{
        MAX_CLIENT_BACKLOG_BYTES,
        limits::ClientTable,
        test_node::{TestNode, create_transfer},
    };

    #[tokio::test]
    async fn one_client_cannot_fill_the_backlog_even_if_it_disconnects() {
        let node = TestNode::start();
        let (context, mut clients) = (node.create_context(), ClientTable::default());
        let transactions = vec![node.sign_transfer(0, 0, create_transfer(1, 1)); 20_000];
        assert_eq!(compute_backlog_charge(&transactions), MAX_CLIENT_BACKLOG_BYTES / 4);
        let connections = [1, 1, 1, 1, 2].map(|host| clients.add_connection([192, 0, 2, host].into()));
        // The test never yields, so the backend completes no submission.
        let reaches_backend = || {
            let permit = Arc::new(context.decoded_bytes.acquire_permit(0).unwrap());
            assert!(admit_transactions(&context, &transactions, permit.clone()).now_or_never().is_none());
            Arc::strong_count(&permit) == 2
        };
        let results = connections.clone().map(|connection| CONNECTION.sync_scope(connection, reaches_backend));
        assert_eq!(results, [true, true, true, false, true]);
    }
}
