//! Reads a history file line by line.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};

use crate::history::{
    AccountBalances, AccountDetails, Action, Answer, BalanceRead, Batch, Block, ExecutionResult, FinalClaim, Halt,
    HeightRead, History, NO_DETAILS, Outcome, Payment, PaymentAnswer, Position, Slot, State, SupplyRead, Symbol,
    Transaction, TransactionDetails, TransactionIndex, TransactionKind, Transfer,
};
use crate::record::{
    ActionRecord, Balances, BatchRecord, BlockStatus, InstructionKind, Policy, Record, Request, StatusAnswer,
    TransactionRecord, WithdrawalRecord,
};

const FORMAT_VERSION: u32 = 3;
/// A `block` record of a million transactions has about 160 MB.
const MAX_LINE_BYTES: u64 = 256 << 20;

pub fn read_history(mut input: impl BufRead) -> Result<History> {
    let mut history = History::default();
    let mut has_end = false;
    let mut bytes = Vec::new();
    while input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? > 0 {
        history.line_count += 1;
        let line = history.line_count;
        ensure!((bytes.len() as u64) < MAX_LINE_BYTES, "line {line} exceeds {MAX_LINE_BYTES} bytes");
        if line == 1 || !bytes.trim_ascii().is_empty() {
            ensure!(!has_end, "line {line} follows the `end` record");
            let record: Record = serde_json::from_slice(&bytes)
                .with_context(|| format!("line {line} is truncated or is not a history record"))?;
            ensure!(matches!(record, Record::Header(_)) == (line == 1), "line {line}: `header` must be line 1");
            has_end = matches!(record, Record::End { .. });
            history.add_record(record).with_context(|| format!("line {line}"))?;
        }
        bytes.clear();
    }
    ensure!(has_end, "the history is truncated: no `end` record after {} lines", history.line_count);
    history.faults.sort_by_key(|fault| fault.time_us);
    Ok(history)
}

fn parse_amount(text: &str) -> Result<u64> {
    text.parse().with_context(|| format!("amount {text:?} is not an integer below 2^64"))
}

fn parse_payment_id(text: &str) -> Result<u128> {
    u128::from_str_radix(text, 16).with_context(|| format!("payment id {text:?} is not 32 hexadecimal digits"))
}

fn parse_payment_results(answer: &StatusAnswer) -> Result<Box<[ExecutionResult]>> {
    let get_status = |reason: Option<&str>| if reason.is_some() { "rejected" } else { "final" };
    answer.payment_reasons.iter().map(|&reason| parse_result(answer.id, get_status(reason), reason)).collect()
}

fn parse_result(id: &str, status: &str, reason: Option<&str>) -> Result<ExecutionResult> {
    Ok(match (status, reason) {
        ("final", None) => ExecutionResult::Settled,
        ("rejected", Some("insufficient_funds" | "taker_insufficient_funds")) => ExecutionResult::InsufficientFunds,
        ("rejected", Some("expired")) => ExecutionResult::Expired,
        ("rejected", Some("conflict")) => ExecutionResult::Conflict,
        ("rejected", Some("insufficient_reserve")) => ExecutionResult::InsufficientReserve,
        ("rejected", Some("supply_overflow")) => ExecutionResult::SupplyOverflow,
        ("rejected", Some("offer_withdrawn")) => ExecutionResult::OfferWithdrawn,
        ("rejected", Some("offer_unauthorized")) => ExecutionResult::OfferUnauthorized,
        ("rejected", Some("offer_consumed")) => ExecutionResult::OfferConsumed,
        ("rejected", Some("guard_conflict")) => ExecutionResult::GuardConflict,
        ("rejected", Some("state_full")) => ExecutionResult::StateFull,
        ("rejected", Some("instruction_unavailable")) => ExecutionResult::InstructionUnavailable,
        ("rejected", Some("keys_changed")) => ExecutionResult::KeysChanged,
        ("rejected", Some("duplicate")) => ExecutionResult::Duplicate,
        _ => bail!("transaction {id} has invalid status {status:?} with reason {reason:?}"),
    })
}

impl History {
    fn add_record(&mut self, record: Record) -> Result<()> {
        let line = self.line_count;
        match record {
            Record::Header(header) => {
                let version = header.version;
                ensure!(
                    (1..=FORMAT_VERSION).contains(&version),
                    "format version is {version}, expected 1 to {FORMAT_VERSION}"
                );
                ensure!(version == 1 || header.account_capacity > 0, "`account_capacity` is missing or 0");
                self.symbols.intern_text(&header.genesis_hash);
                self.symbols.intern_text(&header.native_asset);
                self.header = header;
            }
            Record::OpeningBalance { address, balances } => {
                let account = self.parse_balances(address, balances)?;
                self.opening_balances.push(account);
            }
            Record::Transaction(transaction) => self.add_transaction(*transaction)?,
            Record::Submit { request, results } => {
                for answer in results {
                    self.add_submission(answer.id, request.request_time_us)?;
                    self.add_answer(request, answer, true)?;
                }
            }
            Record::SubmitFailure { request_time_us, ids } => {
                ids.into_iter().try_for_each(|id| self.add_submission(id, request_time_us))?;
            }
            Record::Status { request, answer } => self.add_answer(request, answer, false)?,
            Record::Final { time_us, node, height, hash, risk } => {
                self.add_claim(node, time_us, height, hash);
                self.risks.push((line, risk));
            }
            Record::Reread { status: BlockStatus::Pruned, .. } => {}
            Record::Reread { request, height, status, hash, risk } => {
                let is_final = status == BlockStatus::Final;
                if is_final {
                    self.add_claim(request.node, request.time_us, height, hash.context("a final block has no hash")?);
                    self.risks.extend((height > 0).then_some((line, risk)));
                }
                let max_final_height = if is_final { u64::MAX } else { height.saturating_sub(1) };
                self.height_reads.push(HeightRead { line, request, max_final_height, may_be_syncing: true });
            }
            Record::Block {
                time_us,
                node,
                height,
                hash,
                parent_hash,
                version,
                timestamp_ms,
                rewards,
                has_recovery,
                fee_change,
                target_rate,
                base_fee,
                transactions,
            } => {
                ensure!(height > 0, "a `block` record has height 0");
                self.recovery_height = self.recovery_height.into_iter().chain(has_recovery.then_some(height)).min();
                self.add_claim(node, time_us, height, hash);
                let entries = transactions
                    .iter()
                    .map(|entry| Ok((self.find_index(entry.id)?, parse_result(entry.id, entry.status, entry.reason)?)));
                let entries = entries.collect::<Result<_>>()?;
                let (hash, parent_hash) = (self.symbols.intern_text(hash), self.symbols.intern_text(parent_hash));
                let rewards =
                    rewards.into_iter().map(|(miner, count)| (self.symbols.intern_text(miner), count)).collect();
                let payment_results = transactions.iter().map(parse_payment_results).collect::<Result<_>>()?;
                self.blocks.push(Block {
                    line,
                    height,
                    hash,
                    parent_hash,
                    version,
                    timestamp_ms,
                    fee_change,
                    target_rate,
                    base_fee,
                    rewards,
                    entries,
                    payment_results,
                });
            }
            Record::NodeStatus { request, final_height, final_hash, withheld_reason, conflict_height } => {
                self.halts.extend((withheld_reason == Some("halted")).then_some(Halt {
                    line,
                    request,
                    conflict_height,
                }));
                self.add_claim(request.node, request.time_us, final_height, final_hash);
                let may_be_syncing = withheld_reason == Some("syncing");
                self.height_reads.push(HeightRead { line, request, max_final_height: final_height, may_be_syncing });
            }
            Record::Unreachable { time_us, node } => self.outages.push((node, time_us)),
            Record::Balance { request, address, height, balances, reserve, supplies, signing_policy } => {
                let details = match reserve.zip(signing_policy) {
                    Some((reserve, policy)) => Some(AccountDetails {
                        reserve: parse_amount(reserve)?,
                        supplies: self.parse_amounts(supplies)?,
                        policy: self.intern_policy(&policy),
                    }),
                    None if self.has_account_details() => {
                        bail!("a `balance` record lacks `reserve` or `signing_policy`")
                    }
                    None => None,
                };
                let account = self.parse_balances(address, balances)?;
                self.balance_reads.push(BalanceRead { line, request, height, account, details });
                self.height_reads.push(HeightRead { line, request, max_final_height: height, may_be_syncing: false });
            }
            Record::Supply { request, asset, height, supply, holder_count, holders } => {
                let (asset, supply, holders) =
                    (self.symbols.intern_text(asset), parse_amount(supply)?, self.parse_amounts(holders)?);
                self.supply_reads.push(SupplyRead { line, height, asset, supply, holder_count, holders });
                self.height_reads.push(HeightRead { line, request, max_final_height: height, may_be_syncing: false });
            }
            Record::PaymentLookup { request, account, checked_height, results } => {
                let (node, account) = (request.node, self.symbols.intern_text(account));
                for answer in results {
                    if let Some(position) = &answer.position {
                        self.add_claim(node, request.time_us, position.height, position.block_hash);
                        self.risks.push((line, answer.risk));
                    }
                    self.payment_answers.push(PaymentAnswer {
                        line,
                        node,
                        key: (account, parse_payment_id(answer.id)?),
                        checked_height,
                        status: self.symbols.intern_text(answer.status),
                        transaction_id: answer.transaction_id.map(Box::from),
                        height: answer.position.map(|position| position.height),
                    });
                }
            }
            Record::Fault(fault) => self.faults.push(fault),
            Record::End { report } => self.load_counts = report,
        }
        Ok(())
    }

    fn find_index(&self, id: &str) -> Result<TransactionIndex> {
        self.transactions.get_index_of(id).with_context(|| format!("id {id} has no earlier `transaction` record"))
    }

    fn parse_amounts(&mut self, amounts: Balances) -> Result<Vec<(Symbol, u64)>> {
        amounts.iter().map(|(name, amount)| Ok((self.symbols.intern_text(name), parse_amount(amount)?))).collect()
    }

    fn parse_balances(&mut self, address: &str, balances: Balances) -> Result<AccountBalances> {
        Ok(AccountBalances { amounts: self.parse_amounts(balances)?, address: self.symbols.intern_text(address) })
    }

    fn intern_keys(&mut self, keys: &[&str]) -> Vec<Symbol> {
        keys.iter().map(|key| self.symbols.intern_text(key)).collect()
    }

    fn intern_policy(&mut self, policy: &Policy<&str>) -> Policy<Symbol> {
        Policy { threshold: policy.threshold, keys: self.intern_keys(&policy.keys) }
    }

    fn parse_batch(&mut self, record: BatchRecord, transfer_count: usize) -> Result<Batch> {
        let (mut payments, mut leg_count) = (Vec::with_capacity(record.payments.len()), 0);
        let mut take_legs = |count| {
            leg_count += count;
            leg_count - count..leg_count
        };
        for payment in record.payments {
            let action = match payment.action {
                ActionRecord::Transfer => Action::Legs(take_legs(1)),
                ActionRecord::Exchange => Action::Legs(take_legs(2)),
                ActionRecord::Queue(terms) => {
                    Action::Queue(terms, take_legs(1 + usize::from(terms.kind == InstructionKind::Trade)))
                }
                ActionRecord::Decide { sender, id, posted_amount } => {
                    let key = (self.symbols.intern_text(sender), parse_payment_id(id)?);
                    Action::Decide { key, posted_amount: parse_amount(posted_amount)? }
                }
                ActionRecord::Resolve { number, terms, result, leg_count } => {
                    Action::Resolve { number, terms, result, legs: take_legs(leg_count.into()) }
                }
                ActionRecord::SetPolicy(policy) => Action::SetPolicy(self.intern_policy(&policy)),
                ActionRecord::Cancel => Action::Cancel,
                ActionRecord::Close => Action::Close,
                ActionRecord::Retain { account, id, duration_seconds } => {
                    Action::Retain { key: (self.symbols.intern_text(account), parse_payment_id(id)?), duration_seconds }
                }
            };
            payments.push(Payment {
                id: parse_payment_id(payment.id)?,
                secondary_id: payment.secondary_id.map(parse_payment_id).transpose()?,
                deadline_ms: payment.deadline_ms,
                acceptance_deadline_ms: payment.acceptance_deadline_ms,
                action,
            });
        }
        ensure!(!payments.is_empty(), "a batch has no payments");
        ensure!(
            leg_count == transfer_count,
            "a batch has {transfer_count} transfers, but its payments have {leg_count}"
        );
        Ok(Batch {
            checked_height: record.checked_height,
            fee_payer: record.fee_payer.map(|payer| self.symbols.intern_text(payer)),
            fee_payer_signers: self.intern_keys(&record.fee_payer_signers),
            is_atomic: record.is_atomic,
            is_long_lived: record.is_long_lived,
            payments: payments.into(),
        })
    }

    fn add_transaction(&mut self, record: TransactionRecord) -> Result<()> {
        let is_foreign = record.kind == "foreign";
        let is_known = self.transactions.contains_key(record.id);
        ensure!(is_foreign || !is_known, "transaction {} is recorded twice", record.id);
        let mut transfers = Vec::with_capacity(record.transfers.len());
        for transfer in &record.transfers {
            let [sender, recipient, asset] =
                [transfer.sender, transfer.recipient, transfer.asset].map(|text| self.symbols.intern_text(text));
            transfers.push(Transfer { sender, recipient, asset, amount: parse_amount(transfer.amount)? });
        }
        let details = TransactionDetails {
            is_cancellation: record.is_cancellation,
            signers: self.intern_keys(&record.signers),
            maker_signers: self.intern_keys(&record.maker_signers),
            policy: record.policy.map(|policy| self.intern_policy(&policy)),
            policy_height: record.policy_height,
            offer: record.offer.map(|offer| self.symbols.intern_text(offer)),
            withdrawal: record.withdrawal.map(|WithdrawalRecord { offer, taker, lane, sequence }| {
                (self.symbols.intern_text(offer), Slot { sender: self.symbols.intern_text(taker), lane, sequence })
            }),
            guard: record.guard,
        };
        let details = (details != NO_DETAILS).then(|| details.into());
        let sender = self.symbols.intern_text(record.sender);
        let kind = match (record.batch, record.lane, record.sequence, record.expiry_height) {
            (Some(batch), ..) => TransactionKind::Batch(self.parse_batch(batch, transfers.len())?.into()),
            (None, Some(lane), Some(sequence), Some(expiry_height)) => {
                TransactionKind::Plain { slot: Slot { sender, lane, sequence }, expiry_height }
            }
            _ => bail!("transaction {} needs `batch`, or `lane`, `sequence` and `expiry_height`", record.id),
        };
        if is_known {
            // An id does not cover the signers, and those in the block count.
            let known = &mut self.transactions[record.id];
            (known.details, known.kind) = (details, kind);
            return Ok(());
        }
        let transaction = Transaction {
            signing_time_us: (!is_foreign).then_some(record.time_us),
            first_submission_time_us: u64::MAX,
            sender,
            kind,
            fee: parse_amount(record.fee)?,
            transfers: transfers.into(),
            byte_count: record.byte_count,
            operation_count: record.operation_count,
            details,
        };
        self.transactions.insert(record.id.into(), transaction);
        Ok(())
    }

    fn add_submission(&mut self, id: &str, request_time_us: u64) -> Result<()> {
        let index = self.find_index(id)?;
        let first_time_us = &mut self.transactions[index].first_submission_time_us;
        *first_time_us = request_time_us.min(*first_time_us);
        Ok(())
    }

    fn add_claim(&mut self, node: usize, time_us: u64, height: u64, hash: &str) {
        self.claims.push(FinalClaim {
            line: self.line_count,
            node,
            time_us,
            height,
            hash: self.symbols.intern_text(hash),
        });
    }

    fn add_answer(&mut self, request: Request, answer: StatusAnswer, is_submission: bool) -> Result<()> {
        let (line, transaction) = (self.line_count, self.find_index(answer.id)?);
        let [reason, refusal] =
            [answer.reason, answer.refusal].map(|text| text.map(|text| self.symbols.intern_text(text)));
        self.halts.extend((answer.reason == Some("halted")).then_some(Halt { line, request, conflict_height: None }));
        let state = match answer.status {
            "unknown" => State::Unknown(reason),
            "pending" => State::Pending(reason),
            _ => {
                let result = parse_result(answer.id, answer.status, answer.reason)?;
                let position = answer.position.context("an outcome has no `position`")?;
                self.add_claim(request.node, request.time_us, position.height, position.block_hash);
                self.risks.push((line, answer.risk));
                let block_hash = self.symbols.intern_text(position.block_hash);
                let position = Position { height: position.height, index: position.index, block_hash };
                State::Decided(Outcome { result, position })
            }
        };
        self.answers.push(Answer { line, request, transaction, is_submission, state, refusal });
        Ok(())
    }
}
