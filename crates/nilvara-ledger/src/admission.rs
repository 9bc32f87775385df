//! The mempool's limits, its admission results, and the admission rules that depend on the state.

use std::time::Duration;

use nilvara_types::{
    Action, Amount, Asset, AssetId, Batch, Content, DEADLINE_BLOCK_VERSION, Genesis, InvalidKey, MAX_BASE_FEE_FACTOR,
    PAYMENT_WINDOW_HEIGHTS, Payment, PaymentId, Priority, Transaction,
};

use crate::{
    WindowError,
    account::{Account, Field},
    execution::{
        check_signer_order, find_unknown_asset, has_retired_format, is_noncanonical_exchange, list_credits,
        needs_deadline_version,
    },
    pricing::{InclusionPrice, PriceSchedule, RowKind, compute_byte_reserve, compute_minimum_fee},
    records::StateReader,
    state::Tip,
    tables::Tables,
};

/// The limit on admitted transactions that compete for one slot.
pub const MAX_SLOT_CANDIDATES: usize = 4;
/// The limit on pending batches with one payment id. Cancellations may double their number.
pub const MAX_PAYMENT_ATTEMPTS: usize = 16;
/// A batch waits if its checked height is at most this far above the final height. Its client has asked a faster node.
const MAX_CHECKED_HEIGHT_LEAD: u64 = 64;
/// A batch with a greater lead is limited like a transaction that follows a gap.
const MAX_EXECUTABLE_LEAD: u64 = 16;
/// A batch is admitted only while it stays valid for this many further blocks. One that becomes outdated before a leader
/// includes it pays no fee, and would load the network for free.
pub const WINDOW_MARGIN_HEIGHTS: u64 = 16;

/// The memory of one payment in the index of pending batches.
const PAYMENT_OVERHEAD_BYTES: usize = 16;
/// The memory of one transaction and its index entries, beyond its encoded length and its operations.
const ENTRY_OVERHEAD_BYTES: usize = 576;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MempoolLimits {
    /// The limit on the estimated memory of the waiting transactions: those that no validated block contains. A
    /// transaction with one transfer counts as about 850 bytes.
    pub max_bytes: usize,
    /// Once the state has this many cells, `max_bytes` limits clients by all pending transactions, including those of
    /// tentative blocks. See `journal/bugs/ledger-k56-full-state-under-overload.md`.
    pub large_state_cell_count: usize,
    /// How long a transaction may wait behind a sequence gap, or without the funds for its fee.
    pub stale_timeout: Duration,
    /// How long a transaction waits for the funds of its payments before a leader includes it as rejected.
    pub funding_timeout: Duration,
}

impl Default for MempoolLimits {
    fn default() -> Self {
        Self {
            max_bytes: 256 << 20,
            large_state_cell_count: 12_000_000,
            stale_timeout: Duration::from_secs(300),
            funding_timeout: Duration::from_secs(3),
        }
    }
}

/// Where an admitted transaction came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Peer,
    /// A client of this node, which is therefore responsible for spreading the transaction.
    Local,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Admitted,
    /// A transaction with this id was already pending.
    Duplicate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    #[error("fee is {fee}, the minimum for this number of operations and signatures is {minimum}")]
    FeeTooLow { fee: Amount, minimum: u128 },
    #[error("a plain exchange must have a fee of exactly operation_fee, and the expiry_height of its terms")]
    NoncanonicalExchange,
    /// Replaces the two errors above once the signers have changed the fee, since it then depends on the height.
    #[error(
        "fee is {fee}, which does not match the operation_fee of {operation_fee} that is in force; unless the \
         payment has an outcome, sign it again, or prepare a new offer or draft with the same id"
    )]
    OutdatedFee { fee: Amount, operation_fee: Amount },
    #[error(
        "the network is busy: base_fee is {base_fee}, so the node needs a fee of {required}, but the transaction offers {fee}; \
         it stays valid, so retry later"
    )]
    BaseFeeTooHigh { fee: Amount, base_fee: Amount, required: u128 },
    #[error("asset {0} is not defined in this network")]
    UnknownAsset(AssetId),
    #[error(transparent)]
    InvalidKey(#[from] InvalidKey),
    /// A final block contains this transaction or a conflicting one. The block store knows which.
    #[error("sequence {sequence} is already final, the lane's next sequence is {next_sequence}")]
    SequenceConsumed { sequence: u64, next_sequence: u64 },
    #[error(
        "the sender's native balance is {balance} minor units, but this fee and its pending fees total {required}; \
         transfer the native currency to the sender first"
    )]
    CannotPayFee { balance: Amount, required: u128 },
    /// Only with a fee of 0. Otherwise [`Self::CannotPayFee`].
    #[error("the sender has no account on this network; transfer any currency to the sender first")]
    UnknownSender,
    #[error(
        "the sender's native balance is {balance} minor units, but its fees and its reserve with this transaction's \
         new lane and bytes total {required}; transfer the native currency to the sender first"
    )]
    CannotCoverReserve { balance: Amount, required: u128 },
    #[error("the signing keys do not satisfy the sender's signing policy; sign with the account's current keys")]
    Unauthorized,
    #[error("{MAX_SLOT_CANDIDATES} other transactions with this sender, lane and sequence are pending")]
    TooManyConflicts,
    #[error("checked_height is {checked_height}, expected at least {min_checked_height}; look the payments up again")]
    OutdatedBatch { checked_height: u64, min_checked_height: u64 },
    /// This batch or other attempts are final.
    #[error("the payment ids are queued, or have an outcome above checked_height {checked_height}; look them up again")]
    PaymentsDecided { checked_height: u64 },
    #[error("checked_height is {checked_height}, but this node's final height is only {final_height}; retry later")]
    CheckedHeightAhead { checked_height: u64, final_height: u64 },
    #[error("{MAX_PAYMENT_ATTEMPTS} other batches with payment id {0} are pending; retry later")]
    TooManyAttempts(PaymentId),
    #[error("guards and the lanes from 31744 to 32767 are retired; upgrade the client, or sign in another lane")]
    RetiredFormat,
    #[error("this kind of deadline needs block version 5, which this node has not reached")]
    InactiveFormat,
    #[error("only a block's leader creates resolutions; offer a set at /v1/settlement-sets")]
    Resolution,
    #[error("the sender's waiting transactions exceed its share of the mempool; retry later")]
    SenderLimit,
    #[error("the node's links are congested for transactions of priority {0:?}; retry later")]
    Congested(Priority),
    #[error("the mempool is full; retry later")]
    Full,
}

impl From<WindowError> for AdmissionError {
    fn from(error: WindowError) -> Self {
        match error {
            WindowError::Outdated { checked_height, min_checked_height } => {
                Self::OutdatedBatch { checked_height, min_checked_height }
            }
            WindowError::Decided { checked_height } => Self::PaymentsDecided { checked_height },
        }
    }
}

impl AdmissionError {
    /// Returns whether a node with other final blocks may admit the same transaction.
    pub fn depends_on_state(&self) -> bool {
        matches!(
            self,
            Self::SequenceConsumed { .. }
                | Self::OutdatedFee { .. }
                | Self::CannotPayFee { .. }
                | Self::UnknownSender
                | Self::CannotCoverReserve { .. }
                | Self::Unauthorized
        )
    }

    /// Returns whether the same transaction is likely to be admitted once blocks have drained the mempool.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::SenderLimit
                | Self::Congested(_)
                | Self::BaseFeeTooHigh { .. }
                | Self::Full
                | Self::CheckedHeightAhead { .. }
                | Self::InactiveFormat
                | Self::TooManyAttempts(_)
        )
    }
}

/// What the state says about the paying account of a transaction.
#[derive(Clone, Copy, Default)]
pub struct SenderState {
    /// No block can contain a transaction of a sender without an account, even with a fee of 0.
    pub has_account: bool,
    /// The next sequence of the transaction's lane in the final state.
    pub next_sequence: u64,
    /// Whether the transaction is a batch whose checked height is far above the final height.
    pub is_ahead: bool,
    pub native_balance: Amount,
    /// Present if the transaction opens a lane or its sender's account, or if its fee does not pay for its bytes.
    pub inclusion_price: Option<InclusionPrice>,
}

impl SenderState {
    /// With `tip`, the native balance is the larger of the final one and that at the tip.
    #[inline]
    pub fn read(genesis: &Genesis, tables: &Tables, tip: Option<&Tip>, transaction: &Transaction) -> Self {
        let read_state = |account: &Account| Self::from_account(genesis, tables, tip, transaction, account);
        tables.inspect_account(transaction.get_paying_account(), read_state)
    }

    /// `account` is the final one of the paying account.
    #[inline]
    pub fn from_account(
        genesis: &Genesis,
        tables: &Tables,
        tip: Option<&Tip>,
        transaction: &Transaction,
        account: &Account,
    ) -> Self {
        let address = transaction.get_paying_account();
        let get_value = |field| tables.find_cell_value(address, account, field).unwrap_or(0);
        let tip_balance = tip.and_then(|tip| tip.find_changed_balance(tables, address));
        let state = Self {
            has_account: account.is_open || tip_balance.is_some(),
            native_balance: get_value(Field::NATIVE_BALANCE).max(tip_balance.unwrap_or(0)),
            ..Self::default()
        };
        let prices = PriceSchedule::from_final_state(genesis, tables);
        let byte_reserve = compute_byte_reserve(prices.operation_fee, transaction);
        let create_price =
            |lane, reserve| InclusionPrice::new(prices, account, get_value(Field::RESERVE), lane, reserve);
        match transaction.content() {
            Content::Plain(plain) => {
                let lane = Field::Sequence(plain.body.lane);
                let inclusion_price =
                    (plain.body.sequence == 0 || byte_reserve > 0).then(|| create_price(lane, byte_reserve));
                Self { next_sequence: get_value(lane), inclusion_price, ..state }
            }
            Content::Batch(signed) => {
                let opens_account =
                    signed.batch.fee_payer.is_some() && !tables.view_state(tip).has_account(&signed.batch.sender);
                let reserve = byte_reserve.saturating_add(if opens_account {
                    prices.compute_row_price(RowKind::Account)
                } else {
                    0
                });
                Self {
                    is_ahead: signed.batch.checked_height > tables.final_height + MAX_EXECUTABLE_LEAD,
                    inclusion_price: (reserve > 0).then(|| create_price(Field::NATIVE_BALANCE, reserve)),
                    ..state
                }
            }
        }
    }
}

/// Returns an upper bound on the native units that the operations of `transaction` debit from its paying account.
pub fn sum_native_payments(transaction: &Transaction) -> u128 {
    let is_queued = |payment: &Payment| matches!(payment.action, Action::Queue(_));
    let debits_nothing = |batch: &Batch| {
        (batch.fee_payer.is_some() && batch.find_trade().is_none()) || batch.payments.iter().all(is_queued)
    };
    if transaction.as_batch().is_some_and(debits_nothing) {
        return 0;
    }
    let native_credits = list_credits(transaction).filter(|&(_, asset, _)| *asset == Asset::NATIVE);
    native_credits.map(|(_, _, amount)| u128::from(amount)).sum()
}

pub fn estimate_memory(transaction: &Transaction) -> usize {
    let index_bytes = transaction.as_batch().map_or(0, |batch| batch.payments.len() * PAYMENT_OVERHEAD_BYTES);
    ENTRY_OVERHEAD_BYTES + transaction.encoded_length() + transaction.compute_operation_bytes() + index_bytes
}

/// Checks the batch's checked height, as far as the final height alone decides.
fn check_height_range(tables: &Tables, batch: &Batch) -> Result<(), AdmissionError> {
    let (checked_height, final_height) = (batch.checked_height, tables.final_height);
    if checked_height > final_height + MAX_CHECKED_HEIGHT_LEAD {
        return Err(AdmissionError::CheckedHeightAhead { checked_height, final_height });
    }
    let window_start = if batch.is_long_lived {
        0
    } else {
        (final_height + 1 + WINDOW_MARGIN_HEIGHTS).saturating_sub(PAYMENT_WINDOW_HEIGHTS)
    };
    let min_checked_height = window_start.max(tables.globals.last_legacy_height.unwrap_or(0));
    if checked_height < min_checked_height {
        return Err(AdmissionError::OutdatedBatch { checked_height, min_checked_height });
    }
    Ok(())
}

/// The prices of one fee unit in the children of the final block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fees {
    /// The floor of `base_fee`.
    pub operation_fee: Amount,
    pub base_fee: Amount,
}

impl Fees {
    pub(crate) fn read(genesis: &Genesis, tables: &Tables) -> Self {
        Self { operation_fee: tables.get_operation_fee(genesis), base_fee: tables.get_base_fee(genesis) }
    }

    /// Returns what a plain transaction should sign per fee unit. It burns all of that, so it has a margin only above the floor.
    pub fn compute_plain_fee(self) -> Amount {
        self.base_fee.saturating_add((self.base_fee - self.operation_fee).saturating_mul(3))
    }

    /// Refuses a transaction that the next blocks may price out. It would pay nothing, so excess traffic needs a margin above the
    /// base fee. That of gossip is smaller, because the peer that has admitted it may have another final block.
    #[inline]
    pub(crate) fn check_margin(
        self,
        transaction: &Transaction,
        priority: Priority,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let Self { operation_fee, base_fee } = self;
        let margin = match (priority, origin) {
            _ if base_fee == operation_fee => return Ok(()),
            (Priority::Normal, _) => 0,
            (Priority::Excess, Origin::Peer) => (base_fee - operation_fee) / 2,
            (Priority::Excess, Origin::Local) => base_fee - operation_fee,
        };
        let unit_price = base_fee.saturating_add(margin).min(operation_fee.saturating_mul(MAX_BASE_FEE_FACTOR));
        let (fee, required) = (transaction.fee(), compute_minimum_fee(unit_price, transaction));
        if u128::from(fee) < required {
            Err(AdmissionError::BaseFeeTooHigh { fee, base_fee, required })
        } else {
            Ok(())
        }
    }
}

pub fn has_valid_fee(fees: Fees, transaction: &Transaction) -> bool {
    u128::from(transaction.fee()) >= compute_minimum_fee(fees.base_fee, transaction)
        && !is_noncanonical_exchange(fees.operation_fee, transaction)
}

/// Checks the rules for which the final state suffices, apart from the signers and the funds.
#[inline]
pub fn check_includable(
    genesis: &Genesis,
    tables: &Tables,
    tip: Option<&Tip>,
    transaction: &Transaction,
) -> Result<SenderState, AdmissionError> {
    check_includable_with(genesis, tables, transaction, || SenderState::read(genesis, tables, tip, transaction))
}

#[inline]
pub fn check_includable_with(
    genesis: &Genesis,
    tables: &Tables,
    transaction: &Transaction,
    read_state: impl FnOnce() -> SenderState,
) -> Result<SenderState, AdmissionError> {
    if transaction.is_resolution() {
        return Err(AdmissionError::Resolution);
    }
    if has_retired_format(transaction) {
        return Err(AdmissionError::RetiredFormat);
    }
    // A peer of an earlier release would take it for a malformed message.
    if tables.final_version < DEADLINE_BLOCK_VERSION && needs_deadline_version(transaction) {
        return Err(AdmissionError::InactiveFormat);
    }
    // A block of this version would settle it, although its signer expects that it has expired.
    let deadline_ms = transaction.as_plain().and_then(|plain| plain.body.find_deadline_ms());
    if tables.final_version < DEADLINE_BLOCK_VERSION
        && deadline_ms.is_some_and(|time_ms| time_ms < tables.final_time_ms)
    {
        return Err(AdmissionError::InactiveFormat);
    }
    check_signer_order(transaction)?;
    list_credits(transaction).try_for_each(|(recipient, ..)| recipient.check_order())?;
    if let Some(asset) = find_unknown_asset(genesis, transaction) {
        return Err(AdmissionError::UnknownAsset(asset));
    }
    let state = read_state();
    let (sequence, next_sequence) = (transaction.id().sequence, state.next_sequence);
    match transaction.as_batch() {
        Some(batch) => check_height_range(tables, batch)?,
        None if sequence < next_sequence => return Err(AdmissionError::SequenceConsumed { sequence, next_sequence }),
        None => {}
    }
    // This comes last, because a final transaction may have paid an earlier fee.
    check_fee(genesis, tables, transaction).map(|()| state)
}

/// Checks the floor. The base fee can fall again, so [`Fees::check_margin`] refuses only for now.
#[inline]
fn check_fee(genesis: &Genesis, tables: &Tables, transaction: &Transaction) -> Result<(), AdmissionError> {
    let (fee, operation_fee) = (transaction.fee(), tables.get_operation_fee(genesis));
    if has_valid_fee(Fees { operation_fee, base_fee: operation_fee }, transaction) {
        Ok(())
    } else if tables.get_final_fee_schedule(genesis).has_proposal() {
        Err(AdmissionError::OutdatedFee { fee, operation_fee })
    } else if is_noncanonical_exchange(operation_fee, transaction) {
        Err(AdmissionError::NoncanonicalExchange)
    } else {
        Err(AdmissionError::FeeTooLow { fee, minimum: compute_minimum_fee(operation_fee, transaction) })
    }
}

/// Returns whether the signers control the sender in the final state or at the tip. A peer that relays the transaction
/// may have finalized more blocks than this node, or fewer.
#[inline]
pub fn is_admissible_signer(tables: &Tables, tip: &Tip, transaction: &Transaction) -> bool {
    [None, Some(tip)].into_iter().any(|tip| tables.view_state(tip).is_transaction_authorized(transaction))
}
