//! Settles each payment of a file at most once, which needs no local state.
//!
//! A payment's identity fixes its lane. A run signs only the next sequence number of a lane, and only after it has read
//! every earlier transaction of that lane from the final history. The ledger accepts one transaction per sequence
//! number, so each transaction is a compare-and-swap on its lane. Its guard covers the other lanes. See
//! `journal/bulk-payments.md` and `journal/payment-guards.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashSet};
use nilvara_api::{Account, Reason, Status, TransactionStatus};
use nilvara_client::{Client, FIRST_BULK_LANE, FIRST_EXCHANGE_LANE, IdempotencyKey, PaymentKey, WaitOptions};
use nilvara_types::{
    Amount, Asset, Guard, LaneKey, Link, Lock, MAX_OPERATIONS, Operation, SecretKey, Transaction, TransactionBody,
};
use tokio::time::Instant;

use crate::{
    Payment, PaymentFile, PaymentResult, PaymentStatus, Predecessors,
    payment_matching::{RowErrors, format_row_errors},
    pending_transfers::AccountPoller,
    reserve_estimate::estimate_reserve,
    row_journal::{RoundRecord, RowJournal, SignedRow, hash_row},
    row_locks::{estimate_padding_cost, find_native_padding, list_row_locks, list_settled_locks, pad_transfers},
    sent_history::scan_settled_transactions,
    truncation::{UNTERMINATED_ROW_FEE, has_unterminated_row},
};

/// How long a transaction of an interrupted run can still settle.
const VALIDITY: Duration = Duration::from_secs(600);

/// A row is not signed again after this many guard conflicts, because each costs its fee.
const MAX_GUARD_CONFLICT_COUNT: u8 = 16;

/// Rows that resemble a settled payment without being equal to it.
#[derive(Debug, thiserror::Error)]
#[error("earlier payments contradict {row_count} of the rows:{lines}")]
pub struct ContradictionError {
    row_count: usize,
    lines: String,
}

/// The part of the final history in which a run looks for earlier payments of its rows.
#[derive(Clone, Copy, Debug)]
pub struct HistoryScope {
    pub from_height: u64,
    /// Also reads the other lanes and locks the references, so that `transfer` or an SDK cannot pay a row too.
    /// Default true.
    pub includes_other_lanes: bool,
    /// With `includes_other_lanes`, first waits for a new final block and then for the network's delay bound, so that
    /// the transfers which other nodes have accepted arrive. Default true. A run that will send nothing can omit it.
    pub awaits_propagation: bool,
    /// With `includes_other_lanes`, how long to wait for that block and for pending transfers. Default 5 minutes.
    pub pending_timeout: Duration,
}

impl Default for HistoryScope {
    fn default() -> Self {
        Self {
            from_height: 1,
            includes_other_lanes: true,
            awaits_propagation: true,
            pending_timeout: WaitOptions::default().timeout,
        }
    }
}

pub struct PaymentRun {
    client: Client,
    key: SecretKey,
    file: PaymentFile,
    scope: HistoryScope,
    /// By lane, the sequence number below which every transaction has been read.
    next_sequences: HashMap<u16, u64>,
    /// The final height that `next_sequences` covers.
    read_height: u64,
    /// The locks of the settled rows without an idempotency key.
    used_locks: BTreeSet<Lock>,
    /// The lane and sequence number of each settled transaction without transfers.
    cancelled_slots: HashSet<(u16, u64)>,
}

impl PaymentRun {
    /// Marks the payments that the history contains once the pending transfers have outcomes, and checks the balances.
    /// Sends nothing.
    pub async fn prepare(
        client: Client,
        key: SecretKey,
        file: PaymentFile,
        scope: HistoryScope,
        predecessors: &Predecessors,
    ) -> Result<Self> {
        let start_time = Instant::now();
        predecessors.check_coverage(client.genesis(), &key.address())?;
        let mut account = client.get_account(&key.address()).await?;
        let (from_height, next_height) = (scope.from_height, account.height + 1);
        ensure!(from_height <= next_height, "from_height is {from_height}, expected at most {next_height}");
        let mut run = Self {
            client,
            key,
            file,
            scope,
            next_sequences: HashMap::default(),
            read_height: 0,
            used_locks: BTreeSet::new(),
            cancelled_slots: HashSet::default(),
        };
        let mut errors = RowErrors::new();
        predecessors.histories.iter().for_each(|history| run.file.record_predecessor(history, &mut errors));
        let mut cancellation_times = run.read_history(&account, errors).await?;
        if scope.includes_other_lanes && run.file.count_payments(PaymentStatus::Unpaid) > 0 {
            let mut poller = AccountPoller::new(&run.client, account.address, account.height, scope.pending_timeout);
            if scope.awaits_propagation {
                poller.wait_for_propagation().await?;
            }
            account = poller.wait_for_pending_transfers(..FIRST_EXCHANGE_LANE).await?;
            run.read_new_history(&account).await?;
        }
        if run.file.count_payments(PaymentStatus::Unpaid) > 0 {
            if account.freshness.withheld_reason.is_some() {
                let timeout = scope.pending_timeout.saturating_sub(start_time.elapsed());
                account = AccountPoller::new(&run.client, account.address, account.height, timeout)
                    .get_current_account()
                    .await?;
                run.read_new_history(&account).await?;
            }
            // Saving the file after a cancellation confirms its remaining rows.
            for &(lane, time_ms) in predecessors.histories.iter().flat_map(|history| &history.cancellations) {
                let last_time_ms = cancellation_times.entry(lane).or_default();
                *last_time_ms = time_ms.max(*last_time_ms);
            }
            cancellation_times.retain(|_, &mut time_ms| time_ms >= run.file.modification_time_ms);
            if !run.file.ignores_cancellations {
                run.mark_cancelled_rows(&cancellation_times);
                run.read_recorded_slots().await?;
                run.mark_recorded_cancellations(predecessors)?;
            }
            run.file.check_last_asset(run.client.genesis())?;
            run.file.check_ambiguities()?;
            run.check_balances(&account)?;
            run.check_reserves(&account).await?;
        }
        run.prune_journal();
        Ok(run)
    }

    pub fn file(&self) -> &PaymentFile {
        &self.file
    }

    /// Pays every unpaid payment. `report_progress` receives estimates of the numbers of accepted payments and of
    /// payments with an outcome. After an error, pending payments may still settle.
    pub async fn settle_payments(
        &mut self,
        options: WaitOptions,
        report_progress: impl FnMut(usize, usize),
    ) -> Result<()> {
        let start_time = Instant::now();
        let get_timeout = || options.timeout.saturating_sub(start_time.elapsed());
        let settlement = async {
            self.settle_rounds(get_timeout, report_progress).await?;
            self.confirm_rejections(get_timeout).await
        };
        if let Err(error) = settlement.await {
            for row in self.file.payments.iter_mut().filter(|row| row.result.status == PaymentStatus::Rejected) {
                row.result.status = PaymentStatus::Pending;
            }
            return Err(error);
        }
        // The signers that have won these conflicts may hold the same rows, and need any number of further rounds.
        for Payment { result, .. } in &mut self.file.payments {
            if (result.status, result.reason) == (PaymentStatus::Rejected, Some(Reason::GuardConflict)) {
                result.status = PaymentStatus::Pending;
            }
        }
        let pending_count = self.file.count_payments(PaymentStatus::Pending);
        ensure!(
            pending_count == 0,
            "{pending_count} rows have had {MAX_GUARD_CONFLICT_COUNT} guard conflicts with concurrent runs or transfers, \
             which may still pay them"
        );
        if options.max_risk.is_some() {
            self.wait_for_risk(WaitOptions { timeout: get_timeout(), ..options }).await?;
        }
        Ok(())
    }

    /// A rejected transaction does not show that its rows are unpaid, because a concurrent run may have signed them again.
    /// Reads the history after the pending transactions, and repeats that while rejected rows settle.
    async fn confirm_rejections(&mut self, get_timeout: impl Fn() -> Duration) -> Result<()> {
        let first_lane = if self.scope.includes_other_lanes { 0 } else { FIRST_BULK_LANE };
        let mut previous_count = usize::MAX;
        while (1..previous_count).contains(&self.file.count_payments(PaymentStatus::Rejected)) {
            previous_count = self.file.count_payments(PaymentStatus::Rejected);
            let rows = self.file.payments.iter().filter(|row| row.result.status == PaymentStatus::Rejected);
            let min_height = rows.filter_map(|row| row.result.height).fold(self.read_height, u64::max);
            let mut poller = AccountPoller::new(&self.client, self.key.address(), min_height, get_timeout());
            poller.wait_for_block_above_tips().await?;
            let account = poller.wait_for_pending_transfers(first_lane..FIRST_EXCHANGE_LANE).await?;
            self.read_new_history(&account).await?;
        }
        Ok(())
    }

    /// Signs and settles rounds until no payment is unpaid.
    async fn settle_rounds(
        &mut self,
        get_timeout: impl Fn() -> Duration,
        mut report_progress: impl FnMut(usize, usize),
    ) -> Result<()> {
        let mut guard_conflict_counts = vec![0; self.file.payments.len()];
        while self.file.count_payments(PaymentStatus::Unpaid) > 0 {
            let closed_count = self.file.payments.len() - self.file.count_payments(PaymentStatus::Unpaid);
            let (transactions, batches) = self.sign_round().await?;
            let record_path = self.record_round(&transactions, &batches);
            let round_count: usize = batches.iter().map(Vec::len).sum();
            let estimate_count = |transaction_count| closed_count + round_count * transaction_count / batches.len();
            let round_options = WaitOptions { timeout: get_timeout(), max_risk: None };
            let settlement = self.client.settle_transactions(&transactions, round_options, |progress| {
                report_progress(estimate_count(progress.accepted_count), estimate_count(progress.outcome_count));
            });
            let result = settlement.await;
            for (indexes, status) in batches.iter().zip(result.as_ref().unwrap_or_else(|error| &error.statuses)) {
                indexes.iter().for_each(|&index| self.file.payments[index].result = convert_status(status));
            }
            let mut min_height = self.read_height;
            let statuses = result?;
            if let Some(path) = record_path.filter(|_| statuses.iter().all(|status| status.conflicting_id.is_none())) {
                let _ = std::fs::remove_file(path);
            }
            for (indexes, status) in batches.iter().zip(statuses) {
                if let (Some(Reason::Conflict | Reason::GuardConflict), Some(position)) =
                    (status.reason, status.position)
                {
                    min_height = min_height.max(position.height);
                    for &index in indexes {
                        guard_conflict_counts[index] += u8::from(status.reason == Some(Reason::GuardConflict));
                    }
                }
            }
            // Only the rows of conflicts are still pending. The history shows whether the winner has paid them.
            if self.file.count_payments(PaymentStatus::Unpaid) + self.file.count_payments(PaymentStatus::Pending) > 0 {
                let poller = AccountPoller::new(&self.client, self.key.address(), min_height, get_timeout());
                self.read_new_history(&poller.get_account().await?).await?;
            }
            for (index, Payment { result, .. }) in self.file.payments.iter_mut().enumerate() {
                match result.status {
                    PaymentStatus::Pending if guard_conflict_counts[index] < MAX_GUARD_CONFLICT_COUNT => {
                        *result = PaymentResult::UNPAID
                    }
                    PaymentStatus::Pending => result.status = PaymentStatus::Rejected,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Signs one transaction for each lane with unpaid payments, and returns the payment indexes of each.
    pub async fn sign_round(&self) -> Result<(Vec<Transaction>, Vec<Vec<usize>>)> {
        let expiry_height = self.client.compute_expiry_height(VALIDITY).await?;
        let mut batches = BTreeMap::<u16, Vec<usize>>::new();
        for (index, payment) in self.file.payments.iter().enumerate() {
            if payment.result.status == PaymentStatus::Unpaid {
                batches.entry(payment.lane).or_default().push(index);
            }
        }
        let (sender, mut transactions) = (self.key.address(), Vec::new());
        let (read_height, owner) = (self.read_height, rand::random_range(1..=u32::MAX));
        for (&lane, indexes) in &mut batches {
            // A transaction has one nonce, so a row with an idempotency key is alone in it.
            let nonce = self.file.payments[indexes[0]].nonce;
            indexes.retain(|&index| self.file.payments[index].nonce == nonce);
            indexes.truncate(MAX_OPERATIONS);
            let sequence = self.next_sequences.get(&lane).copied().unwrap_or_default();
            let rows = indexes.iter().map(|&index| &self.file.payments[index]);
            let locks = list_row_locks(rows.clone(), self.scope.includes_other_lanes);
            let transfers = pad_transfers(sender, rows.clone().map(|row| row.transfer.clone()).collect(), locks.len());
            let guard = Operation::Guard(Guard { read_height, owner, locks, link: Link::Unlinked });
            let padding_fee = self.client.genesis().operation_fee * (transfers.len() - indexes.len()) as Amount;
            let fee = self.compute_fee(rows).saturating_add(padding_fee);
            let operations = transfers.into_iter().map(Operation::Transfer).chain([guard]).collect();
            let body = TransactionBody { sender, lane, sequence, expiry_height, fee, operations, nonce };
            transactions.push(body.sign(self.client.network_id(), &self.key)?);
        }
        Ok((transactions, batches.into_values().collect()))
    }

    fn compute_fee<'a>(&self, rows: impl Iterator<Item = &'a Payment>) -> Amount {
        let surcharges = rows.map(|row| if row.is_unterminated { UNTERMINATED_ROW_FEE } else { 0 });
        surcharges
            .flat_map(|surcharge| [self.client.genesis().operation_fee, surcharge])
            .fold(0, Amount::saturating_add)
    }

    fn estimate_total_fee<'a>(&self, rows: impl Iterator<Item = &'a Payment> + Clone) -> i128 {
        let locking_rows = rows.clone().filter(|_| self.scope.includes_other_lanes);
        i128::from(self.compute_fee(rows)) + estimate_padding_cost(locking_rows, self.client.genesis().operation_fee)
    }

    fn open_journal(&self) -> Option<RowJournal> {
        Some(RowJournal::new(self.file.state_directory.as_ref()?, &self.key.address()))
    }

    /// Saves the slot of each row of a round, and returns the record's path.
    fn record_round(&self, transactions: &[Transaction], batches: &[Vec<usize>]) -> Option<PathBuf> {
        let (journal, mut rows) = (self.open_journal()?, Vec::new());
        for (transaction, indexes) in transactions.iter().zip(batches) {
            let &TransactionBody { lane, sequence, .. } = transaction.body();
            let hashes = indexes.iter().map(|&index| hash_row(&self.file.payments[index].transfer));
            rows.extend(hashes.map(|hash| SignedRow { lane, sequence, hash }));
        }
        journal.add_record(&RoundRecord { network_id: *self.client.network_id(), rows }).ok()
    }

    /// Reads the final slots for which unpaid rows were signed, because `from_height` can hide their cancellations.
    async fn read_recorded_slots(&mut self) -> Result<()> {
        let Some(journal) = self.open_journal().filter(|_| self.scope.from_height > 1) else { return Ok(()) };
        let unpaid_rows = self.file.payments.iter().filter(|row| row.result.status == PaymentStatus::Unpaid);
        let row_numbers: HashMap<_, _> = unpaid_rows.map(|row| (hash_row(&row.transfer), row.row_number)).collect();
        let mut slots = BTreeMap::new();
        for (_, record) in journal.list_records().filter(|(_, record)| record.network_id == *self.client.network_id()) {
            for SignedRow { lane, sequence, hash } in record.rows {
                if self.next_sequences.get(&lane).is_some_and(|&next_sequence| sequence < next_sequence) {
                    slots.extend(row_numbers.get(&hash).map(|row_number| ((lane, sequence), row_number)));
                }
            }
        }
        for ((lane, sequence), row_number) in slots {
            let (sender, ranges) = (self.key.address(), vec![(lane, sequence..sequence + 1)]);
            let scan = scan_settled_transactions(&self.client, &sender, ranges, 1, |_, event| {
                self.cancelled_slots.extend(event.transfers.is_empty().then_some((lane, sequence)));
            });
            scan.await.with_context(|| {
                format!(
                    "row {row_number} was signed by an earlier run, and may be paid or cancelled below from_height; add \
                     a node with that history, or pay it with --ignore-cancellations"
                )
            })?;
        }
        Ok(())
    }

    /// Marks the unpaid rows that an earlier run has signed for a cancelled slot, on this network or a predecessor.
    fn mark_recorded_cancellations(&mut self, predecessors: &Predecessors) -> Result<()> {
        let Some(journal) = self.open_journal() else { return Ok(()) };
        let (sender, mut hashes, mut ambiguous_hashes) = (self.key.address(), HashSet::default(), HashSet::default());
        for (_, RoundRecord { network_id, rows }) in journal.list_records() {
            if network_id == *self.client.network_id() {
                let cancelled_rows = rows.iter().filter(|row| self.cancelled_slots.contains(&(row.lane, row.sequence)));
                hashes.extend(cancelled_rows.map(|row| row.hash));
                continue;
            }
            // Sequence numbers start again on each network.
            let histories = predecessors.list_histories(network_id);
            let slot_sets: Vec<_> = histories.iter().map(|history| history.list_cancelled_slots()).collect();
            for row in rows {
                let slot = (LaneKey::new(&sender, row.lane), row.sequence);
                let match_count = slot_sets.iter().filter(|slots| slots.contains(&slot)).count();
                if match_count > 0 {
                    let target = if match_count == slot_sets.len() { &mut hashes } else { &mut ambiguous_hashes };
                    target.insert(row.hash);
                }
            }
        }
        if hashes.is_empty() && ambiguous_hashes.is_empty() {
            return Ok(());
        }
        for row in self.file.payments.iter_mut().filter(|row| row.result.status == PaymentStatus::Unpaid) {
            let hash = hash_row(&row.transfer);
            if hashes.contains(&hash) {
                row.result.status = PaymentStatus::Cancelled;
            } else {
                ensure!(
                    !ambiguous_hashes.contains(&hash),
                    "row {} may be cancelled in a predecessor history of version 1, which does not name its network; \
                     export the histories again, or pay it with --ignore-cancellations",
                    row.row_number
                );
            }
        }
        Ok(())
    }

    /// Removes the recorded rows whose slots are final and not cancelled. Only the complete history shows that.
    fn prune_journal(&self) {
        let Some(journal) = self.open_journal().filter(|_| self.scope.from_height <= 1) else { return };
        for (path, mut record) in journal.list_records() {
            let row_count = record.rows.len();
            record.rows.retain(|&SignedRow { lane, sequence, .. }| {
                self.next_sequences.get(&lane).is_none_or(|&next_sequence| sequence >= next_sequence)
                    || self.cancelled_slots.contains(&(lane, sequence))
            });
            if record.network_id == *self.client.network_id() && record.rows.len() < row_count {
                let _ = record.save_file(&path);
            }
        }
    }

    /// Reads what has become final during the run.
    async fn read_new_history(&mut self, account: &Account) -> Result<()> {
        let cancellation_times = self.read_history(account, RowErrors::new()).await?;
        self.mark_cancelled_rows(&cancellation_times);
        Ok(())
    }

    /// A cancellation does not name its rows, and its target may be from an earlier run, so it applies to every unpaid
    /// row of its lane.
    fn mark_cancelled_rows(&mut self, cancellation_times: &HashMap<u16, u64>) {
        for Payment { lane, nonce, transfer, result, .. } in &mut self.file.payments {
            // Release `c5a38ba` selected the lane by the reference with its quotation marks.
            let compute_previous_lane = || PaymentKey::new(transfer.recipient, &transfer.reference).compute_lane();
            if !cancellation_times.is_empty()
                && matches!(result.status, PaymentStatus::Unpaid | PaymentStatus::Pending)
                && (cancellation_times.contains_key(lane)
                    || (nonce.is_none() && cancellation_times.contains_key(&compute_previous_lane())))
            {
                result.status = PaymentStatus::Cancelled;
            }
        }
    }

    /// Reads the unread transactions of each lane in scope, and returns the timestamp of each lane's last cancellation.
    /// Fails if any of `errors` remains.
    ///
    /// Every bulk lane is in scope: a damaged reference selects another lane, and so did a reference with invisible
    /// characters or in a decomposed form before those were normalized.
    async fn read_history(&mut self, account: &Account, mut errors: RowErrors) -> Result<HashMap<u16, u64>> {
        let (client, scope, mut ranges) = (self.client.clone(), self.scope, Vec::new());
        let lanes = if scope.includes_other_lanes { 0..=u16::MAX } else { FIRST_BULK_LANE..=FIRST_EXCHANGE_LANE - 1 };
        let mut cancellation_times = HashMap::default();
        for view in account.lanes.iter().filter(|view| lanes.contains(&view.lane)) {
            let first_sequence = self.next_sequences.get(&view.lane).copied().unwrap_or_default();
            ranges.push((view.lane, first_sequence..view.next_sequence.max(first_sequence)));
        }
        scan_settled_transactions(
            &client,
            &account.address,
            ranges.clone(),
            scope.from_height,
            |transaction, event| {
                self.file.record_transaction(&transaction, Some(event), &mut errors);
                let is_unterminated = has_unterminated_row(client.genesis(), event.fee, event.transfers.len());
                self.file.check_truncation(&transaction, is_unterminated, &mut errors);
                if event.transfers.is_empty() {
                    self.cancelled_slots.insert((event.lane, event.sequence));
                    // A lane is read newest first.
                    cancellation_times.entry(event.lane).or_insert(event.timestamp_ms);
                }
                if event.nonce.is_none() && (FIRST_BULK_LANE..FIRST_EXCHANGE_LANE).contains(&event.lane) {
                    self.used_locks.extend(list_settled_locks(event.sender, &transaction.transfers, event.lane));
                }
                if let Some(nonce) = event.nonce {
                    self.file.check_key(IdempotencyKey { lane: event.lane, nonce }, &transaction, &mut errors);
                }
            },
        )
        .await?;
        self.next_sequences.extend(ranges.into_iter().map(|(lane, sequences)| (lane, sequences.end)));
        self.read_height = self.read_height.max(account.height);
        let lines = format_row_errors(&errors);
        ensure!(errors.is_empty(), ContradictionError { row_count: errors.len(), lines });
        Ok(cancellation_times)
    }

    fn check_balances(&self, account: &Account) -> Result<()> {
        let genesis = self.client.genesis();
        let mut totals = self.file.sum_amounts(PaymentStatus::Unpaid);
        let rows = self.file.payments.iter().filter(|row| row.result.status == PaymentStatus::Unpaid);
        if self.scope.includes_other_lanes
            && let Some(amount) = find_native_padding(&account.address, rows.clone())
        {
            totals.entry(Asset::NATIVE).or_insert(amount.into());
        }
        // The reserve can pay fees, but no transfer.
        totals.entry(Asset::NATIVE).and_modify(|total| *total += i128::from(account.reserve));
        *totals.entry(Asset::NATIVE).or_default() += self.estimate_total_fee(rows);
        let mut shortfalls = Vec::new();
        for (asset, total) in totals.into_iter().filter(|(asset, _)| !asset.is_issued_by(&account.address)) {
            let currency = genesis.get_currency(&asset);
            let balance = account.balances.get(&currency.code).copied().unwrap_or_default();
            if total > balance.into() {
                let (total, balance) = (currency.format_total(total), currency.format_amount(balance));
                shortfalls.push(format!("{total} {}, but the balance is {balance}", currency.code));
            }
        }
        ensure!(shortfalls.is_empty(), "insufficient funds: the unpaid rows and fees need {}", shortfalls.join("; "));
        Ok(())
    }

    async fn check_reserves(&self, account: &Account) -> Result<()> {
        let genesis = self.client.genesis();
        let rows: Vec<_> = self.file.payments.iter().filter(|row| row.result.status == PaymentStatus::Unpaid).collect();
        let currency = genesis.get_currency(&Asset::NATIVE);
        let balance = account.balances.get(&currency.code).copied().unwrap_or_default();
        let committed = self.file.sum_amounts(PaymentStatus::Unpaid).get(&Asset::NATIVE).copied().unwrap_or_default()
            + self.estimate_total_fee(rows.iter().copied())
            + i128::from(account.reserve);
        let available = (i128::from(balance) - committed).max(0);
        let locks_references = self.scope.includes_other_lanes;
        let paid_rows = self.file.payments.iter().filter(|row| row.result.status == PaymentStatus::AlreadyPaid);
        let paid_locks = list_row_locks(paid_rows, locks_references);
        let mut new_locks = list_row_locks(rows.iter().copied(), locks_references);
        new_locks.retain(|lock| !self.used_locks.contains(lock) && paid_locks.binary_search(lock).is_err());
        let reserve = estimate_reserve(&self.client, account, &rows, new_locks.len(), available).await?;
        ensure!(
            reserve <= available,
            "insufficient funds: the unpaid rows, fees and reserves need up to {} {}, but the balance is {}",
            currency.format_total(committed + reserve),
            currency.code,
            currency.format_amount(balance)
        );
        Ok(())
    }

    async fn wait_for_risk(&mut self, options: WaitOptions) -> Result<()> {
        let is_on_this_network = |payment: &&mut Payment| payment.result.status != PaymentStatus::PaidOnPredecessor;
        let payments: Vec<_> = self.file.payments.iter_mut().filter(is_on_this_network).collect();
        let ids: HashSet<_> = payments.iter().filter_map(|payment| payment.result.transaction_id).collect();
        let statuses = self.client.wait_for_outcomes(&Vec::from_iter(ids), options).await?;
        let risks: HashMap<_, _> = statuses.iter().map(|status| (status.id, convert_status(status).risk)).collect();
        for payment in payments {
            payment.result.risk = payment.result.transaction_id.and_then(|id| risks[&id]);
        }
        Ok(())
    }
}

fn convert_status(transaction: &TransactionStatus) -> PaymentResult {
    let status = match (transaction.status, transaction.reason) {
        (Status::Rejected, Some(Reason::Conflict | Reason::GuardConflict)) => PaymentStatus::Pending,
        (Status::Rejected, _) => PaymentStatus::Rejected,
        (Status::Final, _) => PaymentStatus::Paid,
        (Status::Pending | Status::Unknown, _) => PaymentStatus::Pending,
    };
    PaymentResult {
        status,
        reason: transaction.reason,
        transaction_id: Some(transaction.id),
        height: transaction.position.map(|position| position.height),
        risk: transaction.risk.as_ref().map(|risk| risk.risk),
    }
}
