//! Look-ups of an account's payments, by id and by reference.

use axum::{Json, extract::State};
use nilvara_api::{
    ErrorResponse, IdRetention, IdempotencyKeyQuery, PaymentList, PaymentLookupRequest, PaymentQuery, ReferenceList,
    ReferenceLookupRequest, WaitQuery,
};
use nilvara_types::{PaymentId, PublicKey};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    extract::{Path, Query, RequestBody, check_batch_length},
    payments::{find_references, wait_for_payments},
};

/// The status of an account's payment ids, all at one final height. With `wait`, waits for all of them.
#[utoipa::path(
    post,
    path = "/v1/accounts/{address}/payments/lookup",
    params(("address" = String, Path), WaitQuery),
    request_body = PaymentLookupRequest,
    responses((status = OK, body = PaymentList), (status = "default", body = ErrorResponse))
)]
pub async fn get_payments(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<WaitQuery>,
    body: RequestBody,
) -> Result<Json<PaymentList>> {
    let request: PaymentLookupRequest = body.parse_json()?;
    check_batch_length(request.ids.len(), "ids")?;
    // A long wait must not hold the body budget that submissions need.
    let _permit = context.lookup_ids.acquire_permit(request.ids.len())?;
    drop(body);
    Ok(Json(wait_for_payments(&context, address, request, query).await?))
}

/// The status of one payment id, as a list with one result.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/payments/{id}",
    params(("address" = String, Path), ("id" = String, Path), PaymentQuery),
    responses((status = OK, body = PaymentList), (status = "default", body = ErrorResponse))
)]
pub async fn get_payment(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Path(id): Path<PaymentId, 1>,
    Query(PaymentQuery { wait, max_risk, after_height, from_height }): Query<PaymentQuery>,
) -> Result<Json<PaymentList>> {
    let request = PaymentLookupRequest { ids: vec![id], after_height, from_height };
    let read_retention = move |context: &Context| Ok(context.backend.ledger().get_id_retention(&address, &id));
    let (height, min_checked_height, expiry_ms) = context.run_blocking(Pool::PointReads, read_retention).await?;
    let list = wait_for_payments(&context, address, request, WaitQuery { wait, max_risk }).await?;
    // An older status could lack the batch's own outcome.
    let retention = (list.checked_height >= height).then_some(IdRetention { min_checked_height, expiry_ms });
    Ok(Json(PaymentList { retention, ..list }))
}

/// The status of the payment id that an idempotency key derives, as a list with one result.
#[utoipa::path(
    get,
    path = "/v1/accounts/{address}/payments",
    params(("address" = String, Path), IdempotencyKeyQuery),
    responses((status = OK, body = PaymentList), (status = "default", body = ErrorResponse))
)]
pub async fn find_payment_by_key(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<IdempotencyKeyQuery>,
) -> Result<Json<PaymentList>> {
    let id = PaymentId::from_idempotency_key(&query.idempotency_key).map_err(HttpError::from_malformed)?;
    let request = PaymentLookupRequest { ids: vec![id], ..PaymentLookupRequest::default() };
    Ok(Json(wait_for_payments(&context, address, request, WaitQuery::default()).await?))
}

/// The account's settled and pending transfers with given recipients, assets and references, with or without a payment id.
#[utoipa::path(
    post,
    path = "/v1/accounts/{address}/references/lookup",
    params(("address" = String, Path)),
    request_body = ReferenceLookupRequest,
    responses((status = OK, body = ReferenceList), (status = "default", body = ErrorResponse))
)]
pub async fn get_references(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    body: RequestBody,
) -> Result<Json<ReferenceList>> {
    let request: ReferenceLookupRequest = body.parse_json()?;
    check_batch_length(request.queries.len(), "queries")?;
    Ok(Json(find_references(&context, address, request).await?))
}
