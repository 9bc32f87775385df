//! The lines of a history file, as docs/history-format.md defines them.

use std::collections::BTreeMap;

use std::num::NonZeroU32;

use serde::Deserialize;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", bound(deserialize = "'de: 'a"))]
pub enum Record<'a> {
    Header(Header),
    OpeningBalance {
        address: &'a str,
        balances: Balances<'a>,
    },
    Transaction(Box<TransactionRecord<'a>>),
    Submit {
        #[serde(flatten)]
        request: Request,
        results: Vec<StatusAnswer<'a>>,
    },
    SubmitFailure {
        request_time_us: u64,
        ids: Vec<&'a str>,
    },
    Status {
        #[serde(flatten)]
        request: Request,
        #[serde(flatten)]
        answer: StatusAnswer<'a>,
    },
    Final {
        time_us: u64,
        node: usize,
        height: u64,
        hash: &'a str,
        #[serde(flatten)]
        risk: RiskFigures,
    },
    Reread {
        #[serde(flatten)]
        request: Request,
        height: u64,
        status: BlockStatus,
        hash: Option<&'a str>,
        #[serde(flatten)]
        risk: RiskFigures,
    },
    Block {
        time_us: u64,
        node: usize,
        height: u64,
        hash: &'a str,
        parent_hash: &'a str,
        #[serde(default)]
        version: u8,
        #[serde(default)]
        timestamp_ms: u64,
        #[serde(default)]
        has_recovery: bool,
        #[serde(default)]
        fee_change: Option<FeeChange>,
        #[serde(default)]
        target_rate: Option<NonZeroU32>,
        #[serde(default)]
        base_fee: Option<u64>,
        #[serde(default)]
        rewards: Vec<(&'a str, u32)>,
        transactions: Vec<StatusAnswer<'a>>,
    },
    NodeStatus {
        #[serde(flatten)]
        request: Request,
        final_height: u64,
        final_hash: &'a str,
        withheld_reason: Option<&'a str>,
        conflict_height: Option<u64>,
    },
    Unreachable {
        time_us: u64,
        node: usize,
    },
    Balance {
        #[serde(flatten)]
        request: Request,
        address: &'a str,
        height: u64,
        balances: Balances<'a>,
        reserve: Option<&'a str>,
        #[serde(default)]
        supplies: Balances<'a>,
        signing_policy: Option<Policy<&'a str>>,
    },
    Supply {
        #[serde(flatten)]
        request: Request,
        asset: &'a str,
        height: u64,
        supply: &'a str,
        holder_count: usize,
        holders: Balances<'a>,
    },
    PaymentLookup {
        #[serde(flatten)]
        request: Request,
        account: &'a str,
        checked_height: u64,
        results: Vec<PaymentAnswerRecord<'a>>,
    },
    Fault(Fault),
    End {
        report: LoadCounts,
    },
}

/// Decimal amounts by asset or by holder.
pub type Balances<'a> = BTreeMap<&'a str, &'a str>;

#[derive(Default, Deserialize)]
pub struct Header {
    pub version: u32,
    pub genesis_hash: String,
    pub native_asset: String,
    pub risk_bound: f64,
    pub delay_bound_ms: u64,
    pub nodes: Vec<Node>,
    #[serde(default)]
    pub operation_fee: u64,
    #[serde(default)]
    pub target_rate: Option<NonZeroU32>,
    #[serde(default)]
    pub vote_reward: u64,
    #[serde(default)]
    pub account_capacity: u32,
}

#[derive(Deserialize)]
pub struct Node {
    pub index: usize,
    pub honest: bool,
    pub weight_share: f64,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Request {
    pub node: usize,
    pub request_time_us: u64,
    /// When the answer arrived.
    pub time_us: u64,
}

#[derive(Deserialize)]
pub struct TransactionRecord<'a> {
    pub time_us: u64,
    pub id: &'a str,
    pub kind: &'a str,
    pub sender: &'a str,
    /// These three are present exactly without `batch`.
    pub lane: Option<u32>,
    pub sequence: Option<u64>,
    pub expiry_height: Option<u64>,
    pub batch: Option<BatchRecord<'a>>,
    pub fee: &'a str,
    pub transfers: Vec<TransferRecord<'a>>,
    #[serde(default)]
    pub byte_count: u32,
    #[serde(default)]
    pub operation_count: u16,
    #[serde(default)]
    pub is_cancellation: bool,
    #[serde(default)]
    pub signers: Vec<&'a str>,
    #[serde(default)]
    pub maker_signers: Vec<&'a str>,
    pub policy: Option<Policy<&'a str>>,
    /// The height at which the signer of `policy` has read the one that it replaces.
    pub policy_height: Option<u64>,
    pub offer: Option<&'a str>,
    pub withdrawal: Option<WithdrawalRecord<'a>>,
    pub guard: Option<Guard>,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
pub struct BatchRecord<'a> {
    pub checked_height: u64,
    pub fee_payer: Option<&'a str>,
    #[serde(default)]
    pub fee_payer_signers: Vec<&'a str>,
    #[serde(default)]
    pub is_atomic: bool,
    #[serde(default)]
    pub is_long_lived: bool,
    pub payments: Vec<PaymentRecord<'a>>,
}

#[derive(Deserialize)]
pub struct PaymentRecord<'a> {
    pub id: &'a str,
    pub secondary_id: Option<&'a str>,
    pub deadline_ms: Option<u64>,
    pub acceptance_deadline_ms: Option<u64>,
    pub action: ActionRecord<'a>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", bound(deserialize = "'de: 'a"))]
pub enum ActionRecord<'a> {
    Transfer,
    Exchange,
    SetPolicy(Policy<&'a str>),
    Cancel,
    Close,
    Retain { account: &'a str, id: &'a str, duration_seconds: u32 },
    Queue(Terms),
    Decide { sender: &'a str, id: &'a str, posted_amount: &'a str },
    Resolve { number: u64, terms: Terms, result: ResolutionResult, leg_count: u8 },
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
pub struct Terms {
    pub kind: InstructionKind,
    pub not_before_ms: u64,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum InstructionKind {
    Transfer,
    Trade,
    Hold,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum ResolutionResult {
    Settled,
    Cancelled,
    Expired,
    KeysChanged,
}

#[derive(Deserialize)]
pub struct PaymentAnswerRecord<'a> {
    pub id: &'a str,
    pub status: &'a str,
    pub transaction_id: Option<&'a str>,
    pub position: Option<PositionRecord<'a>>,
    #[serde(flatten)]
    pub risk: RiskFigures,
}

#[derive(Clone, Deserialize, PartialEq)]
pub struct Policy<Key> {
    pub threshold: u8,
    pub keys: Vec<Key>,
}

#[derive(Deserialize)]
pub struct WithdrawalRecord<'a> {
    pub offer: &'a str,
    pub taker: &'a str,
    pub lane: u32,
    pub sequence: u64,
}

#[derive(Deserialize, PartialEq)]
pub struct Guard {
    pub read_height: u64,
    pub owner: u32,
    /// Twice the bucket, plus 1 if the lock is exclusive.
    pub locks: Vec<u16>,
    /// The value by which a successor names this transaction.
    pub link: Option<u64>,
    pub predecessor: Option<u64>,
}

#[derive(Deserialize)]
pub struct TransferRecord<'a> {
    pub sender: &'a str,
    pub recipient: &'a str,
    pub asset: &'a str,
    pub amount: &'a str,
}

#[derive(Deserialize)]
pub struct StatusAnswer<'a> {
    pub id: &'a str,
    pub status: &'a str,
    pub reason: Option<&'a str>,
    pub position: Option<PositionRecord<'a>>,
    #[serde(flatten)]
    pub risk: RiskFigures,
    pub refusal: Option<&'a str>,
    /// For a batch in a `block` record, the reason of each payment that had no effect.
    #[serde(default)]
    pub payment_reasons: Vec<Option<&'a str>>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct RiskFigures {
    pub risk: Option<f64>,
    /// `None` if the node has not established it.
    pub vote_risk: Option<f64>,
    pub largest_key_share: Option<f64>,
}

#[derive(Deserialize)]
pub struct PositionRecord<'a> {
    pub height: u64,
    pub index: u32,
    pub block_hash: &'a str,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum BlockStatus {
    Final,
    Pending,
    Missing,
    Pruned,
}

#[derive(Deserialize)]
pub struct Fault {
    pub time_us: u64,
    pub sides: Vec<Vec<usize>>,
    pub one_way: bool,
    pub delay_ms: u64,
}

/// The load generator's own counts of transfers.
#[derive(Default, Deserialize)]
pub struct LoadCounts {
    pub submitted_count: u64,
    pub final_count: u64,
    #[serde(default)]
    pub skipped_count: u64,
}

/// A block's proposal of `operation_fee`. It replaces one that is not in force yet.
#[derive(Clone, Copy, Deserialize)]
pub struct FeeChange {
    pub operation_fee: u64,
    pub first_height: u64,
}
