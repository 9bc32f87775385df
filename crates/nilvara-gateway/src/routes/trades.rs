//! Offers and acceptances of exchanges and trades.

use std::time::Duration;

use axum::{Json, extract::State};
use nilvara_api::PaymentState;
use nilvara_client::{Error, Offer, OfferRequest, TradeSchedule, WaitOptions};
use nilvara_types::{Amount, Asset, Genesis, PaymentId, PublicKey};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};
use tokio::time::{Instant, timeout};
use utoipa::ToSchema;

use super::{
    EmptyQuery, SharedContext,
    payments::{PaymentResponses, WaitQuery},
};
use crate::{
    context::Context,
    error::{ErrorCode, ErrorResponse, Result, create_malformed_error},
    extract::{Caller, IdempotencyKey, JsonBody, Query},
    payment_view::{PaymentView, Status},
    tokens::Scope,
};

/// A long validity needs a retention record, which takes a round of finality.
const OFFER_TIMEOUT: Duration = Duration::from_secs(60);

#[serde_as]
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    asset: String,
    /// In minor units.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    amount: Amount,
}

fn parse_leg(genesis: &Genesis, asset: &str, amount: Amount) -> Result<(Asset, Amount)> {
    Ok((genesis.parse_asset(asset).map_err(create_malformed_error)?, amount))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OfferTerms {
    #[schema(value_type = String)]
    taker: PublicKey,
    maker_pays: Leg,
    taker_pays: Leg,
    #[serde(default)]
    reference: String,
    /// How long an exchange can be accepted, or a trade can settle, such as `1h`.
    #[serde(deserialize_with = "nilvara_types::deserialize_duration")]
    #[schema(value_type = String)]
    validity: Duration,
    /// Offers a binding trade, which settles from this time on, once it is funded. May be 0. Without it, the exchange settles
    /// or fails at its acceptance.
    not_before_ms: Option<u64>,
    /// How long a trade can be accepted. The default is `10m`.
    #[serde(default, deserialize_with = "crate::extract::deserialize_duration")]
    #[schema(value_type = Option<String>)]
    acceptance_period: Option<Duration>,
}

/// Signs an offer, for its taker to accept. All offers with one key settle at most once in total, and the key looks them up and
/// cancels them. Scope: `trade`.
#[utoipa::path(
    post,
    path = "/v1/offers",
    params(("Idempotency-Key" = String, Header)),
    request_body = OfferTerms,
    responses(
        (status = OK, description = "The offer, as in an offer file", body = HashMap<String, Value>),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn create_offer(
    State(context): SharedContext,
    Caller(token): Caller,
    IdempotencyKey(key): IdempotencyKey,
    _: Query<EmptyQuery>,
    JsonBody(terms): JsonBody<OfferTerms>,
) -> Result<Json<Offer>> {
    token.check_scope(&[Scope::Trade])?;
    let OfferTerms { taker, maker_pays, taker_pays, reference, validity, not_before_ms, acceptance_period } = terms;
    if acceptance_period.is_some() && not_before_ms.is_none() {
        return Err(create_malformed_error("acceptance_period needs not_before_ms"));
    }
    let acceptance_period = acceptance_period.unwrap_or(TradeSchedule::default().acceptance_period);
    let schedule = not_before_ms.map(|not_before_ms| TradeSchedule { not_before_ms, acceptance_period });
    let (id, genesis) = (token.derive_payment_id(&key)?, context.client().genesis());
    let maker_pays = parse_leg(genesis, &maker_pays.asset, maker_pays.amount)?;
    let taker_pays = parse_leg(genesis, &taker_pays.asset, taker_pays.amount)?;
    token.check_debit(&taker, &maker_pays.0, maker_pays.1)?;
    let _permit = context.trades.acquire_permit(1)?;
    let request = OfferRequest { taker, maker_pays, taker_pays, reference, validity };
    let options =
        WaitOptions { timeout: OFFER_TIMEOUT.max(context.client().get_confirmation_timeout()), max_risk: None };
    let offer = context.wallet.sign_terms(Some(id), request, schedule, options).await.map_err(convert_error)?;
    // The SDK also signs after a rejection, which would give the key a second outcome.
    let look_up = || context.look_up_payments(std::slice::from_ref(&id), None, offer.checked_height);
    let mut list = look_up().await?;
    if list.results[0].position.is_some() {
        list = context.client().confirm_answer(look_up).await?;
    }
    match list.results[0].status {
        PaymentState::NotFound => Ok(Json(offer)),
        PaymentState::Pending => {
            Err(ErrorCode::KeyInUse.with_message("an attempt with this idempotency key is pending"))
        }
        state => Err(create_closed_error(id, state)),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acceptance {
    /// Unchanged from its maker. Check its terms first.
    #[schema(value_type = HashMap<String, Value>)]
    offer: Offer,
    /// Must be true exactly for a trade, which binds the account until its deadline unless both parties void it.
    #[serde(default)]
    is_binding: bool,
}

/// Accepts an offer as its taker. It needs no key, because an offer settles at most once. Scope: `trade`.
#[utoipa::path(post, path = "/v1/acceptances", params(WaitQuery), request_body = Acceptance, responses(PaymentResponses))]
pub async fn accept_offer(
    State(context): SharedContext,
    Caller(token): Caller,
    Query(query): Query<WaitQuery>,
    JsonBody(Acceptance { offer, is_binding }): JsonBody<Acceptance>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Trade])?;
    if is_binding != offer.not_before_ms.is_some() {
        return Err(create_malformed_error(format!(
            "is_binding is {is_binding}, expected {} for this offer",
            !is_binding
        )));
    }
    let (asset, amount) = parse_leg(context.client().genesis(), &offer.taker.pays_asset, offer.taker.pays_amount)?;
    token.check_debit(&offer.maker.address, &asset, amount)?;
    let (_permit, options) = (context.trades.acquire_permit(1)?, query.to_options());
    let detail = match settle_offer(&context, &offer, options).await {
        Err(error @ (Error::Payment(_) | Error::Timeout)) => Some(error.to_string()),
        result => return result.map_err(convert_error),
    };
    Ok(PaymentView::without_outcome(offer.payment_id, Status::Unknown, detail))
}

async fn settle_offer(
    context: &Context,
    offer: &Offer,
    options: WaitOptions,
) -> std::result::Result<PaymentView, Error> {
    let (client, start_time) = (context.client(), Instant::now());
    let signing = timeout(options.timeout, client.sign_acceptance(context.wallet.key().clone(), offer));
    let acceptance = signing.await.map_err(|_| Error::Timeout)??;
    let result = match client.queue_trade(&acceptance, options.subtract_elapsed(start_time)).await {
        // Otherwise a client with a short `wait` would start a new confirmation each time, and never see that outcome.
        Err(Error::Payment(error)) if error.is_unconfirmed() => {
            let options = WaitOptions { timeout: client.get_confirmation_timeout(), ..options };
            client.queue_trade(&acceptance, options.subtract_elapsed(start_time)).await
        }
        result => result,
    };
    Ok(PaymentView::from_outcome(offer.payment_id, result?))
}

fn create_closed_error(id: PaymentId, state: PaymentState) -> ErrorResponse {
    ErrorCode::KeyClosed.with_message(format!("payment {id} is {state}; another offer needs another idempotency key"))
}

fn convert_error(error: Error) -> ErrorResponse {
    match error {
        Error::Request(error) => error.into(),
        Error::ClosedPayment(id, state) => create_closed_error(id, state),
        Error::Offer(_) | Error::Parse(_) | Error::Format(_) | Error::InvalidAddress(_) => {
            create_malformed_error(error)
        }
        _ => ErrorCode::Unavailable.with_message(error),
    }
}
