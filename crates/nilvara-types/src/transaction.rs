//! Signed transactions of every version.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, Authorization, Batch, Domain, GUARD_BUCKET_COUNT, Hash, InvalidKey, MAX_LOCKS_PER_TRANSFER,
    MAX_POLICY_KEYS, MAX_REFERENCE_BYTES, MAX_RETENTION_SECONDS, NetworkId, Operation, Payment, PaymentId,
    PlainTransaction, PublicKey, SignatureClaim, SignedBatch, TransactionBody, TransactionId, decoding::convert_error,
    plain_transaction::VERSION_WITH_APPROVALS, verify_batch,
};

const BATCH_VERSION: u8 = 4;
/// The limit on the operations of a plain transaction, and on the payments of a batch.
pub const MAX_OPERATIONS: usize = 256;
/// A no-op has one encoded byte but takes as much memory as a transfer, so bytes alone do not bound a block's memory.
pub const PAYLOAD_BYTES_PER_OPERATION: u64 = 32;

/// A rule that a transaction breaks regardless of the ledger's state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionFormatError {
    #[error("transaction version is {0}, expected 1 to {BATCH_VERSION}, and 1 or 2 after {VERSION_WITH_APPROVALS}")]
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
    #[error("payment id {0} occurs twice in the batch")]
    RepeatedPaymentId(PaymentId),
    #[error("fee_payer equals sender, expected another account or none")]
    FeePayerIsSender,
    #[error("a batch must have the fee payer's approvals exactly if it has a fee_payer")]
    FeePayerApprovals,
    #[error("the fee_payer of an exchange must be its taker {0}")]
    ExchangeFeePayer(PublicKey),
    #[error("duration_seconds is {0}, expected 1 to {MAX_RETENTION_SECONDS}")]
    RetentionDuration(u32),
    #[error("an atomic batch can contain only transfers")]
    AtomicAction,
    #[error("every payment of a long-lived batch needs a deadline_ms")]
    MissingDeadline,
    #[error("a queued transfer, a trade or a hold needs a deadline_ms of at least its not_before_ms of {0}")]
    InstructionDeadline(u64),
    #[error("acceptance_deadline_ms is {0}, expected at most deadline_ms, and only for a trade")]
    AcceptanceDeadline(u64),
    #[error("a hold cannot be in the native currency, or in one that its sender issues")]
    HoldAsset,
    #[error("not_before_ms of a hold is {0}, expected 0")]
    HoldStart(u64),
    #[error(
        "a resolution must have only resolved instructions by ascending number, and no signature, fee, nonce or flag"
    )]
    Resolution,
}

/// The fields and signatures of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Plain(PlainTransaction),
    Batch(SignedBatch),
}

#[derive(Debug)]
struct TransactionData {
    content: Content,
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
    /// Returns a plain transaction.
    pub fn new(body: TransactionBody, authorization: impl Into<Authorization>) -> Result<Self, TransactionFormatError> {
        Self::from_content(Content::Plain(PlainTransaction { body, authorization: authorization.into() }))
    }

    pub fn from_batch(signed: SignedBatch) -> Result<Self, TransactionFormatError> {
        Self::from_content(Content::Batch(signed))
    }

    fn from_content(content: Content) -> Result<Self, TransactionFormatError> {
        let (id, witness_hash) = match &content {
            Content::Plain(plain) => {
                plain.check_format()?;
                let id = plain.body.compute_id();
                (id, Hash::compute(Domain::TransactionWitness, &(id.digest, &plain.authorization)))
            }
            Content::Batch(signed) if signed.batch.is_resolution() => {
                signed.check_format()?;
                signed.batch.compute_resolution_hashes()
            }
            Content::Batch(signed) => {
                signed.check_format()?;
                let id = signed.batch.compute_id();
                let witness = (id.digest, &signed.sender_approvals, &signed.fee_payer_approvals);
                (id, Hash::compute(Domain::TransactionWitness, &witness))
            }
        };
        let encoded_length = borsh::object_length(&content).expect("checked content has an encoding") as u32;
        let verified_network = OnceLock::new();
        Ok(Self(Arc::new(TransactionData { content, id, witness_hash, encoded_length, verified_network })))
    }

    pub fn content(&self) -> &Content {
        &self.0.content
    }

    /// Returns the allocation that the clones share, without reading it, so that a caller can prefetch it.
    pub fn borrow_allocation(&self) -> &impl Sized {
        &*self.0
    }

    /// Reading the count loads the cache line that a clone or a drop writes.
    pub fn count_clones(&self) -> usize {
        Arc::strong_count(&self.0)
    }

    pub fn as_plain(&self) -> Option<&PlainTransaction> {
        if let Content::Plain(plain) = self.content() { Some(plain) } else { None }
    }

    pub fn as_batch(&self) -> Option<&Batch> {
        if let Content::Batch(signed) = self.content() { Some(&signed.batch) } else { None }
    }

    pub fn sender(&self) -> &PublicKey {
        match self.content() {
            Content::Plain(plain) => &plain.body.sender,
            Content::Batch(signed) => &signed.batch.sender,
        }
    }

    /// Returns the account that pays the fee and the reserves.
    pub fn get_paying_account(&self) -> &PublicKey {
        self.as_batch().map_or_else(|| self.sender(), Batch::get_paying_account)
    }

    pub fn fee(&self) -> Amount {
        match self.content() {
            Content::Plain(plain) => plain.body.fee,
            Content::Batch(signed) => signed.batch.fee,
        }
    }

    /// Returns the number of payments, or of operations without the guard.
    pub fn count_operations(&self) -> usize {
        match self.content() {
            Content::Plain(plain) => plain.body.count_operations(),
            Content::Batch(signed) => signed.batch.payments.len(),
        }
    }

    /// Returns the memory of the decoded operations or payments, without their references.
    pub fn compute_operation_bytes(&self) -> usize {
        match self.content() {
            Content::Plain(plain) => plain.body.operations.len() * size_of::<Operation>(),
            Content::Batch(signed) => signed.batch.payments.len() * size_of::<Payment>(),
        }
    }

    /// Returns about the size of the decoded value with its entry in a cache.
    pub fn estimate_memory_bytes(&self) -> usize {
        256 + self.encoded_length() + self.compute_operation_bytes()
    }

    pub fn id(&self) -> &TransactionId {
        &self.0.id
    }

    /// The hash of the id's digest and the signatures: the Merkle leaf in a block, and the identity in gossip.
    pub fn witness_hash(&self) -> Hash {
        self.0.witness_hash
    }

    pub fn encoded_length(&self) -> usize {
        self.0.encoded_length as usize
    }

    /// Returns the length to count against a limit that is stated in encoded bytes and protects memory: the encoded length,
    /// or [`PAYLOAD_BYTES_PER_OPERATION`] for each operation if that is more.
    pub fn compute_charged_length(&self) -> u64 {
        u64::from(self.0.encoded_length).max(PAYLOAD_BYTES_PER_OPERATION * self.count_operations() as u64)
    }

    /// Returns whether [`verify_transactions`] has accepted this value or one of its clones.
    pub fn is_verified(&self, network_id: &NetworkId) -> bool {
        self.0.verified_network.get() == Some(network_id)
    }

    fn collect_claims(&self, network_id: &NetworkId, claims: &mut Vec<SignatureClaim>) {
        match self.content() {
            Content::Plain(plain) => plain.collect_claims(network_id, self.id(), claims),
            Content::Batch(signed) => claims.extend(signed.list_claims(network_id, self.id())),
        }
    }
}

/// Decides which transactions wait while capacity is scarce. Each node assigns it on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Normal,
    /// Beyond the share of its sender. It is sent last, and held back first.
    Excess,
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

impl BorshSerialize for Content {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Plain(plain) => plain.serialize(writer),
            Self::Batch(signed) => (BATCH_VERSION, signed).serialize(writer),
        }
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.content().serialize(writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let content = match u8::deserialize_reader(reader)? {
            BATCH_VERSION => Content::Batch(SignedBatch::deserialize_reader(reader)?),
            version => Content::Plain(PlainTransaction::decode_fields(version, reader)?),
        };
        Self::from_content(content).map_err(convert_error)
    }
}
