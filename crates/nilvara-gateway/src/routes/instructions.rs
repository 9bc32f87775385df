//! The account's open queued transfers, trades and holds.

use axum::{Json, extract::State};
use nilvara_api::{InstructionPage, InstructionQuery};
use nilvara_types::{Action, Amount, Decision, Payment, PaymentId, PublicKey};
use serde::Deserialize;
use serde_with::{DisplayFromStr, serde_as};
use utoipa::ToSchema;

use super::{
    SharedContext,
    payments::{PaymentResponses, WaitQuery},
};
use crate::{
    error::{ErrorResponse, Result},
    extract::{Caller, IdempotencyKey, JsonBody, Query},
    payment_view::PaymentView,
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
}

/// Posts or voids an instruction. A decision is a payment with a key of its own, and is `final` if it took effect. Scope:
/// `decide`.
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
    JsonBody(DecisionRequest { sender, payment_id, posted_amount }): JsonBody<DecisionRequest>,
) -> Result<PaymentView> {
    token.check_scope(&[Scope::Decide])?;
    if sender == context.wallet.address() {
        token.check_own_decision()?;
    }
    let action = Action::Decide(Decision { sender, payment_id, posted_amount });
    query.run_job(&context, Payment::new(token.derive_payment_id(&key)?, None, action)).await
}
