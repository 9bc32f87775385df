//! The mempool's limits, its admission results, and the admission rules that depend on the state.

use std::time::Duration;

use nilvara_types::{
    Amount, Asset, AssetId, Genesis, InvalidKey, NATIVE_ASSET, Operation, Transaction, TransactionBody,
};

use crate::{
    cell::TipDifferences,
    execution::{check_signer_order, find_unknown_asset, is_noncanonical_exchange, list_credits},
    policy::Policies,
    pricing::{InclusionPrice, compute_byte_reserve, compute_minimum_fee},
    tables::{CellKey, Field, Tables},
};

/// The limit on admitted transactions that compete for one slot.
pub const MAX_SLOT_CANDIDATES: usize = 4;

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
    #[error("an exchange must have a fee of exactly operation_fee, and the expiry_height of its terms")]
    NoncanonicalExchange,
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
    /// Only with a fee of 0. Any other gives [`Self::CannotPayFee`].
    #[error("the sender has no account on this network; transfer any currency to the sender first")]
    UnknownSender,
    #[error(
        "the sender's native balance is {balance} minor units, but its fees and its reserve with this transaction's \
         new lane and bytes total {required}; transfer the native currency to the sender first"
    )]
    CannotCoverReserve { balance: Amount, required: u128 },
    /// Permanent, because a pool never shrinks.
    #[error("the ledger has no capacity for the new lane {0}; sign in lane 0 or in a lane that the sender has used")]
    LaneCapacity(u16),
    #[error(
        "the ledger is full, and the sender's pending transactions open as many lanes as it has prepaid; retry later"
    )]
    PrepaidLanesPending,
    #[error("the signing keys do not satisfy the sender's signing policy; sign with the account's current keys")]
    Unauthorized,
    #[error("{MAX_SLOT_CANDIDATES} other transactions with this sender, lane and sequence are pending")]
    TooManyConflicts,
    #[error("the sender's waiting transactions exceed its share of the mempool; retry later")]
    SenderLimit,
    #[error("the mempool is full; retry later")]
    Full,
}

impl AdmissionError {
    /// Returns whether a node with other final blocks may admit the same transaction.
    pub fn depends_on_state(&self) -> bool {
        matches!(
            self,
            Self::SequenceConsumed { .. }
                | Self::CannotPayFee { .. }
                | Self::UnknownSender
                | Self::CannotCoverReserve { .. }
                | Self::LaneCapacity(_)
                | Self::Unauthorized
        )
    }

    /// Returns whether the same transaction is likely to be admitted once blocks have drained the mempool.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::SenderLimit | Self::Full | Self::PrepaidLanesPending)
    }
}

/// What the state says about the sender of a transaction.
#[derive(Clone, Copy, Default)]
pub struct SenderState {
    /// No block can contain a transaction of a sender without an account, even with a fee of 0.
    pub has_account: bool,
    /// The next sequence of the transaction's lane in the final state.
    pub next_sequence: u64,
    /// Whether no block can open that lane.
    pub is_lane_unavailable: bool,
    pub native_balance: Amount,
    /// Present if the transaction opens a lane, or if its fee does not pay for its bytes.
    pub inclusion_price: Option<InclusionPrice>,
}

impl SenderState {
    /// With `tip`, the native balance is the larger of the final one and that at the tip.
    #[inline]
    pub fn read(genesis: &Genesis, tables: &Tables, tip: Option<&TipDifferences>, transaction: &Transaction) -> Self {
        let (body, byte_reserve) = (transaction.body(), compute_byte_reserve(genesis.operation_fee, transaction));
        let Some(account) = tables.find_account(&body.sender) else { return Self::default() };
        let read_balance = |index| {
            let cell = &tables.cells[index];
            tip.map_or(0, |tip| tip.compute_tip_value(index, cell)).max(cell.final_value)
        };
        let lane = CellKey { account, field: Field::Sequence(body.lane) };
        let next_sequence = tables.get_final_cell_value(lane);
        Self {
            has_account: true,
            next_sequence,
            is_lane_unavailable: next_sequence == 0
                && InclusionPrice::new(genesis, tables, lane, 0).compute_required_balance(1, 0).is_none(),
            native_balance: tables
                .find_cell(CellKey { account, field: Field::Balance(NATIVE_ASSET) })
                .map_or(0, read_balance),
            inclusion_price: (body.sequence == 0 || byte_reserve > 0)
                .then(|| InclusionPrice::new(genesis, tables, lane, byte_reserve)),
        }
    }
}

/// Returns an upper bound on the native units that the operations of `body` debit from its sender.
pub fn sum_native_payments(body: &TransactionBody) -> u128 {
    list_credits(body).filter(|&(_, asset, _)| *asset == Asset::NATIVE).map(|(_, _, amount)| u128::from(amount)).sum()
}

pub fn estimate_memory(transaction: &Transaction) -> usize {
    ENTRY_OVERHEAD_BYTES + transaction.encoded_length() + transaction.body().operations.len() * size_of::<Operation>()
}

/// Checks the rules whose violation is permanent: no honest leader will include the transaction.
#[inline]
pub fn check_includable(
    genesis: &Genesis,
    tables: &Tables,
    tip: Option<&TipDifferences>,
    transaction: &Transaction,
) -> Result<SenderState, AdmissionError> {
    let body = transaction.body();
    check_signer_order(body)?;
    list_credits(body).try_for_each(|(recipient, ..)| recipient.check_order())?;
    if is_noncanonical_exchange(genesis, body) {
        return Err(AdmissionError::NoncanonicalExchange);
    }
    if let Some(asset) = find_unknown_asset(genesis, body) {
        return Err(AdmissionError::UnknownAsset(asset));
    }
    let minimum = compute_minimum_fee(genesis, transaction);
    if u128::from(body.fee) < minimum {
        return Err(AdmissionError::FeeTooLow { fee: body.fee, minimum });
    }
    let state = SenderState::read(genesis, tables, tip, transaction);
    if body.sequence < state.next_sequence {
        return Err(AdmissionError::SequenceConsumed { sequence: body.sequence, next_sequence: state.next_sequence });
    }
    Ok(state)
}

/// Returns whether the signers control the sender in the final state or at the tip. A peer that relays the transaction
/// may have finalized more blocks than this node, or fewer.
#[inline]
pub fn is_admissible_signer(tables: &Tables, tip: &TipDifferences, transaction: &Transaction) -> bool {
    [None, Some(tip)].into_iter().any(|tip| Policies { tables, tip }.is_sender_authorized(transaction))
}
