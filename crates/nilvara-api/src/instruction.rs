//! Queued transfers, trades and holds, and the sets that settle them.

use nilvara_types::{Amount, Genesis, Instruction, InstructionNumber, PaymentId, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::{IntoParams, ToSchema};

use crate::{ActionKind, Freshness, PaymentState, Reason, TransferView, leg::create_instruction_legs};

/// The last second of the year 9999. Any account can sign a later time, which other programs could not decode.
pub const MAX_TIME_MS: u64 = 253_402_300_799_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InstructionView {
    /// Names it in a settlement set. Null in the event that queues it.
    #[schema(value_type = Option<u64>)]
    pub number: Option<InstructionNumber>,
    /// The owner of `payment_id`.
    #[schema(value_type = String)]
    pub sender: PublicKey,
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    /// `queued_transfer`, `trade` or `hold`.
    pub action: ActionKind,
    /// `queued` while it is open. In an event, its outcome.
    pub status: PaymentState,
    /// Set if `status` is `rejected` or `expired`.
    pub reason: Option<Reason>,
    /// Like `deadline_ms`, at most the end of the year 9999, which stands for any later time.
    pub not_before_ms: u64,
    pub deadline_ms: u64,
    /// What it requests, the sender's leg first. These have not moved funds.
    pub legs: Vec<TransferView>,
    /// In an account's list, the party of a trade that has consented to voiding it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub void_requested_by: Option<PublicKey>,
}

impl InstructionView {
    /// Returns the view of an open instruction, or `None` if `genesis` does not define one of its assets.
    pub fn new(
        genesis: &Genesis,
        sender: PublicKey,
        payment_id: PaymentId,
        deadline_ms: u64,
        instruction: &Instruction,
    ) -> Option<Self> {
        let legs = create_instruction_legs(0, payment_id, &sender, instruction).into_iter().flatten();
        Some(Self {
            number: None,
            sender,
            payment_id,
            action: instruction.into(),
            status: PaymentState::Queued,
            reason: None,
            not_before_ms: instruction.not_before_ms.min(MAX_TIME_MS),
            deadline_ms: deadline_ms.min(MAX_TIME_MS),
            legs: legs.map(|leg| leg.to_view(genesis)).collect::<Option<_>>()?,
            void_requested_by: None,
        })
    }
}

/// The instruction that a post or a void names. Its resolution, which is another transaction, moves the funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DecisionView {
    /// Of the decision in its batch.
    pub payment_index: u8,
    #[schema(value_type = String)]
    pub instruction_sender: PublicKey,
    #[schema(value_type = String)]
    pub instruction_id: PaymentId,
}

/// What an account owes and expects in one currency. Amounts are in minor units, and sums can exceed 64 bits.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NetPosition {
    /// The currency code, or `CODE:ISSUER` for an issued currency.
    pub asset: String,
    /// The part of the balance that the account's holds lock.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub held: Amount,
    /// The balance without holds and the reserve. For an issuer, what it can still issue.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub available: Amount,
    /// The sum of its legs in queued transfers and trades.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub outgoing: u128,
    /// The sum of the legs to it in trades. Other senders' transfers do not count, because anyone can queue one.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub incoming: u128,
    /// What it must still pay in: the largest `outgoing` − `incoming` − `available` among the instructions that are due by any one
    /// time, at least 0.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub pay_in: u128,
    /// The earliest deadline of the outgoing legs.
    pub deadline_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct InstructionQuery {
    /// Where the page starts, such as the previous page's `next_number`. Default 0.
    pub from_number: Option<u64>,
    /// The largest number of instructions to return. Default 1000, at most 4096.
    pub limit: Option<usize>,
    /// Lists only the instruction of `sender` with this id.
    #[param(value_type = Option<String>)]
    pub payment_id: Option<PaymentId>,
    /// Needs `payment_id`. Default: the account itself.
    #[param(value_type = Option<String>)]
    pub sender: Option<PublicKey>,
    /// Ignores the instructions with a later deadline, also in `positions`.
    pub deadline_ms: Option<u64>,
    /// Omits `positions`, and counts only the page. Otherwise the node reads all of the account's instructions for each page.
    pub page_only: Option<bool>,
    /// Needs `page_only`. Up to 256 results of `hash_reference`, concatenated. A page then has only the instructions whose
    /// reference or its ASCII copy has one of them, so it can be empty before the last. It ignores `limit`.
    pub reference_hashes: Option<String>,
}

/// The open instructions in which an account is a party, after the final block at `height`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InstructionPage {
    #[schema(value_type = String)]
    pub address: PublicKey,
    pub height: u64,
    /// On all pages.
    pub instruction_count: u64,
    /// Over all pages, by currency name.
    pub positions: Vec<NetPosition>,
    /// By ascending number.
    pub instructions: Vec<InstructionView>,
    /// Null on the last page.
    pub next_number: Option<u64>,
    #[serde(flatten)]
    pub freshness: Freshness,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettlementSetRequest {
    /// Up to 16,384 queued transfers and trades.
    pub numbers: Vec<u64>,
}

/// The set is valid after the final block at `height`. The node proposes it when it next leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettlementSetResponse {
    pub height: u64,
    pub instruction_count: u64,
}
