//! Payments with ids, and their outcomes. `docs/payments.md` states the rules.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{
    Amount, Asset, Decision, Domain, Hash, Instruction, MAX_REFERENCE_BYTES, Outline, ParseError, PublicKey, Rejection,
    RejectionReason, Resolution, SigningPolicy, Transaction, TransactionFormatError, Transfer,
    operation::decode_reference,
};

/// `W`: the number of blocks for which the ledger remembers an outcome. Block validity depends on it, so it never changes.
pub const PAYMENT_WINDOW_HEIGHTS: u64 = 256;
pub const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 255;
pub const MAX_RETENTION_SECONDS: u32 = 366 * SECONDS_PER_DAY;
const SECONDS_PER_DAY: u32 = 86_400;
/// The fee of a [`Retention`] for each started day, in operation fees.
const RETENTION_FEE_UNITS_PER_DAY: u64 = 100;

macro_rules! define_short_hash {
    ($(#[$attribute:meta])* $name:ident, $description:literal) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, SerializeDisplay, DeserializeFromStr,
        )]
        pub struct $name(pub [u8; 16]);

        impl From<Hash> for $name {
            fn from(hash: Hash) -> Self {
                Self(*hash.0.first_chunk().expect("a hash has 32 bytes"))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let expected = concat!($description, " (32 hexadecimal digits)");
                hex::decode_to_array(text).map(Self).map_err(|error| ParseError::new(expected, error))
            }
        }
    };
}

define_short_hash!(
    /// Names one payment of one sender.
    PaymentId,
    "payment id"
);

define_short_hash!(
    /// Shows whether two attempts with one [`PaymentId`] have the same [`Action`].
    ContentHash,
    "content hash"
);

impl PaymentId {
    /// Returns the last 8 bytes of the key's hash, followed by the first 8. Transactions before version 4 have the former as
    /// their nonce and 10 bits of the latter in their lane, so an index can find their payments by this id.
    ///
    /// Accepts only ASCII, which no editor or encoding rewrites.
    pub fn from_idempotency_key(key: &str) -> Result<Self, ParseError> {
        let is_printable = key.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        if !(is_printable && key.trim() == key && (1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&key.len())) {
            let cause = format!(
                "expected 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} printable ASCII characters, with no space at either end"
            );
            return Err(ParseError::new("idempotency key", cause));
        }
        let mut hash = Hash::compute_raw(Domain::IdempotencyKey, key.as_bytes());
        hash.0.rotate_right(8);
        Ok(hash.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub id: PaymentId,
    /// Excludes concurrent payments with other ids: a payment that takes effect records an outcome of it, and the payment is
    /// rejected as a conflict if it has one above the batch's `checked_height`. It can also be a [`PaymentLock`](crate::PaymentLock).
    pub secondary_id: Option<PaymentId>,
    /// A block with a later ledger time records `expired`, unless the action is [`Action::Cancel`].
    pub deadline_ms: Option<u64>,
    /// Only for a trade or a queued transfer. Replaces `deadline_ms` until a block has queued it, so that whoever has the signed
    /// batch holds no option until the value date.
    pub acceptance_deadline_ms: Option<u64>,
    pub action: Action,
}

const DEADLINE_FLAG: u8 = 1;
const SECONDARY_ID_FLAG: u8 = 2;
const ACCEPTANCE_DEADLINE_FLAG: u8 = 4;

impl Payment {
    pub fn new(id: PaymentId, deadline_ms: Option<u64>, action: Action) -> Self {
        Self { id, secondary_id: None, deadline_ms, acceptance_deadline_ms: None, action }
    }

    /// Returns the last ledger time of a block in which the payment can settle or be queued.
    #[inline]
    pub fn get_inclusion_deadline_ms(&self) -> Option<u64> {
        self.acceptance_deadline_ms.or(self.deadline_ms)
    }

    /// Yields `id`, and then any `secondary_id`.
    pub fn list_ids(&self) -> impl Iterator<Item = PaymentId> + Clone + use<> {
        std::iter::once(self.id).chain(self.secondary_id)
    }
}

/// The optional fields share one byte of flags.
impl BorshSerialize for Payment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = self.deadline_ms.map_or(0, |_| DEADLINE_FLAG)
            | self.secondary_id.map_or(0, |_| SECONDARY_ID_FLAG)
            | self.acceptance_deadline_ms.map_or(0, |_| ACCEPTANCE_DEADLINE_FLAG);
        (self.id, flags).serialize(writer)?;
        self.deadline_ms.iter().try_for_each(|deadline_ms| deadline_ms.serialize(writer))?;
        self.secondary_id.iter().try_for_each(|id| id.serialize(writer))?;
        self.acceptance_deadline_ms.iter().try_for_each(|deadline_ms| deadline_ms.serialize(writer))?;
        self.action.serialize(writer)
    }
}

impl BorshDeserialize for Payment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, flags) = <(PaymentId, u8)>::deserialize_reader(reader)?;
        if flags > DEADLINE_FLAG | SECONDARY_ID_FLAG | ACCEPTANCE_DEADLINE_FLAG {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("flags are {flags}, expected 0 to 7")));
        }
        let deadline_ms = (flags & DEADLINE_FLAG != 0).then(|| u64::deserialize_reader(reader)).transpose()?;
        let secondary_id =
            (flags & SECONDARY_ID_FLAG != 0).then(|| PaymentId::deserialize_reader(reader)).transpose()?;
        let acceptance_deadline_ms =
            (flags & ACCEPTANCE_DEADLINE_FLAG != 0).then(|| u64::deserialize_reader(reader)).transpose()?;
        Ok(Self { id, secondary_id, deadline_ms, acceptance_deadline_ms, action: Action::deserialize_reader(reader)? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Transfer(Transfer),
    /// The only payment of a batch whose sender is the maker and whose fee payer is the taker.
    Exchange(Box<Trade>),
    /// Replaces the keys that control the sender. The only payment of its batch.
    SetPolicy(SigningPolicy),
    /// Claims the id for good.
    Cancel,
    /// Records `expired`, which voids every attempt that was signed before it.
    Close,
    Retain(Retention),
    /// Records `queued`. Needs a deadline.
    Queue(Box<Instruction>),
    Decide(Decision),
    /// Only in the unsigned batches at the end of a block.
    Resolve(Box<Resolution>),
    Outline(Box<Outline>),
}

/// The two legs of an exchange. Neither funds the other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    /// The asset that the maker pays to the taker.
    pub maker_asset: Asset,
    pub maker_amount: Amount,
    pub taker: PublicKey,
    /// The asset that the taker pays to the maker.
    pub taker_asset: Asset,
    pub taker_amount: Amount,
    #[borsh(deserialize_with = "decode_reference")]
    pub reference: String,
}

/// Makes the ledger remember the outcomes of one id beyond [`PAYMENT_WINDOW_HEIGHTS`], so that a long-lived batch with that
/// id stays valid. More memory never lets an id settle twice, so any account may pay for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    pub account: PublicKey,
    pub id: PaymentId,
    /// In ledger time, from the block that includes it.
    pub duration_seconds: u32,
}

impl Action {
    /// A resolution has the hash of the action that has queued it.
    pub fn compute_content_hash(&self) -> ContentHash {
        match self {
            Self::Resolve(resolution) => Self::Queue(resolution.instruction.clone().into()).compute_content_hash(),
            _ => Hash::compute(Domain::PaymentContent, self).into(),
        }
    }

    /// Returns the instruction that the action queues or resolves.
    pub fn find_instruction(&self) -> Option<&Instruction> {
        match self {
            Self::Queue(instruction) => Some(instruction),
            Self::Resolve(resolution) => Some(&resolution.instruction),
            _ => None,
        }
    }

    /// Returns the legs of an exchange, or of a trade that the action queues.
    #[inline]
    pub fn find_trade(&self) -> Option<&Trade> {
        match self {
            Self::Exchange(trade) => Some(trade),
            Self::Queue(instruction) => instruction.find_trade(),
            _ => None,
        }
    }

    /// Returns the action's part of the minimum fee, in operation fees.
    pub fn count_fee_units(&self) -> u64 {
        match self {
            Self::Retain(retention) => {
                RETENTION_FEE_UNITS_PER_DAY * u64::from(retention.duration_seconds.div_ceil(SECONDS_PER_DAY))
            }
            Self::Resolve(_) | Self::Outline(_) => 0,
            _ => 1,
        }
    }

    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        match self {
            Self::Transfer(transfer) => check_leg(&transfer.reference, transfer.amount),
            Self::Exchange(trade) => check_leg(&trade.reference, trade.maker_amount.min(trade.taker_amount)),
            Self::SetPolicy(policy) => policy.check_format(),
            Self::Retain(Retention { duration_seconds, .. })
                if !(1..=MAX_RETENTION_SECONDS).contains(duration_seconds) =>
            {
                Err(TransactionFormatError::RetentionDuration(*duration_seconds))
            }
            Self::Resolve(_) | Self::Outline(_) => Err(TransactionFormatError::Resolution),
            // `Batch::check_format` checks an instruction together with its payment.
            Self::Cancel | Self::Close | Self::Retain(_) | Self::Queue(_) | Self::Decide(_) => Ok(()),
        }
    }
}

impl From<Transfer> for Action {
    fn from(transfer: Transfer) -> Self {
        Self::Transfer(transfer)
    }
}

pub(crate) fn check_leg(reference: &str, amount: Amount) -> Result<(), TransactionFormatError> {
    if reference.len() > MAX_REFERENCE_BYTES {
        return Err(TransactionFormatError::ReferenceLength(reference.len()));
    }
    if amount == 0 { Err(TransactionFormatError::ZeroAmount) } else { Ok(()) }
}

/// What a block records for a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Settled,
    Cancelled,
    /// A later attempt may settle.
    Rejected(RejectionReason),
    /// An open instruction. Its resolution is the next outcome.
    Queued,
}

impl Outcome {
    /// Returns `None` for a skipped payment. `rejection` is the payment's entry in the block's
    /// [`Rejections`](crate::Rejections).
    pub fn from_result(action: &Action, rejection: Option<RejectionReason>) -> Option<Self> {
        match (rejection, action) {
            (Some(RejectionReason::Duplicate), _) => None,
            (Some(reason), _) => Some(Self::Rejected(reason)),
            (None, Action::Cancel) => Some(Self::Cancelled),
            (None, Action::Queue(_)) => Some(Self::Queued),
            (None, Action::Resolve(resolution)) => Some(resolution.result.to_outcome()),
            (None, _) => Some(Self::Settled),
        }
    }

    /// Returns whether no client signs the id again.
    pub fn is_terminal(self) -> bool {
        matches!(self, Self::Settled | Self::Cancelled)
    }
}

/// Commits to all batches of one sender and to their results, so a node can verify a copy of them from any source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeChain {
    /// The number of payments in those batches, which bounds the size of a copy.
    pub count: u64,
    pub hash: Hash,
}

impl OutcomeChain {
    /// `transaction` is at `transaction_index` in the block at `height`, and has `rejections` there.
    pub fn append_batch(
        &mut self,
        height: u64,
        transaction_index: u32,
        transaction: &Transaction,
        rejections: &[Rejection],
    ) {
        self.append_link(&ChainLink::new(height, transaction_index, transaction, rejections));
    }

    /// Appends each of `links` to the chain with the same index, in less time than one by one.
    pub fn append_links(chains: &mut [Self], links: &[&ChainLink]) {
        if chains.len() < nilvara_batch_hash::MIN_LANE_COUNT {
            return chains.iter_mut().zip(links).for_each(|(chain, link)| chain.append_link(link));
        }
        let settled = chains.iter().zip(links).filter(|entry| entry.1.reasons.is_empty());
        let mut hashes =
            Hash::compute_many::<81>(Domain::OutcomeChain, settled.map(|(chain, link)| (chain.hash, link))).into_iter();
        for (chain, link) in chains.iter_mut().zip(links) {
            match link.reasons.is_empty().then(|| hashes.next()).flatten() {
                Some(hash) => chain.advance_to(hash, link),
                None => chain.append_link(link),
            }
        }
    }

    fn append_link(&mut self, link: &ChainLink) {
        self.advance_to(Hash::compute(Domain::OutcomeChain, &(self.hash, link)), link);
    }

    fn advance_to(&mut self, hash: Hash, link: &ChainLink) {
        *self = Self { count: self.count.wrapping_add(link.payment_count.into()), hash };
    }
}

/// What one batch adds to its sender's [`OutcomeChain`]. Its encoding follows the previous hash in the next.
#[derive(BorshSerialize)]
pub struct ChainLink {
    height: u64,
    transaction_index: u32,
    digest: Hash,
    /// With the index of each payment.
    reasons: Vec<(u8, RejectionReason)>,
    #[borsh(skip)]
    payment_count: u32,
}

impl ChainLink {
    /// Takes the arguments of [`OutcomeChain::append_batch`].
    #[inline]
    pub fn new(height: u64, transaction_index: u32, transaction: &Transaction, rejections: &[Rejection]) -> Self {
        let reasons = Vec::from_iter(rejections.iter().map(|rejection| (rejection.payment_index, rejection.reason)));
        let (digest, payment_count) = (transaction.id().digest, transaction.count_operations() as u32);
        Self { height, transaction_index, digest, reasons, payment_count }
    }
}
