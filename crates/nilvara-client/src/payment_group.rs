//! Looks up, signs, submits and waits for up to 4,096 payments of one account. `docs/payments.md` states the steps.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, hash_map},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use nilvara_api::{
    ActionKind, ApiError, ErrorCode, MAX_BATCH_LENGTH, PaymentList, PaymentLookupRequest, PaymentState, PaymentStatus,
    Reason, Status, TransactionStatus, WaitQuery,
};
use nilvara_types::{
    Action, Amount, Batch, ContentHash, MAX_OPERATIONS, PAYMENT_WINDOW_HEIGHTS, Payment, PaymentId, PublicKey,
    Transaction,
};
use tokio::time::{Instant, sleep};

use crate::{
    Client, NodeClient, PaymentError, PaymentFailure, PaymentObserver, PaymentOptions, PaymentOutcome, PaymentReport,
    PaymentResult, RequestError, SettlementFailure, add_duration,
    clock::measure_clock_offset_ms,
    failover::{Failover, MIN_BACKOFF, POLL_WAIT, STATUS_BYTES},
    freshness::{CONFIRMATION_POLL_INTERVAL, Confirmation, can_be_outdated, check_advancing},
    get_clock_ms,
    lookup::check_completeness,
    paid_rows::{RowState, compute_invoice_ids, find_invoice_transfer},
    settlement::check_max_risk,
    signer::Signer,
};

/// The options that the payments of a group have in common.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct GroupOptions {
    max_risk: Option<f64>,
    skips_outcome: bool,
    from_height: Option<u64>,
    max_checked_height: Option<u64>,
    keeps_first_outcome: bool,
    waits_for_resolution: bool,
    refuses_paid_rows: bool,
}

impl GroupOptions {
    /// A look-up has one id per entry, and one per row.
    pub fn get_max_entry_count(&self) -> usize {
        MAX_BATCH_LENGTH / (1 + usize::from(self.refuses_paid_rows))
    }
}

impl From<PaymentOptions> for GroupOptions {
    fn from(options: PaymentOptions) -> Self {
        let PaymentOptions {
            wait,
            skips_outcome,
            from_height,
            max_checked_height,
            keeps_first_outcome,
            waits_for_resolution,
            refuses_paid_rows,
            validity: _,
        } = options;
        Self {
            max_risk: wait.max_risk,
            skips_outcome,
            from_height,
            max_checked_height,
            keeps_first_outcome,
            waits_for_resolution,
            refuses_paid_rows,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub payment: Payment,
    /// See [`PaymentOptions::validity`].
    pub validity: Option<Duration>,
    content_hash: ContentHash,
    /// The id of the row that must be unpaid at the checked height of each attempt.
    row_id: Option<PaymentId>,
    /// The secondary id that excludes a row above that height.
    lock_id: Option<PaymentId>,
    /// Whether the look-ups include `row_id`. Those that only await an attempt do not.
    needs_row: bool,
    /// The payment's index in its call.
    index: usize,
    /// `None` once the result is sent.
    observer: Option<Arc<dyn PaymentObserver>>,
    /// The call's own attempts. Only the last one is resent.
    attempt_indexes: Vec<usize>,
    is_closing: bool,
    /// Whether another entry with an equal payment owns the last attempt.
    shares_attempt: bool,
    /// The height at which the ledger has queued the payment, while the call waits for its resolution.
    queued_height: Option<u64>,
    /// Whether an attempt of this call has queued it.
    has_queued: bool,
    last_status: Option<Box<PaymentStatus>>,
    /// Whether the last status would decide the call, but is not known to be current.
    is_unconfirmed: bool,
    /// The state in the last provisional result, or `None` if that had an error.
    reported_state: Option<PaymentState>,
}

impl Entry {
    pub fn new(payment: Payment, index: usize, observer: Arc<dyn PaymentObserver>) -> Self {
        let (content_hash, observer) = (payment.action.compute_content_hash(), Some(observer));
        Self {
            payment,
            validity: None,
            content_hash,
            row_id: None,
            lock_id: None,
            needs_row: false,
            index,
            observer,
            attempt_indexes: Vec::new(),
            is_closing: false,
            shares_attempt: false,
            queued_height: None,
            has_queued: false,
            last_status: None,
            is_unconfirmed: false,
            reported_state: Some(PaymentState::NotFound),
        }
    }

    pub fn fail(&mut self, cause: PaymentFailure) {
        self.finish(Err(self.create_error(cause)));
    }

    fn finish(&mut self, mut result: PaymentResult) {
        result.iter_mut().for_each(|outcome| outcome.is_repeated |= self.shares_attempt);
        if let Some(observer) = self.observer.take() {
            observer.receive_report(self.index, PaymentReport::Result(result.into()));
        }
    }

    /// `submission` is a node's `pending` answer to the entry's last attempt.
    fn record_acceptance(&mut self, submission: &TransactionStatus, skips_outcome: bool) {
        let (id, state, reason) = (submission.id, PaymentState::Pending, submission.reason);
        if skips_outcome {
            self.finish(Ok(PaymentOutcome::without_block(self.payment.id, id, state, reason)));
        } else if let Some(status) = self.last_status.as_mut().filter(|status| status.status == PaymentState::NotFound)
        {
            (status.status, status.reason, status.transaction_id) = (state, reason, Some(id));
            (status.content_hash, status.action) = (Some(self.content_hash), Some((&self.payment.action).into()));
        }
    }

    fn create_error(&self, cause: PaymentFailure) -> PaymentError {
        PaymentError { payment_id: self.payment.id, cause, last_status: self.last_status.clone() }
    }

    fn is_open(&self) -> bool {
        self.observer.as_ref().is_some_and(|observer| observer.is_waiting())
    }

    fn may_be_pending(&self) -> bool {
        self.last_status.as_ref().is_some_and(|status| status.status == PaymentState::Pending)
            || !self.attempt_indexes.is_empty()
    }

    /// Returns the deadline at which the call sends a close.
    fn get_close_time_ms(&self) -> Option<u64> {
        self.payment
            .get_inclusion_deadline_ms()
            .filter(|_| self.payment.action != Action::Cancel && self.queued_height.is_none())
    }
}

struct Attempt {
    transaction: Transaction,
    /// The fee in force at the signature, or `None` if the group has not signed it.
    operation_fee: Option<Amount>,
    /// Whether a node has accepted it, or a submission got no answer.
    may_be_delivered: bool,
    refusal_count: usize,
    /// Whether a node has refused its last submission as outdated.
    is_outdated: bool,
    /// Set if a node has refused it as outdated after its window. It has settled by this height, or never does.
    last_height: Option<u64>,
}

impl Attempt {
    fn new(transaction: Transaction, operation_fee: Option<Amount>) -> Self {
        Self {
            transaction,
            operation_fee,
            may_be_delivered: false,
            refusal_count: 0,
            is_outdated: false,
            last_height: None,
        }
    }

    fn get_batch(&self) -> &Batch {
        self.transaction.as_batch().expect("an attempt is a batch")
    }
}

enum Step {
    Finish(Box<PaymentOutcome>),
    Fail(PaymentFailure),
    Wait,
    AwaitResolution { queued_height: u64, is_own: bool },
    Resend(usize),
    Sign { checked_height: u64, is_close: bool },
}

impl Step {
    /// Returns whether the step reports or adopts a `status` that a later block may have replaced. A signature needs no such
    /// care, because the ledger voids an attempt if its id has an outcome above the signed height.
    fn needs_current_answer(&self, status: &PaymentStatus) -> bool {
        match self {
            Self::Finish(outcome) => can_be_outdated(outcome.status),
            Self::Fail(PaymentFailure::Unresolved(_) | PaymentFailure::OutdatedCheck(_)) => false,
            Self::Fail(_) | Self::AwaitResolution { .. } => can_be_outdated(status.status),
            Self::Wait | Self::Resend(_) | Self::Sign { .. } => false,
        }
    }
}

pub(crate) struct Group {
    client: Client,
    sender: PublicKey,
    /// `None` if the group only resends a signed transaction.
    signer: Option<Arc<Signer>>,
    options: GroupOptions,
    entries: Vec<Entry>,
    attempts: Vec<Attempt>,
    failover: Failover,
    confirmation: Confirmation,
    /// What the nodes have shown the local clock to lack.
    clock_offset_ms: i64,
    /// The nodes that lack history for some id.
    incomplete_urls: BTreeSet<String>,
}

impl Group {
    pub fn new(client: Client, signer: Arc<Signer>, options: GroupOptions, mut entries: Vec<Entry>) -> Self {
        for entry in entries.iter_mut().filter(|_| options.refuses_paid_rows) {
            (entry.row_id, entry.lock_id) = compute_invoice_ids(&entry.payment).unzip();
            entry.needs_row = entry.row_id.is_some();
        }
        let (sender, failover) = (signer.key.address(), Failover::new(client.clone()));
        Self {
            client,
            sender,
            signer: Some(signer),
            options,
            entries,
            attempts: Vec::new(),
            failover,
            confirmation: Confirmation::default(),
            clock_offset_ms: 0,
            incomplete_urls: BTreeSet::new(),
        }
    }

    /// Takes signed batches of one sender, each with entries for some of its payments.
    pub fn from_transactions(client: Client, batches: Vec<(Transaction, Vec<Entry>)>, options: GroupOptions) -> Self {
        let (sender, failover) = (*batches[0].0.sender(), Failover::new(client.clone()));
        let (mut entries, mut attempts) = (Vec::new(), Vec::new());
        for (transaction, batch_entries) in batches {
            entries.extend(
                batch_entries.into_iter().map(|entry| Entry { attempt_indexes: vec![attempts.len()], ..entry }),
            );
            attempts.push(Attempt::new(transaction, None));
        }
        Self {
            client,
            sender,
            signer: None,
            options,
            entries,
            attempts,
            failover,
            confirmation: Confirmation::default(),
            clock_offset_ms: 0,
            incomplete_urls: BTreeSet::new(),
        }
    }

    /// Ends once each entry has a result, or its caller has left.
    pub async fn run(mut self) {
        if let Err(cause) = check_max_risk(self.options.max_risk, None) {
            self.entries.iter_mut().for_each(|entry| entry.fail(cause.clone().into()));
        }
        let mut may_wait = false;
        self.entries.retain(Entry::is_open);
        while !self.entries.is_empty() {
            let (entry_count, start_time) = (self.entries.len(), Instant::now());
            let error = self.run_round(may_wait).await.err();
            self.report_round(error.as_ref());
            self.entries.retain(Entry::is_open);
            if self.entries.len() < entry_count {
                self.failover.record_progress();
            } else if error.is_none() && self.entries.iter().any(|entry| entry.is_unconfirmed) {
                sleep(CONFIRMATION_POLL_INTERVAL.saturating_sub(start_time.elapsed())).await;
            } else if may_wait && start_time.elapsed() < MIN_BACKOFF {
                sleep(MIN_BACKOFF).await;
            }
            may_wait = error.is_none();
            self.failover.finish_round(error.as_ref()).await;
        }
    }

    async fn run_round(&mut self, may_wait: bool) -> Result<(), RequestError> {
        let (is_same_node, seen_height) = (self.failover.start_round(), self.client.get_seen_height());
        let (mut node, mut list) = self.look_up_entries(may_wait && is_same_node).await?;
        self.client.check_known_halts(u64::MAX)?;
        let has_outcome = list.results.iter().any(|status| status.position.is_some());
        self.failover.remember_block(&node, has_outcome.then_some(list.checked_height)).await?;
        let completeness = check_completeness(&node, &list, self.options.from_height);
        let advancement = check_advancing(&node, &list, seen_height);
        self.prepare_confirmation(&list);
        self.correct_clock(&list);
        let mut steps = Vec::from_iter(
            self.entries.iter().zip(&list.results).map(|(entry, status)| self.select_step(entry, status, &list)),
        );
        let row_check = self.check_rows(&node, &mut list, &mut steps, &advancement).await;
        let (mut resent_indexes, mut unsigned) = (BTreeSet::new(), Vec::new());
        for (index, (status, step)) in std::mem::take(&mut list.results).into_iter().zip(steps).enumerate() {
            let entry = &mut self.entries[index];
            entry.is_unconfirmed = step.needs_current_answer(&status)
                && !(self.confirmation.is_new_height(&self.client, list.checked_height) && advancement.is_ok());
            if entry.is_unconfirmed {
                entry
                    .last_status
                    .take_if(|status| !matches!(status.status, PaymentState::Pending | PaymentState::Queued));
                continue;
            }
            if !matches!(step, Step::Finish(_)) {
                entry.last_status = Some(status.into());
            }
            match step {
                Step::Finish(outcome) => entry.finish(Ok(*outcome)),
                Step::Fail(cause) => entry.fail(cause),
                Step::AwaitResolution { queued_height, is_own } => {
                    (entry.row_id, entry.needs_row) = (None, false);
                    (entry.queued_height, entry.has_queued) = (entry.queued_height.max(Some(queued_height)), is_own)
                }
                Step::Resend(attempt_index) if entry.is_open() => drop(resent_indexes.insert(attempt_index)),
                Step::Sign { checked_height, is_close } if entry.is_open() => {
                    unsigned.push((index, checked_height, is_close))
                }
                _ => {}
            }
        }
        let first_new_index = self.attempts.len();
        self.sign_entries(unsigned, list.operation_fee).await;
        // A slow signer can outlast the callers, after which nothing is sent for them.
        let open_entries = self.entries.iter().filter(|entry| entry.is_open());
        let last_indexes = open_entries.filter_map(|entry| entry.attempt_indexes.last());
        resent_indexes.extend(last_indexes.filter(|&&index| index >= first_new_index));
        let submission = self.submit_attempts(&mut node, resent_indexes).await;
        let has_left_window = |attempt: &Attempt| {
            attempt.is_outdated
                && attempt.last_height.is_none()
                && list.checked_height >= attempt.get_batch().get_last_window_height()
        };
        if self.signer.is_none() && self.attempts.iter().any(has_left_window) {
            // No retention record covers it, unless the cause is an outcome that the look-up has not shown yet.
            let last_height = node.get_status().await?.tip_height.max(list.checked_height) + 1;
            for attempt in self.attempts.iter_mut().filter(|attempt| has_left_window(attempt)) {
                attempt.last_height = Some(last_height);
            }
        }
        completeness.and(submission).and(row_check)?;
        // A node that is only a block behind another one still serves new payments.
        let needs_other_node = list.withheld_reason.is_some() || self.entries.iter().any(|entry| entry.is_unconfirmed);
        if needs_other_node { advancement } else { Ok(()) }
    }

    /// Withholds the signature of each entry whose row is not known to be unpaid, and names the row that has caused a conflict.
    /// `list` ends in the statuses of the rows.
    async fn check_rows(
        &mut self,
        node: &NodeClient,
        list: &mut PaymentList,
        steps: &mut [Step],
        advancement: &Result<(), RequestError>,
    ) -> Result<(), RequestError> {
        let (mut statuses, mut rows) = (list.results.split_off(self.entries.len()).into_iter(), Vec::new());
        for (index, entry) in self.entries.iter_mut().enumerate().filter(|(_, entry)| entry.row_id.is_some()) {
            let row = entry.needs_row.then(|| statuses.next()).flatten();
            let is_conflict =
                matches!(&steps[index], Step::Finish(outcome) if outcome.reason == Some(Reason::Conflict));
            if !is_conflict && !matches!(steps[index], Step::Sign { is_close: false, .. }) {
                continue;
            }
            let Some(row) = row else {
                (entry.needs_row, steps[index]) = (true, Step::Wait);
                continue;
            };
            let source = (&self.client, &self.failover.limit_request(node, STATUS_BYTES));
            match RowState::read(source, &row, &entry.payment.action).await {
                RowState::Paid(id) if is_conflict => steps[index] = Step::Fail(PaymentFailure::PaidRow(id)),
                _ if is_conflict => {}
                state => {
                    entry.payment.secondary_id =
                        entry.payment.secondary_id.or(entry.lock_id.filter(|_| list.has_locks()));
                    rows.push((index, state));
                    if row.status == PaymentState::Unknown {
                        list.results[index] = PaymentStatus { payment_id: entry.payment.id, ..row };
                    }
                }
            }
        }
        let Some(signer) = self.signer.as_ref().filter(|_| !rows.is_empty()) else { return Ok(()) };
        let legacy_rows = async {
            advancement.clone()?;
            let actions = rows.iter().map(|(index, _)| &self.entries[*index].payment.action);
            let transfers = Vec::from_iter(actions.filter_map(find_invoice_transfer));
            let source = (&self.client, &self.failover.limit_request(node, transfers.len() * STATUS_BYTES));
            let from_height = self.options.from_height;
            signer.legacy_rows.find_rows(source, &self.sender, &transfers, list.checked_height, from_height).await
        }
        .await;
        for (row_index, (index, state)) in rows.into_iter().enumerate() {
            let status = &list.results[index];
            let may_settle = |&index: &usize| is_open_at(self.attempts[index].get_batch().checked_height, status, list);
            let is_idle = can_be_outdated(status.status) && !self.entries[index].attempt_indexes.iter().any(may_settle);
            steps[index] = match (state, legacy_rows.as_ref().map(|ids| ids[row_index])) {
                (RowState::Unpaid, Ok(None)) => continue,
                // An attempt that may still settle decides the call.
                (RowState::Paid(id), _) | (_, Ok(Some(id))) if is_idle => Step::Fail(PaymentFailure::PaidRow(id)),
                _ => Step::Wait,
            };
        }
        legacy_rows.map(drop)
    }

    fn get_time_ms(&self) -> u64 {
        get_clock_ms().saturating_add_signed(self.clock_offset_ms)
    }

    /// If the local clock is wrong, recomputes each deadline that was derived from it and is not signed yet.
    fn correct_clock(&mut self, list: &PaymentList) {
        let Some(offset_ms) = measure_clock_offset_ms(list, self.client.get_confirmation_timeout()) else { return };
        self.clock_offset_ms = offset_ms;
        let time_ms = self.get_time_ms();
        for entry in self.entries.iter_mut().filter(|entry| offset_ms != 0 && entry.attempt_indexes.is_empty()) {
            if let Some(validity) = entry.validity.take() {
                let start_ms =
                    entry.payment.action.find_instruction().map_or(0, |instruction| instruction.not_before_ms);
                entry.payment.deadline_ms = Some(add_duration(time_ms.max(start_ms), validity));
            }
        }
    }

    /// Lets the block of an attempt's outcome count as new, so that reporting it takes no further round of finality.
    fn prepare_confirmation(&mut self, list: &PaymentList) {
        for (entry, status) in self.entries.iter().zip(&list.results) {
            let is_own = |&index: &usize| Some(self.attempts[index].transaction.id()) == status.transaction_id.as_ref();
            match status.position {
                // The transaction may be older than the call.
                None if self.signer.is_none() => self.confirmation.request_tips(&self.client, list.checked_height),
                Some(position) if self.signer.is_some() && entry.attempt_indexes.iter().any(is_own) => {
                    self.confirmation.record_own_outcome(position.height)
                }
                _ => {}
            }
        }
    }

    async fn look_up_entries(&mut self, may_wait: bool) -> Result<(NodeClient, PaymentList), RequestError> {
        let after_height = self.entries.iter().filter_map(|entry| self.find_awaited_height(entry)).min();
        let row_ids = self.entries.iter().filter_map(|entry| entry.row_id.filter(|_| entry.needs_row));
        let request = PaymentLookupRequest {
            ids: self.entries.iter().map(|entry| entry.payment.id).chain(row_ids).collect(),
            // A pending attempt hides the outcomes up to `after_height`.
            after_height: if self.options.keeps_first_outcome { Some(0) } else { after_height },
            from_height: self.options.from_height,
        };
        let close_times = self
            .entries
            .iter()
            .filter(|entry| !entry.is_closing && self.signer.is_some())
            .filter_map(Entry::get_close_time_ms);
        let close_delay_ms = close_times.min().map_or(u64::MAX, |time_ms| time_ms.saturating_sub(self.get_time_ms()));
        let wait = may_wait.then(|| POLL_WAIT.min(Duration::from_millis(close_delay_ms.saturating_add(1))));
        let (sender, request, max_risk) = (&self.sender, &request, self.options.max_risk);
        let look_up = |node: NodeClient, wait| async move {
            node.look_up_payments(sender, request, WaitQuery { wait, max_risk }).await
        };
        self.failover.call_hedged(request.ids.len(), request.ids.len() * STATUS_BYTES, wait, look_up).await
    }

    /// Returns the height above which an outcome voids the call's attempts, or resolves its instruction.
    fn find_awaited_height(&self, entry: &Entry) -> Option<u64> {
        let last_attempt = entry.attempt_indexes.last().map(|&index| &self.attempts[index]);
        last_attempt.map(|attempt| attempt.get_batch().checked_height).max(entry.queued_height)
    }

    fn select_step(&self, entry: &Entry, status: &PaymentStatus, list: &PaymentList) -> Step {
        // An earlier attempt's outcome says nothing about the last one.
        let is_superseded = status
            .position
            .zip(entry.attempt_indexes.last())
            .is_some_and(|(position, &index)| position.height <= self.attempts[index].get_batch().checked_height);
        // A resolution is a transaction of its own, and the call may not have seen the `queued` before it.
        let may_be_resolution = matches!(entry.payment.action, Action::Queue(_))
            && status.status != PaymentState::Queued
            && (status.content_hash == Some(entry.content_hash) || entry.queued_height.is_some())
            && status
                .position
                .zip(self.find_awaited_height(entry))
                .is_some_and(|(position, height)| position.height > height);
        let has_signed = |id| entry.attempt_indexes.iter().any(|&index| *self.attempts[index].transaction.id() == id);
        // A node of an earlier release omits `queuing_id`.
        let has_queued = status.queuing_id.map_or(entry.has_queued || entry.queued_height.is_none(), has_signed);
        let is_own = status.transaction_id.is_some_and(has_signed) || (may_be_resolution && has_queued);
        let is_closed = status.is_closed && self.signer.is_some() && entry.payment.action != Action::Cancel;
        let is_withdrawal =
            |hash| [Action::Cancel, Action::Close].iter().any(|action| action.compute_content_hash() == hash);
        let has_other_content = || {
            status.content_hash.is_some_and(|hash| {
                hash != entry.content_hash && !is_withdrawal(hash) && !is_withdrawal(entry.content_hash)
            })
        };
        // The next signature checks the row. One with a key is another payment.
        let has_met_row = status.reason == Some(Reason::Conflict) && entry.row_id.is_some();
        let cancels_instruction = status.status == PaymentState::Queued && entry.payment.action == Action::Cancel;
        // Whether the status ends the call, whichever attempt has caused it.
        let is_decisive = match status.status {
            PaymentState::Final | PaymentState::Cancelled => true,
            PaymentState::Queued => !cancels_instruction,
            PaymentState::Rejected | PaymentState::Expired => {
                self.options.keeps_first_outcome || may_be_resolution || is_closed
            }
            _ => false,
        };
        match (status.status, status.transaction_id) {
            (PaymentState::Unknown, _) => return Step::Wait,
            (PaymentState::Pending, _) if is_closed => return Step::Wait,
            // A change of the sender's keys has voided the instruction, and its rejection follows.
            (PaymentState::Queued, _) if status.reason.is_some() && !cancels_instruction => return Step::Wait,
            (_, Some(id)) if is_decisive && has_other_content() => return Step::Fail(PaymentFailure::KeyReuse(id)),
            (PaymentState::Queued, _) if is_decisive && self.options.waits_for_resolution => {
                let queued_height = status.position.map_or(0, |position| position.height);
                return Step::AwaitResolution { queued_height, is_own };
            }
            // This node is behind the one that has reported `queued`.
            _ if entry.queued_height.is_some() && !is_decisive => return Step::Wait,
            // An earlier call with this content may be pending on another node, and win.
            (PaymentState::Pending, _) if entry.attempt_indexes.is_empty() && has_other_content() => return Step::Wait,
            (PaymentState::Pending, Some(id))
                if self.options.skips_outcome && status.content_hash == Some(entry.content_hash) =>
            {
                return Step::Finish(PaymentOutcome::new(status.clone(), id, !is_own).into());
            }
            (PaymentState::Pending, _) => {}
            _ if cancels_instruction && status.action != Some(ActionKind::QueuedTransfer) => {
                let cause =
                    "an open hold or trade cannot be cancelled; its recipient, or both of its parties, can void it";
                return Step::Fail(PaymentFailure::Invalid(cause.into()));
            }
            (_, Some(id)) if (is_own && !is_superseded && !has_met_row) || is_decisive => {
                return match check_max_risk(self.options.max_risk, status.risk.as_ref()) {
                    Err(cause) => Step::Fail(cause.into()),
                    Ok(()) if status.meets_max_risk == Some(false) => Step::Wait,
                    Ok(()) => Step::Finish(PaymentOutcome::new(status.clone(), id, !is_own).into()),
                };
            }
            _ => {}
        }
        if self.signer.is_none() {
            return self.select_resending_step(entry, status, list);
        }
        let is_valid_from = |checked_height: u64| is_open_at(checked_height, status, list);
        // The local clock is ahead of the last final block, so a close takes one round of finality instead of two.
        let is_close = entry.is_closing
            || entry.get_close_time_ms().is_some_and(|time_ms| time_ms < list.ledger_time_ms.max(self.get_time_ms()));
        if let Some(&index) = entry.attempt_indexes.last()
            && is_valid_from(self.attempts[index].get_batch().checked_height)
            && self.attempts[index].operation_fee >= Some(list.operation_fee)
            && is_close == entry.is_closing
        {
            let is_held = status.transaction_id == Some(*self.attempts[index].transaction.id());
            return if is_held { Step::Wait } else { Step::Resend(index) };
        }
        // A decision does not apply to an instruction above its checked height.
        if matches!(entry.payment.action, Action::Decide(_))
            && self.options.max_checked_height > Some(list.checked_height)
        {
            return Step::Wait;
        }
        match self.options.max_checked_height.filter(|&height| !is_close && height < list.checked_height) {
            Some(height) if !is_valid_from(height) => Step::Fail(PaymentFailure::OutdatedCheck(height)),
            height => Step::Sign { checked_height: height.unwrap_or(list.checked_height), is_close },
        }
    }

    /// For an id that is neither settled nor cancelled, and an attempt that cannot be signed again.
    fn select_resending_step(&self, entry: &Entry, status: &PaymentStatus, list: &PaymentList) -> Step {
        let attempt = &self.attempts[entry.attempt_indexes[0]];
        let (batch, id) = (attempt.get_batch(), *attempt.transaction.id());
        let finish = |state, reason| {
            Step::Finish(PaymentOutcome::without_block(entry.payment.id, id, state, Some(reason)).into())
        };
        if status.position.is_some_and(|position| position.height > batch.checked_height) {
            finish(PaymentState::Rejected, Reason::Duplicate)
        } else if entry.get_close_time_ms().is_some_and(|time_ms| time_ms < list.ledger_time_ms)
            || attempt.last_height.is_some_and(|height| list.checked_height >= height)
            || (!batch.is_long_lived && list.checked_height >= batch.get_last_window_height())
        {
            finish(PaymentState::Expired, Reason::Expired)
        } else if status.transaction_id == Some(id) || list.checked_height < batch.checked_height {
            Step::Wait
        } else {
            Step::Resend(entry.attempt_indexes[0])
        }
    }

    /// `unsigned` has an entry's index, the height to sign, and whether to sign a close.
    async fn sign_entries(&mut self, unsigned: Vec<(usize, u64, bool)>, operation_fee: Amount) {
        let Some(signer) = &self.signer else { return };
        // Equal payments share an attempt. One that only has another's id sees that as pending in the next round.
        let (mut payments, mut positions) = (Vec::<(u64, Payment, Vec<usize>)>::new(), HashMap::new());
        let mut close_flags = HashMap::new();
        for (index, checked_height, is_close) in unsigned {
            let own_payment = &self.entries[index].payment;
            let close = Payment::new(own_payment.id, None, Action::Close);
            let payment = if is_close { close } else { own_payment.clone() };
            match positions.entry(payment.id) {
                hash_map::Entry::Vacant(slot) => {
                    slot.insert(payments.len());
                    payments.push((checked_height, payment, vec![index]));
                }
                hash_map::Entry::Occupied(slot) if payments[*slot.get()].1 == payment => {
                    payments[*slot.get()].2.push(index)
                }
                hash_map::Entry::Occupied(_) => continue,
            }
            close_flags.insert(index, is_close);
        }
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for (checked_height, payment, indexes) in payments {
            // The ids and secondary ids of a batch must differ.
            let is_repeated = payment.secondary_id.is_some_and(|id| positions.insert(id, 0).is_some());
            let sole_id = (is_repeated || matches!(payment.action, Action::SetPolicy(_))).then_some(payment.id);
            partitions.entry((checked_height, sole_id)).or_default().push((payment, indexes));
        }
        for ((checked_height, _), partition) in partitions {
            for chunk in partition.chunks(MAX_OPERATIONS) {
                let payments = chunk.iter().map(|(payment, _)| payment.clone()).collect();
                let result = signer
                    .sign_batch(&self.client, checked_height, operation_fee, payments, self.options.keeps_first_outcome)
                    .await;
                for (rank, index) in chunk.iter().flat_map(|(_, indexes)| indexes.iter().enumerate()) {
                    let entry = &mut self.entries[*index];
                    match &result {
                        Ok(_) => {
                            entry.attempt_indexes.push(self.attempts.len());
                            entry.shares_attempt = rank > 0;
                            (entry.is_closing, entry.needs_row) = (close_flags[index], false);
                        }
                        // An attempt that a node may hold still decides the outcome. The next round signs again.
                        Err(_) if entry.may_be_pending() => {}
                        Err(error) => entry.fail(PaymentFailure::Signer(error.clone())),
                    }
                }
                let Ok(transaction) = result else { continue };
                self.attempts.push(Attempt::new(transaction, Some(operation_fee)));
            }
        }
    }

    /// Fails with the first refusal. Sets `node` to the one that has answered.
    async fn submit_attempts(&mut self, node: &mut NodeClient, indexes: BTreeSet<usize>) -> Result<(), RequestError> {
        if indexes.is_empty() {
            return Ok(());
        }
        let transactions = Vec::from_iter(indexes.iter().map(|&index| self.attempts[index].transaction.clone()));
        let byte_count = transactions.iter().map(|transaction| transaction.encoded_length() + STATUS_BYTES).sum();
        let payment_count = transactions.iter().map(Transaction::count_operations).sum();
        let (transactions, request_count) = (&transactions, AtomicUsize::new(0));
        let submit = |node: NodeClient, _| {
            request_count.fetch_add(1, Ordering::Relaxed);
            async move { node.submit_transactions(transactions).await }
        };
        let result = self.failover.call_hedged(payment_count, byte_count, None, submit).await;
        if request_count.into_inner() > usize::from(result.is_ok()) {
            indexes.iter().for_each(|&index| self.attempts[index].may_be_delivered = true);
        }
        let statuses;
        (*node, statuses) = result?;
        let mut first_refusal = None;
        for (index, status) in indexes.into_iter().zip(statuses) {
            let attempt = &mut self.attempts[index];
            attempt.may_be_delivered |= status.status != Status::Unknown;
            attempt.is_outdated = status.error.as_ref().is_some_and(|error| error.code == ErrorCode::OutdatedBatch);
            let refusal = status.error.as_ref().filter(|error| needs_sender(error, self.signer.is_some()));
            attempt.refusal_count += usize::from(refusal.is_some());
            // A lagging node may not see the fee's funds, so every node gets a turn.
            let refusal = refusal.filter(|_| attempt.refusal_count >= self.client.count_nodes());
            if refusal.is_some() || status.status == Status::Pending {
                for entry in self.entries.iter_mut().filter(|entry| entry.attempt_indexes.last() == Some(&index)) {
                    match refusal {
                        Some(_) if entry.attempt_indexes.iter().any(|&index| self.attempts[index].may_be_delivered) => {
                        }
                        Some(error) => entry.fail(SettlementFailure::Refused(error.clone()).into()),
                        None if entry.is_closing => {}
                        None => entry.record_acceptance(&status, self.options.skips_outcome),
                    }
                }
            }
            first_refusal = first_refusal.or(status.error);
        }
        first_refusal.map_or(Ok(()), |error| Err(RequestError::Refused { url: node.url().to_owned(), error }))
    }

    /// Updates the provisional results, and ends the calls that `error` decides.
    fn report_round(&mut self, error: Option<&RequestError>) {
        let is_halted = error.and_then(RequestError::get_code) == Some(ErrorCode::Halted);
        let incomplete_url = error.and_then(RequestError::find_url_without_history);
        self.incomplete_urls.extend(incomplete_url.map(str::to_owned));
        let is_history_lost = self.incomplete_urls.len() == self.client.count_nodes();
        let index_error = error.filter(|_| incomplete_url.is_some() && is_history_lost);
        let partial_error =
            incomplete_url.filter(|_| !is_history_lost).map(|url| RequestError::from_partial_history(url, None));
        for entry in &mut self.entries {
            let error = partial_error.as_ref().or(error).or(entry.is_unconfirmed.then_some(&RequestError::Unconfirmed));
            let timeout = SettlementFailure::Timeout { last_error: error.cloned().map(Box::new) };
            let state = entry.last_status.as_ref().filter(|_| error.is_none()).map(|status| status.status);
            let is_unknown = entry.last_status.as_ref().is_some_and(|status| status.status == PaymentState::Unknown);
            if is_halted {
                entry.fail(SettlementFailure::Halted.into());
            } else if let Some(error) = index_error
                && is_unknown
                && !entry.attempt_indexes.iter().any(|&index| self.attempts[index].may_be_delivered)
            {
                entry.fail(SettlementFailure::IncompleteIndex(error.clone().into()).into());
            } else if let Some(observer) = &entry.observer
                && (std::mem::replace(&mut entry.reported_state, state) != state || error.is_some())
            {
                observer
                    .receive_report(entry.index, PaymentReport::Provisional(entry.create_error(timeout.into()).into()));
            }
        }
    }
}

/// Returns whether a block after `list` can contain an attempt with `checked_height` for the id of `status`.
fn is_open_at(checked_height: u64, status: &PaymentStatus, list: &PaymentList) -> bool {
    status.position.is_none_or(|position| position.height <= checked_height)
        && list.checked_height < checked_height.saturating_add(PAYMENT_WINDOW_HEIGHTS)
}

/// Returns whether neither time nor a new attempt cures `error`.
fn needs_sender(error: &ApiError, can_sign: bool) -> bool {
    let is_outdated = error.code == ErrorCode::OutdatedBatch || (can_sign && error.code == ErrorCode::OutdatedFee);
    error.code.depends_on_state() || !(error.retryable || is_outdated)
}
