//! Drives signed transactions to their outcomes. Only ever resends the same signed bytes, so it cannot pay twice.

use std::{fmt, time::Duration};

use nilvara_api::{
    ApiError, ErrorCode, MAX_BATCH_LENGTH, MAX_BODY_BYTES, MIN_RISK, Reason, Risk, Status, TransactionStatus, WaitQuery,
};
use nilvara_types::{Transaction, TransactionId};
use tokio::time::{Instant, timeout};

use crate::{
    Client, NodeClient, RequestError,
    failover::{Failover, POLL_WAIT, STATUS_BYTES},
};

#[derive(Clone, Copy, Debug)]
pub struct WaitOptions {
    /// Default 5 minutes.
    pub timeout: Duration,
    /// Also waits until the outcome's risk is at most this, from 1e-30 to 1.
    pub max_risk: Option<f64>,
}

impl WaitOptions {
    /// Returns the options for the rest of a call that began at `start_time`.
    pub fn subtract_elapsed(self, start_time: Instant) -> Self {
        Self { timeout: self.timeout.saturating_sub(start_time.elapsed()), ..self }
    }
}

impl Default for WaitOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(300), max_risk: None }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SettlementProgress {
    /// The transactions that are pending or have an outcome.
    pub accepted_count: usize,
    pub outcome_count: usize,
}

/// Some transaction has no outcome yet. It may still settle: resend it or wait for it, but never sign it anew.
#[derive(Clone, Debug, thiserror::Error)]
pub struct SettlementError {
    pub cause: SettlementFailure,
    /// The last known status of each transaction, in the order of the request.
    pub statuses: Vec<TransactionStatus>,
    /// The signed transactions of the call, for resending. Empty after [`Client::wait_for_outcomes`].
    pub transactions: Vec<Transaction>,
    /// The index of the first transaction that `cause` concerns.
    pub index: usize,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SettlementFailure {
    #[error("the timeout has passed{}", .last_error.as_ref().map(|error| format!("; {error}")).unwrap_or_default())]
    Timeout { last_error: Option<Box<RequestError>> },
    /// No node accepted the transaction from this call. If the error is `retryable`, its cause is the sender's funds, keys
    /// or lanes, and the transaction can still settle.
    #[error("the node refused it: {0}")]
    Refused(ApiError),
    #[error(
        "a node has halted on conflicting certificates, or contradicts a block that this client has seen final, so no \
         outcome is reliable until an operator resolves that"
    )]
    Halted,
    /// No transaction has this id. That says nothing about the intended transaction.
    #[error(transparent)]
    MistypedId(ApiError),
    #[error(
        "another transaction has used its sequence number, so it has lost that conflict, or its id is mistyped or from \
         another network; resend the signed transaction to get its outcome"
    )]
    UnverifiedId,
    #[error("its signature is not valid on this network, so it may have settled on the one that this has replaced")]
    ReplacedNetwork,
    /// No node can tell whether the payment was made.
    #[error(transparent)]
    IncompleteIndex(Box<RequestError>),
    /// Waiting lowers only `vote_risk`, and only to 1e-30.
    #[error("max_risk is {max_risk:e}, expected {smallest_risk:e} to 1")]
    UnreachableRisk { max_risk: f64, smallest_risk: f64 },
}

impl fmt::Display for SettlementError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = &self.statuses[self.index];
        write!(formatter, "transaction {} is {}: {}", status.id, status.describe_state(), self.cause)
    }
}

type Statuses = Result<Vec<TransactionStatus>, SettlementError>;

impl Client {
    /// Returns once a node holds each transaction. That is not durable: only an outcome is.
    pub async fn submit_transactions(&self, transactions: &[Transaction], timeout: Duration) -> Statuses {
        Settlement::new(self, transactions.iter().map(Entry::from_transaction), Goal::Accepted)
            .run(timeout, |_| {})
            .await
    }

    /// Returns the outcome of each transaction, `final` or `rejected`. Resends whatever the current node lacks, and
    /// changes node after a failure or a stall. `report_progress` is called whenever a count changes.
    pub async fn settle_transactions(
        &self,
        transactions: &[Transaction],
        options: WaitOptions,
        report_progress: impl FnMut(SettlementProgress),
    ) -> Statuses {
        let entries = transactions.iter().map(Entry::from_transaction);
        Settlement::new(self, entries, Goal::Outcome(options.max_risk)).run(options.timeout, report_progress).await
    }

    /// Waits for the outcomes of transactions that were submitted elsewhere.
    pub async fn wait_for_outcomes(&self, ids: &[TransactionId], options: WaitOptions) -> Statuses {
        self.wait_for_ids(ids, false, options).await
    }

    pub(crate) async fn wait_for_ids(
        &self,
        ids: &[TransactionId],
        is_computed: bool,
        options: WaitOptions,
    ) -> Statuses {
        let entries = ids.iter().map(|id| Entry { is_computed, ..Entry::from_id(id) });
        Settlement::new(self, entries, Goal::Outcome(options.max_risk)).run(options.timeout, |_| {}).await
    }
}

#[derive(Clone, Copy)]
enum Goal {
    Accepted,
    /// With the optional `max_risk`.
    Outcome(Option<f64>),
}

struct Entry {
    transaction: Option<Transaction>,
    status: TransactionStatus,
    /// Whether a node has accepted the transaction, or a submission got no answer.
    may_be_delivered: bool,
    /// Whether the id cannot be mistyped.
    is_computed: bool,
}

impl Entry {
    fn from_id(&id: &TransactionId) -> Self {
        let status = TransactionStatus::without_outcome(id, Status::Unknown, Reason::NotSeen);
        Self { transaction: None, status, may_be_delivered: false, is_computed: false }
    }

    fn from_transaction(transaction: &Transaction) -> Self {
        Self { transaction: Some(transaction.clone()), is_computed: true, ..Self::from_id(transaction.id()) }
    }

    fn has_reached(&self, goal: Goal) -> bool {
        match goal {
            Goal::Accepted => self.status.status != Status::Unknown && self.status.reason != Some(Reason::Halted),
            Goal::Outcome(None) => self.status.status.is_outcome(),
            Goal::Outcome(Some(_)) => self.status.meets_max_risk == Some(true),
        }
    }

    fn record_status(&mut self, status: TransactionStatus) {
        self.may_be_delivered |= status.status != Status::Unknown;
        // An outcome stays if the next node lags. Only a halt withdraws it.
        if status.status.is_outcome() || status.reason == Some(Reason::Halted) || !self.status.status.is_outcome() {
            self.status = status;
        }
    }
}

struct Settlement<'a> {
    client: &'a Client,
    entries: Vec<Entry>,
    goal: Goal,
    /// The indexes of the entries that have not reached `goal`.
    open_indexes: Vec<usize>,
    progress: SettlementProgress,
    failover: Failover,
    last_error: Option<RequestError>,
    /// The first refusal that needs an action of the sender, and the rounds left before it is reported.
    refusal: Option<(usize, ApiError, usize)>,
}

impl<'a> Settlement<'a> {
    fn new(client: &'a Client, entries: impl Iterator<Item = Entry>, goal: Goal) -> Self {
        let entries: Vec<_> = entries.collect();
        Self {
            client,
            open_indexes: (0..entries.len()).collect(),
            entries,
            goal,
            progress: SettlementProgress::default(),
            failover: Failover::new(client.clone()),
            last_error: None,
            refusal: None,
        }
    }

    async fn run(mut self, duration: Duration, report_progress: impl FnMut(SettlementProgress)) -> Statuses {
        let failure = timeout(duration, self.run_rounds(report_progress)).await.unwrap_or_else(|_| {
            Some((
                *self.open_indexes.first()?,
                SettlementFailure::Timeout { last_error: self.last_error.map(Box::new) },
            ))
        });
        let (statuses, transactions): (_, Vec<_>) =
            self.entries.into_iter().map(|entry| (entry.status, entry.transaction)).unzip();
        let Some((index, cause)) = failure else { return Ok(statuses) };
        Err(SettlementError { cause, statuses, transactions: transactions.into_iter().flatten().collect(), index })
    }

    /// Returns `None` once every entry has reached the goal.
    async fn run_rounds(
        &mut self,
        mut report_progress: impl FnMut(SettlementProgress),
    ) -> Option<(usize, SettlementFailure)> {
        // A successor reuses the sequence numbers, so its nodes could report a conflict for such a transaction.
        let is_foreign =
            |entry: &Entry| entry.transaction.iter().any(|signed| self.client.may_be_of_predecessor(signed));
        if let Some(index) = self.entries.iter().position(is_foreign) {
            return Some((index, SettlementFailure::ReplacedNetwork));
        }
        while !self.open_indexes.is_empty() {
            if let Some(failure) =
                self.find_decisive_answer().or_else(|| self.find_unreachable_risk()).or_else(|| self.advance_refusal())
            {
                return Some(failure);
            }
            let open_count = self.open_indexes.len();
            let result = self.run_round(&mut report_progress).await;
            self.close_entries(&mut report_progress);
            if self.open_indexes.len() < open_count {
                self.failover.record_progress();
            }
            self.last_error = result.err();
            let error = self.last_error.clone().or(self.find_withheld_reason().map(RequestError::WithheldFinality));
            self.failover.finish_round(error.as_ref()).await;
        }
        // The halt may have become known after an entry has closed.
        let outcomes = self.entries.iter().enumerate();
        let (height, index) =
            outcomes.filter_map(|(index, entry)| Some((entry.status.position?.height, index))).max()?;
        self.client.check_known_halts(height).err().map(|_| (index, SettlementFailure::Halted))
    }

    async fn run_round(&mut self, report_progress: impl FnMut(SettlementProgress)) -> Result<(), RequestError> {
        let (node, has_changed) = self.failover.select_node().await?;
        if has_changed {
            // This node may lack what the previous one reported as pending.
            self.poll_statuses(&node, None).await?;
        }
        let refusal = self.submit_unknown(&node).await?;
        self.close_entries(report_progress);
        let is_any_held = self.open_indexes.iter().any(|&index| self.entries[index].status.error.is_none());
        if is_any_held && matches!(self.goal, Goal::Outcome(_)) {
            self.poll_statuses(&node, Some(POLL_WAIT)).await?;
        }
        refusal.map_or(Ok(()), |error| Err(RequestError::Refused { url: node.url().to_owned(), error }))
    }

    /// Updates every open entry. Only the first request waits.
    async fn poll_statuses(&mut self, node: &NodeClient, mut wait: Option<Duration>) -> Result<(), RequestError> {
        let max_risk = if let Goal::Outcome(max_risk) = self.goal { max_risk } else { None };
        for indexes in self.open_indexes.chunks(MAX_BATCH_LENGTH) {
            let ids: Vec<_> = indexes.iter().map(|&index| self.entries[index].status.id).collect();
            let node = self.failover.limit_request(node, ids.len() * STATUS_BYTES);
            let are_computed = indexes.iter().all(|&index| self.entries[index].is_computed);
            let statuses = node.look_up_ids(&ids, are_computed, WaitQuery { wait: wait.take(), max_risk }).await?;
            self.failover.remember_block(&node, find_last_height(&statuses)).await?;
            for (&index, status) in indexes.iter().zip(statuses) {
                self.entries[index].record_status(status);
            }
        }
        Ok(())
    }

    /// Submits the transactions whose last status is `unknown`, and returns the first refusal.
    async fn submit_unknown(&mut self, node: &NodeClient) -> Result<Option<ApiError>, RequestError> {
        let (mut indexes, mut transactions) = (Vec::new(), Vec::new());
        for &index in &self.open_indexes {
            if let Entry { transaction: Some(transaction), status, .. } = &self.entries[index]
                && status.status == Status::Unknown
            {
                indexes.push(index);
                transactions.push(transaction.clone());
            }
        }
        let largest_length = transactions.iter().map(Transaction::encoded_length).max().unwrap_or(1);
        let batch_length = MAX_BATCH_LENGTH.min(MAX_BODY_BYTES / largest_length);
        let mut first_refusal = None;
        for (indexes, transactions) in indexes.chunks(batch_length).zip(transactions.chunks(batch_length)) {
            let node = self.failover.limit_request(node, transactions.len() * (largest_length + STATUS_BYTES));
            let statuses = node.submit_transactions(transactions).await.inspect_err(|_| {
                indexes.iter().for_each(|&index| self.entries[index].may_be_delivered = true);
            })?;
            indexes.iter().zip(&statuses).for_each(|(&index, status)| {
                self.entries[index].may_be_delivered |= status.status != Status::Unknown;
            });
            self.failover.remember_block(&node, find_last_height(&statuses)).await?;
            let is_overloaded = |status: &TransactionStatus| {
                status
                    .error
                    .as_ref()
                    .is_some_and(|error| matches!(error.code, ErrorCode::Overloaded | ErrorCode::Syncing))
            };
            let must_pause = statuses.iter().any(is_overloaded);
            for (&index, status) in indexes.iter().zip(statuses) {
                if let Some(error) = &status.error {
                    first_refusal.get_or_insert_with(|| error.clone());
                    if !error.retryable || error.code.depends_on_state() {
                        // Earlier releases mark these errors as not retryable.
                        let error = ApiError { retryable: error.code.depends_on_state(), ..error.clone() };
                        self.refusal.get_or_insert((index, error, self.client.count_nodes()));
                    }
                }
                self.entries[index].record_status(status);
            }
            if must_pause {
                break;
            }
        }
        Ok(first_refusal)
    }

    fn close_entries(&mut self, mut report_progress: impl FnMut(SettlementProgress)) {
        self.open_indexes.retain(|&index| !self.entries[index].has_reached(self.goal));
        let statuses = self.entries.iter().map(|entry| entry.status.status);
        let progress = SettlementProgress {
            accepted_count: statuses.clone().filter(|&status| status != Status::Unknown).count(),
            outcome_count: statuses.filter(|status| status.is_outcome()).count(),
        };
        if std::mem::replace(&mut self.progress, progress) != progress {
            report_progress(progress);
        }
    }

    /// Returns why the node cannot report outcomes now.
    fn find_withheld_reason(&self) -> Option<Reason> {
        use Reason::{AwaitingBlock, AwaitingCertificate, AwaitingVotes, NotSeen, RivalVotes};
        let statuses = self.open_indexes.iter().map(|&index| &self.entries[index].status);
        let mut reasons = statuses.filter(|status| !status.status.is_outcome()).filter_map(|status| status.reason);
        reasons.find(|reason| {
            !matches!(reason, AwaitingBlock | AwaitingCertificate | AwaitingVotes | NotSeen | RivalVotes)
        })
    }

    /// Finds an answer after which another node's outcome would be misleading.
    fn find_decisive_answer(&self) -> Option<(usize, SettlementFailure)> {
        let is_halted = self.last_error.as_ref().and_then(RequestError::get_code) == Some(ErrorCode::Halted);
        self.open_indexes.iter().find_map(|&index| match &self.entries[index].status {
            TransactionStatus { error: Some(error), .. } if error.code == ErrorCode::MistypedId => {
                Some((index, SettlementFailure::MistypedId(error.clone())))
            }
            TransactionStatus { status: Status::Unknown, conflicting_id: Some(_), .. } => {
                Some((index, SettlementFailure::UnverifiedId))
            }
            status => {
                (is_halted || status.reason == Some(Reason::Halted)).then_some((index, SettlementFailure::Halted))
            }
        })
    }

    /// Reports `refusal` once every node has had a round, since a lagging node may not see the fee's funds.
    fn advance_refusal(&mut self) -> Option<(usize, SettlementFailure)> {
        let (index, error, round_count) =
            self.refusal.take().filter(|refusal| !self.entries[refusal.0].may_be_delivered)?;
        if round_count > 1 {
            self.refusal = Some((index, error, round_count - 1));
            return None;
        }
        Some((index, SettlementFailure::Refused(error)))
    }

    fn find_unreachable_risk(&self) -> Option<(usize, SettlementFailure)> {
        let Goal::Outcome(max_risk) = self.goal else { return None };
        let check_entry = |index: usize| check_max_risk(max_risk, self.entries[index].status.risk.as_ref());
        self.open_indexes.iter().find_map(|&index| Some((index, check_entry(index).err()?)))
    }
}

fn find_last_height(statuses: &[TransactionStatus]) -> Option<u64> {
    statuses.iter().filter_map(|status| Some(status.position?.height)).max()
}

/// Fails if waiting cannot lower `risk` to `max_risk`.
pub(crate) fn check_max_risk(max_risk: Option<f64>, risk: Option<&Risk>) -> Result<(), SettlementFailure> {
    let smallest_risk = MIN_RISK.max(risk.map_or(0.0, |risk| risk.signer_risk));
    match max_risk.filter(|max_risk| !(smallest_risk..=1.0).contains(max_risk)) {
        Some(max_risk) => Err(SettlementFailure::UnreachableRisk { max_risk, smallest_risk }),
        None => Ok(()),
    }
}
