//! What a final block has decided about one transaction.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Action, Outcome, Payment, PaymentId, Rejection, RejectionReason, Transaction};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Leg, PaymentState, Reason, list_legs};

/// The payment index stores the variant, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    Transfer,
    Exchange,
    SetPolicy,
    Cancel,
    Close,
    Retain,
}

impl From<&Action> for ActionKind {
    fn from(action: &Action) -> Self {
        match action {
            Action::Transfer(_) => Self::Transfer,
            Action::Exchange(_) => Self::Exchange,
            Action::SetPolicy(_) => Self::SetPolicy,
            Action::Cancel => Self::Cancel,
            Action::Close => Self::Close,
            Action::Retain(_) => Self::Retain,
        }
    }
}

/// The outcome of one payment of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentOutcome {
    pub payment_index: u8,
    #[schema(value_type = String)]
    pub payment_id: PaymentId,
    pub action: ActionKind,
    /// `final`, `cancelled`, `rejected` or `expired`.
    pub status: PaymentState,
    /// Set if `status` is `rejected` or `expired`.
    pub reason: Option<Reason>,
}

/// A transaction of a final block, with its entries in the block's rejections.
#[derive(Clone, Copy, Debug)]
pub struct TransactionResult<'a> {
    pub transaction: &'a Transaction,
    /// By ascending `payment_index`, as [`nilvara_types::Rejections::select_transaction`] returns them.
    pub rejections: &'a [Rejection],
}

impl<'a> TransactionResult<'a> {
    /// Returns `None` if the plain transaction, or any payment of the batch, took effect. Otherwise returns the first reason.
    pub fn find_rejection(self) -> Option<RejectionReason> {
        let result_count = self.transaction.as_batch().map_or(1, |batch| batch.payments.len());
        let mut reasons = self.rejections.iter().map(|rejection| rejection.reason);
        reasons.find(|&reason| self.rejections.len() == result_count && reason != RejectionReason::Duplicate)
    }

    /// Returns the payments of a batch that were not skipped, each with its index and outcome.
    pub fn list_outcomes(self) -> impl Iterator<Item = (u8, &'a Payment, Outcome)> {
        let payments = self.transaction.as_batch().into_iter().flat_map(|batch| &batch.payments);
        (0..=u8::MAX).zip(payments).filter_map(move |(index, payment)| {
            Some((index, payment, Outcome::from_result(&payment.action, self.find_reason(index.into()))?))
        })
    }

    /// Empty for a plain transaction.
    pub fn list_payment_outcomes(self) -> impl Iterator<Item = PaymentOutcome> {
        self.list_outcomes().map(|(payment_index, payment, outcome)| PaymentOutcome {
            payment_index,
            payment_id: payment.id,
            action: (&payment.action).into(),
            status: outcome.into(),
            reason: Reason::from_outcome(outcome),
        })
    }

    /// Returns the movements of funds that have happened.
    pub fn list_settled_legs(self) -> impl Iterator<Item = Leg<'a>> {
        list_legs(self.transaction).filter(move |leg| self.find_reason(leg.operation_index).is_none())
    }

    /// Returns the legs that share the transaction's status: the settled ones if it is final, and otherwise the rejected ones.
    pub fn list_reported_legs(self) -> impl Iterator<Item = Leg<'a>> {
        let is_rejected = self.find_rejection().is_some();
        list_legs(self.transaction).filter(move |leg| match self.find_reason(leg.operation_index) {
            Some(reason) => is_rejected && reason != RejectionReason::Duplicate,
            None => true,
        })
    }

    /// The operations of a plain transaction share one result.
    fn find_reason(self, operation_index: usize) -> Option<RejectionReason> {
        let payment_index = self.transaction.as_batch().map_or(0, |_| operation_index);
        let index = self.rejections.binary_search_by_key(&payment_index, |entry| entry.payment_index.into()).ok()?;
        Some(self.rejections[index].reason)
    }
}
