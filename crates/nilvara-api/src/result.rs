//! What a final block has decided about one transaction.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    Action, Genesis, Instruction, Outcome, Payment, PaymentId, Rejection, RejectionReason, Terms, Transaction,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DecisionView, InstructionView, Leg, PaymentState, Reason, list_legs};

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
    /// This and the next two are also the kinds of their resolutions.
    QueuedTransfer,
    Trade,
    Hold,
    Post,
    Void,
}

impl From<&Instruction> for ActionKind {
    fn from(instruction: &Instruction) -> Self {
        match instruction.terms {
            Terms::Transfer(_) => Self::QueuedTransfer,
            Terms::Trade(_) => Self::Trade,
            Terms::Hold(_) => Self::Hold,
        }
    }
}

impl From<&Action> for ActionKind {
    fn from(action: &Action) -> Self {
        match action {
            Action::Transfer(_) => Self::Transfer,
            Action::Exchange(_) => Self::Exchange,
            Action::SetPolicy(_) => Self::SetPolicy,
            Action::Cancel => Self::Cancel,
            // No outline is ever pending or stored.
            Action::Close | Action::Outline(_) => Self::Close,
            Action::Retain(_) => Self::Retain,
            Action::Queue(instruction) => (&**instruction).into(),
            Action::Decide(decision) if decision.posted_amount > 0 => Self::Post,
            Action::Decide(_) => Self::Void,
            Action::Resolve(resolution) => (&resolution.instruction).into(),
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
    /// `final`, `queued`, `cancelled`, `rejected` or `expired`.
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

    /// Returns the instructions that the transaction has queued, failed to queue, or resolved, each with its payment index.
    pub fn list_instructions(self, genesis: &Genesis) -> impl Iterator<Item = (u8, InstructionView)> {
        self.list_outcomes().filter_map(move |(index, payment, outcome)| {
            let (sender, instruction) = (*self.transaction.sender(), payment.action.find_instruction()?);
            let mut view = InstructionView::new(genesis, sender, payment.id, payment.deadline_ms?, instruction)?;
            view.legs.iter_mut().for_each(|leg| leg.operation_index = index.into());
            let number = if let Action::Resolve(resolution) = &payment.action { Some(resolution.number) } else { None };
            Some((
                index,
                InstructionView { number, status: outcome.into(), reason: Reason::from_outcome(outcome), ..view },
            ))
        })
    }

    pub fn list_decisions(self) -> impl Iterator<Item = DecisionView> {
        self.list_outcomes().filter_map(|(payment_index, payment, _)| {
            let Action::Decide(decision) = &payment.action else { return None };
            Some(DecisionView {
                payment_index,
                instruction_sender: decision.sender,
                instruction_id: decision.payment_id,
            })
        })
    }

    /// Returns the movements of funds that have happened.
    pub fn list_settled_legs(self) -> impl Iterator<Item = Leg<'a>> {
        list_legs(self.transaction)
            .filter(move |leg| self.find_reason(leg.operation_index).is_none() && !self.is_queued(leg))
    }

    /// Returns the legs that share the transaction's status: the settled ones if it is final, and otherwise the rejected ones.
    pub fn list_reported_legs(self) -> impl Iterator<Item = Leg<'a>> {
        let is_rejected = self.find_rejection().is_some();
        list_legs(self.transaction).filter(move |leg| match self.find_reason(leg.operation_index) {
            Some(reason) => is_rejected && reason != RejectionReason::Duplicate,
            None => !self.is_queued(leg),
        })
    }

    /// Returns the rejected legs that [`Self::list_reported_legs`] omits, because another payment of the batch took effect.
    pub fn list_unreported_legs(self) -> impl Iterator<Item = Leg<'a>> {
        let has_rejection = !self.rejections.is_empty() && self.find_rejection().is_none();
        let is_rejected = move |leg: &Leg| {
            self.find_reason(leg.operation_index).is_some_and(|reason| reason != RejectionReason::Duplicate)
        };
        has_rejection.then(|| list_legs(self.transaction).filter(is_rejected)).into_iter().flatten()
    }

    /// Only its resolution moves the funds of an instruction.
    fn is_queued(self, leg: &Leg) -> bool {
        let batch = self.transaction.as_batch();
        batch.is_some_and(|batch| matches!(batch.payments[leg.operation_index].action, Action::Queue(_)))
    }

    /// The operations of a plain transaction share one result.
    fn find_reason(self, operation_index: usize) -> Option<RejectionReason> {
        let payment_index = self.transaction.as_batch().map_or(0, |_| operation_index);
        let index = self.rejections.binary_search_by_key(&payment_index, |entry| entry.payment_index.into()).ok()?;
        Some(self.rejections[index].reason)
    }
}
