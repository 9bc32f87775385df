//! Signed transactions.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, ApprovalList, Approvals, Authorization, Domain, Exchange, GUARD_BUCKET_COUNT, Guard, InvalidKey, LaneKey,
    MAX_LOCKS_PER_TRANSFER, MAX_POLICY_KEYS, MAX_REFERENCE_BYTES, NetworkId, Operation, PublicKey, SecretKey,
    Signature, SignatureClaim, TransactionId,
    decoding::{convert_error, decode_list},
    hash::Hash,
    verify_batch,
};

const VERSION_WITHOUT_NONCE: u8 = 1;
const VERSION_WITH_NONCE: u8 = 2;
/// Precedes a body of version 1 or 2 that has [`Approvals`].
const VERSION_WITH_APPROVALS: u8 = 3;
pub const MAX_OPERATIONS: usize = 256;
/// The lane in which clients sign policy changes, unless the account can never open it.
pub const POLICY_LANE: u16 = u16::MAX;
/// A no-op has one encoded byte but takes as much memory as a transfer, so bytes alone do not bound a block's memory.
pub const PAYLOAD_BYTES_PER_OPERATION: u64 = 32;

/// The signed part of a transaction. Either all of its operations settle or none does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionBody {
    pub sender: PublicKey,
    pub lane: u16,
    /// Counts from 0 in each lane.
    pub sequence: u64,
    /// The last height at which the operations can settle. A later block rejects the transaction as expired.
    pub expiry_height: u64,
    /// The fee for the whole transaction, in the native asset.
    pub fee: Amount,
    pub operations: Vec<Operation>,
    /// A random number that gives equal payments for one slot different ids, so that only one of them reads as final.
    /// `None` where signing again must give the same id.
    pub nonce: Option<u64>,
}

/// A rule that a transaction breaks regardless of the ledger's state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionFormatError {
    #[error(
        "transaction version is {0}, expected {VERSION_WITHOUT_NONCE} or {VERSION_WITH_NONCE}, optionally after {VERSION_WITH_APPROVALS}"
    )]
    Version(u8),
    #[error("an issued currency, a withdrawal or a signing policy needs transaction version {VERSION_WITH_APPROVALS}")]
    ApprovalsRequired,
    #[error("key_count is {0}, expected 1 to {MAX_POLICY_KEYS}")]
    KeyCount(usize),
    #[error("keys must be distinct and in ascending order")]
    KeyOrder,
    #[error(transparent)]
    InvalidKey(#[from] InvalidKey),
    #[error("threshold is {threshold}, expected 1 to the key count of {key_count}")]
    Threshold { threshold: u8, key_count: usize },
    #[error("the maker's approvals need an exchange whose maker_signature is zero")]
    UnusedMakerApprovals,
    #[error("only the maker {0} can withdraw the offer")]
    WithdrawalSender(PublicKey),
    #[error("a withdrawal or a signing policy must be the only operation of its transaction")]
    OperationNotAlone,
    #[error("transaction has {0} operations, expected 1 to {MAX_OPERATIONS}")]
    OperationCount(usize),
    #[error("reference has {0} bytes, the limit is {MAX_REFERENCE_BYTES}")]
    ReferenceLength(usize),
    #[error("amount is 0, expected a positive amount")]
    ZeroAmount,
    #[error("an exchange must be the only operation of its transaction")]
    ExchangeNotAlone,
    #[error("the exchange's taker, taker_lane and taker_sequence differ from the sender, lane and sequence")]
    ExchangeSlotMismatch,
    #[error("an exchange must have no nonce, because its terms alone determine the transaction id")]
    ExchangeWithNonce,
    #[error("a guard must be the last operation, and follow only transfers")]
    GuardPosition,
    #[error("guard has {0} locks, the limit is {MAX_LOCKS_PER_TRANSFER} per transfer")]
    LockCount(usize),
    #[error("lock has bucket {0}, expected less than {GUARD_BUCKET_COUNT}")]
    LockBucket(u16),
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
            if reference.len() > MAX_REFERENCE_BYTES {
                return Err(TransactionFormatError::ReferenceLength(reference.len()));
            }
            if smallest_amount == 0 {
                return Err(TransactionFormatError::ZeroAmount);
            }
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

#[derive(Debug)]
struct TransactionData {
    body: TransactionBody,
    authorization: Authorization,
    id: TransactionId,
    witness_hash: Hash,
    /// 32 bits keep the allocation at 320 bytes, a size class of the allocator.
    encoded_length: u32,
    verified_network: OnceLock<NetworkId>,
}

/// A well-formed transaction whose signatures may not have been verified yet. Clones share one allocation.
///
/// Valid signatures show which keys have signed. Only the ledger knows whether those keys control the accounts.
#[derive(Clone, Debug)]
pub struct Transaction(Arc<TransactionData>);

impl Transaction {
    pub fn new(body: TransactionBody, authorization: impl Into<Authorization>) -> Result<Self, TransactionFormatError> {
        let authorization = authorization.into();
        body.check_format()?;
        body.check_authorization_format(&authorization)?;
        let id = body.compute_id();
        let witness_hash = Hash::compute(Domain::TransactionWitness, &(id.digest, &authorization));
        let encoded_length =
            borsh::object_length(&Encoding(&body, &authorization)).expect("a checked body has an encoding") as u32;
        let verified_network = OnceLock::new();
        Ok(Self(Arc::new(TransactionData { body, authorization, id, witness_hash, encoded_length, verified_network })))
    }

    pub fn body(&self) -> &TransactionBody {
        &self.0.body
    }

    pub fn authorization(&self) -> &Authorization {
        &self.0.authorization
    }

    /// Present exactly in version 3.
    pub fn approvals(&self) -> Option<&Approvals> {
        if let Authorization::Approvals(approvals) = self.authorization() { Some(approvals) } else { None }
    }

    /// Returns about the size of the decoded value with its entry in a cache.
    pub fn estimate_memory_bytes(&self) -> usize {
        256 + self.encoded_length() + self.body().operations.len() * size_of::<Operation>()
    }

    pub fn id(&self) -> &TransactionId {
        &self.0.id
    }

    /// The hash of the id's digest and the authorization: the Merkle leaf in a block, and the identity in gossip.
    pub fn witness_hash(&self) -> Hash {
        self.0.witness_hash
    }

    pub fn encoded_length(&self) -> usize {
        self.0.encoded_length as usize
    }

    /// Returns the length to count against a limit that is stated in encoded bytes and protects memory: the encoded length,
    /// or [`PAYLOAD_BYTES_PER_OPERATION`] for each operation if that is more.
    pub fn compute_charged_length(&self) -> u64 {
        u64::from(self.0.encoded_length).max(PAYLOAD_BYTES_PER_OPERATION * self.body().operations.len() as u64)
    }

    /// Returns whether [`verify_transactions`] has accepted this value or one of its clones.
    pub fn is_verified(&self, network_id: &NetworkId) -> bool {
        self.0.verified_network.get() == Some(network_id)
    }

    fn collect_claims(&self, network_id: &NetworkId, claims: &mut Vec<SignatureClaim>) {
        match self.authorization() {
            &Authorization::AddressKey(signature) => {
                let message = compute_signing_hash(network_id, self.id());
                claims.push(SignatureClaim { key: self.body().sender, message, signature });
            }
            Authorization::Approvals(approvals) => {
                claims.extend(approvals.sender.list_claims(approvals.compute_signing_hash(network_id, self.id())));
            }
        }
        if let Some(exchange) = self.body().find_exchange() {
            let no_approvals = ApprovalList::default();
            claims.extend(
                exchange.list_maker_claims(
                    network_id,
                    self.approvals().map_or(&no_approvals, |approvals| &approvals.maker),
                ),
            );
        }
    }
}

/// Returns whether every signature of `transactions` is valid, and if so marks them all as verified. Verifies in one
/// batch, and skips transactions that are already marked.
pub fn verify_transactions(network_id: &NetworkId, transactions: &[Transaction]) -> bool {
    let unverified = || transactions.iter().filter(|transaction| !transaction.is_verified(network_id));
    let mut claims = Vec::with_capacity(unverified().count());
    unverified().for_each(|transaction| transaction.collect_claims(network_id, &mut claims));
    let is_valid = verify_batch(&claims);
    if is_valid {
        for transaction in unverified() {
            transaction.0.verified_network.get_or_init(|| *network_id);
        }
    }
    is_valid
}

impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        self.witness_hash() == other.witness_hash()
    }
}

impl Eq for Transaction {}

struct Encoding<'a>(&'a TransactionBody, &'a Authorization);

impl BorshSerialize for Encoding<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Authorization::Approvals(_) = self.1 {
            VERSION_WITH_APPROVALS.serialize(writer)?;
        }
        (self.0, self.1).serialize(writer)
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Encoding(self.body(), self.authorization()).serialize(writer)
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

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let transaction = match u8::deserialize_reader(reader)? {
            VERSION_WITH_APPROVALS => {
                Self::new(TransactionBody::deserialize_reader(reader)?, Approvals::deserialize_reader(reader)?)
            }
            version => {
                Self::new(TransactionBody::decode_fields(version, reader)?, Signature::deserialize_reader(reader)?)
            }
        };
        transaction.map_err(convert_error)
    }
}
