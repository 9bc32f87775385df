//! Makes, looks up and cancels payments.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State};
use nilvara_api::PaymentState;
use nilvara_client::{HeightAnswer, WaitOptions, create_instruction};
use nilvara_types::{Action, Amount, Payment, PublicKey, Terms, Transfer};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use tokio::time::Instant;
use utoipa::{IntoParams, IntoResponses, ToSchema};

use super::{EmptyQuery, SharedContext};
use crate::{
    context::Context,
    error::{ErrorCode, ErrorResponse, Result, create_malformed_error},
    extract::{
        Caller, IdempotencyKey, JsonBody, Path, Query, deserialize_duration, deserialize_max_risk, deserialize_wait,
    },
    jobs::{FIRST_REPORT_TIMEOUT, start_job},
    payment_view::{PaymentView, Status},
    tokens::{Scope, Token},
};

const DEFAULT_WAIT: Duration = Duration::from_secs(30);
const MAX_LIST_LENGTH: usize = 1_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// How long to wait for the outcome. Default `30s`, at most `120s`. With `0s`, only for a node's first answer.
    #[serde(default, deserialize_with = "deserialize_wait")]
    #[param(value_type = Option<String>)]
    wait: Option<Duration>,
    /// Reports an outcome only once its risk is at most this, from 1e-30 to 1.
    #[serde(default, deserialize_with = "deserialize_max_risk")]
    max_risk: Option<f64>,
}

impl WaitQuery {
    /// Makes `payment`, and returns its outcome or its state after the wait. `checked_height` is that of a decision.
    pub async fn run_job(
        &self,
        context: &Arc<Context>,
        payment: (Payment, Option<Duration>),
        checked_height: Option<u64>,
    ) -> Result<PaymentView> {
        start_job(context, payment, self.max_risk, checked_height)?
            .wait_for_answer(context, Instant::now(), self.get_wait())
            .await
    }

    pub fn to_options(&self) -> WaitOptions {
        WaitOptions { timeout: self.get_wait().max(FIRST_REPORT_TIMEOUT), max_risk: self.max_risk }
    }

    fn get_wait(&self) -> Duration {
        self.wait.unwrap_or(DEFAULT_WAIT)
    }
}

#[serde_as]
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentRequest {
    #[schema(value_type = String)]
    recipient: PublicKey,
    /// The currency code, or `CODE:ISSUER` for an issued currency.
    asset: String,
    /// In minor units: 12.50 USD is `"1250"`.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    amount: Amount,
    /// Public, and at most 140 bytes.
    #[serde(default)]
    reference: String,
    /// After this time, in milliseconds since the Unix epoch, the outcome is `expired`. A repeated request cannot change it.
    deadline_ms: Option<u64>,
    /// Waits this long on the ledger for funds or an offset, such as `10m`, instead of being rejected.
    #[serde(default, deserialize_with = "deserialize_duration")]
    #[schema(value_type = Option<String>)]
    queue: Option<Duration>,
    /// With `queue`, the earliest time of the settlement, from which that duration counts.
    not_before_ms: Option<u64>,
    /// Only locks the amount for this long, such as `1h`. A decision posts or voids it.
    #[serde(default, deserialize_with = "deserialize_duration")]
    #[schema(value_type = Option<String>)]
    hold: Option<Duration>,
}

impl PaymentRequest {
    /// Also returns the duration from which the payment's deadline is computed.
    fn into_payment(
        self,
        context: &Context,
        token: &Token,
        idempotency_key: &str,
    ) -> Result<(Payment, Option<Duration>)> {
        let Self { recipient, asset, amount, reference, deadline_ms, queue, not_before_ms, hold } = self;
        let id = token.derive_payment_id(idempotency_key)?;
        let asset = context.client().genesis().parse_asset(&asset).map_err(create_malformed_error)?;
        token.check_debit(&recipient, &asset, amount)?;
        let transfer = Transfer { recipient, asset, amount, reference };
        let payment = match (deadline_ms, queue, hold, not_before_ms) {
            (_, None, None, None) => Payment::new(id, deadline_ms, Action::Transfer(transfer)),
            (None, Some(duration), None, _) => {
                create_instruction(id, Terms::Transfer(transfer), not_before_ms.unwrap_or(0), duration)
            }
            (None, None, Some(duration), None) => create_instruction(id, Terms::Hold(transfer), 0, duration),
            _ => {
                let cause = "expected at most one of deadline_ms, queue and hold, and not_before_ms only with queue";
                return Err(create_malformed_error(cause));
            }
        };
        context.wallet.check_payment(&payment).map_err(create_malformed_error)?;
        Ok((payment, queue.or(hold)))
    }
}

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes the schema")]
pub enum PaymentResponses {
    /// The outcome.
    #[response(status = 200)]
    Outcome(PaymentView),
    /// No outcome yet.
    #[response(status = 202)]
    Unresolved(PaymentView),
    /// Error.
    #[response(status = "default")]
    Error(ErrorResponse),
}

/// Pays at most once for the idempotency key. Repeat the request, on any gateway, until it returns 200. Scope: `pay`.
#[utoipa::path(
    post,
    path = "/v1/payments",
    params(("Idempotency-Key" = String, Header, description = "1 to 255 printable ASCII characters"), WaitQuery),
    request_body = PaymentRequest,
    responses(PaymentResponses)
)]
pub async fn create_payment(
    State(context): SharedContext,
    Caller(token): Caller,
    IdempotencyKey(key): IdempotencyKey,
    Query(query): Query<WaitQuery>,
    JsonBody(request): JsonBody<PaymentRequest>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Pay])?;
    query.run_job(&context, request.into_payment(&context, &token, &key)?, None).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyedPayment {
    idempotency_key: String,
    payment: PaymentRequest,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentListRequest {
    /// Up to 1,000.
    payments: Vec<KeyedPayment>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum PaymentResult {
    Payment(Box<PaymentView>),
    Error(ErrorResponse),
}

#[derive(Serialize, ToSchema)]
pub struct PaymentResultList {
    /// For each payment in order, the body that a request of its own would get.
    results: Vec<PaymentResult>,
}

/// Makes several independent payments with one request. Scope: `pay`.
#[utoipa::path(
    post,
    path = "/v1/payment-lists",
    params(WaitQuery),
    request_body = PaymentListRequest,
    responses(
        (status = OK, description = "One result per payment", body = PaymentResultList),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn create_payments(
    State(context): SharedContext,
    Caller(token): Caller,
    Query(query): Query<WaitQuery>,
    JsonBody(PaymentListRequest { payments }): JsonBody<PaymentListRequest>,
) -> Result<Json<PaymentResultList>> {
    token.check_scope(&[Scope::Pay])?;
    let (wait, max_risk, start_time) = (query.get_wait(), query.max_risk, Instant::now());
    if payments.len() > MAX_LIST_LENGTH {
        let message = format!("the list has {} payments, expected at most {MAX_LIST_LENGTH}", payments.len());
        return Err(ErrorCode::RequestTooLarge.with_message(message));
    }
    let jobs = Vec::from_iter(payments.into_iter().map(|KeyedPayment { idempotency_key, payment }| {
        start_job(&context, payment.into_payment(&context, &token, &idempotency_key)?, max_risk, None)
    }));
    let mut results = Vec::with_capacity(jobs.len());
    for job in jobs {
        let answer = async { job?.wait_for_answer(&context, start_time, wait).await }.await;
        results.push(answer.map_or_else(PaymentResult::Error, |view| PaymentResult::Payment(view.into())));
    }
    Ok(Json(PaymentResultList { results }))
}

/// The payment's state, or 404 if a new final block shows that it has none. A request that is under way can still pay after a
/// 404. Any scope but `metrics`.
#[utoipa::path(get, path = "/v1/payments/{key}", params(("key" = String, Path)), responses(PaymentResponses))]
pub async fn get_payment(
    State(context): SharedContext,
    Caller(token): Caller,
    Path(key): Path,
    _: Query<EmptyQuery>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Read, Scope::Pay, Scope::Cancel, Scope::Decide, Scope::Trade])?;
    let (id, _permit) = (token.derive_payment_id(&key)?, context.reads.acquire_permit(1)?);
    let had_job = context.jobs.has_job(&id);
    let create_unknown = |detail| Ok(PaymentView::without_outcome(id, Status::Unknown, Some(detail)));
    let look_up = || context.look_up_payments(std::slice::from_ref(&id), None, 0);
    let result = match look_up().await {
        // A running job can pay at any time, so no block confirms that the key has no payment.
        Ok(list) if had_job && list.results[0].status == PaymentState::NotFound => {
            return create_unknown("no node holds the payment yet".into());
        }
        Ok(list) if list.can_be_outdated() => context.client().confirm_answer(look_up).await,
        result => result,
    };
    let mut list = match result {
        Ok(list) => list,
        Err(response) => return create_unknown(response.error.message),
    };
    let status = list.results.remove(0);
    match status.status {
        PaymentState::NotFound if had_job => create_unknown("no node holds the payment yet".into()),
        PaymentState::NotFound => {
            let message = format!("no payment has this idempotency key at height {}", list.checked_height);
            Err(ErrorCode::NotFound.with_message(message))
        }
        PaymentState::Pending => Ok(PaymentView::without_outcome(id, Status::Pending, None)),
        _ => Ok(PaymentView::from_status(status)),
    }
}

/// Claims the key for good, also before its payment is sent. The outcome is `cancelled`, or `final` if the payment has settled
/// first. Scope: `cancel`.
#[utoipa::path(
    post,
    path = "/v1/payments/{key}/cancel",
    params(("key" = String, Path), WaitQuery),
    responses(PaymentResponses)
)]
pub async fn cancel_payment(
    State(context): SharedContext,
    Caller(token): Caller,
    Path(key): Path,
    Query(query): Query<WaitQuery>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Cancel])?;
    query.run_job(&context, (Payment::new(token.derive_payment_id(&key)?, None, Action::Cancel), None), None).await
}
