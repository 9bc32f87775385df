//! Coalesces concurrent payments of one account into groups that share their requests and transactions.

use std::{
    collections::{HashSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::BoxStream};
use nilvara_types::{Action, Payment, PaymentId, PublicKey, Transfer};
use parking_lot::Mutex;
use scopeguard::{ScopeGuard, guard};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    Client, PaymentError, PaymentFailure, PaymentOptions, PaymentReport, PaymentResult, SettlementFailure, Wallet,
    paid_rows::find_transfer,
    payment_group::{Entry, Group, GroupOptions},
    signer::Signer,
};

/// A group starts at least this duration, times the square of the number of running groups, after the previous one. An idle
/// wallet thus adds no delay. A busy one runs about 50 groups, each with one connection, and about 200 after a minute
/// without finality.
const GROUP_INTERVAL_UNIT: Duration = Duration::from_micros(20);
const MAX_CACHED_RECIPIENT_COUNT: usize = 1 << 16;

/// Yields the index and the result of each payment once. After it is dropped, nothing more is signed or sent.
pub type PaymentStream = BoxStream<'static, (usize, PaymentResult)>;

/// Receives each change of a payment's status, and then its result. The wallet drops it once it has done with the payment.
pub trait PaymentObserver: std::fmt::Debug + Send + Sync {
    /// `index` is that of the payment in its call. Must not block.
    fn receive_report(&self, index: usize, report: PaymentReport);

    /// Once this is false, nothing more is signed or sent.
    fn is_waiting(&self) -> bool;
}

impl PaymentObserver for mpsc::UnboundedSender<(usize, PaymentReport)> {
    fn receive_report(&self, index: usize, report: PaymentReport) {
        let _ = self.send((index, report));
    }

    fn is_waiting(&self) -> bool {
        !self.is_closed()
    }
}

#[derive(Debug, Default)]
pub(crate) struct PaymentQueue {
    waiting: Mutex<VecDeque<(GroupOptions, VecDeque<Entry>)>>,
    /// Set under the lock of `waiting`. The dispatcher clears it once that is empty, or if its runtime drops it.
    has_dispatcher: AtomicBool,
    last_start_time: Mutex<Option<Instant>>,
    running_count: AtomicU32,
    /// Checking an address took an eighth of a busy wallet's time.
    valid_recipients: Mutex<HashSet<PublicKey>>,
}

impl Wallet {
    /// Makes `payment` at most once for its id, whichever processes and nodes repeat the call.
    pub async fn send_payment(&self, payment: Payment, options: PaymentOptions) -> PaymentResult {
        self.send_payments(vec![payment], options).next().await.expect("each payment has a result").1
    }

    /// Starts any number of independent payments, as [`Self::send_payment`] does, and yields each result as it arrives.
    pub fn send_payments(&self, payments: Vec<Payment>, options: PaymentOptions) -> PaymentStream {
        let (entries, results) = create_entries(payments, options.wait.timeout);
        self.enqueue_entries(entries, options);
        results
    }

    /// Like [`Self::send_payment`], but without a task or a timeout of its own.
    pub fn start_payment(&self, payment: Payment, options: PaymentOptions, observer: Arc<dyn PaymentObserver>) {
        self.enqueue_entries(vec![Entry::new(payment, 0, observer)], options);
    }

    /// Returns the cause with which sending `payment` would fail as [`PaymentFailure::Invalid`].
    pub fn check_payment(&self, payment: &Payment) -> Result<(), String> {
        let is_undefined = |transfer: &&Transfer| self.client.genesis().find_currency(&transfer.asset).is_none();
        match find_transfer(&payment.action).filter(is_undefined) {
            Some(transfer) => Err(format!("asset {:?} is not defined", transfer.asset)),
            None => self.queue.check_payment(&self.address(), payment),
        }
    }

    fn enqueue_entries(&self, mut entries: Vec<Entry>, options: PaymentOptions) {
        entries.retain_mut(|entry| {
            entry.validity = options.validity;
            let result = self.check_payment(&entry.payment).map_err(|cause| entry.fail(PaymentFailure::Invalid(cause)));
            result.is_ok()
        });
        let from_height = options.from_height.or(self.client.from_height);
        let options = GroupOptions::from(PaymentOptions { from_height, ..options });
        let mut waiting = self.queue.waiting.lock();
        if !self.queue.has_dispatcher.swap(true, Ordering::Relaxed) {
            let queue = guard(self.queue.clone(), |queue| queue.has_dispatcher.store(false, Ordering::Relaxed));
            let (client, signer) = (self.client.clone(), self.signer.clone());
            tokio::spawn(async move {
                Arc::clone(&queue).dispatch_groups(client, signer).await;
                ScopeGuard::into_inner(queue);
            });
        }
        match waiting.iter_mut().find(|(other_options, _)| *other_options == options) {
            Some((_, other_entries)) => other_entries.extend(entries),
            None => waiting.push_back((options, entries.into())),
        }
    }
}

impl PaymentQueue {
    async fn dispatch_groups(self: Arc<Self>, client: Client, signer: Arc<Signer>) {
        loop {
            let interval = GROUP_INTERVAL_UNIT * self.running_count.load(Ordering::Relaxed).saturating_pow(2);
            let delay = self.last_start_time.lock().and_then(|time| interval.checked_sub(time.elapsed()));
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            *self.last_start_time.lock() = Some(Instant::now());
            let mut waiting = self.waiting.lock();
            let (options, mut entries) = waiting.pop_front().expect("only the dispatcher empties the queue");
            let group_entries = entries.drain(..entries.len().min(options.get_max_entry_count())).collect();
            waiting.extend((!entries.is_empty()).then_some((options, entries)));
            let group = Group::new(client.clone(), signer.clone(), options, group_entries);
            self.running_count.fetch_add(1, Ordering::Relaxed);
            let queue = guard(self.clone(), |queue| _ = queue.running_count.fetch_sub(1, Ordering::Relaxed));
            tokio::spawn(async move {
                group.run().await;
                drop(queue);
            });
            if waiting.is_empty() {
                self.has_dispatcher.store(false, Ordering::Relaxed);
                return;
            }
        }
    }

    /// Keeps one caller's mistake from invalidating a shared transaction.
    fn check_payment(&self, sender: &PublicKey, payment: &Payment) -> Result<(), String> {
        payment.action.check_format().map_err(|error| error.to_string())?;
        if payment.secondary_id == Some(payment.id) {
            return Err("secondary_id equals id".into());
        }
        let recipient = match &payment.action {
            action if action.find_trade().is_some() => {
                return Err("an exchange needs the taker's signature; use sign_offer".into());
            }
            Action::Transfer(transfer) => transfer.recipient,
            Action::Queue(instruction) => {
                instruction.check_format(sender, payment).map_err(|error| error.to_string())?;
                *instruction.get_counterparty()
            }
            _ => return Ok(()),
        };
        if !self.valid_recipients.lock().contains(&recipient) {
            recipient.check_validity().map_err(|error| error.to_string())?;
            let mut recipients = self.valid_recipients.lock();
            if recipients.len() == MAX_CACHED_RECIPIENT_COUNT {
                recipients.clear();
            }
            recipients.insert(recipient);
        }
        Ok(())
    }
}

/// Returns an entry for each payment, and the stream of their results. After `timeout`, an entry's result is its last
/// provisional one.
pub(crate) fn create_entries(payments: Vec<Payment>, timeout: Duration) -> (Vec<Entry>, PaymentStream) {
    let create_timeout = |payment_id: PaymentId| {
        let cause = SettlementFailure::Timeout { last_error: None }.into();
        Some(PaymentError { payment_id, cause, last_status: None })
    };
    let open_errors = Vec::from_iter(payments.iter().map(|payment| create_timeout(payment.id)));
    let (sender, receiver) = mpsc::unbounded_channel();
    let sender = Arc::new(sender);
    let entries = (0..).zip(payments).map(|(index, payment)| Entry::new(payment, index, sender.clone())).collect();
    let state = (receiver, open_errors, Box::pin(sleep(timeout)), 0);
    let results = futures::stream::unfold(state, |(mut receiver, mut open_errors, mut timer, mut index)| async move {
        let item = loop {
            tokio::select! {
                biased;
                report = receiver.recv() => match report {
                    Some((index, PaymentReport::Provisional(error))) => open_errors[index] = Some(*error),
                    Some((index, PaymentReport::Result(result))) => {
                        open_errors[index] = None;
                        break (index, *result);
                    }
                    None => match open_errors.get_mut(index)?.take() {
                        Some(error) => break (index, Err(error)),
                        None => index += 1,
                    },
                },
                () = &mut timer => receiver.close(),
            }
        };
        Some((item, (receiver, open_errors, timer, index)))
    });
    (entries, results.boxed())
}
