//! Signed transactions and their operations.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, AssetId, Domain, LaneKey, NetworkId, PublicKey, SecretKey, Signature, SignatureClaim, TransactionId,
    hash::Hash, verify_batch,
};

const VERSION_WITHOUT_NONCE: u8 = 1;
const VERSION_WITH_NONCE: u8 = 2;
pub const MAX_OPERATIONS: usize = 256;
pub const MAX_REFERENCE_BYTES: usize = 140;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub recipient: PublicKey,
    pub asset: AssetId,
    pub amount: Amount,
    #[borsh(deserialize_with = "decode_reference")]
    pub reference: String,
}

/// What the `maker` of an exchange agrees to. Only the transaction in the slot (`taker`, `taker_lane`,
/// `taker_sequence`) can carry these terms, as its only operation, so they settle at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExchangeTerms {
    pub maker: PublicKey,
    /// The asset that the maker pays to the taker.
    pub maker_asset: AssetId,
    pub maker_amount: Amount,
    pub taker: PublicKey,
    /// The asset that the taker pays to the maker.
    pub taker_asset: AssetId,
    pub taker_amount: Amount,
    pub taker_lane: u16,
    pub taker_sequence: u64,
    /// The last height at which the exchange can settle.
    pub expiry_height: u64,
    #[borsh(deserialize_with = "decode_reference")]
    pub reference: String,
}

impl ExchangeTerms {
    /// Returns the message that the maker signs.
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::ExchangeAuthorization, &(network_id, self))
    }
}

/// Exchange terms with the maker's authorization.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    pub terms: ExchangeTerms,
    pub maker_signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Transfer(Transfer),
    Exchange(Box<Exchange>),
    /// Moves no funds. Consumes a sequence number, to fill a gap or to cancel an unsettled transaction.
    Noop,
}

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
    #[error("transaction version is {0}, expected {VERSION_WITHOUT_NONCE} or {VERSION_WITH_NONCE}")]
    Version(u8),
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
}

impl TransactionBody {
    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        if !(1..=MAX_OPERATIONS).contains(&self.operations.len()) {
            return Err(TransactionFormatError::OperationCount(self.operations.len()));
        }
        for operation in &self.operations {
            let (reference, smallest_amount) = match operation {
                Operation::Noop => continue,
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

    pub fn compute_id(&self) -> TransactionId {
        TransactionId {
            lane_key: LaneKey::new(&self.sender, self.lane),
            sequence: self.sequence,
            digest: Hash::compute(Domain::TransactionBody, self),
        }
    }

    /// Signs the body for `network_id`. `key` must belong to `sender`.
    pub fn sign(self, network_id: &NetworkId, key: &SecretKey) -> Result<Transaction, TransactionFormatError> {
        self.sign_with(network_id, |message| key.sign(message))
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
}

fn compute_signing_hash(network_id: &NetworkId, id: &TransactionId) -> Hash {
    Hash::compute(Domain::TransactionSignature, &(network_id, id.digest))
}

#[derive(Debug)]
struct TransactionData {
    body: TransactionBody,
    signature: Signature,
    id: TransactionId,
    witness_hash: Hash,
    encoded_length: usize,
    verified_network: OnceLock<NetworkId>,
}

/// A well-formed transaction whose signatures may not have been verified yet. Clones share one allocation.
///
/// The encoding is the body and the signature.
#[derive(Clone, Debug)]
pub struct Transaction(Arc<TransactionData>);

impl Transaction {
    pub fn new(body: TransactionBody, signature: Signature) -> Result<Self, TransactionFormatError> {
        body.check_format()?;
        let id = body.compute_id();
        let witness_hash = Hash::compute(Domain::TransactionWitness, &(id.digest, signature));
        let encoded_length = borsh::object_length(&(&body, signature)).expect("a checked body has an encoding");
        let verified_network = OnceLock::new();
        Ok(Self(Arc::new(TransactionData { body, signature, id, witness_hash, encoded_length, verified_network })))
    }

    pub fn body(&self) -> &TransactionBody {
        &self.0.body
    }

    pub fn signature(&self) -> &Signature {
        &self.0.signature
    }

    pub fn id(&self) -> &TransactionId {
        &self.0.id
    }

    /// The hash of the id's digest and the signature: the Merkle leaf in a block, and the identity in gossip.
    pub fn witness_hash(&self) -> Hash {
        self.0.witness_hash
    }

    pub fn encoded_length(&self) -> usize {
        self.0.encoded_length
    }

    /// Returns whether [`verify_transactions`] has accepted this value or one of its clones.
    pub fn is_verified(&self, network_id: &NetworkId) -> bool {
        self.0.verified_network.get() == Some(network_id)
    }

    fn list_claims(&self, network_id: &NetworkId) -> impl Iterator<Item = SignatureClaim> + use<> {
        let message = compute_signing_hash(network_id, self.id());
        let sender_claim = SignatureClaim { key: self.body().sender, message, signature: self.0.signature };
        let maker_claim = match self.body().operations.as_slice() {
            [Operation::Exchange(exchange)] => Some(SignatureClaim {
                key: exchange.terms.maker,
                message: exchange.terms.compute_signing_hash(network_id),
                signature: exchange.maker_signature,
            }),
            _ => None,
        };
        std::iter::once(sender_claim).chain(maker_claim)
    }
}

/// Returns whether every signature of `transactions` is valid, and if so marks them all as verified. Verifies in one
/// batch, and skips transactions that are already marked.
pub fn verify_transactions(network_id: &NetworkId, transactions: &[Transaction]) -> bool {
    let unverified = || transactions.iter().filter(|transaction| !transaction.is_verified(network_id));
    let claims: Vec<_> = unverified().flat_map(|transaction| transaction.list_claims(network_id)).collect();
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

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.body(), self.signature()).serialize(writer)
    }
}

fn convert_error(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Decodes a length prefix, and refuses one above `limit` before anything is allocated for it.
fn decode_length(
    reader: &mut impl io::Read,
    limit: usize,
    create_error: fn(usize) -> TransactionFormatError,
) -> io::Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length <= limit { Ok(length) } else { Err(convert_error(create_error(length))) }
}

fn decode_reference(reader: &mut impl io::Read) -> io::Result<String> {
    let mut bytes = vec![0; decode_length(reader, MAX_REFERENCE_BYTES, TransactionFormatError::ReferenceLength)?];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map_err(convert_error)
}

fn decode_operations(reader: &mut impl io::Read) -> io::Result<Vec<Operation>> {
    let operation_count = decode_length(reader, MAX_OPERATIONS, TransactionFormatError::OperationCount)?;
    let mut operations = Vec::with_capacity(operation_count);
    for _ in 0..operation_count {
        operations.push(Operation::deserialize_reader(reader)?);
    }
    Ok(operations)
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
        let version = u8::deserialize_reader(reader)?;
        if !matches!(version, VERSION_WITHOUT_NONCE | VERSION_WITH_NONCE) {
            return Err(convert_error(TransactionFormatError::Version(version)));
        }
        let (sender, lane, sequence, expiry_height, fee) = BorshDeserialize::deserialize_reader(reader)?;
        let operations = decode_operations(reader)?;
        let nonce = (version == VERSION_WITH_NONCE).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { sender, lane, sequence, expiry_height, fee, operations, nonce })
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (body, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(body, signature).map_err(convert_error)
    }
}
