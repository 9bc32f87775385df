//! Writes the client history that `docs/history-format.md` defines.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use indexmap::IndexMap;
use nilvara_api::{
    ActionKind, ErrorCode, PaymentStatus, Position, Reason, Risk, Status, TransactionResult, TransactionStatus,
    list_legs,
};
use nilvara_types::{
    Action, Asset, Content, Decision, Domain, ExchangeTerms, ExecutedBlock, Hash, Instruction, InstructionResult, Link,
    Operation, Payment, PlainTransaction, PublicKey, Retention, SignedBatch, Terms, Transaction, TransactionId,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    background_writer::BackgroundWriter,
    plan::{Environment, Kind},
};
use crate::{Manifest, fault::FaultEvent, manifest::FAULT_LOG_FILE, system::get_unix_time};

const HISTORY_VERSION: u32 = 3;
const BUFFER_BYTES: usize = 1 << 20;
/// Enough for a transaction with one payment.
const LINE_BYTES: usize = 1 << 10;

#[derive(Serialize)]
struct Record<'a, T> {
    time_us: u64,
    r#type: &'a str,
    #[serde(flatten)]
    request: Option<Request>,
    #[serde(flatten)]
    fields: T,
}

/// Where and when a request was sent.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Request {
    node: usize,
    request_time_us: u64,
}

#[derive(Serialize)]
pub(super) struct RiskFigures {
    risk: f64,
    vote_risk: Option<f64>,
    largest_key_share: f64,
}

impl From<&Risk> for RiskFigures {
    fn from(&Risk { risk, vote_risk, largest_key_share, .. }: &Risk) -> Self {
        Self { risk, vote_risk, largest_key_share }
    }
}

/// The fields of a record, followed by its risk figures.
#[derive(Serialize)]
pub(super) struct BlockAnswer {
    #[serde(flatten)]
    pub fields: Value,
    #[serde(flatten)]
    pub risk: Option<RiskFigures>,
}

#[derive(Serialize)]
pub(super) struct StatusAnswer {
    id: TransactionId,
    status: Status,
    reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<Position>,
    #[serde(flatten)]
    risk: Option<RiskFigures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<ErrorCode>,
}

impl From<&TransactionStatus> for StatusAnswer {
    fn from(answer: &TransactionStatus) -> Self {
        let TransactionStatus { id, status, reason, position, .. } = *answer;
        let (risk, refusal) =
            (answer.risk.as_ref().map(RiskFigures::from), answer.error.as_ref().map(|error| error.code));
        Self { id, status, reason, position, risk, refusal }
    }
}

pub(super) fn describe_payment_status(answer: &PaymentStatus) -> BlockAnswer {
    let PaymentStatus { payment_id, status, transaction_id, position, .. } = answer;
    let fields = json!({"id": payment_id, "status": status, "transaction_id": transaction_id, "position": position});
    BlockAnswer { fields, risk: answer.risk.as_ref().map(RiskFigures::from) }
}

/// The line of a `transaction` record, without its time and type.
pub(super) struct EncodedTransaction(Vec<u8>);

fn encode_line(record: &impl Serialize) -> Vec<u8> {
    let mut line = Vec::with_capacity(LINE_BYTES);
    serde_json::to_writer(&mut line, record).expect("a record has only string keys");
    line.push(b'\n');
    line
}

/// Without `--history`, every method returns before it builds its record.
pub(super) struct History {
    /// Holds the first write error instead of the file, for [`Self::close_file`] to report.
    writer: Option<Mutex<io::Result<BufWriter<BackgroundWriter>>>>,
    environment: Arc<Environment>,
    clock_origin: (Instant, Duration),
}

impl History {
    /// Writes the header and the opening balances.
    pub fn create(environment: Arc<Environment>, manifest: &Manifest) -> Result<Self> {
        let mut writer = None;
        if let Some(path) = &environment.options.history_file {
            let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
            writer = Some(Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, BackgroundWriter::new(file)))));
        }
        let history = Self { writer, environment, clock_origin: (Instant::now(), get_unix_time()) };
        let genesis = &history.environment.genesis;
        history.record_event("header", || {
            let nodes = manifest.nodes.iter();
            let nodes = nodes
                .map(|node| json!({"index": node.index, "honest": node.honest, "weight_share": node.weight_share}));
            json!({
                "version": HISTORY_VERSION,
                "network_id": genesis.compute_network_id(),
                "genesis_hash": genesis.build_block().hash(),
                "native_asset": history.get_asset_code(&Asset::NATIVE),
                "risk_bound": genesis.parameters.risk_bound,
                "delay_bound_ms": genesis.parameters.delay_bound_ms,
                "block_interval_ms": genesis.parameters.block_interval_ms,
                "votes_per_block": genesis.parameters.votes_per_block,
                "operation_fee": genesis.operation_fee,
                "vote_reward": genesis.vote_reward,
                "target_rate": genesis.target_rate,
                "account_capacity": genesis.get_account_capacity(),
                "nodes": nodes.collect::<Vec<_>>(),
            })
        });
        for account in &history.environment.account_set.accounts {
            history.record_event("opening_balance", || {
                let balances = account.balances.iter();
                let balances =
                    balances.map(|&(asset, amount)| (history.get_asset_code(&asset.into()), amount.to_string()));
                json!({"address": account.address, "balances": balances.collect::<BTreeMap<_, _>>()})
            });
        }
        Ok(history)
    }

    pub fn is_enabled(&self) -> bool {
        self.writer.is_some()
    }

    fn get_time_us(&self) -> u64 {
        (self.clock_origin.1 + self.clock_origin.0.elapsed()).as_micros() as u64
    }

    /// A faulty node could put an unknown asset in a block. Its code is empty.
    fn get_asset_code(&self, asset: &Asset) -> String {
        self.environment.genesis.find_currency(asset).map(|currency| currency.into_owned().code).unwrap_or_default()
    }

    pub fn start_request(&self, node_index: usize) -> Request {
        Request { node: node_index, request_time_us: self.get_time_us() }
    }

    pub fn record_event<T: Serialize>(&self, record_type: &str, build_fields: impl FnOnce() -> T) {
        self.write_record(|| Record {
            time_us: self.get_time_us(),
            r#type: record_type,
            request: None,
            fields: build_fields(),
        });
    }

    pub fn record_answer<T: Serialize>(&self, record_type: &str, request: Request, build_fields: impl FnOnce() -> T) {
        let request = Some(request);
        self.write_record(|| Record {
            time_us: self.get_time_us(),
            r#type: record_type,
            request,
            fields: build_fields(),
        });
    }

    fn write_record<'a, T: Serialize>(&self, build_record: impl FnOnce() -> Record<'a, T>) {
        if self.is_enabled() {
            self.write_parts([&encode_line(&build_record())[..]]);
        }
    }

    fn write_parts<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) {
        let Some(writer) = &self.writer else { return };
        let mut writer = writer.lock();
        if let Ok(Err(error)) = writer.as_mut().map(|file| parts.into_iter().try_for_each(|part| file.write_all(part)))
        {
            *writer = Err(error);
        }
    }

    pub fn record_transaction(&self, transaction: &Transaction, kind: Kind) {
        self.record_encoded(self.encode_transaction(transaction, kind).as_slice());
    }

    /// Records `transactions` with the current time.
    pub fn record_encoded(&self, transactions: &[EncodedTransaction]) {
        let prefix = format!(r#"{{"time_us":{},"type":"transaction","#, self.get_time_us());
        self.write_parts(transactions.iter().flat_map(|line| [prefix.as_bytes(), &line.0[1..]]));
    }

    /// Returns `None` without `--history`.
    pub fn encode_transaction(&self, transaction: &Transaction, kind: Kind) -> Option<EncodedTransaction> {
        self.is_enabled().then(|| {
            let transfers = list_legs(transaction).map(|leg| {
                json!({
                    "sender": leg.sender,
                    "recipient": leg.recipient,
                    "asset": self.get_asset_code(leg.asset),
                    "amount": leg.amount.to_string(),
                    "reference": leg.reference,
                })
            });
            let mut record = json!({
                "id": transaction.id(),
                "kind": kind,
                "sender": transaction.sender(),
                "fee": transaction.fee().to_string(),
                "transfers": transfers.collect::<Vec<_>>(),
                "byte_count": transaction.encoded_length(),
                "operation_count": transaction.count_operations(),
            });
            match transaction.content() {
                Content::Plain(plain) => add_plain_fields(&mut record, plain, transaction.id()),
                Content::Batch(signed) => add_batch_fields(&mut record, signed),
            }
            EncodedTransaction(encode_line(&record))
        })
    }

    pub fn record_block(&self, node_index: usize, executed: &ExecutedBlock) {
        self.record_event("block", || {
            let transactions = executed.payload.iter().zip(0..).map(|(transaction, index)| {
                let rejections = &executed.rejections;
                let reason = TransactionResult { transaction, rejections: rejections.select_transaction(index) }
                    .find_rejection();
                let mut entry =
                    json!({"id": transaction.id(), "status": Status::from_rejection(reason), "reason": reason});
                if let Some(batch) = transaction.as_batch() {
                    let payment_indexes = (0..=u8::MAX).take(batch.payments.len());
                    let reasons =
                        payment_indexes.map(|payment_index| rejections.find_payment_reason(index, payment_index));
                    entry["payment_reasons"] = json!(Vec::from_iter(reasons));
                }
                entry
            });
            let fee_change = executed.block.body().get_fee_change().operation_fee.map(|operation_fee| {
                let epoch_length = self.environment.genesis.parameters.epoch_length;
                let first_height = nilvara_types::compute_activation_height(epoch_length, executed.block.height());
                json!({"operation_fee": operation_fee, "first_height": first_height})
            });
            let mut rewards = IndexMap::<_, u32>::new();
            executed
                .block
                .body()
                .list_rewarded_miners()
                .into_iter()
                .for_each(|miner| *rewards.entry(miner).or_default() += 1);
            json!({
                "node": node_index,
                "height": executed.block.header().height,
                "hash": executed.block.hash(),
                "parent_hash": executed.block.header().parent,
                "version": executed.block.header().version,
                "timestamp_ms": executed.block.header().timestamp_ms,
                "has_recovery": executed.block.body().list_recoveries().next().is_some(),
                "fee_change": fee_change,
                "target_rate": executed.block.body().get_fee_change().target_rate,
                "base_fee": executed.block.header().payload.base_fee,
                "rewards": Vec::from_iter(rewards),
                "transactions": transactions.collect::<Vec<_>>(),
            })
        });
    }

    /// Copies the complete lines of the devnet's fault log.
    pub fn record_faults(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FAULT_LOG_FILE);
        let log = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let FaultEvent { time_us, state } = serde_json::from_str(line)?;
            self.write_record(|| Record { time_us, r#type: "fault", request: None, fields: state });
        }
        Ok(())
    }

    /// Fails if any record could not be written. Later records are dropped.
    pub fn close_file(&self) -> Result<()> {
        let Some(writer) = &self.writer else { return Ok(()) };
        let file = std::mem::replace(&mut *writer.lock(), Err(io::ErrorKind::BrokenPipe.into()));
        file.and_then(|mut file| file.flush().and_then(|()| file.get_mut().close_output()))
            .context("cannot write the history file")
    }
}

fn add_batch_fields(record: &mut Value, SignedBatch { batch, sender_approvals, fee_payer_approvals }: &SignedBatch) {
    let mut leg_counts = vec![0; batch.payments.len()];
    list_legs(batch).for_each(|leg| leg_counts[leg.operation_index] += 1);
    let describe_payment = |(payment, leg_count): (&Payment, usize)| {
        let action = match &payment.action {
            Action::SetPolicy(policy) => json!({"set_policy": policy}),
            Action::Retain(Retention { account, id, duration_seconds }) => {
                json!({"retain": {"account": account, "id": id, "duration_seconds": duration_seconds}})
            }
            Action::Queue(instruction) => json!({"queue": describe_terms(instruction)}),
            Action::Decide(decision) => {
                let Decision { sender, payment_id, posted_amount } = *decision;
                json!({"decide": {"sender": sender, "id": payment_id, "posted_amount": posted_amount.to_string()}})
            }
            Action::Resolve(resolution) => {
                let result = match resolution.result {
                    InstructionResult::Settled | InstructionResult::Posted(_) => "settled",
                    InstructionResult::Cancelled => "cancelled",
                    InstructionResult::Expired => "expired",
                    InstructionResult::KeysChanged => "keys_changed",
                };
                let (number, terms) = (resolution.number, describe_terms(&resolution.instruction));
                json!({"resolve": {"number": number, "terms": terms, "result": result, "leg_count": leg_count}})
            }
            action => json!(ActionKind::from(action)),
        };
        let Payment { id, secondary_id, deadline_ms, acceptance_deadline_ms, .. } = payment;
        json!({
            "id": id, "secondary_id": secondary_id, "deadline_ms": deadline_ms,
            "acceptance_deadline_ms": acceptance_deadline_ms, "action": action,
        })
    };
    let signers = sender_approvals.list_keys();
    if signers != [batch.sender] {
        record["signers"] = json!(signers);
    }
    record["batch"] = json!({
        "checked_height": batch.checked_height,
        "fee_payer": batch.fee_payer,
        "fee_payer_signers": fee_payer_approvals.list_keys(),
        "is_atomic": batch.is_atomic,
        "is_long_lived": batch.is_long_lived,
        "payments": Vec::from_iter(batch.payments.iter().zip(leg_counts).map(describe_payment)),
    });
}

fn describe_terms(instruction: &Instruction) -> Value {
    let kind = match instruction.terms {
        Terms::Transfer(_) => "transfer",
        Terms::Trade(_) => "trade",
        Terms::Hold(_) => "hold",
    };
    json!({"kind": kind, "not_before_ms": instruction.not_before_ms})
}

fn add_plain_fields(record: &mut Value, plain: &PlainTransaction, id: &TransactionId) {
    let body = &plain.body;
    let offer_expiry_height = body.find_exchange().map_or(u64::MAX, |exchange| exchange.terms.expiry_height);
    (record["lane"], record["sequence"]) = (body.lane.into(), body.sequence.into());
    record["expiry_height"] = body.expiry_height.min(offer_expiry_height).into();
    let identify_offer = |terms: &ExchangeTerms| PublicKey(Hash::compute(Domain::OfferWithdrawal, terms).0);
    if let Some(approvals) = plain.approvals() {
        record["signers"] = json!(approvals.sender.list_keys());
        record["maker_signers"] = json!(approvals.maker.list_keys());
    }
    match body.operations.last() {
        Some(Operation::Noop) => record["is_cancellation"] = body.is_cancellation().into(),
        Some(Operation::SetPolicy(policy)) => {
            (record["policy"], record["policy_height"]) = (json!(policy), json!(body.find_policy_height()))
        }
        Some(Operation::Exchange(exchange)) => record["offer"] = json!(identify_offer(&exchange.terms)),
        Some(Operation::WithdrawOffer(terms)) => {
            let ExchangeTerms { taker, taker_lane: lane, taker_sequence: sequence, .. } = **terms;
            record["withdrawal"] =
                json!({"offer": identify_offer(terms), "taker": taker, "lane": lane, "sequence": sequence});
        }
        Some(Operation::Guard(guard)) => {
            record["guard"] = json!({
                "read_height": guard.read_height,
                "owner": guard.owner,
                "locks": Vec::from_iter(guard.locks.iter().map(|lock| lock.0)),
                "link": (guard.link != Link::Unlinked).then(|| id.digest.get_prefix()),
                "predecessor": if let Link::After(prefix) = guard.link { Some(prefix) } else { None },
            });
        }
        Some(Operation::Transfer(_)) | None => {}
    }
}
