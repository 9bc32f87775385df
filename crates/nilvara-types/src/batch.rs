//! Transactions of version 4, which carry payments with ids instead of a lane and a sequence number.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Action, Amount, ApprovalList, Domain, Hash, Instruction, MAX_OPERATIONS, NetworkId, PAYMENT_WINDOW_HEIGHTS,
    Payment, PublicKey, SecretKey, SignatureClaim, Trade, Transaction, TransactionFormatError, TransactionId,
    decoding::decode_list,
};

/// The signed part of a transaction of version 4.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub sender: PublicKey,
    /// Pays the fee and the reserves instead of `sender`, and signs too.
    pub fee_payer: Option<PublicKey>,
    /// Asserts that no id of `payments` was settled or cancelled at this height. A payment whose id has an outcome above it is
    /// skipped.
    pub checked_height: u64,
    /// The maximum fee for the whole transaction, in the native asset. A block charges only its base fee for each fee unit.
    pub fee: Amount,
    /// Random, so that a caller can tell the outcome of its own attempt from that of an equal one.
    pub nonce: u64,
    /// Whether all payments settle or none does. Otherwise each has its own outcome.
    pub is_atomic: bool,
    /// Whether a [`Retention`](crate::Retention) can keep the batch valid after its window. Anyone can send one, so every payment
    /// then needs a deadline.
    pub is_long_lived: bool,
    #[borsh(deserialize_with = "decode_payments")]
    pub payments: Vec<Payment>,
}

/// The account for which a key signs a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Sender,
    FeePayer,
    /// The fee payer of an exchange. It signs another message, so that paying a fee never consents to a debit.
    Taker,
}

/// The high half of the nonce of a [last attempt](Batch::is_last_attempt).
const LAST_ATTEMPT_PREFIX: u64 = u32::from_be_bytes(*b"LAST") as u64;

impl Batch {
    /// Returns whether the signer reports a rejection or an expiry of these payments as permanent, so that no client may sign
    /// their ids again. The ledger ignores it.
    pub fn is_last_attempt(&self) -> bool {
        self.nonce >> 32 == LAST_ATTEMPT_PREFIX
    }

    pub fn mark_last_attempt(&mut self) {
        self.nonce = LAST_ATTEMPT_PREFIX << 32 | u64::from(self.nonce as u32);
    }

    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        if !(1..=MAX_OPERATIONS).contains(&self.payments.len()) {
            return Err(TransactionFormatError::OperationCount(self.payments.len()));
        }
        if self.is_resolution() {
            return self.check_resolution_format();
        }
        if self.fee_payer == Some(self.sender) {
            return Err(TransactionFormatError::FeePayerIsSender);
        }
        if self.is_atomic && !self.payments.iter().all(|payment| matches!(payment.action, Action::Transfer(_))) {
            return Err(TransactionFormatError::AtomicAction);
        }
        if self.is_long_lived && self.payments.iter().any(|payment| payment.deadline_ms.is_none()) {
            return Err(TransactionFormatError::MissingDeadline);
        }
        for payment in &self.payments {
            if let Some(time_ms) = payment.acceptance_deadline_ms
                && (payment.action.find_instruction().is_none_or(Instruction::is_hold)
                    || Some(time_ms) > payment.deadline_ms)
            {
                return Err(TransactionFormatError::AcceptanceDeadline(time_ms));
            }
            match payment.action.find_trade() {
                Some(_) if self.payments.len() > 1 => return Err(TransactionFormatError::ExchangeNotAlone),
                Some(trade) if self.fee_payer != Some(trade.taker) => {
                    return Err(TransactionFormatError::ExchangeFeePayer(trade.taker));
                }
                _ => {}
            }
            match &payment.action {
                Action::SetPolicy(_) if self.payments.len() > 1 => {
                    return Err(TransactionFormatError::OperationNotAlone);
                }
                Action::Queue(instruction) => instruction.check_format(&self.sender, payment)?,
                action => action.check_format()?,
            }
        }
        let ids = self.payments.iter().flat_map(Payment::list_ids);
        if ids.clone().nth(1).is_some() {
            let mut ids = Vec::from_iter(ids);
            ids.sort_unstable();
            if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
                return Err(TransactionFormatError::RepeatedPaymentId(pair[0]));
            }
        }
        Ok(())
    }

    /// Returns the account that pays the fee and the reserves.
    pub fn get_paying_account(&self) -> &PublicKey {
        self.fee_payer.as_ref().unwrap_or(&self.sender)
    }

    /// Returns the legs of an exchange, or of a trade that the batch queues.
    pub fn find_trade(&self) -> Option<&Trade> {
        if let [payment] = self.payments.as_slice() { payment.action.find_trade() } else { None }
    }

    /// Returns the last height at which the batch is valid, unless it is long-lived.
    pub fn get_last_window_height(&self) -> u64 {
        self.checked_height.saturating_add(PAYMENT_WINDOW_HEIGHTS)
    }

    /// Returns the charge in base fees, if `signature_count` keys sign in both roles together. A maker fixes the
    /// maximum fee of an exchange, so that fee cannot depend on the taker's policy.
    pub fn count_fee_units(&self, signature_count: usize) -> u64 {
        if self.find_trade().is_some() {
            return 1;
        }
        let action_units: u64 = self.payments.iter().map(|payment| payment.action.count_fee_units()).sum();
        action_units + signature_count.saturating_sub(1) as u64
    }

    pub fn compute_id(&self) -> TransactionId {
        TransactionId::from_batch(self.checked_height, Hash::compute(Domain::Batch, self))
    }

    /// Returns the transaction with one signature, that of `key` for the sender.
    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> Result<Transaction, TransactionFormatError> {
        let mut signed = SignedBatch::from(self);
        signed.add_signature(network_id, Role::Sender, key);
        Transaction::from_batch(signed)
    }
}

impl Role {
    /// Returns the message that a key signs in this role for the batch with `id`.
    pub fn compute_signing_hash(self, network_id: &NetworkId, id: &TransactionId) -> Hash {
        let domain = match self {
            Self::Sender => Domain::BatchSender,
            Self::FeePayer => Domain::BatchFeePayer,
            Self::Taker => Domain::BatchTaker,
        };
        Hash::compute(domain, &(network_id, id.digest))
    }
}

/// A batch with the signatures collected so far. An offer or a draft still lacks some.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatch {
    pub batch: Batch,
    pub sender_approvals: ApprovalList,
    /// Empty without a fee payer.
    pub fee_payer_approvals: ApprovalList,
}

impl From<Batch> for SignedBatch {
    fn from(batch: Batch) -> Self {
        Self { batch, sender_approvals: ApprovalList::default(), fee_payer_approvals: ApprovalList::default() }
    }
}

impl SignedBatch {
    /// Has no effect if `key` has already signed in `role`.
    pub fn add_signature(&mut self, network_id: &NetworkId, role: Role, key: &SecretKey) {
        let message = role.compute_signing_hash(network_id, &self.batch.compute_id());
        let approvals = if role == Role::Sender { &mut self.sender_approvals } else { &mut self.fee_payer_approvals };
        approvals.add_signature(key, &message);
    }

    pub fn count_signatures(&self) -> usize {
        self.sender_approvals.0.len() + self.fee_payer_approvals.0.len()
    }

    /// `id` is that of the batch.
    pub fn list_claims(&self, network_id: &NetworkId, id: &TransactionId) -> impl Iterator<Item = SignatureClaim> {
        let payer_role = if self.batch.find_trade().is_some() { Role::Taker } else { Role::FeePayer };
        [(Role::Sender, &self.sender_approvals), (payer_role, &self.fee_payer_approvals)]
            .into_iter()
            .filter(|(_, approvals)| !approvals.is_empty())
            .flat_map(|(role, approvals)| approvals.list_claims(role.compute_signing_hash(network_id, id)))
    }

    /// Checks the batch, and that exactly its roles have signatures.
    pub(crate) fn check_format(&self) -> Result<(), TransactionFormatError> {
        self.batch.check_format()?;
        if self.batch.is_resolution() {
            return (self.count_signatures() == 0).then_some(()).ok_or(TransactionFormatError::Resolution);
        }
        if self.batch.fee_payer.is_some() == self.fee_payer_approvals.is_empty() {
            return Err(TransactionFormatError::FeePayerApprovals);
        }
        if self.batch.fee_payer.is_some() {
            self.fee_payer_approvals.check_format()?;
        }
        self.sender_approvals.check_format()
    }
}

fn decode_payments(reader: &mut impl io::Read) -> io::Result<Vec<Payment>> {
    decode_list(reader, MAX_OPERATIONS, TransactionFormatError::OperationCount)
}
