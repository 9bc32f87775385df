//! The entries that one event adds to an account's statement.

use anyhow::Result;
use nilvara_api::{ActionKind, Event, PaymentState, Reason, Status, TransferKind};
use nilvara_types::{Amount, Asset, Genesis, PaymentId, PublicKey};

use crate::{
    returns::{ReturnedPayment, Returns},
    statement::Totals,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    Outgoing,
    Incoming,
    ReturnOutgoing,
    ReturnIncoming,
    ExchangeOutgoing,
    ExchangeIncoming,
    /// A leg of an instruction that moves no funds in this event.
    Instruction {
        action: ActionKind,
        is_outgoing: bool,
    },
    Issue,
    Redemption,
    Fee,
    VoteRewards,
}

impl EntryKind {
    pub fn to_name(self) -> &'static str {
        match self {
            Self::Outgoing => "outgoing",
            Self::Incoming => "incoming",
            Self::ReturnOutgoing => "return_outgoing",
            Self::ReturnIncoming => "return_incoming",
            Self::ExchangeOutgoing => "exchange_outgoing",
            Self::ExchangeIncoming => "exchange_incoming",
            Self::Instruction { action: ActionKind::Hold, is_outgoing: true } => "hold_outgoing",
            Self::Instruction { action: ActionKind::Hold, .. } => "hold_incoming",
            Self::Instruction { action: ActionKind::Trade, is_outgoing: true } => "trade_outgoing",
            Self::Instruction { action: ActionKind::Trade, .. } => "trade_incoming",
            Self::Instruction { is_outgoing: true, .. } => "queued_outgoing",
            Self::Instruction { .. } => "queued_incoming",
            Self::Issue => "issue",
            Self::Redemption => "redemption",
            Self::Fee => "fee",
            Self::VoteRewards => "vote_rewards",
        }
    }
}

/// One fee, or one side of a transfer.
pub struct Entry<'a> {
    pub kind: EntryKind,
    pub status: PaymentState,
    pub reason: Option<Reason>,
    pub asset: Asset,
    pub amount: Amount,
    /// The effect on the balance, which is 0 for a rejected transfer, and for an issuer in its own currency.
    pub change: i128,
    /// After `change`.
    pub balance: i128,
    pub counterparty: Option<PublicKey>,
    pub reference: &'a str,
    pub payment_id: Option<PaymentId>,
    pub returned: Option<&'a ReturnedPayment>,
}

impl Entry<'_> {
    /// Returns a final entry in the native asset with a `balance` of 0.
    pub(crate) fn new(kind: EntryKind, change: i128) -> Self {
        let (reason, balance, counterparty, reference, payment_id, returned) = Default::default();
        let (asset, amount) = (Asset::NATIVE, change.unsigned_abs().try_into().unwrap_or(Amount::MAX));
        Self {
            kind,
            status: PaymentState::Final,
            reason,
            asset,
            amount,
            change,
            balance,
            counterparty,
            reference,
            payment_id,
            returned,
        }
    }
}

/// Adds the changes of the entries to `balances`.
pub(crate) fn list_entries<'a>(
    genesis: &Genesis,
    address: PublicKey,
    event: &'a Event,
    returns: &'a Returns,
    balances: &mut Totals,
) -> Result<Vec<Entry<'a>>> {
    let mut entries = Vec::new();
    for transfer in &event.transfers {
        let (asset, amount) = (genesis.parse_asset(&transfer.asset)?, transfer.amount);
        let is_issuer = asset.is_issued_by(&address);
        let credit = if event.status == Status::Final && !is_issuer { i128::from(amount) } else { 0 };
        let returned = returns.get(&(event.position.height, event.position.index, transfer.operation_index));
        let (debit_kind, credit_kind) = match transfer.kind {
            _ if is_issuer => (EntryKind::Issue, EntryKind::Redemption),
            _ if returned.is_some() => (EntryKind::ReturnOutgoing, EntryKind::ReturnIncoming),
            TransferKind::Transfer => (EntryKind::Outgoing, EntryKind::Incoming),
            TransferKind::Exchange => (EntryKind::ExchangeOutgoing, EntryKind::ExchangeIncoming),
        };
        // The payments of a rejected batch can differ in their reasons.
        let payment = event
            .reason
            .and_then(|_| event.payments.iter().find(|payment| Some(payment.payment_id) == transfer.payment_id));
        let sides = [
            (transfer.sender, debit_kind, -credit, Some(transfer.recipient)),
            (transfer.recipient, credit_kind, credit, Some(transfer.sender)),
        ];
        for (_, kind, change, counterparty) in sides.into_iter().filter(|side| side.0 == address) {
            entries.push(Entry {
                status: event.status.into(),
                reason: payment.map_or(event.reason, |payment| payment.reason),
                payment_id: transfer.payment_id,
                asset: asset.clone(),
                amount,
                counterparty,
                reference: &transfer.reference,
                returned,
                ..Entry::new(kind, change)
            });
        }
    }
    let has_transfer = |payment_id| event.transfers.iter().any(|transfer| transfer.payment_id == Some(payment_id));
    for instruction in event.instructions.iter().filter(|instruction| !has_transfer(instruction.payment_id)) {
        for leg in &instruction.legs {
            let sides = [(leg.sender, true, leg.recipient), (leg.recipient, false, leg.sender)];
            for (_, is_outgoing, counterparty) in sides.into_iter().filter(|side| side.0 == address) {
                entries.push(Entry {
                    status: instruction.status,
                    reason: instruction.reason,
                    payment_id: Some(instruction.payment_id),
                    asset: genesis.parse_asset(&leg.asset)?,
                    amount: leg.amount,
                    counterparty: Some(counterparty),
                    reference: &leg.reference,
                    ..Entry::new(EntryKind::Instruction { action: instruction.action, is_outgoing }, 0)
                });
            }
        }
    }
    if event.fee_payer.unwrap_or(event.sender) == address && !event.is_resolution {
        let (reason, counterparty) = (event.reason, event.fee_payer.and(Some(event.sender)));
        entries.push(Entry {
            status: event.status.into(),
            reason,
            counterparty,
            ..Entry::new(EntryKind::Fee, -i128::from(event.fee))
        });
    }
    // These come last, because the `AcctSvcrRef` of an entry has its index. A recipient gets no event for them alone.
    for transfer in event.rejected_transfers.iter().filter(|transfer| transfer.sender == address) {
        let payment = event.payments.iter().find(|payment| Some(payment.payment_id) == transfer.payment_id);
        let Some(payment) =
            payment.filter(|payment| event.instructions.iter().all(|view| view.payment_id != payment.payment_id))
        else {
            continue;
        };
        let asset = genesis.parse_asset(&transfer.asset)?;
        let kind = match transfer.kind {
            _ if asset.is_issued_by(&address) => EntryKind::Issue,
            TransferKind::Transfer => EntryKind::Outgoing,
            TransferKind::Exchange => EntryKind::ExchangeOutgoing,
        };
        entries.push(Entry {
            status: PaymentState::Rejected,
            reason: payment.reason,
            payment_id: transfer.payment_id,
            asset,
            amount: transfer.amount,
            counterparty: Some(transfer.recipient),
            reference: &transfer.reference,
            ..Entry::new(kind, 0)
        });
    }
    for entry in &mut entries {
        let balance = balances.entry(entry.asset.clone()).or_default();
        *balance += entry.change;
        entry.balance = *balance;
    }
    Ok(entries)
}
