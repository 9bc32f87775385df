//! The account's open queued transfers, trades and holds.

use axum::{Json, extract::State};
use nilvara_api::{InstructionPage, InstructionQuery, PaymentState};
use nilvara_client::{DecisionError, DecisionTarget, Error};
use nilvara_types::{Action, Amount, Asset, Decision, Payment, PaymentId, PublicKey};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{
    SharedContext,
    payments::{PaymentResponses, WaitQuery},
};
use crate::{
    context::Context,
    error::{ErrorCode, ErrorResponse, Result, create_malformed_error},
    extract::{Caller, IdempotencyKey, JsonBody, Query},
    payment_view::{PaymentView, Status},
    tokens::Scope,
};

/// The open instructions in which the account is a party, and what it must pay in for them. Scope: `read`.
#[utoipa::path(
    get,
    path = "/v1/instructions",
    params(InstructionQuery),
    responses(
        (status = OK, description = "A page of instructions", body = InstructionPage),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn list_instructions(
    State(context): SharedContext,
    Caller(token): Caller,
    Query(query): Query<InstructionQuery>,
) -> Result<Json<InstructionPage>> {
    token.check_scope(&[Scope::Read])?;
    let _permit = context.reads.acquire_permit(1)?;
    context.query_nodes(context.client().list_instructions(&context.wallet.address(), &query)).await.map(Json)
}

#[serde_as]
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DecisionRequest {
    /// The instruction's sender, which is the maker of a trade.
    #[schema(value_type = String)]
    sender: PublicKey,
    #[schema(value_type = String)]
    payment_id: PaymentId,
    /// The part of a hold that its recipient gets, in minor units. `"0"` voids a hold, or consents to voiding a trade.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    posted_amount: Amount,
    /// The hold's currency. Always state it in a post, because the sender can queue an ended hold's id in another currency.
    asset: Option<String>,
}

/// Posts or voids an instruction. A decision is a payment with a key of its own, and is `final` if it took effect. The
/// consent to voiding a trade is `queued` while that can still settle. Scope: `decide`.
#[utoipa::path(
    post,
    path = "/v1/decisions",
    params(("Idempotency-Key" = String, Header, description = "Not the instruction's key"), WaitQuery),
    request_body = DecisionRequest,
    responses(PaymentResponses)
)]
pub async fn create_decision(
    State(context): SharedContext,
    Caller(token): Caller,
    IdempotencyKey(key): IdempotencyKey,
    Query(query): Query<WaitQuery>,
    JsonBody(DecisionRequest { sender, payment_id, posted_amount, asset }): JsonBody<DecisionRequest>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Decide])?;
    if sender == context.wallet.address() {
        token.check_own_decision()?;
    }
    let asset = asset.map(|code| context.client().genesis().parse_asset(&code)).transpose();
    let (asset, id) = (asset.map_err(create_malformed_error)?, token.derive_payment_id(&key)?);
    let (decision, permit) = (Decision { sender, payment_id, posted_amount }, context.reads.acquire_permit(1)?);
    // Only a round of finality shows an instruction to be absent.
    let search_timeout = query.to_options().timeout.max(context.client().get_confirmation_timeout());
    let search = timeout(search_timeout, find_target(&context, id, &decision, asset)).await;
    drop(permit);
    let target = match search.unwrap_or(Err(Error::Timeout)) {
        Ok(target) => target,
        Err(error) => return convert_decision_error(id, error),
    };
    let payment = Payment::new(id, None, Action::Decide(decision));
    let view = query.run_job(&context, (payment, None), Some(target.checked_height)).await?;
    if let Some(position) = view.position.filter(|_| view.status == Status::Final && view.is_repeated) {
        let check = timeout(search_timeout, context.client().check_earlier_decision(&decision, position.height));
        if let Err(error) = check.await.unwrap_or(Err(Error::Timeout)) {
            return convert_decision_error(id, error);
        }
    }
    let Some(position) = view.position.filter(|_| view.status == Status::Final && posted_amount == 0) else {
        return Ok(view);
    };
    match context.query_nodes(context.client().get_voided_state(&decision, position.height)).await? {
        PaymentState::Queued => {
            let detail = Some("the consent is final, but a trade also needs the other party's".into());
            Ok(PaymentView { status: Status::Queued, detail, ..view })
        }
        PaymentState::Final => {
            Err(ErrorCode::NotCancellable.with_message("the trade has settled without the other party's consent"))
        }
        _ => Ok(view),
    }
}

/// A decision whose `id` has an outcome is not signed again, so it needs neither the wait nor the check.
async fn find_target(
    context: &Context,
    id: PaymentId,
    decision: &Decision,
    asset: Option<Asset>,
) -> std::result::Result<DecisionTarget, Error> {
    let (client, address) = (context.client(), context.wallet.address());
    if client.look_up_payments(&address, &[id], None).await?.results[0].position.is_some() {
        return Ok(client.read_decision_target(&address, decision).await?);
    }
    let target = client.find_decision_target(&address, decision).await?;
    asset.map_or(Ok(()), |asset| target.check_currency(client.genesis(), &asset))?;
    Ok(target)
}

fn convert_decision_error(id: PaymentId, error: Error) -> Result<PaymentView> {
    match error {
        Error::Decision(DecisionError::ReusedId(_)) => Err(ErrorCode::KeyReuse.with_message(format!(
            "the idempotency key has decided an earlier instruction, and the latest one needs another key: {error}"
        ))),
        Error::Decision(error) => Err(create_malformed_error(error)),
        // No other error shows what an earlier request has decided.
        error => Ok(PaymentView::without_outcome(id, Status::Unknown, Some(error.to_string()))),
    }
}
