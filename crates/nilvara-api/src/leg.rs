//! The movements of funds in a transaction.

use nilvara_types::{
    Action, Amount, Asset, Batch, Genesis, Instruction, InstructionLeg, InstructionResult, Operation, Payment,
    PaymentId, PublicKey, Transaction, TransactionBody, Transfer,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use utoipa::ToSchema;

/// One movement of funds. A transfer has one, and an exchange has two: the maker's, then the taker's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg<'a> {
    pub operation_index: usize,
    pub payment_id: Option<PaymentId>,
    pub kind: TransferKind,
    pub sender: PublicKey,
    pub recipient: PublicKey,
    pub asset: &'a Asset,
    pub amount: Amount,
    pub reference: &'a str,
}

impl Leg<'_> {
    /// Returns `None` if `genesis` does not define the asset.
    pub fn to_view(self, genesis: &Genesis) -> Option<TransferView> {
        let Self { operation_index, payment_id, kind, sender, recipient, amount, .. } = self;
        let (asset, reference) = (genesis.find_currency(self.asset)?.into_owned().code, self.reference.into());
        Some(TransferView { operation_index, payment_id, kind, sender, recipient, asset, amount, reference })
    }
}

/// The operations or the payments of one sender.
#[derive(Clone, Copy)]
pub struct LegSource<'a> {
    sender: &'a PublicKey,
    operations: &'a [Operation],
    payments: &'a [Payment],
}

impl<'a> From<&'a TransactionBody> for LegSource<'a> {
    fn from(body: &'a TransactionBody) -> Self {
        Self { sender: &body.sender, operations: &body.operations, payments: &[] }
    }
}

impl<'a> From<&'a Batch> for LegSource<'a> {
    fn from(batch: &'a Batch) -> Self {
        Self { sender: &batch.sender, operations: &[], payments: &batch.payments }
    }
}

impl<'a> From<&'a Transaction> for LegSource<'a> {
    fn from(transaction: &'a Transaction) -> Self {
        match transaction.content() {
            nilvara_types::Content::Plain(plain) => (&plain.body).into(),
            nilvara_types::Content::Batch(signed) => (&signed.batch).into(),
        }
    }
}

/// Returns the movements of funds that a transaction, a plain body or a batch requests, in order. In a final block, only
/// [`TransactionResult::list_settled_legs`](crate::TransactionResult::list_settled_legs) have happened.
pub fn list_legs<'a>(source: impl Into<LegSource<'a>>) -> impl Iterator<Item = Leg<'a>> {
    let LegSource { sender, operations, payments } = source.into();
    let plain_legs = operations.iter().enumerate().flat_map(|(index, operation)| match operation {
        Operation::Transfer(transfer) => [Some(create_transfer_leg(index, None, sender, transfer)), None],
        Operation::Exchange(exchange) => {
            let terms = &exchange.terms;
            let maker = (terms.maker, &terms.maker_asset, terms.maker_amount);
            let taker = (terms.taker, &terms.taker_asset, terms.taker_amount);
            create_exchange_legs(index, None, [maker, taker], &terms.reference)
        }
        Operation::Noop | Operation::WithdrawOffer(_) | Operation::SetPolicy(_) | Operation::Guard(_) => [None, None],
    });
    let batch_legs = payments.iter().enumerate().flat_map(|(index, payment)| match &payment.action {
        Action::Transfer(transfer) => [Some(create_transfer_leg(index, Some(payment.id), sender, transfer)), None],
        Action::Exchange(trade) => {
            let maker = (*sender, &trade.maker_asset, trade.maker_amount);
            let taker = (trade.taker, &trade.taker_asset, trade.taker_amount);
            create_exchange_legs(index, Some(payment.id), [maker, taker], &trade.reference)
        }
        Action::Queue(instruction) => create_instruction_legs(index, payment.id, sender, instruction),
        Action::Resolve(resolution) => {
            let legs = create_instruction_legs(index, payment.id, sender, &resolution.instruction);
            match resolution.result {
                InstructionResult::Settled => legs,
                InstructionResult::Posted(amount) => legs.map(|leg| Some(Leg { amount, ..leg? })),
                InstructionResult::Cancelled | InstructionResult::Expired | InstructionResult::KeysChanged => {
                    [None, None]
                }
            }
        }
        Action::SetPolicy(_)
        | Action::Cancel
        | Action::Close
        | Action::Retain(_)
        | Action::Decide(_)
        | Action::Outline(_) => [None, None],
    });
    plain_legs.chain(batch_legs).flatten()
}

pub(crate) fn create_instruction_legs<'a>(
    operation_index: usize,
    payment_id: PaymentId,
    sender: &'a PublicKey,
    instruction: &'a Instruction,
) -> [Option<Leg<'a>>; 2] {
    let ((sender_leg, taker_leg), reference) = (instruction.get_legs(sender), instruction.get_reference());
    let (kind, payment_id) = (taker_leg.map_or(TransferKind::Transfer, |_| TransferKind::Exchange), Some(payment_id));
    [Some(sender_leg), taker_leg].map(|leg| {
        let InstructionLeg { payer: &sender, payee: &recipient, asset, amount } = leg?;
        Some(Leg { operation_index, payment_id, kind, sender, recipient, asset, amount, reference })
    })
}

fn create_transfer_leg<'a>(
    operation_index: usize,
    payment_id: Option<PaymentId>,
    &sender: &PublicKey,
    &Transfer { recipient, ref asset, amount, ref reference }: &'a Transfer,
) -> Leg<'a> {
    Leg { operation_index, payment_id, kind: TransferKind::Transfer, sender, recipient, asset, amount, reference }
}

/// Each of `parties` is an account, and the asset and amount that it pays.
fn create_exchange_legs<'a>(
    operation_index: usize,
    payment_id: Option<PaymentId>,
    parties: [(PublicKey, &'a Asset, Amount); 2],
    reference: &'a str,
) -> [Option<Leg<'a>>; 2] {
    [0, 1].map(|index| {
        let ((sender, asset, amount), recipient) = (parties[index], parties[1 - index].0);
        let kind = TransferKind::Exchange;
        Some(Leg { operation_index, payment_id, kind, sender, recipient, asset, amount, reference })
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferKind {
    Transfer,
    /// One of the two legs of an exchange.
    Exchange,
}

/// The JSON form of one movement of funds.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferView {
    /// In a batch, the index of the payment.
    pub operation_index: usize,
    /// Present in a batch. It belongs to the batch's sender, in both legs of an exchange.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub payment_id: Option<PaymentId>,
    pub kind: TransferKind,
    #[schema(value_type = String)]
    pub sender: PublicKey,
    #[schema(value_type = String)]
    pub recipient: PublicKey,
    /// The currency code, or `CODE:ISSUER` for an issued currency.
    pub asset: String,
    /// In minor units.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    pub amount: Amount,
    pub reference: String,
}
