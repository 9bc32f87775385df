//! A history in memory, with every string interned.

use std::ops::Range;

use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};

use crate::record::{Fault, Guard, Header, LoadCounts, Policy, Request, ResolutionResult, RiskFigures, Terms};

/// An interned address, hash, asset, reason or error code.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Symbol(u32);

#[derive(Default)]
pub struct Symbols(IndexSet<Box<str>, RandomState>);

impl Symbols {
    pub fn intern_text(&mut self, text: &str) -> Symbol {
        Symbol(self.0.get_index_of(text).unwrap_or_else(|| self.0.insert_full(text.into()).0) as u32)
    }

    pub fn find_symbol(&self, text: &str) -> Option<Symbol> {
        self.0.get_index_of(text).map(|index| Symbol(index as u32))
    }

    pub fn get_text(&self, symbol: Symbol) -> &str {
        &self.0[symbol.0 as usize]
    }
}

/// An index into [`History::transactions`].
pub type TransactionIndex = usize;

#[derive(Default)]
pub struct History {
    pub header: Header,
    pub symbols: Symbols,
    pub opening_balances: Vec<AccountBalances>,
    /// Keyed by transaction id.
    pub transactions: IndexMap<Box<str>, Transaction, RandomState>,
    pub answers: Vec<Answer>,
    pub payment_answers: Vec<PaymentAnswer>,
    pub blocks: Vec<Block>,
    pub claims: Vec<FinalClaim>,
    pub height_reads: Vec<HeightRead>,
    pub balance_reads: Vec<BalanceRead>,
    pub supply_reads: Vec<SupplyRead>,
    /// The line and the figures of every answer that must state a risk.
    pub risks: Vec<(u64, RiskFigures)>,
    pub halts: Vec<Halt>,
    /// The node and the time of every `unreachable` record.
    pub outages: Vec<(usize, u64)>,
    /// In time order.
    pub faults: Vec<Fault>,
    /// Of the first block with a recovery certificate. The founding weights do not apply from there on.
    pub recovery_height: Option<u64>,
    pub load_counts: LoadCounts,
    pub line_count: u64,
}

impl History {
    /// Format version 1 has no policies, reserves, supplies or cancellations.
    pub fn has_account_details(&self) -> bool {
        self.header.version > 1
    }

    pub fn has_payment_ids(&self) -> bool {
        self.header.version > 2
    }

    /// Returns `None` unless `asset` is `CODE:ISSUER`, with an issuer that the history names elsewhere too.
    pub fn find_issuer(&self, asset: Symbol) -> Option<Symbol> {
        self.symbols.find_symbol(self.symbols.get_text(asset).split_once(':')?.1)
    }

    pub fn get_id(&self, transaction: TransactionIndex) -> &str {
        self.transactions.get_index(transaction).expect("the reader issues only valid indexes").0
    }

    /// Iterates over the answers that are `final` or `rejected`.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (&Answer, Outcome)> {
        self.answers.iter().filter_map(|answer| match answer.state {
            State::Decided(outcome) => Some((answer, outcome)),
            _ => None,
        })
    }

    pub fn describe_state(&self, state: State) -> String {
        let get_reason = |reason: Option<Symbol>| reason.map_or("no reason", |reason| self.symbols.get_text(reason));
        match state {
            State::Unknown(reason) => format!("unknown ({})", get_reason(reason)),
            State::Pending(reason) => format!("pending ({})", get_reason(reason)),
            State::Decided(Outcome { result, position: Position { height, index, block_hash } }) => {
                format!("{result:?} at height {height}, index {index} of block {}", self.symbols.get_text(block_hash))
            }
        }
    }

    pub fn describe_answer(&self, answer: &Answer) -> String {
        let (id, state) = (self.get_id(answer.transaction), self.describe_state(answer.state));
        format!("line {}: node {} reports transaction {id} as {state}", answer.line, answer.request.node)
    }
}

pub struct AccountBalances {
    pub address: Symbol,
    /// Pairs of asset and amount.
    pub amounts: Vec<(Symbol, u64)>,
}

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Slot {
    pub sender: Symbol,
    pub lane: u32,
    pub sequence: u64,
}

pub struct Transaction {
    /// A time before the first submission. `None` for a foreign transaction.
    pub signing_time_us: Option<u64>,
    /// The earliest `request_time_us` of its submissions, or `u64::MAX` if there is none.
    pub first_submission_time_us: u64,
    pub sender: Symbol,
    pub kind: TransactionKind,
    pub fee: u64,
    pub transfers: Box<[Transfer]>,
    pub byte_count: u32,
    pub operation_count: u16,
    /// `None` instead of [`NO_DETAILS`], which most transactions have.
    pub details: Option<Box<TransactionDetails>>,
}

pub enum TransactionKind {
    Plain { slot: Slot, expiry_height: u64 },
    Batch(Box<Batch>),
}

pub struct Batch {
    pub checked_height: u64,
    pub fee_payer: Option<Symbol>,
    pub fee_payer_signers: Vec<Symbol>,
    pub is_atomic: bool,
    pub is_long_lived: bool,
    pub payments: Box<[Payment]>,
}

/// A sender and a payment id.
pub type PaymentKey = (Symbol, u128);

pub struct Payment {
    pub id: u128,
    pub secondary_id: Option<u128>,
    pub deadline_ms: Option<u64>,
    pub acceptance_deadline_ms: Option<u64>,
    pub action: Action,
}

pub enum Action {
    /// The indexes in [`Transaction::transfers`]: one for a transfer, and two for an exchange.
    Legs(Range<usize>),
    SetPolicy(Policy<Symbol>),
    Cancel,
    Close,
    Retain {
        key: PaymentKey,
        duration_seconds: u32,
    },
    /// With the requested legs.
    Queue(Terms, Range<usize>),
    Decide {
        key: PaymentKey,
        posted_amount: u64,
    },
    Resolve {
        number: u64,
        terms: Terms,
        result: ResolutionResult,
        /// Those that have moved funds.
        legs: Range<usize>,
    },
}

/// What a node said about one payment id.
pub struct PaymentAnswer {
    pub line: u64,
    pub node: usize,
    pub key: PaymentKey,
    pub checked_height: u64,
    pub status: Symbol,
    pub transaction_id: Option<Box<str>>,
    /// Of the outcome.
    pub height: Option<u64>,
}

impl Transaction {
    pub fn find_slot(&self) -> Option<Slot> {
        if let TransactionKind::Plain { slot, .. } = self.kind { Some(slot) } else { None }
    }

    pub fn as_batch(&self) -> Option<&Batch> {
        if let TransactionKind::Batch(batch) = &self.kind { Some(batch) } else { None }
    }

    pub fn is_resolution(&self) -> bool {
        self.as_batch()
            .is_some_and(|batch| batch.payments.iter().any(|payment| matches!(payment.action, Action::Resolve { .. })))
    }

    pub fn get_details(&self) -> &TransactionDetails {
        self.details.as_deref().unwrap_or(&NO_DETAILS)
    }
}

#[derive(PartialEq)]
pub struct TransactionDetails {
    pub is_cancellation: bool,
    /// Empty if the key of the sender's address has signed without approvals.
    pub signers: Vec<Symbol>,
    /// The same for the maker of an exchange.
    pub maker_signers: Vec<Symbol>,
    pub policy: Option<Policy<Symbol>>,
    pub policy_height: Option<u64>,
    /// The offer that an exchange accepts.
    pub offer: Option<Symbol>,
    /// A withdrawn offer, and its taker's slot.
    pub withdrawal: Option<(Symbol, Slot)>,
    pub guard: Option<Guard>,
}

pub static NO_DETAILS: TransactionDetails = TransactionDetails {
    is_cancellation: false,
    signers: Vec::new(),
    maker_signers: Vec::new(),
    policy: None,
    policy_height: None,
    offer: None,
    withdrawal: None,
    guard: None,
};

#[derive(Clone, Copy, PartialEq)]
pub struct Transfer {
    pub sender: Symbol,
    pub recipient: Symbol,
    pub asset: Symbol,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ExecutionResult {
    Settled,
    InsufficientFunds,
    Expired,
    Conflict,
    InsufficientReserve,
    SupplyOverflow,
    OfferWithdrawn,
    OfferUnauthorized,
    OfferConsumed,
    GuardConflict,
    StateFull,
    InstructionUnavailable,
    KeysChanged,
    /// A skipped payment of a batch.
    Duplicate,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Position {
    pub height: u64,
    pub index: u32,
    pub block_hash: Symbol,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Outcome {
    pub result: ExecutionResult,
    pub position: Position,
}

#[derive(Clone, Copy)]
pub enum State {
    Unknown(Option<Symbol>),
    Pending(Option<Symbol>),
    Decided(Outcome),
}

/// What a node said about one transaction.
pub struct Answer {
    pub line: u64,
    pub request: Request,
    pub transaction: TransactionIndex,
    pub is_submission: bool,
    pub state: State,
    pub refusal: Option<Symbol>,
}

pub struct Block {
    pub line: u64,
    pub height: u64,
    pub hash: Symbol,
    pub parent_hash: Symbol,
    pub version: u8,
    pub timestamp_ms: u64,
    pub fee_change: Option<crate::record::FeeChange>,
    pub target_rate: Option<std::num::NonZeroU32>,
    pub base_fee: Option<u64>,
    /// Pairs of miner and vote count.
    pub rewards: Vec<(Symbol, u32)>,
    pub entries: Vec<(TransactionIndex, ExecutionResult)>,
    /// For each of `entries`, the result of each payment. Empty for a plain transaction.
    pub payment_results: Vec<Box<[ExecutionResult]>>,
}

/// A node's statement, in a record of any type, that a block is final.
pub struct FinalClaim {
    pub line: u64,
    pub node: usize,
    pub time_us: u64,
    pub height: u64,
    pub hash: Symbol,
}

/// An answer with the reason `halted`.
pub struct Halt {
    pub line: u64,
    pub request: Request,
    /// The lowest height that the node has withdrawn. Only a `node_status` record states it.
    pub conflict_height: Option<u64>,
}

/// An answer that bounds a node's final height from above.
pub struct HeightRead {
    pub line: u64,
    pub request: Request,
    /// `u64::MAX` for a `reread` that found its block final.
    pub max_final_height: u64,
    /// Whether the node reported `syncing`, or the record type has no field for that.
    pub may_be_syncing: bool,
}

pub struct BalanceRead {
    pub line: u64,
    pub request: Request,
    pub height: u64,
    pub account: AccountBalances,
    /// `None` in format version 1.
    pub details: Option<AccountDetails>,
}

pub struct AccountDetails {
    pub reserve: u64,
    pub supplies: Vec<(Symbol, u64)>,
    pub policy: Policy<Symbol>,
}

pub struct SupplyRead {
    pub line: u64,
    pub height: u64,
    pub asset: Symbol,
    pub supply: u64,
    pub holder_count: usize,
    /// Pairs of address and balance. May be only the first holders.
    pub holders: Vec<(Symbol, u64)>,
}
