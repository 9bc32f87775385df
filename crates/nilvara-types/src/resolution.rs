//! The unsigned batches at the end of a block that end [instructions](Instruction). See `journal/netting.md`.
//!
//! The *full* form repeats the terms, so readers of the history need no state. The [`Outline`] has only the numbers, and is what
//! a leader publishes. Both have one id and one witness hash.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Action, Amount, Batch, Domain, Hash, Instruction, InstructionLeg, InstructionNumber, MAX_OPERATIONS, Outcome,
    Payload, Payment, PaymentId, PublicKey, RejectionReason, Transaction, TransactionFormatError, TransactionId,
    decoding::decode_list,
};

/// The limit on the instructions that one block resolves.
pub const MAX_SET_LENGTH: usize = 1 << 18;
/// By how much the full forms can make a stored payload exceed `max_payload_bytes`.
pub const MAX_EXPANSION_BYTES: u64 = 336 * MAX_SET_LENGTH as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum InstructionResult {
    Settled,
    /// A hold has paid this amount, and has released the rest.
    Posted(Amount),
    Cancelled,
    Expired,
    KeysChanged,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub number: InstructionNumber,
    pub instruction: Instruction,
    pub result: InstructionResult,
}

/// Stands for all payments of a resolving batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// Of the full form.
    pub digest: Hash,
    #[borsh(deserialize_with = "decode_numbers")]
    pub numbers: Vec<InstructionNumber>,
}

impl InstructionResult {
    pub fn to_outcome(self) -> Outcome {
        match self {
            Self::Settled | Self::Posted(_) => Outcome::Settled,
            Self::Cancelled => Outcome::Cancelled,
            Self::Expired => Outcome::Rejected(RejectionReason::Expired),
            Self::KeysChanged => Outcome::Rejected(RejectionReason::KeysChanged),
        }
    }

    /// Returns what `leg` moves, if anything.
    pub fn settle_leg(self, leg: InstructionLeg) -> Option<InstructionLeg> {
        match self {
            Self::Settled => Some(leg),
            Self::Posted(amount) => Some(InstructionLeg { amount, ..leg }),
            Self::Cancelled | Self::Expired | Self::KeysChanged => None,
        }
    }
}

impl Batch {
    /// Returns the batch with which the block at `height` resolves `payments` of `sender`.
    pub fn from_resolutions(sender: PublicKey, height: u64, payments: Vec<Payment>) -> Self {
        let checked_height = height.wrapping_sub(1);
        let (fee_payer, is_atomic, is_long_lived) = (None, false, false);
        Self { sender, fee_payer, checked_height, fee: 0, nonce: 0, is_atomic, is_long_lived, payments }
    }

    /// Returns whether the batch is of either form. Nobody has signed it.
    #[inline]
    pub fn is_resolution(&self) -> bool {
        matches!(self.payments.first(), Some(Payment { action: Action::Resolve(_) | Action::Outline(_), .. }))
    }

    /// Empty unless the batch is a resolution.
    pub fn list_resolved_numbers(&self) -> impl Iterator<Item = InstructionNumber> {
        let list_numbers = |payment| match payment {
            &Payment { action: Action::Resolve(ref resolution), .. } => std::slice::from_ref(&resolution.number),
            Payment { action: Action::Outline(outline), .. } => &outline.numbers,
            _ => &[],
        };
        self.payments.iter().flat_map(list_numbers).copied()
    }

    fn find_outline(&self) -> Option<&Outline> {
        if let Action::Outline(outline) = &self.payments.first()?.action { Some(outline) } else { None }
    }

    /// Leaves an outline no field that its witness hash does not cover.
    pub(crate) fn check_resolution_format(&self) -> Result<(), TransactionFormatError> {
        let has_plain_fields = (self.fee_payer, self.fee, self.nonce) == (None, 0, 0)
            && !(self.is_atomic || self.is_long_lived)
            && self
                .payments
                .iter()
                .all(|payment| payment.secondary_id.is_none() && payment.acceptance_deadline_ms.is_none());
        let has_one_form = match self.find_outline() {
            Some(outline) => self.payments == [create_outline_payment(outline.clone())],
            None => self.payments.iter().all(|payment| matches!(payment.action, Action::Resolve(_))),
        };
        let is_valid = has_plain_fields
            && has_one_form
            && (1..=MAX_OPERATIONS).contains(&self.list_resolved_numbers().count())
            && self.list_resolved_numbers().is_sorted_by(|left, right| left < right);
        is_valid.then_some(()).ok_or(TransactionFormatError::Resolution)
    }

    /// Returns the id and the witness hash of a resolution.
    pub(crate) fn compute_resolution_hashes(&self) -> (TransactionId, Hash) {
        let id = match self.find_outline() {
            Some(outline) => TransactionId::from_batch(self.checked_height, outline.digest),
            None => self.compute_id(),
        };
        let witness = (id.digest, self.sender, self.checked_height, Vec::from_iter(self.list_resolved_numbers()));
        (id, Hash::compute(Domain::ResolutionWitness, &witness))
    }
}

impl Transaction {
    #[inline]
    pub fn is_resolution(&self) -> bool {
        self.as_batch().is_some_and(Batch::is_resolution)
    }

    /// A stored or proven transaction must not be one, although it matches the block's `transactions_root`.
    pub fn is_outline(&self) -> bool {
        self.as_batch().is_some_and(|batch| batch.find_outline().is_some())
    }

    /// Returns the outline of a resolution, and any other transaction unchanged.
    pub fn to_outline(&self) -> Self {
        let Some(batch) = self.as_batch().filter(|batch| batch.is_resolution()) else { return self.clone() };
        let outline = Outline { digest: self.id().digest, numbers: batch.list_resolved_numbers().collect() };
        let batch = Batch { payments: vec![create_outline_payment(outline)], ..*batch };
        Self::from_batch(batch.into()).expect("the outline of a well-formed resolution is well-formed")
    }
}

/// Returns the signed transactions of a payload, and the resolutions that follow them.
pub fn split_payload(payload: &[Transaction]) -> (&[Transaction], &[Transaction]) {
    payload.split_at(payload.iter().rposition(|transaction| !transaction.is_resolution()).map_or(0, |index| index + 1))
}

/// Returns `payload` as peers exchange it.
pub fn build_outlined_payload(payload: &Payload) -> Payload {
    match split_payload(payload) {
        (_, []) => payload.clone(),
        _ => Arc::new(payload.iter().map(Transaction::to_outline).collect()),
    }
}

fn create_outline_payment(outline: Outline) -> Payment {
    Payment::new(PaymentId([0; 16]), None, Action::Outline(outline.into()))
}

fn decode_numbers(reader: &mut impl io::Read) -> io::Result<Vec<InstructionNumber>> {
    decode_list(reader, MAX_OPERATIONS, TransactionFormatError::OperationCount)
}
