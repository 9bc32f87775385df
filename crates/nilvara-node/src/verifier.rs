//! Batched verification of transaction signatures, and the admission that follows it. Block payloads go before gossip and
//! client submissions.

use std::{
    collections::VecDeque,
    slice,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use crossbeam_channel::{SendTimeoutError, Sender};
use foldhash::{HashMap, HashMapExt};
use nilvara_http::{MAX_CLIENT_BACKLOG_BYTES, SubmitError, compute_backlog_charge};
use nilvara_ledger::{LedgerReader, MAX_SLOT_CANDIDATES, estimate_memory};
use nilvara_network::{Network, Rate, TokenBucket};
use nilvara_types::{Hash, NetworkId, Payload, PeerId, Transaction, verify_transactions};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::{admission::admit_submission, context::Context, ledger_worker::LedgerTask};

/// Larger batches gain little per signature.
const MAX_BATCH_SIZE: usize = 4096;
/// A batch ends at this estimated memory, which [`MAX_BATCH_SIZE`] single transfers do not reach. It has left the backlog's
/// limits, so only this bounds the batches that wait for the ledger.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Smaller, so that all threads share a payload.
const PAYLOAD_BATCH_SIZE: usize = 1024;
/// Each transaction of a batch postpones the next batch by this time, up to the batch delay in all. Above 50,000
/// transactions/s, batches therefore grow until that delay or their size limits them. See `journal/throughput.md`.
const PACING_INTERVAL: Duration = Duration::from_micros(20);
/// The next batch also waits this multiple of the last verification's duration, up to as many batch delays. A slow
/// processor therefore gets full batches once verification takes half of a core. Earlier pacing would delay each hop of a
/// burst. See `journal/message-delay.md`.
const DURATION_PACING_FACTOR: u32 = 2;
/// The network thread batches gossip itself, so a peer's submission waits only for those of the other peers.
const GOSSIP_BATCH_DELAY: Duration = Duration::from_millis(1);
/// After gossip has arrived, a client's submission waits up to this many batch delays to share the next gossip batch.
/// See `journal/network-cpu.md`.
const SHARED_BATCH_DELAY_FACTOR: u32 = 4;
/// How often a thread whose batch waits for the ledger looks for payloads.
const PAYLOAD_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// If submissions wait longer for a busy ledger, or one of its tasks takes longer, clients are refused, so that they use another node.
const MAX_ADMISSION_DELAY: Duration = Duration::from_secs(2);
/// Clients are refused long before gossip is dropped, so that overload stops where it enters the network.
const MAX_GOSSIP_BACKLOG_BYTES: usize = 96 << 20;
/// One honest peer can relay all the traffic, so its share is large.
const MAX_PEER_BACKLOG_BYTES: usize = 64 << 20;
/// The limit on a peer's transactions that fail admission with an error that is not retryable. It exceeds the rate at
/// which a lagging network gossips transactions again. See `journal/peer-limits.md`.
const REFUSAL_RATE: Rate = Rate { token_interval: Duration::from_micros(200), capacity: 32_768 };

pub enum Submitter {
    Peer(PeerId),
    Client(oneshot::Sender<Vec<Result<(), SubmitError>>>),
}

/// Transactions on their way to the mempool. Verification marks the valid ones.
pub struct Submission {
    pub transactions: Vec<Transaction>,
    pub submitter: Submitter,
}

/// A payload whose verification is spread over several batches.
struct PayloadCheck {
    block: Hash,
    payload: Payload,
    has_failed: AtomicBool,
}

struct PayloadBatch {
    transactions: Vec<Transaction>,
    check: Option<Arc<PayloadCheck>>,
}

enum Batch {
    Payload(PayloadBatch),
    Submissions(Vec<Submission>),
}

struct QueuedSubmission {
    submission: Submission,
    byte_count: usize,
    deadline: Instant,
}

#[derive(Default)]
struct PeerUsage {
    byte_count: usize,
    refusals: TokenBucket,
}

#[derive(Default)]
struct Backlog {
    peers: HashMap<PeerId, PeerUsage>,
    payload_batches: VecDeque<PayloadBatch>,
    submissions: VecDeque<QueuedSubmission>,
    shared_batch_deadline: Option<Instant>,
    /// Only a full batch of submissions starts before this time.
    next_batch_time: Option<Instant>,
    last_batch_duration: Duration,
    /// Until then clients are refused, because the ledger is too far behind.
    refusal_end_time: Option<Instant>,
    /// When the ledger's thread last ended a task. It has several per second even if idle.
    ledger_progress_time: Option<Instant>,
    transaction_count: usize,
    byte_count: usize,
}

impl Backlog {
    /// Subtracts a submission that has left the queue from the counters.
    fn release_submission(&mut self, queued: &QueuedSubmission) {
        self.byte_count -= queued.byte_count;
        self.transaction_count -= queued.submission.transactions.len();
        if let Submitter::Peer(peer) = queued.submission.submitter {
            self.peers.entry(peer).and_modify(|usage| usage.byte_count -= queued.byte_count);
        }
    }

    fn refuses_clients(&self) -> bool {
        let now = Instant::now();
        self.byte_count >= MAX_CLIENT_BACKLOG_BYTES
            || self.refusal_end_time.is_some_and(|time| now < time)
            || self.ledger_progress_time.is_some_and(|time| now > time + MAX_ADMISSION_DELAY)
    }

    fn has_full_batch(&self) -> bool {
        self.transaction_count >= MAX_BATCH_SIZE || self.byte_count >= MAX_BATCH_BYTES
    }

    /// Removes the first submission. Of gossip it removes only the transactions that start within `max_bytes`. A client's
    /// submission has one reply, and counts against the API's limit on memory until then.
    fn pop_submission(&mut self, max_bytes: usize) -> Option<QueuedSubmission> {
        let mut queued = self.submissions.pop_front()?;
        if let Submitter::Peer(peer) = queued.submission.submitter
            && queued.byte_count > max_bytes
        {
            let (transactions, mut length, mut byte_count) = (&mut queued.submission.transactions, 0, 0);
            while byte_count < max_bytes {
                byte_count += estimate_memory(&transactions[length]);
                length += 1;
            }
            if length < transactions.len() {
                self.submissions.push_front(QueuedSubmission {
                    submission: Submission {
                        transactions: transactions.split_off(length),
                        submitter: Submitter::Peer(peer),
                    },
                    byte_count: queued.byte_count - byte_count,
                    deadline: queued.deadline,
                });
                queued.byte_count = byte_count;
            }
        }
        self.release_submission(&queued);
        Some(queued)
    }

    /// Returns `false` if `peer` has reached its share of the backlog or exceeded [`REFUSAL_RATE`].
    fn reserve_bytes(&mut self, now: Duration, peer: PeerId, byte_count: usize) -> bool {
        if !self.peers.contains_key(&peer) {
            self.peers.retain(|_, usage| usage.byte_count > 0 || !usage.refusals.is_full(now));
        }
        let usage = self.peers.entry(peer).or_default();
        if usage.byte_count >= MAX_PEER_BACKLOG_BYTES || usage.refusals.is_exhausted(now, &REFUSAL_RATE) {
            return false;
        }
        usage.byte_count += byte_count;
        true
    }
}

pub struct VerifierQueue {
    started_at: Instant,
    backlog: Mutex<Backlog>,
    changed: Condvar,
    /// How long a client's submission waits for others to share its batch.
    batch_delay: Duration,
}

impl VerifierQueue {
    pub fn new(batch_delay: Duration) -> Self {
        Self { started_at: Instant::now(), backlog: Mutex::default(), changed: Condvar::new(), batch_delay }
    }

    /// Returns `false`, and drops the submission, if the backlog or the submitting peer is at its limit.
    pub fn push_submission(&self, submission: Submission) -> bool {
        let byte_count = match submission.submitter {
            Submitter::Peer(_) => submission.transactions.iter().map(estimate_memory).sum(),
            Submitter::Client(_) => compute_backlog_charge(&submission.transactions),
        };
        let mut backlog = self.backlog.lock();
        let is_accepted = match submission.submitter {
            Submitter::Peer(peer) => {
                backlog.byte_count < MAX_GOSSIP_BACKLOG_BYTES
                    && backlog.reserve_bytes(self.started_at.elapsed(), peer, byte_count)
            }
            Submitter::Client(_) => !backlog.refuses_clients(),
        };
        if !is_accepted {
            return false;
        }
        backlog.byte_count += byte_count;
        backlog.transaction_count += submission.transactions.len();
        let now = Instant::now();
        let deadline = match submission.submitter {
            Submitter::Peer(_) => {
                backlog.shared_batch_deadline = Some(now + self.batch_delay * SHARED_BATCH_DELAY_FACTOR);
                now + GOSSIP_BATCH_DELAY
            }
            Submitter::Client(_) => backlog.shared_batch_deadline.unwrap_or(now).max(now + self.batch_delay),
        };
        // The first submission holds the deadline of the batch.
        let is_earliest = backlog.submissions.front().is_none_or(|first| deadline < first.deadline);
        backlog.submissions.push_back(QueuedSubmission { submission, byte_count, deadline });
        if is_earliest {
            backlog.submissions[0].deadline = deadline;
        }
        if is_earliest || backlog.has_full_batch() {
            self.changed.notify_one();
        }
        true
    }

    pub fn refuses_clients(&self) -> bool {
        self.backlog.lock().refuses_clients()
    }

    /// Counts transactions of `peer` that failed admission. Above [`REFUSAL_RATE`], drops its queued submissions.
    pub fn record_refusals(&self, peer: PeerId, refusal_count: usize) {
        let (mut backlog, now) = (self.backlog.lock(), self.started_at.elapsed());
        let refusals = &mut backlog.peers.entry(peer).or_default().refusals;
        refusals.charge_tokens(now, &REFUSAL_RATE, refusal_count);
        if refusals.is_exhausted(now, &REFUSAL_RATE) {
            let is_from_peer = |queued: &QueuedSubmission| matches!(queued.submission.submitter, Submitter::Peer(source) if source == peer);
            let (dropped, retained) = backlog.submissions.drain(..).partition(is_from_peer);
            backlog.submissions = retained;
            dropped.iter().for_each(|queued| backlog.release_submission(queued));
            // The network thread must not wait for the lock while `dropped` is deallocated.
            drop(backlog);
        }
    }

    /// Verifies part of a payload ahead of [`Self::push_payload`].
    pub fn push_chunk(&self, transactions: Vec<Transaction>) {
        self.push_payload_batches([PayloadBatch { transactions, check: None }]);
    }

    fn push_payload_batches(&self, batches: impl IntoIterator<Item = PayloadBatch>) {
        self.backlog.lock().payload_batches.extend(batches);
        self.changed.notify_all();
    }

    fn pop_payload_batch(&self) -> Option<PayloadBatch> {
        self.backlog.lock().payload_batches.pop_front()
    }

    pub fn record_ledger_progress(&self) {
        self.backlog.lock().ledger_progress_time = Some(Instant::now());
    }

    /// Records that the ledger's queue of verified batches is full.
    fn record_blocked_admission(&self) {
        let (mut backlog, now) = (self.backlog.lock(), Instant::now());
        if backlog.submissions.front().is_some_and(|first| now > first.deadline + MAX_ADMISSION_DELAY) {
            backlog.refusal_end_time = Some(now + MAX_ADMISSION_DELAY / 4);
        }
    }

    fn wait_for_batch(&self) -> Batch {
        let mut backlog = self.backlog.lock();
        loop {
            if let Some(batch) = backlog.payload_batches.pop_front() {
                return Batch::Payload(batch);
            }
            match backlog.submissions.front().and_then(|queued| backlog.next_batch_time.max(Some(queued.deadline))) {
                None => self.changed.wait(&mut backlog),
                Some(deadline) if !backlog.has_full_batch() && Instant::now() < deadline => {
                    self.changed.wait_until(&mut backlog, deadline);
                }
                Some(_) => break,
            }
        }
        let remaining_count = backlog.transaction_count.saturating_sub(MAX_BATCH_SIZE);
        let pacing_delay = PACING_INTERVAL * (backlog.transaction_count - remaining_count) as u32;
        let duration_delay = backlog.last_batch_duration.min(self.batch_delay) * DURATION_PACING_FACTOR;
        backlog.next_batch_time = Some(Instant::now() + pacing_delay.min(self.batch_delay).max(duration_delay));
        let (mut submissions, mut byte_count) = (Vec::new(), 0);
        while let Some(queued) = backlog.pop_submission(MAX_BATCH_BYTES - byte_count) {
            byte_count += queued.byte_count;
            submissions.push(queued.submission);
            if backlog.transaction_count <= remaining_count || byte_count >= MAX_BATCH_BYTES {
                break;
            }
        }
        if !backlog.submissions.is_empty() {
            self.changed.notify_one();
        }
        Batch::Submissions(submissions)
    }

    /// Verifies what gossip has not, and then sends [`LedgerTask::PayloadVerified`].
    pub fn push_payload(&self, context: &Context, block: Hash, payload: Payload) {
        let unverified: Vec<_> =
            payload.iter().filter(|entry| !entry.is_verified(&context.network_id)).cloned().collect();
        tracing::debug!(%block, unverified_count = unverified.len(), "assembled payload");
        crate::phase_log::log_block("assembled", block);
        let check = Arc::new(PayloadCheck { block, payload, has_failed: AtomicBool::new(false) });
        let chunks = unverified.chunks(PAYLOAD_BATCH_SIZE);
        self.push_payload_batches(
            chunks.map(|chunk| PayloadBatch { transactions: chunk.to_vec(), check: Some(check.clone()) }),
        );
        release_check(context, check);
    }
}

/// Reports the result if `check` is the last reference.
fn release_check(context: &Context, check: Arc<PayloadCheck>) {
    if let Some(PayloadCheck { block, payload, has_failed }) = Arc::into_inner(check) {
        crate::phase_log::log_block("verified", block);
        context.send_to_ledger(LedgerTask::PayloadVerified { block, payload, is_valid: !has_failed.into_inner() });
    }
}

/// Drops the gossip that the mempool holds or has no space for. Honest peers cause such refusals too, so no budget limits them.
fn drop_excess_gossip(ledger: &LedgerReader, submissions: &mut [Submission]) {
    let transaction_count = submissions.iter().map(|submission| submission.transactions.len()).sum();
    let mut candidate_counts = HashMap::with_capacity(transaction_count);
    for Submission { transactions, submitter } in submissions {
        let Submitter::Peer(peer) = *submitter else { continue };
        ledger.retain_fitting_transactions(transactions);
        // The counts are per peer, because unverified transactions must not displace those of another peer.
        transactions.retain(|transaction| {
            let (id, is_cancellation) =
                (transaction.id(), transaction.as_plain().is_some_and(|plain| plain.body.is_cancellation()));
            let count = candidate_counts.entry((peer, id.lane_key, id.sequence, is_cancellation)).or_insert(0);
            *count += 1;
            *count <= MAX_SLOT_CANDIDATES + usize::from(is_cancellation)
        });
    }
}

/// Marks every valid transaction. After a failed batch, only the submissions at fault are verified one by one.
fn verify_submissions(network_id: &NetworkId, submissions: &[Submission]) {
    let batch: Vec<_> = submissions.iter().flat_map(|submission| &submission.transactions).cloned().collect();
    if verify_transactions(network_id, &batch) {
        return;
    }
    let failed = submissions.iter().filter(|submission| !verify_transactions(network_id, &submission.transactions));
    for transaction in failed.flat_map(|submission| &submission.transactions) {
        verify_transactions(network_id, slice::from_ref(transaction));
    }
}

fn verify_payload_batch(context: &Context, PayloadBatch { transactions, check }: PayloadBatch) {
    let has_failed = check.as_ref().is_some_and(|check| check.has_failed.load(Ordering::Relaxed));
    let is_valid = !has_failed && verify_transactions(&context.network_id, &transactions);
    if is_valid {
        context.ledger.prefetch_records(&transactions);
    }
    if let Some(check) = check {
        check.has_failed.fetch_or(!is_valid, Ordering::Relaxed);
        release_check(context, check);
    }
}

/// Runs one verifier thread. `verified_submissions` gets those whose admission needs the ledger's thread.
pub fn run_verifier(
    context: &Context,
    network: &Network,
    verified_submissions: &Sender<Vec<Submission>>,
) -> anyhow::Result<()> {
    loop {
        let mut submissions = match context.verifier.wait_for_batch() {
            Batch::Payload(batch) => {
                verify_payload_batch(context, batch);
                continue;
            }
            Batch::Submissions(submissions) => submissions,
        };
        drop_excess_gossip(&context.ledger, &mut submissions);
        let start_time = Instant::now();
        verify_submissions(&context.network_id, &submissions);
        context.verifier.backlog.lock().last_batch_duration = start_time.elapsed();
        let transactions = submissions.iter().flat_map(|submission| &submission.transactions);
        let verified = Vec::from_iter(transactions.filter(|entry| entry.is_verified(&context.network_id)).cloned());
        context.ledger.prefetch_payers(&verified);
        let now = context.started_at.elapsed();
        let admit_transactions =
            |transactions: &[Transaction], origin| context.ledger.try_admit_transactions(transactions, origin, now);
        let admit_next = |submission| admit_submission(context, network, submission, admit_transactions);
        submissions = submissions.into_iter().filter_map(admit_next).collect();
        // The relay does not wait for the recipients' records, which are the likelier to be on disk.
        context.ledger.prefetch_records(&verified);
        // A ledger that is busy with blocks admits nothing. If its next payloads waited for that, it would never catch up.
        while !submissions.is_empty() {
            match verified_submissions.send_timeout(submissions, PAYLOAD_POLL_INTERVAL) {
                Ok(()) => break,
                Err(SendTimeoutError::Disconnected(_)) => return Ok(()),
                Err(SendTimeoutError::Timeout(unsent)) => submissions = unsent,
            }
            context.verifier.record_blocked_admission();
            while let Some(batch) = context.verifier.pop_payload_batch() {
                verify_payload_batch(context, batch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Operation, SecretKey, Signature, TransactionBody};

    use super::*;

    fn sign_transaction(sequence: u64, network_id: &NetworkId) -> Transaction {
        let key = SecretKey::derive_insecure("verifier", 0);
        let (sender, operations) = (key.public_key(), vec![Operation::Noop]);
        TransactionBody { sender, lane: 0, sequence, expiry_height: 9, fee: 1, operations, nonce: None }
            .sign(network_id, &key)
            .unwrap()
    }

    fn create_gossip(transactions: Vec<Transaction>) -> Submission {
        Submission { transactions, submitter: Submitter::Peer(PeerId(0)) }
    }

    #[test]
    fn an_invalid_signature_does_not_affect_its_batch() {
        let network_id = Hash([1; 32]);
        let transactions: Vec<_> = (0..6)
            .map(|sequence| sign_transaction(sequence, if sequence == 4 { &Hash::ZERO } else { &network_id }))
            .collect();
        let submissions: Vec<_> = transactions.chunks(3).map(|chunk| create_gossip(chunk.to_vec())).collect();
        verify_submissions(&network_id, &submissions);
        let marks: Vec<_> = transactions.iter().map(|transaction| transaction.is_verified(&network_id)).collect();
        assert_eq!(marks, [true, true, true, true, false, true]);
    }

    fn push_batch(queue: &VerifierQueue, submitter: Submitter) -> bool {
        queue.push_submission(Submission {
            transactions: vec![sign_transaction(0, &Hash::ZERO); MAX_BATCH_SIZE],
            submitter,
        })
    }

    #[test]
    fn a_client_submission_shares_the_next_gossip_batch() {
        let batch_delay = Duration::from_secs(3600);
        let queue = VerifierQueue::new(batch_delay);
        let count_batch_delays = |submitter| {
            assert!(push_batch(&queue, submitter));
            let deadline = queue.backlog.lock().submissions[0].deadline;
            deadline.saturating_duration_since(Instant::now()).div_duration_f64(batch_delay).round() as u32
        };
        for expected_count in [1, SHARED_BATCH_DELAY_FACTOR] {
            assert_eq!(count_batch_delays(Submitter::Client(oneshot::channel().0)), expected_count);
            assert_eq!(count_batch_delays(Submitter::Peer(PeerId(0))), 0);
            queue.wait_for_batch();
            queue.wait_for_batch();
        }
    }

    #[test]
    fn a_batch_postpones_the_next_by_its_size_or_by_the_last_duration() {
        let full_delay = PACING_INTERVAL * MAX_BATCH_SIZE as u32;
        for (batch_delay, last_duration, expected) in [
            (full_delay * 1000, Duration::ZERO, full_delay),
            (full_delay / 8, Duration::ZERO, full_delay / 8),
            (full_delay * 1000, full_delay, full_delay * 2),
            (full_delay / 8, full_delay, full_delay / 4),
        ] {
            let (queue, start_time) = (VerifierQueue::new(batch_delay), Instant::now());
            queue.backlog.lock().last_batch_duration = last_duration;
            assert!(push_batch(&queue, Submitter::Peer(PeerId(0))));
            queue.wait_for_batch();
            let batch_time = queue.backlog.lock().next_batch_time.unwrap() - expected;
            assert!((start_time..=Instant::now()).contains(&batch_time));
        }
    }

    #[test]
    fn batches_of_large_transactions_are_bounded_by_memory_and_keep_their_order() {
        let (queue, body) =
            (VerifierQueue::new(Duration::ZERO), sign_transaction(0, &Hash::ZERO).as_plain().unwrap().body.clone());
        let expected = Vec::from_iter((0..1_000).map(|sequence| {
            let body = TransactionBody { sequence, operations: vec![Operation::Noop; 256], ..body.clone() };
            Transaction::new(body, Signature::ZERO).unwrap()
        }));
        assert!(expected.chunks(450).all(|chunk| queue.push_submission(create_gossip(chunk.to_vec()))));
        let mut transactions = Vec::new();
        while transactions.len() < expected.len() {
            let Batch::Submissions(submissions) = queue.wait_for_batch() else { panic!("no payload was queued") };
            let batch = Vec::from_iter(submissions.into_iter().flat_map(|submission| submission.transactions));
            assert!(batch[1..].iter().map(estimate_memory).sum::<usize>() < 4 << 20);
            transactions.extend(batch);
        }
        assert_eq!(transactions, expected);
        let backlog = queue.backlog.lock();
        assert_eq!([backlog.byte_count, backlog.transaction_count, backlog.peers[&PeerId(0)].byte_count], [0; 3]);
    }

    #[test]
    fn clients_are_refused_while_old_submissions_wait_for_the_ledger() {
        let queue = VerifierQueue::new(Duration::ZERO);
        assert!(push_batch(&queue, Submitter::Peer(PeerId(0))));
        for (deadline, expected) in
            [(Instant::now() + 1000 * MAX_ADMISSION_DELAY, false), (queue.started_at - MAX_ADMISSION_DELAY, true)]
        {
            queue.backlog.lock().submissions[0].deadline = deadline;
            queue.record_blocked_admission();
            assert_eq!(queue.backlog.lock().refusal_end_time.is_some(), expected);
        }
        queue.backlog.lock().refusal_end_time = Some(Instant::now() + 1000 * MAX_ADMISSION_DELAY);
        assert!(queue.refuses_clients() && !push_batch(&queue, Submitter::Client(oneshot::channel().0)));
        assert!(push_batch(&queue, Submitter::Peer(PeerId(0))));
    }

    #[test]
    fn clients_are_refused_while_the_ledger_ends_no_task() {
        let queue = VerifierQueue::new(Duration::ZERO);
        for (time, expected) in
            [(Instant::now() + 1000 * MAX_ADMISSION_DELAY, false), (queue.started_at - MAX_ADMISSION_DELAY, true)]
        {
            queue.backlog.lock().ledger_progress_time = Some(time);
            assert_eq!(queue.refuses_clients(), expected);
        }
    }

    #[test]
    fn one_peer_cannot_fill_the_backlog() {
        let queue = VerifierQueue::new(Duration::ZERO);
        assert!((0..1000).any(|_| !push_batch(&queue, Submitter::Peer(PeerId(0)))));
        assert!(push_batch(&queue, Submitter::Peer(PeerId(1))));
        queue.wait_for_batch();
        assert!(push_batch(&queue, Submitter::Peer(PeerId(0))));
    }

    #[test]
    fn gossip_above_the_refusal_rate_is_dropped_until_the_budget_refills() {
        let (mut queue, peer) = (VerifierQueue::new(Duration::ZERO), PeerId(0));
        queue.record_refusals(peer, REFUSAL_RATE.capacity as usize);
        assert!((0..8).all(|_| push_batch(&queue, Submitter::Peer(peer))));
        assert!(push_batch(&queue, Submitter::Peer(PeerId(1))));
        assert!(!push_batch(&queue, Submitter::Client(oneshot::channel().0)));

        queue.record_refusals(peer, 150_000);
        assert_eq!(queue.backlog.lock().transaction_count, MAX_BATCH_SIZE);
        assert!(push_batch(&queue, Submitter::Client(oneshot::channel().0)));
        assert!(push_batch(&queue, Submitter::Peer(PeerId(2))));
        assert!(!push_batch(&queue, Submitter::Peer(peer)));

        queue.started_at -= REFUSAL_RATE.token_interval * 150_000;
        assert!(push_batch(&queue, Submitter::Peer(peer)));
    }

    #[test]
    fn a_backlog_refuses_clients_first_and_never_delays_a_payload() {
        let queue = VerifierQueue::new(Duration::ZERO);
        let transactions = vec![sign_transaction(0, &Hash::ZERO); MAX_BATCH_SIZE];
        let create_client =
            || Submission { transactions: transactions.clone(), submitter: Submitter::Client(oneshot::channel().0) };
        assert!((0..100).any(|_| !queue.push_submission(create_client())));
        assert!(queue.push_submission(create_gossip(transactions.clone())));
        assert!((0..1000).any(|_| !queue.push_submission(create_gossip(transactions.clone()))));
        queue.push_chunk(transactions.clone());
        assert!(matches!(queue.wait_for_batch(), Batch::Payload(_)));
        assert!(matches!(queue.wait_for_batch(), Batch::Submissions(submissions) if submissions.len() == 1));
    }
}
