//! The payments that the gateway is working on. A job outlives its request, and identical requests share one.
//!
//! Jobs exist only in memory. Losing one loses no answer, because clients repeat a request until it has an outcome.

use std::{
    collections::{HashMap, hash_map::Entry},
    fmt,
    sync::Arc,
    time::Duration,
};

use nilvara_api::{ActionKind, PaymentState};
use nilvara_client::{
    PaymentError, PaymentFailure, PaymentObserver, PaymentOptions, PaymentReport, SettlementFailure, WaitOptions,
};
use nilvara_types::{Action, ContentHash, Payment, PaymentId};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::{
    sync::{OwnedSemaphorePermit, watch},
    time::{Instant, timeout_at},
};

use crate::{
    context::{Context, Limit},
    error::{ErrorCode, Result},
    payment_view::{PaymentView, Status},
};

const JOB_TIMEOUT: Duration = nilvara_api::MAX_WAIT;
/// A request with a shorter `wait` waits this long for the first answer of a node.
pub const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The channel closes when the job ends.
#[derive(Default)]
struct Answer {
    /// `None` until a node has answered.
    result: Option<Box<Result<PaymentView>>>,
    /// Whether the key has an earlier outcome, which the job reports once a new final block confirms it.
    is_confirming: bool,
}

/// The content hash, the deadline or else the duration from which it was computed, and `max_risk`.
type JobKey = (ContentHash, Option<u64>, Option<Duration>, Option<f64>);
type JobEntries = SmallVec<[(JobKey, watch::Receiver<Answer>); 1]>;

/// The wallet owns it.
struct Job {
    context: Arc<Context>,
    id: PaymentId,
    key: JobKey,
    start_time: Instant,
    _permit: OwnedSemaphorePermit,
    /// Dropped last, so that the clients of waiting requests find the capacity free.
    answers: watch::Sender<Answer>,
}

pub struct JobTable {
    jobs: Mutex<HashMap<PaymentId, JobEntries>>,
    payments: Limit,
    /// Separate, so that an overloaded gateway can still cancel.
    cancellations: Limit,
    waiters: Limit,
}

impl JobTable {
    pub fn new(max_payment_count: usize) -> Self {
        Self {
            jobs: Mutex::default(),
            payments: Limit::new(max_payment_count, "pending payments"),
            cancellations: Limit::new(max_payment_count.div_ceil(8), "pending cancellations"),
            waiters: Limit::new(max_payment_count, "repeated requests"),
        }
    }

    pub fn has_job(&self, id: &PaymentId) -> bool {
        self.jobs.lock().contains_key(id)
    }
}

pub struct JobHandle {
    id: PaymentId,
    answers: watch::Receiver<Answer>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl JobHandle {
    /// Returns the job's result, or its state after `wait`.
    pub async fn wait_for_answer(
        mut self,
        context: &Context,
        start_time: Instant,
        wait: Duration,
    ) -> Result<PaymentView> {
        let wait_for_reports = async {
            let _ = timeout_at(start_time + wait, async { while self.answers.changed().await.is_ok() {} }).await;
            if self.answers.borrow().result.is_none() {
                let _ = timeout_at(start_time + FIRST_REPORT_TIMEOUT, self.answers.changed()).await;
            }
            // Otherwise a client that polls with a short `wait` would start a new job each time, and never see that outcome.
            let deadline = start_time + context.client().get_confirmation_timeout();
            let _ = timeout_at(deadline, self.answers.wait_for(|answer| !answer.is_confirming)).await;
        };
        context.shutdown.run_until_cancelled(wait_for_reports).await;
        let answer = self.answers.borrow().result.as_deref().cloned();
        answer.unwrap_or_else(|| {
            Ok(PaymentView::without_outcome(self.id, Status::Unknown, Some("no node has answered yet".into())))
        })
    }
}

/// Joins the job with the same `payment` and `max_risk`, or starts one. `payment` has passed the wallet's check. For
/// `validity`, see [`PaymentOptions`].
pub fn start_job(
    context: &Arc<Context>,
    (payment, validity): (Payment, Option<Duration>),
    max_risk: Option<f64>,
    max_checked_height: Option<u64>,
) -> Result<JobHandle> {
    let (table, id, is_cancellation) = (&context.jobs, payment.id, payment.action == Action::Cancel);
    let key =
        (payment.action.compute_content_hash(), payment.deadline_ms.filter(|_| validity.is_none()), validity, max_risk);
    let mut jobs = table.jobs.lock();
    if let Some((_, answers)) = jobs.get(&id).and_then(|entries| entries.iter().find(|entry| entry.0 == key)) {
        return Ok(JobHandle { id, answers: answers.clone(), _permit: Some(table.waiters.acquire_permit(1)?) });
    }
    let _permit = if is_cancellation { &table.cancellations } else { &table.payments }.acquire_permit(1)?;
    let (sender, answers) = watch::channel(Answer::default());
    jobs.entry(id).or_default().push((key, answers.clone()));
    drop(jobs);
    context.metrics.pending_payments.inc();
    let job = Job { context: context.clone(), id, key, start_time: Instant::now(), _permit, answers: sender };
    // A cancellation must also claim an id whose attempt was rejected, since other clients of the account may retry that.
    let wait = WaitOptions { timeout: JOB_TIMEOUT, max_risk };
    let (keeps_first_outcome, refuses_paid_rows) = (!is_cancellation, true);
    let options =
        PaymentOptions { keeps_first_outcome, refuses_paid_rows, max_checked_height, validity, ..wait.into() };
    context.wallet.start_payment(payment, options, Arc::new(job));
    Ok(JobHandle { id, answers, _permit: None })
}

impl PaymentObserver for Job {
    fn receive_report(&self, _index: usize, report: PaymentReport) {
        let result = match report {
            PaymentReport::Provisional(error) => Err(*error),
            PaymentReport::Result(result) => *result,
        };
        if let Some(outcome) = result.as_ref().ok().filter(|outcome| !outcome.is_repeated) {
            self.context.metrics.outcomes.get_or_create(&[("status", outcome.status.to_string())]).inc();
            self.context.metrics.outcome_seconds.observe(self.start_time.elapsed().as_secs_f64());
        }
        let is_confirming = result.as_ref().is_err_and(PaymentError::is_unconfirmed);
        let answer = match result {
            Ok(outcome) => Ok(PaymentView::from_outcome(self.id, outcome)),
            Err(error) => convert_error(error, self.key.0),
        };
        // Only the first answer, the end of a confirmation and the end of the job concern a waiting request.
        self.answers.send_if_modified(|last_answer| {
            let previous = std::mem::replace(last_answer, Answer { result: Some(answer.into()), is_confirming });
            previous.result.is_none() || previous.is_confirming != is_confirming
        });
    }

    fn is_waiting(&self) -> bool {
        self.start_time.elapsed() < JOB_TIMEOUT.max(self.context.client().get_confirmation_timeout())
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entries) = self.context.jobs.jobs.lock().entry(self.id) {
            entries.get_mut().retain(|entry| entry.0 != self.key);
            if entries.get().is_empty() {
                entries.remove();
            }
        }
        self.context.metrics.pending_payments.dec();
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(formatter)
    }
}

fn convert_error(error: PaymentError, content_hash: ContentHash) -> Result<PaymentView> {
    let detail = match error.cause {
        PaymentFailure::KeyReuse(id) => {
            let message = format!("the idempotency key belongs to a different payment, in transaction {id}");
            return Err(ErrorCode::KeyReuse.with_message(message));
        }
        cause @ PaymentFailure::PaidRow(_) => return Err(ErrorCode::PaidRow.with_message(cause)),
        // The payment has passed the wallet's check, so only its target can be the cause.
        PaymentFailure::Invalid(cause) => return Err(ErrorCode::NotCancellable.with_message(cause)),
        PaymentFailure::Unresolved(SettlementFailure::Timeout { last_error }) => {
            last_error.map(|error| error.to_string())
        }
        cause => return Ok(PaymentView::without_outcome(error.payment_id, Status::Unknown, Some(cause.to_string()))),
    };
    let status = match error.last_status {
        Some(status)
            if status.status == PaymentState::Pending
                && status.content_hash != Some(content_hash)
                && !matches!(status.action, Some(ActionKind::Cancel | ActionKind::Close))
                && content_hash != Action::Cancel.compute_content_hash() =>
        {
            return Err(ErrorCode::KeyInUse.with_message("a different payment with this idempotency key is pending"));
        }
        // The status is an outcome while that does not meet `max_risk`.
        Some(status) if status.transaction_id.is_some() => Status::Pending,
        _ => Status::Unknown,
    };
    Ok(PaymentView::without_outcome(error.payment_id, status, detail))
}
