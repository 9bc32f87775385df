//! Batched verification of transaction signatures. Block payloads go before gossip and client submissions.

use std::{
    collections::VecDeque,
    slice,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use crossbeam_channel::Sender;
use nilvara_http::SubmitError;
use nilvara_ledger::estimate_memory;
use nilvara_types::{Hash, NetworkId, Payload, PeerId, Transaction, verify_transactions};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::{context::Context, ledger_worker::LedgerTask};

/// Larger batches gain little per signature.
const BATCH_SIZE: usize = 1024;
/// Clients are refused long before gossip is dropped, so that overload stops where it enters the network.
const MAX_CLIENT_BACKLOG_BYTES: usize = 16 << 20;
const MAX_GOSSIP_BACKLOG_BYTES: usize = 96 << 20;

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

enum Batch {
    Payload { transactions: Vec<Transaction>, check: Option<Arc<PayloadCheck>> },
    Submissions(Vec<Submission>),
}

struct QueuedSubmission {
    submission: Submission,
    byte_count: usize,
    deadline: Instant,
}

#[derive(Default)]
struct Backlog {
    payload_batches: VecDeque<Batch>,
    submissions: VecDeque<QueuedSubmission>,
    transaction_count: usize,
    byte_count: usize,
}

pub struct VerifierQueue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
    /// How long a submission waits for others to share its batch.
    batch_delay: Duration,
}

impl VerifierQueue {
    pub fn new(batch_delay: Duration) -> Self {
        Self { backlog: Mutex::default(), changed: Condvar::new(), batch_delay }
    }

    /// Returns `false`, and drops the submission, if the backlog is at its limit.
    pub fn push_submission(&self, submission: Submission) -> bool {
        let limit = match submission.submitter {
            Submitter::Peer(_) => MAX_GOSSIP_BACKLOG_BYTES,
            Submitter::Client(_) => MAX_CLIENT_BACKLOG_BYTES,
        };
        let byte_count = submission.transactions.iter().map(estimate_memory).sum();
        let mut backlog = self.backlog.lock();
        if backlog.byte_count >= limit {
            return false;
        }
        backlog.byte_count += byte_count;
        backlog.transaction_count += submission.transactions.len();
        let deadline = Instant::now() + self.batch_delay;
        backlog.submissions.push_back(QueuedSubmission { submission, byte_count, deadline });
        if backlog.submissions.len() == 1 || backlog.transaction_count >= BATCH_SIZE {
            self.changed.notify_one();
        }
        true
    }

    /// Verifies part of a payload ahead of [`Self::push_payload`].
    pub fn push_chunk(&self, transactions: Vec<Transaction>) {
        self.push_payload_batches([Batch::Payload { transactions, check: None }]);
    }

    fn push_payload_batches(&self, batches: impl IntoIterator<Item = Batch>) {
        self.backlog.lock().payload_batches.extend(batches);
        self.changed.notify_all();
    }

    fn wait_for_batch(&self) -> Batch {
        let mut backlog = self.backlog.lock();
        loop {
            if let Some(batch) = backlog.payload_batches.pop_front() {
                return batch;
            }
            match backlog.submissions.front().map(|queued| queued.deadline) {
                None => self.changed.wait(&mut backlog),
                Some(deadline) if backlog.transaction_count < BATCH_SIZE && Instant::now() < deadline => {
                    self.changed.wait_until(&mut backlog, deadline);
                }
                Some(_) => break,
            }
        }
        let remaining_count = backlog.transaction_count.saturating_sub(BATCH_SIZE);
        let mut submissions = Vec::new();
        while let Some(queued) = backlog.submissions.pop_front() {
            backlog.byte_count -= queued.byte_count;
            backlog.transaction_count -= queued.submission.transactions.len();
            submissions.push(queued.submission);
            if backlog.transaction_count <= remaining_count {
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
        let check = Arc::new(PayloadCheck { block, payload, has_failed: AtomicBool::new(false) });
        let chunks = unverified.chunks(BATCH_SIZE);
        self.push_payload_batches(
            chunks.map(|chunk| Batch::Payload { transactions: chunk.to_vec(), check: Some(check.clone()) }),
        );
        release_check(context, check);
    }
}

/// Reports the result if `check` is the last reference.
fn release_check(context: &Context, check: Arc<PayloadCheck>) {
    if let Some(PayloadCheck { block, payload, has_failed }) = Arc::into_inner(check) {
        context.send_to_ledger(LedgerTask::PayloadVerified { block, payload, is_valid: !has_failed.into_inner() });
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

/// Runs one verifier thread.
pub fn run_verifier(context: &Context, verified_submissions: &Sender<Vec<Submission>>) -> anyhow::Result<()> {
    loop {
        match context.verifier.wait_for_batch() {
            Batch::Payload { transactions, check: None } => {
                verify_transactions(&context.network_id, &transactions);
            }
            Batch::Payload { transactions, check: Some(check) } => {
                if !check.has_failed.load(Ordering::Relaxed) && !verify_transactions(&context.network_id, &transactions)
                {
                    check.has_failed.store(true, Ordering::Relaxed);
                }
                release_check(context, check);
            }
            Batch::Submissions(submissions) => {
                verify_submissions(&context.network_id, &submissions);
                if verified_submissions.send(submissions).is_err() {
                    return Ok(());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Operation, SecretKey, TransactionBody};

    use super::*;

    fn sign_transaction(sequence: u64, network_id: &NetworkId) -> Transaction {
        let key = SecretKey::derive_insecure("verifier", 0);
        let (sender, operations) = (key.public_key(), vec![Operation::Noop]);
        TransactionBody { sender, lane: 0, sequence, expiry_height: 9, fee: 1, operations }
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

    #[test]
    fn a_backlog_refuses_clients_first_and_never_delays_a_payload() {
        let queue = VerifierQueue::new(Duration::ZERO);
        let transactions = vec![sign_transaction(0, &Hash::ZERO); BATCH_SIZE];
        let create_client =
            || Submission { transactions: transactions.clone(), submitter: Submitter::Client(oneshot::channel().0) };
        assert!((0..100).any(|_| !queue.push_submission(create_client())));
        assert!(queue.push_submission(create_gossip(transactions.clone())));
        assert!((0..1000).any(|_| !queue.push_submission(create_gossip(transactions.clone()))));
        queue.push_chunk(transactions.clone());
        assert!(matches!(queue.wait_for_batch(), Batch::Payload { .. }));
        assert!(matches!(queue.wait_for_batch(), Batch::Submissions(submissions) if submissions.len() == 1));
    }
}
