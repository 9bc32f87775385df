//! Transactions of versions 1 to 3, which consume a sequence number of a lane.

use std::{io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, ApprovalList, Approvals, Authorization, Domain, Exchange, Guard, Hash, LaneKey, MAX_OPERATIONS, NetworkId,
    Operation, PublicKey, SecretKey, Signature, SignatureClaim, Transaction, TransactionFormatError, TransactionId,
    decoding::{convert_error, decode_list},
    payment::check_leg,
};

const VERSION_WITHOUT_NONCE: u8 = 1;
const VERSION_WITH_NONCE: u8 = 2;
/// Precedes a body of version 1 or 2 that has [`Approvals`].
pub(crate) const VERSION_WITH_APPROVALS: u8 = 3;
/// The lane in which clients sign policy changes, unless the account can never open it.
pub const POLICY_LANE: u16 = u16::MAX;
/// The lanes in which clients signed idempotency keys and the rows of payment files before block version 4. Later blocks
/// cannot contain them, so that such an attempt never settles beside a batch with the same payment.
pub const RETIRED_LANES: Range<u16> = 31_744..32_768;

/// From [`DEADLINE_BLOCK_VERSION`](crate::DEADLINE_BLOCK_VERSION) on, an `expiry_height` with this bit has a ledger time in its other
/// bits. To earlier versions it is a height that never passes.
pub const EXPIRY_TIME_FLAG: u64 = 1 << 63;

/// The signed part of a plain transaction. Either all of its operations settle or none does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionBody {
    pub sender: PublicKey,
    pub lane: u16,
    /// Counts from 0 in each lane.
    pub sequence: u64,
    /// The last height at which the operations can settle. A later block rejects the transaction as expired. See also
    /// [`EXPIRY_TIME_FLAG`].
    pub expiry_height: u64,
    /// The fee for the whole transaction, in the native asset.
    pub fee: Amount,
    pub operations: Vec<Operation>,
    /// A random number that gives equal payments for one slot different ids, so that only one of them reads as final.
    /// `None` where signing again must give the same id.
    pub nonce: Option<u64>,
}

impl TransactionBody {
    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        let operations = &self.operations[..self.count_operations()];
        if !(1..=MAX_OPERATIONS).contains(&operations.len()) {
            return Err(TransactionFormatError::OperationCount(operations.len()));
        }
        self.find_guard().map_or(Ok(()), |guard| guard.check_format(operations))?;
        for operation in operations {
            let (reference, smallest_amount) = match operation {
                Operation::Noop => continue,
                Operation::Guard(_) => return Err(TransactionFormatError::GuardPosition),
                Operation::WithdrawOffer(_) | Operation::SetPolicy(_) if self.operations.len() > 1 => {
                    return Err(TransactionFormatError::OperationNotAlone);
                }
                Operation::SetPolicy(policy) => return policy.check_format(),
                Operation::WithdrawOffer(terms) if terms.maker != self.sender => {
                    return Err(TransactionFormatError::WithdrawalSender(terms.maker));
                }
                Operation::WithdrawOffer(terms) => (&terms.reference, terms.maker_amount.min(terms.taker_amount)),
                Operation::Transfer(transfer) => (&transfer.reference, transfer.amount),
                Operation::Exchange(exchange) => {
                    let terms = &exchange.terms;
                    if self.operations.len() > 1 {
                        return Err(TransactionFormatError::ExchangeNotAlone);
                    }
                    if (terms.taker, terms.taker_lane, terms.taker_sequence) != (self.sender, self.lane, self.sequence)
                    {
                        return Err(TransactionFormatError::ExchangeSlotMismatch);
                    }
                    if self.nonce.is_some() {
                        return Err(TransactionFormatError::ExchangeWithNonce);
                    }
                    (&terms.reference, terms.maker_amount.min(terms.taker_amount))
                }
            };
            check_leg(reference, smallest_amount)?;
        }
        Ok(())
    }

    /// Returns the transaction that competes with a pending one for its slot. Its id depends only on the arguments.
    pub fn create_cancellation(sender: PublicKey, lane: u16, sequence: u64, fee: Amount) -> Self {
        Self { sender, lane, sequence, expiry_height: u64::MAX, fee, operations: vec![Operation::Noop], nonce: Some(0) }
    }

    /// Returns whether leaders prefer this transaction to others of its slot. A gap filler has no nonce.
    pub fn is_cancellation(&self) -> bool {
        self.nonce == Some(0) && self.operations == [Operation::Noop]
    }

    /// Returns the last ledger time at which the operations can settle, if `expiry_height` has one.
    pub fn find_deadline_ms(&self) -> Option<u64> {
        self.expiry_height.checked_sub(EXPIRY_TIME_FLAG).filter(|_| self.expiry_height < u64::MAX)
    }

    /// Returns the height at which the signer has read the policy that it replaces. That is the nonce of a policy change with
    /// a deadline.
    pub fn find_policy_height(&self) -> Option<u64> {
        let is_policy_change = matches!(self.operations[..], [Operation::SetPolicy(_)]);
        self.find_deadline_ms().filter(|_| is_policy_change).map(|_| self.nonce.unwrap_or(0))
    }

    pub fn find_exchange(&self) -> Option<&Exchange> {
        if let [Operation::Exchange(exchange)] = self.operations.as_slice() { Some(exchange) } else { None }
    }

    pub fn find_guard(&self) -> Option<&Guard> {
        if let Some(Operation::Guard(guard)) = self.operations.last() { Some(guard) } else { None }
    }

    /// Returns the number of operations without the guard.
    pub fn count_operations(&self) -> usize {
        self.operations.len() - usize::from(self.find_guard().is_some())
    }

    /// Returns the minimum fee in units of `operation_fee`, if `signature_count` keys sign for the sender. An offer
    /// determines the id of its exchange, so that fee cannot depend on the taker's policy.
    pub fn count_fee_units(&self, signature_count: usize) -> u64 {
        if self.find_exchange().is_some() {
            1
        } else {
            (self.count_operations() + signature_count.saturating_sub(1)) as u64
        }
    }

    pub fn compute_id(&self) -> TransactionId {
        TransactionId {
            lane_key: LaneKey::new(&self.sender, self.lane),
            sequence: self.sequence,
            digest: Hash::compute(Domain::TransactionBody, self),
        }
    }

    /// Signs the body for `network_id`. Uses version 3 only if the operations or `key` need it.
    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> Result<Transaction, TransactionFormatError> {
        if key.public_key() == self.sender && !self.operations.iter().any(Operation::requires_approvals) {
            return self.sign_with(network_id, |message| key.sign(message));
        }
        self.complete_approvals(network_id, Approvals::default(), key)
    }

    /// Returns the version 3 transaction with `approvals` and the signature of `key` for the sender.
    pub fn complete_approvals(
        self,
        network_id: &NetworkId,
        mut approvals: Approvals,
        key: &SecretKey,
    ) -> Result<Transaction, TransactionFormatError> {
        let message = approvals.compute_signing_hash(network_id, &self.compute_id());
        approvals.sender.add_signature(key, &message);
        Transaction::new(self, approvals)
    }

    /// Signs the body for `network_id` with `sign_message`, which must return a signature of `sender`.
    pub fn sign_with(
        self,
        network_id: &NetworkId,
        sign_message: impl FnOnce(&Hash) -> Signature,
    ) -> Result<Transaction, TransactionFormatError> {
        let signature = sign_message(&compute_signing_hash(network_id, &self.compute_id()));
        Transaction::new(self, signature)
    }

    fn check_authorization_format(&self, authorization: &Authorization) -> Result<(), TransactionFormatError> {
        let Authorization::Approvals(approvals) = authorization else {
            let requires_approvals = self.operations.iter().any(Operation::requires_approvals);
            return if requires_approvals { Err(TransactionFormatError::ApprovalsRequired) } else { Ok(()) };
        };
        if !approvals.maker.is_empty() {
            if self.find_exchange().is_none_or(|exchange| exchange.maker_signature != Signature::ZERO) {
                return Err(TransactionFormatError::UnusedMakerApprovals);
            }
            approvals.maker.check_format()?;
        }
        approvals.sender.check_format()
    }
}

fn compute_signing_hash(network_id: &NetworkId, id: &TransactionId) -> Hash {
    Hash::compute(Domain::TransactionSignature, &(network_id, id.digest))
}

/// A body with its signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlainTransaction {
    pub body: TransactionBody,
    pub authorization: Authorization,
}

impl PlainTransaction {
    /// Present exactly in version 3.
    pub fn approvals(&self) -> Option<&Approvals> {
        if let Authorization::Approvals(approvals) = &self.authorization { Some(approvals) } else { None }
    }

    pub(crate) fn check_format(&self) -> Result<(), TransactionFormatError> {
        self.body.check_format()?;
        self.body.check_authorization_format(&self.authorization)
    }

    pub(crate) fn collect_claims(&self, network_id: &NetworkId, id: &TransactionId, claims: &mut Vec<SignatureClaim>) {
        match &self.authorization {
            &Authorization::AddressKey(signature) => {
                let message = compute_signing_hash(network_id, id);
                claims.push(SignatureClaim { key: self.body.sender, message, signature });
            }
            Authorization::Approvals(approvals) => {
                claims.extend(approvals.sender.list_claims(approvals.compute_signing_hash(network_id, id)));
            }
        }
        if let Some(exchange) = self.body.find_exchange() {
            let no_approvals = ApprovalList::default();
            let maker_approvals = self.approvals().map_or(&no_approvals, |approvals| &approvals.maker);
            claims.extend(exchange.list_maker_claims(network_id, maker_approvals));
        }
    }

    /// Decodes what follows the byte `version`.
    pub(crate) fn decode_fields(version: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let (body, authorization) = if version == VERSION_WITH_APPROVALS {
            (TransactionBody::deserialize_reader(reader)?, Approvals::deserialize_reader(reader)?.into())
        } else {
            (TransactionBody::decode_fields(version, reader)?, Signature::deserialize_reader(reader)?.into())
        };
        Ok(Self { body, authorization })
    }
}

impl BorshSerialize for PlainTransaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.approvals().is_some() {
            VERSION_WITH_APPROVALS.serialize(writer)?;
        }
        (&self.body, &self.authorization).serialize(writer)
    }
}

impl BorshSerialize for TransactionBody {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { sender, lane, sequence, expiry_height, fee, operations, nonce } = self;
        let version = if nonce.is_some() { VERSION_WITH_NONCE } else { VERSION_WITHOUT_NONCE };
        (version, sender, lane, sequence, expiry_height, fee, operations).serialize(writer)?;
        nonce.map_or(Ok(()), |nonce| nonce.serialize(writer))
    }
}

impl BorshDeserialize for TransactionBody {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::decode_fields(u8::deserialize_reader(reader)?, reader)
    }
}

impl TransactionBody {
    fn decode_fields(version: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        if !matches!(version, VERSION_WITHOUT_NONCE | VERSION_WITH_NONCE) {
            return Err(convert_error(TransactionFormatError::Version(version)));
        }
        let (sender, lane, sequence, expiry_height, fee) = BorshDeserialize::deserialize_reader(reader)?;
        let operations = decode_list(reader, MAX_OPERATIONS + 1, TransactionFormatError::OperationCount)?;
        let nonce = (version == VERSION_WITH_NONCE).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { sender, lane, sequence, expiry_height, fee, operations, nonce })
    }
}
