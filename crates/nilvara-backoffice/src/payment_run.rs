//! Settles each row of a file at most once. The ledger enforces that by the rows' ids, so a run keeps no state.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use nilvara_api::{Account, NodeStatus, PaymentState, Reason};
use nilvara_client::{
    AccountKey, Client, PaymentError, PaymentFailure, PaymentOptions, PaymentOutcome, WaitOptions, Wallet, add_duration,
};
use nilvara_spreadsheet::is_formatted_letter_amount;
use nilvara_types::{Payment, PublicKey, Transaction};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    FileDraft, PaymentFile, PaymentRow, RowResult, RowStatus, funds_check::check_funds, reconciliation::Reconciliation,
    row_identity::list_retired_lanes, secondary_ids::Exclusion,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Without `max_risk`, the risk of an earlier transfer is only information, and a pruned node may never report it.
const RISK_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    /// Its timeout covers the whole run.
    pub wait: WaitOptions,
    /// The start of the timeout and of the wait for other transfers. Default: the call of [`PaymentRun::prepare`].
    pub start_time: Option<Instant>,
    /// Accepts nodes that lack the history below this height, so a row that was paid there can be paid again.
    pub from_height: Option<u64>,
    /// Pays a keyed row although its recipient, asset and reference have settled under another id.
    pub allows_repeated_references: bool,
    /// Looks up the references at once, so a transfer that has not reached the nodes yet can pay a row too.
    pub skips_propagation: bool,
    /// Waits for a new final block before it calls a row unpaid, as a dry run must. A run that sends the row does not report that.
    pub reports_unpaid_rows: bool,
    /// Pays the rows that an earlier release may have cancelled. A cancelled id is never paid.
    pub ignores_cancellations: bool,
    /// Queues the rows with a future value date, which then wait this long for funds. Without it, they refuse the file.
    pub queue_duration: Option<Duration>,
}

/// The nodes cannot tell yet whether a row is paid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UncertainRows(pub(crate) String);

/// What authorizes the payments of a run.
pub enum Payer {
    Key(AccountKey),
    /// Nothing yet: the run only checks the rows, or creates a draft.
    Account(PublicKey),
    Draft(Box<FileDraft>),
}

impl Payer {
    fn get_address(&self) -> Result<PublicKey> {
        Ok(match self {
            Self::Key(key) => key.address(),
            Self::Account(address) => *address,
            Self::Draft(draft) => draft.get_first_batch()?.sender,
        })
    }
}

impl<K: Into<AccountKey>> From<K> for Payer {
    fn from(key: K) -> Self {
        Self::Key(key.into())
    }
}

pub struct PaymentRun {
    client: Client,
    payer: Payer,
    /// The sender, before the first look-up.
    account: Account,
    file: PaymentFile,
    options: RunOptions,
    start_time: Instant,
    /// See [`Reconciliation::checked_height`].
    checked_height: u64,
    ledger_time_ms: u64,
}

impl PaymentRun {
    /// Marks the rows that are paid or cancelled, and checks that all others can be paid. Sends nothing.
    pub async fn prepare(
        client: Client,
        payer: impl Into<Payer>,
        file: PaymentFile,
        options: RunOptions,
    ) -> Result<Self> {
        let payer = payer.into();
        let sender = payer.get_address()?;
        file.check_debtor(&sender)?;
        // A later balance could lack the amounts of rows that the look-up still shows as unpaid.
        let (start_time, account) =
            (options.start_time.unwrap_or_else(Instant::now), client.get_account(&sender).await?);
        let mut run = Self { client, payer, account, file, options, start_time, checked_height: 0, ledger_time_ms: 0 };
        run.check_rows().await?;
        let has_unpaid_row = run.file.count_rows(RowStatus::Unpaid) > 0;
        if let Some(dates) = &run.file.ignored_dates {
            dates.check_dates(has_unpaid_row.then_some(run.ledger_time_ms), options.queue_duration.is_some())?;
        }
        if has_unpaid_row {
            match &run.payer {
                Payer::Key(key) => check_signing_policy(&run.account, key)?,
                Payer::Account(_) => {}
                Payer::Draft(draft) => {
                    run.file.check_draft(draft)?;
                    draft.check_ids(&run.client, options.from_height).await?;
                }
            }
            let rows = Vec::from_iter(run.file.list_rows(RowStatus::Unpaid));
            let is_draft = !matches!(run.payer, Payer::Key(_));
            // The earlier balance can be that of a lagging node, so a shortfall needs both.
            if check_funds(&run.client, &run.account, &rows, is_draft).await.is_err() {
                check_funds(&run.client, &run.client.get_account(&sender).await?, &rows, is_draft).await?;
            }
        }
        Ok(run)
    }

    /// Returns the unpaid rows as a draft that can settle for `validity`. Without a `retention_payer`, it also ends after 256
    /// heights. `report_progress` receives the number of rows whose ids are retained.
    pub async fn create_draft(
        &mut self,
        retention_payer: Option<AccountKey>,
        validity: Duration,
        report_progress: impl FnMut(usize),
    ) -> Result<FileDraft> {
        self.file.pack_draft_rows()?;
        // The retentions start later, so they outlast the deadline.
        let (deadline_ms, is_long_lived) = (add_duration(self.ledger_time_ms, validity), retention_payer.is_some());
        if let Some(payer) = retention_payer.filter(|_| self.file.count_rows(RowStatus::Unpaid) > 0) {
            let (sender, wait) = (self.account.address, self.options.wait);
            let retained_ids = HashSet::from_iter(self.file.list_unpaid_ids());
            self.file.retain_ids(&self.client, sender, payer, validity, wait, report_progress).await?;
            self.start_time = Instant::now();
            // A retention covers only a checked height from 256 below its own.
            let min_height = self.client.get_account(&sender).await?.height;
            self.check_rows_at(min_height).await?;
            ensure!(
                self.file.list_unpaid_ids().all(|id| retained_ids.contains(&id)),
                "a concurrent run has paid one of several equal rows; repeat the command"
            );
        }
        ensure!(self.file.count_rows(RowStatus::Unpaid) > 0, "no row is unpaid, so there is nothing to approve");
        let has_acceptance_deadlines = self.client.get_height_rate().await?.tip_time_ms.is_some();
        self.file.to_draft(
            &self.client,
            &self.account,
            self.checked_height,
            deadline_ms,
            is_long_lived,
            has_acceptance_deadlines,
        )
    }

    /// Fails if the payer is an expired draft, and a row is unpaid.
    pub fn check_expiry(&self) -> Result<()> {
        let (Payer::Draft(draft), 1..) = (&self.payer, self.file.count_rows(RowStatus::Unpaid)) else { return Ok(()) };
        let (first, deadline_ms) = (draft.get_first_batch()?, draft.find_last_deadline_ms());
        let has_left_window = !first.is_long_lived && self.checked_height >= first.get_last_window_height();
        ensure!(!has_left_window && deadline_ms >= self.ledger_time_ms, "the draft has expired; prepare a new one");
        Ok(())
    }

    /// Fails if the payer is a draft that its signatures do not authorize.
    pub fn check_signatures(&self) -> Result<()> {
        self.list_unpaid_batches().map(drop)
    }

    /// Returns each signed batch that has unpaid rows, with their payments.
    fn list_unpaid_batches(&self) -> Result<Vec<(Transaction, Vec<Payment>)>> {
        let (Payer::Draft(draft), 1..) = (&self.payer, self.file.count_rows(RowStatus::Unpaid)) else {
            return Ok(Vec::new());
        };
        let is_unpaid =
            |payment: &&Payment| self.file.rows[self.file.indexes[&payment.id]].result.status == RowStatus::Unpaid;
        let payments =
            draft.list_batches().map(|batch| Vec::from_iter(batch.payments.iter().filter(is_unpaid).cloned()));
        let batches = draft.to_transactions(&self.account.signing_policy)?.into_iter().zip(payments);
        Ok(batches.filter(|(_, payments)| !payments.is_empty()).collect())
    }

    pub fn file(&self) -> &PaymentFile {
        &self.file
    }

    /// Pays every unpaid row. `report_progress` receives the number of rows with an outcome. After an error, the pending
    /// rows may still settle.
    pub async fn settle_rows(&mut self, mut report_progress: impl FnMut(usize)) -> Result<()> {
        loop {
            if self.file.count_rows(RowStatus::Unpaid) > 0 {
                self.send_rows(&mut report_progress).await?;
            }
            if self.file.count_rows(RowStatus::Unpaid) == 0 {
                self.confirm_rejections().await?;
                if let Some(key) = self.find_cancelling_key().filter(|_| self.file.count_rows(RowStatus::Rejected) > 0)
                {
                    let wallet = Wallet::new(self.client.clone(), key);
                    let options =
                        PaymentOptions { from_height: self.options.from_height, ..self.get_wait_options().into() };
                    self.file.cancel_rejected_rows(&wallet, options).await?;
                }
            }
            if self.file.count_rows(RowStatus::Unpaid) == 0 {
                return self.read_risks().await;
            }
            self.check_rows().await?;
            if let Payer::Draft(draft) = &self.payer {
                self.file.check_draft(draft)?;
            }
        }
    }

    /// Returns the key, if the run cancels its rejected rows.
    fn find_cancelling_key(&self) -> Option<&AccountKey> {
        if let (Payer::Key(key), Some(_)) = (&self.payer, &self.file.initiation) { Some(key) } else { None }
    }

    fn get_wait_options(&self) -> WaitOptions {
        WaitOptions {
            timeout: self.options.wait.timeout.saturating_sub(self.start_time.elapsed()),
            ..self.options.wait
        }
    }

    /// Waits until the ledger shows for each unpaid row whether it has settled, and fails if one must not be sent.
    async fn check_rows(&mut self) -> Result<()> {
        self.check_rows_at(0).await
    }

    /// A positive `min_height` replaces the wait for other transfers.
    async fn check_rows_at(&mut self, mut min_height: u64) -> Result<()> {
        let (sender, mut is_confirmed) = (self.account.address, false);
        let exclusion = match self.payer {
            Payer::Key(_) => Exclusion::Locks(Some(self.checked_height).filter(|&height| height > 0)),
            Payer::Account(_) | Payer::Draft(_) => Exclusion::BatchLocks,
        };
        loop {
            let queued_count = self.file.count_rows(RowStatus::Queued);
            let ends_expired_rows = self.find_cancelling_key().is_some();
            let open_rows = self.file.look_up_ids(&self.client, &sender, &self.options, ends_expired_rows).await?;
            let can_be_outdated = self.file.count_rows(RowStatus::Queued) > queued_count
                || (self.options.reports_unpaid_rows && self.file.count_rows(RowStatus::Unpaid) > 0);
            if can_be_outdated && (!is_confirmed || open_rows.get_withheld_reason().is_some()) {
                for index in self.file.list_indexes(RowStatus::Queued) {
                    self.file.rows[index].result = RowResult::default();
                }
                // The next look-up skips the nodes below the confirmed height.
                match self.client.confirm_answer(|| self.client.get_account(&sender)).await {
                    Ok(_) if !is_confirmed => is_confirmed = true,
                    Ok(_) => self.wait_for_next_poll("finality is withheld".into()).await?,
                    Err(error) if error.is_retryable() => self.wait_for_next_poll(error.to_string()).await?,
                    Err(error) => bail!(error),
                }
                continue;
            }
            if let Some(row_number) = open_rows.voided_row_number {
                let cause =
                    format!("row {row_number} is still queued, although a change of the account's keys has voided it");
                self.wait_for_next_poll(cause).await?;
                continue;
            }
            if self.file.count_rows(RowStatus::Unpaid) == 0 {
                return self.file.check_value_dates(&self.client, self.options.from_height).await;
            }
            if min_height == 0 && open_rows.needs_references() && !self.options.skips_propagation {
                min_height = self.wait_for_propagation().await?;
            }
            let mut reconciliation =
                self.file.look_up_references(&self.client, &sender, &self.options, exclusion, open_rows).await?;
            let mut errors = std::mem::take(&mut reconciliation.errors);
            let lag = (reconciliation.reference_height < min_height).then(|| describe_lag(min_height));
            if let Some(cause) = reconciliation.uncertainty.take().or(lag)
                && errors.0.is_empty()
                && self.file.count_rows(RowStatus::Unpaid) > 0
            {
                self.wait_for_next_poll(cause).await?;
                continue;
            }
            for row in &mut self.file.rows {
                let duration =
                    self.options.queue_duration.filter(|_| row.get_value_time_ms() > reconciliation.ledger_time_ms);
                row.queue_deadline_ms = duration.map(|duration| add_duration(row.get_value_time_ms(), duration));
            }
            for row in self.file.list_rows(RowStatus::Unpaid) {
                if let Some(cause) = self.find_obstacle(row, &reconciliation) {
                    errors.0.entry(row.number).or_insert(cause);
                }
            }
            for row in self.file.list_ambiguous_rows() {
                let cause = "another row has the same recipient, asset, amount and reference; to queue it, change its \
                             reference or pass --allow-repeated-references";
                errors.0.entry(row.number).or_insert(cause.into());
            }
            ensure!(errors.0.is_empty(), self.file.label_errors(errors));
            (self.checked_height, self.ledger_time_ms) = (reconciliation.checked_height, reconciliation.ledger_time_ms);
            return self.file.check_value_dates(&self.client, self.options.from_height).await;
        }
    }

    /// Secondary ids do not exclude plain transactions, or the transfers of earlier releases. So this waits for the delay bound, after which a connected node holds
    /// every earlier transfer, and then until a block above its tip is final, which shows that it is connected. A partitioned node can still
    /// finalize the lower ones. Returns that block's height.
    async fn wait_for_propagation(&self) -> Result<u64> {
        sleep_until(self.start_time + Duration::from_millis(self.client.genesis().parameters.delay_bound_ms)).await;
        let get_max_height = async |read_height: fn(&NodeStatus) -> u64| {
            let statuses = self.client.list_node_statuses().await?;
            anyhow::Ok(statuses.iter().map(read_height).max().unwrap_or_default())
        };
        let min_height = get_max_height(|status| status.tip_height).await? + 1;
        // The wait survives the restart of a node.
        while !get_max_height(|status| status.final_height).await.is_ok_and(|height| height >= min_height) {
            self.wait_for_next_poll(describe_lag(min_height)).await?;
        }
        Ok(min_height)
    }

    async fn wait_for_next_poll(&self, cause: String) -> Result<(), UncertainRows> {
        if self.get_wait_options().timeout.is_zero() {
            return Err(UncertainRows(format!("the timeout has passed, and {cause}")));
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    fn find_obstacle(&self, row: &PaymentRow, reconciliation: &Reconciliation) -> Option<String> {
        let Reconciliation { ledger_time_ms, cancelled_lanes, .. } = reconciliation;
        if let Some(time) =
            row.value_time.filter(|_| row.get_value_time_ms() > *ledger_time_ms && row.queue_deadline_ms.is_none())
        {
            return Some(format!(
                "its value date starts at {time}, after the ledger's time; pay the row then, or pass --schedule"
            ));
        }
        if row.has_key
            && self.file.initiation.is_none()
            && !self.options.allows_repeated_references
            && is_formatted_letter_amount(&row.transfer.reference)
        {
            let cause =
                "may be a spreadsheet's rewrite of one such as r-1; restore it, or pass --allow-repeated-references";
            return Some(format!("reference {:?} {cause}", row.transfer.reference));
        }
        let may_be_cancelled = !(self.options.ignores_cancellations || cancelled_lanes.is_empty())
            && list_retired_lanes(&row.transfer, row.has_key.then_some(row.id))
                .any(|lane| cancelled_lanes.contains(&lane));
        let cause = "an earlier release has cancelled a transaction that may have had this row; remove the rows that were \
                     cancelled, and pay the others with --ignore-cancellations";
        row.defect.clone().or(may_be_cancelled.then(|| cause.into()))
    }

    /// Leaves a row unpaid if it is deferred, its look-up has become too old to sign, or a concurrent run may have paid it.
    async fn send_rows(&mut self, report_progress: &mut impl FnMut(usize)) -> Result<()> {
        let (indexes, mut results) = if let Payer::Key(key) = &self.payer {
            let mut indexes = self.file.list_indexes(RowStatus::Unpaid);
            indexes.retain(|&index| !self.file.rows[index].is_deferred);
            if indexes.is_empty() {
                return Ok(self
                    .wait_for_next_poll("another run is paying rows with the same references".into())
                    .await?);
            }
            let payments = indexes.iter().map(|&index| self.file.rows[index].to_payment()).collect();
            let options = PaymentOptions {
                from_height: self.options.from_height,
                max_checked_height: Some(self.checked_height),
                ..self.get_wait_options().into()
            };
            (indexes, Wallet::new(self.client.clone(), key).send_payments(payments, options))
        } else {
            let batches = self.list_unpaid_batches()?;
            ensure!(!batches.is_empty(), "the run has neither a key nor a draft");
            let indexes =
                batches.iter().flat_map(|(_, payments)| payments).map(|payment| self.file.indexes[&payment.id]);
            (indexes.collect(), self.client.send_batches(batches, self.get_wait_options().into()))
        };
        let mut outcome_count = self.file.rows.len() - self.file.count_rows(RowStatus::Unpaid);
        let (mut first_error, mut signer_error) = (None, None);
        while let Some((payment_index, result)) = results.next().await {
            let row = &mut self.file.rows[indexes[payment_index]];
            match result {
                // The next look-up shows the payment that has taken the secondary id. A draft cannot be signed again.
                Ok(outcome) if outcome.reason == Some(Reason::Conflict) && matches!(self.payer, Payer::Key(_)) => {}
                Ok(outcome) => {
                    (row.result, outcome_count) = (convert_outcome(&outcome), outcome_count + 1);
                    let has_taken_effect = matches!(row.result.status, RowStatus::Paid | RowStatus::Queued);
                    let has_lock = has_taken_effect && !outcome.is_repeated && row.secondary_id.is_some();
                    row.lock_height = row.result.height.filter(|_| has_lock);
                    report_progress(outcome_count);
                }
                Err(PaymentError { cause: PaymentFailure::Signer(error), .. }) => signer_error = Some(error),
                // The next look-up explains other content.
                Err(error) if matches!(error.cause, PaymentFailure::OutdatedCheck(_) | PaymentFailure::KeyReuse(_)) => {
                    if self.start_time.elapsed() >= self.options.wait.timeout {
                        first_error.get_or_insert(error);
                    }
                }
                Err(error) => {
                    let status = error.last_status.as_deref();
                    let (reason, transaction_id) =
                        status.map_or((None, None), |last| (last.reason, last.transaction_id));
                    row.result =
                        RowResult { status: RowStatus::Pending, reason, transaction_id, ..RowResult::default() };
                    first_error.get_or_insert(error);
                }
            }
        }
        if let Some(error) = first_error {
            bail!("{} rows have no outcome, for example: {error}", self.file.rows.len() - outcome_count);
        }
        if let Some(error) = signer_error {
            let unsent_count = self.file.count_rows(RowStatus::Unpaid);
            bail!(anyhow::Error::new(error).context(format!("this run has not sent {unsent_count} rows; repeat it")));
        }
        if outcome_count < self.file.rows.len() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// A rejection ends only this run's attempt. Waits for the attempts of concurrent runs that the nodes hold.
    async fn confirm_rejections(&mut self) -> Result<()> {
        let mut indexes = self.file.list_indexes(RowStatus::Rejected);
        while !indexes.is_empty() {
            indexes.iter().for_each(|&index| self.file.rows[index].result.status = RowStatus::Pending);
            let ids = Vec::from_iter(indexes.iter().map(|&index| self.file.rows[index].id));
            // The rejections have come from a current node, and no look-up falls below their height.
            let list = self.client.look_up_payments(&self.account.address, &ids, self.options.from_height).await?;
            if let Some(reason) = list.withheld_reason {
                self.wait_for_next_poll(format!("finality is withheld ({reason})")).await?;
                continue;
            }
            for (&index, status) in indexes.iter().zip(&list.results) {
                let row = &mut self.file.rows[index];
                if !row.record_status(status) && status.status != PaymentState::Pending {
                    row.result.status = RowStatus::Rejected;
                }
            }
            indexes = self.file.list_indexes(RowStatus::Pending);
            if !indexes.is_empty() {
                self.wait_for_next_poll(format!(
                    "another run's attempts of {} rejected rows are pending",
                    indexes.len()
                ))
                .await?;
            }
        }
        Ok(())
    }

    /// Reads the risk of the rows that a look-up by reference has found, and awaits `max_risk` for all earlier payments.
    async fn read_risks(&mut self) -> Result<()> {
        let options = self.get_wait_options();
        let needs_risk = |result: &RowResult| {
            result.status == RowStatus::AlreadyPaid && (result.risk.is_none() || options.max_risk.is_some())
        };
        let results =
            Vec::from_iter(self.file.rows.iter_mut().map(|row| &mut row.result).filter(|result| needs_risk(result)));
        let ids = Vec::from_iter(HashSet::from_iter(results.iter().filter_map(|result| result.transaction_id)));
        if ids.is_empty() {
            return Ok(());
        }
        let timeout = if options.max_risk.is_some() { options.timeout } else { RISK_TIMEOUT };
        let statuses = match self.client.wait_for_outcomes(&ids, WaitOptions { timeout, ..options }).await {
            Err(error) if options.max_risk.is_none() => error.statuses,
            statuses => statuses?,
        };
        let risks =
            HashMap::from_iter(statuses.iter().filter_map(|status| Some((status.id, status.risk.as_ref()?.risk))));
        for result in results {
            result.risk = result.transaction_id.and_then(|id| risks.get(&id).copied());
        }
        Ok(())
    }
}

fn describe_lag(min_height: u64) -> String {
    format!(
        "no node reports height {min_height} as final, so they may lack a transfer that has paid a row; check `nilvara status`"
    )
}

fn check_signing_policy(account: &Account, key: &AccountKey) -> Result<()> {
    let (address, policy) = (account.address, &account.signing_policy);
    ensure!(
        policy.threshold <= 1,
        "account {address} needs {} of {} signatures, and --key gives one; pass --account and --prepare-draft instead",
        policy.threshold,
        policy.keys.len()
    );
    ensure!(
        policy.is_satisfied_by(&[key.public_key()]),
        "this key no longer controls account {address}; use its current key"
    );
    Ok(())
}

fn convert_outcome(outcome: &PaymentOutcome) -> RowResult {
    let status = match outcome.status {
        PaymentState::Final if outcome.is_repeated => RowStatus::AlreadyPaid,
        PaymentState::Final => RowStatus::Paid,
        PaymentState::Queued => RowStatus::Queued,
        PaymentState::Cancelled => RowStatus::Cancelled,
        PaymentState::Rejected | PaymentState::Expired => RowStatus::Rejected,
        PaymentState::Unknown | PaymentState::NotFound | PaymentState::Pending => RowStatus::Pending,
    };
    RowResult {
        reason: outcome.reason,
        ..RowResult::new(status, Some(outcome.id), outcome.position, outcome.risk.as_ref())
    }
}
