//! Domain-separated SHA-256.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use sha2::{Digest, Sha256};

use crate::ParseError;

/// The first byte of every hashed or signed message. A change of format takes a new value. Earlier releases have used
/// 41 and 43.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    Genesis = 1,
    OpeningBalances = 2,
    Vote = 3,
    BlockHeader = 4,
    BlockBody = 5,
    BlockSignature = 6,
    /// Commits, and the prepares of block version 2.
    Statement = 7,
    SignerTable = 9,
    ChainState = 10,
    TransactionBody = 11,
    TransactionSignature = 12,
    TransactionWitness = 13,
    Lane = 14,
    ExchangeAuthorization = 15,
    MerkleNode = 16,
    Rejections = 17,
    LedgerState = 18,
    KeyDerivation = 19,
    Gossip = 21,
    Checkpoint = 22,
    LedgerChunk = 23,
    /// A body of block version 3 with a certificate.
    PrunableBlockBody = 24,
    CertificateSignatures = 25,
    /// A body with chain operations.
    OperationsBody = 26,
    ClockReading = 27,
    ParameterApproval = 28,
    PrepareNonces = 29,
    PrepareDigest = 30,
    EchoTag = 31,
    RecoveryReport = 70,
    /// An approval signs this hash.
    RecoveryProposal = 71,
    RecoveredBoundary = 72,
    Prepare = 32,
    Heartbeat = 33,
    ReportRequest = 34,
    LeaderDraw = 35,
    Nonce = 36,
    UpgradeBallot = 39,
    BulkPaymentLane = 40,
    TransactionApproval = 50,
    ExchangeApproval = 51,
    OfferWithdrawal = 52,
    IdempotencyKey = 42,
    Batch = 60,
    BatchSender = 61,
    BatchFeePayer = 62,
    PaymentContent = 63,
    OutcomeChain = 64,
    /// The id of a row of a payment file that has no idempotency key.
    PaymentRow = 65,
    BatchTaker = 66,
    SecondaryRowId = 67,
    ResolutionWitness = 80,
    /// The id of the return of a received payment.
    ReturnId = 68,
    /// What the signers of a payment file compare.
    FileDraft = 69,
    WindowKey = 90,
    KeyHandover = 37,
}

/// A SHA-256 digest. Its text form is 64 hexadecimal digits.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct Hash(pub [u8; 32]);

/// The hash of a network's [`Genesis`](crate::Genesis).
pub type NetworkId = Hash;

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    /// Once this is inlined, a field of a fixed length is copied without a call.
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.update(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Hash {
    pub const ZERO: Self = Self([0; 32]);

    /// Returns SHA-256 of the `domain` byte followed by the canonical encoding of `value`.
    pub fn compute<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Self {
        let mut writer = HashWriter(Sha256::new_with_prefix([domain as u8]));
        value.serialize(&mut writer).expect("a hashed value has a canonical encoding");
        Self(writer.0.finalize().into())
    }

    /// Returns SHA-256 of the `domain` byte followed by `bytes`, without a length prefix.
    pub fn compute_raw(domain: Domain, bytes: &[u8]) -> Self {
        Self(Sha256::new_with_prefix([domain as u8]).chain_update(bytes).finalize().into())
    }

    /// Returns [`Self::compute`] of each of `values`, in less time. `LENGTH` is one more than the length of each encoding.
    #[inline]
    pub fn compute_many<const LENGTH: usize>(domain: Domain, values: impl Iterator<Item: BorshSerialize>) -> Vec<Self> {
        let messages = values.map(|value| {
            let mut message = [domain as u8; LENGTH];
            let mut rest = &mut message[1..];
            assert!(value.serialize(&mut rest).is_ok() && rest.is_empty(), "expected {} encoded bytes", LENGTH - 1);
            message
        });
        nilvara_batch_hash::compute_sha256(messages).into_iter().map(Self).collect()
    }

    /// Returns the first eight bytes as a big-endian integer, which orders like the hash.
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Two integer writes cost less than one slice write.
impl std::hash::Hash for Hash {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0.as_chunks().0.iter().for_each(|half| hasher.write_u128(u128::from_le_bytes(*half)));
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for Hash {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        hex::decode_to_array(text).map(Self).map_err(|error| ParseError::new("hash (64 hexadecimal digits)", error))
    }
}
