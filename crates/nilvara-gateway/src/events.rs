//! The events of one account. They depend only on the final history, so every gateway derives the same ones.

use std::collections::HashSet;

use nilvara_api::{Event, InstructionView, PaymentState, Reason, TransferKind, TransferView};
use nilvara_types::{Amount, Asset, Genesis, PaymentId, PublicKey, TransactionId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::ToSchema;

use crate::{context::Context, error::Result, payment_view::Status};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventType {
    Incoming,
    Outgoing,
    Fee,
    /// A queued transfer, trade or hold of another account names this one, or has ended without a settlement.
    Instruction,
}

/// An event changes a balance exactly if its `status` is `final`. It then has `asset` and `amount`.
#[serde_as]
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Event)]
pub struct AccountEvent {
    /// Equal on every gateway. Later events of the account have greater ids, compared as text.
    pub id: String,
    #[serde(rename = "type")]
    pub event_type: EventType,
    pub status: Status,
    #[schema(required)]
    pub reason: Option<Reason>,
    /// In an outgoing event, the hash of this account's idempotency key. In other events, that of the signer's.
    #[schema(value_type = Option<String>, required)]
    pub payment_id: Option<PaymentId>,
    #[schema(required)]
    pub kind: Option<TransferKind>,
    /// The sender of an incoming payment, or the recipient of an outgoing one.
    #[schema(value_type = Option<String>, required)]
    pub counterparty: Option<PublicKey>,
    #[schema(required)]
    pub asset: Option<String>,
    /// In minor units.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[schema(value_type = Option<String>, required)]
    pub amount: Option<Amount>,
    /// With U+FFFD for each control character. A stranger's NUL could otherwise make the receiver's database refuse the event,
    /// and so block all later ones.
    #[schema(required)]
    pub reference: Option<String>,
    /// The terms, in an event of the type `instruction`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instruction: Option<InstructionView>,
    #[schema(value_type = String)]
    pub transaction_id: TransactionId,
    pub height: u64,
    /// The block's timestamp.
    pub timestamp_ms: u64,
    pub risk: f64,
}

/// `transactions` come from a query for the gateway's account.
pub async fn list_account_events(context: &Context, transactions: &[Event]) -> Result<Vec<AccountEvent>> {
    let (genesis, account) = (context.client().genesis(), &context.wallet.address());
    let mut events = Vec::from_iter(transactions.iter().flat_map(|event| convert_transaction(genesis, account, event)));
    // A key ends unpaid once. A cancellation can follow its rejection or its settlement, and a queued transfer that a Cancel
    // has ended is `cancelled` again in its resolution. So a cancellation is an event only if the look-up names it.
    let is_cancellation =
        |event: &AccountEvent| (event.event_type, event.status) == (EventType::Outgoing, Status::Cancelled);
    let ids = Vec::from_iter(events.iter().filter(|event| is_cancellation(event)).filter_map(|event| event.payment_id));
    let Some((first, last)) = transactions.first().zip(transactions.last()).filter(|_| !ids.is_empty()) else {
        return Ok(events);
    };
    let results = context.look_up_payments(&ids, Some(first.position.height), last.position.height).await?.results;
    let first_cancellations: HashSet<_> = (results.iter())
        .filter(|result| result.status == PaymentState::Cancelled && !result.follows_rejection)
        .map(|result| (Some(result.payment_id), result.transaction_id))
        .collect();
    events.retain(|event| {
        !is_cancellation(event) || first_cancellations.contains(&(event.payment_id, Some(event.transaction_id)))
    });
    Ok(events)
}

fn convert_transaction(genesis: &Genesis, account: &PublicKey, transaction: &Event) -> Vec<AccountEvent> {
    let create_event = |event_type, status, reason, payment_id| AccountEvent {
        id: String::new(),
        event_type,
        status,
        reason,
        payment_id,
        kind: None,
        counterparty: None,
        asset: None,
        amount: None,
        reference: None,
        instruction: None,
        transaction_id: transaction.id,
        height: transaction.position.height,
        timestamp_ms: transaction.timestamp_ms,
        risk: transaction.risk.risk,
    };
    let status = Status::from(PaymentState::from(transaction.status));
    let convert_leg = |leg: &TransferView, event_type, counterparty, payment_id| AccountEvent {
        kind: Some(leg.kind),
        counterparty: Some(counterparty),
        asset: Some(leg.asset.clone()),
        amount: Some(leg.amount),
        reference: Some(replace_control_characters(&leg.reference)),
        ..create_event(event_type, status, transaction.reason, payment_id)
    };
    let (is_signer, mut events) = (transaction.sender == *account, Vec::new());
    for leg in &transaction.transfers {
        // The failed payments of a batch follow below.
        if leg.sender == *account && (status == Status::Final || transaction.payments.is_empty()) {
            // The id of an exchange is the maker's choice, and could equal one of this account's.
            events.push(convert_leg(leg, EventType::Outgoing, leg.recipient, leg.payment_id.filter(|_| is_signer)));
        }
        if leg.recipient == *account && status == Status::Final {
            events.push(convert_leg(leg, EventType::Incoming, leg.sender, leg.payment_id));
        }
    }
    for payment in transaction.payments.iter().filter(|payment| is_signer && payment.status != PaymentState::Final) {
        events.push(create_event(EventType::Outgoing, payment.status.into(), payment.reason, Some(payment.payment_id)));
    }
    for instruction in transaction.instructions.iter().filter(|_| !is_signer) {
        let InstructionView { status, reason, payment_id, sender, .. } = *instruction;
        // One that has failed to open has no number.
        if status == PaymentState::Queued || (status != PaymentState::Final && instruction.number.is_some()) {
            let mut instruction = instruction.clone();
            instruction.legs.iter_mut().for_each(|leg| leg.reference = replace_control_characters(&leg.reference));
            let event = create_event(EventType::Instruction, status.into(), reason, Some(payment_id));
            events.push(AccountEvent { counterparty: Some(sender), instruction: Some(instruction), ..event });
        }
    }
    if transaction.fee_payer.unwrap_or(transaction.sender) == *account && transaction.fee > 0 {
        let (asset, amount) = (Some(genesis.get_currency(&Asset::NATIVE).code.clone()), Some(transaction.fee));
        events.push(AccountEvent { asset, amount, ..create_event(EventType::Fee, Status::Final, None, None) });
    }
    for (ordinal, event) in events.iter_mut().enumerate() {
        event.id = format!("{:012}-{:07}-{ordinal:05}", event.height, transaction.position.index);
    }
    // A fee payer gets all instructions of its batch. They are dropped last, so that the ids equal those of earlier releases.
    events.retain(|event| {
        let is_party = |leg: &TransferView| [leg.sender, leg.recipient].contains(account);
        event.instruction.as_ref().is_none_or(|instruction| instruction.legs.iter().any(is_party))
    });
    events
}

fn replace_control_characters(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
