//! Offers verified submissions to the mempool, relays what it admits, and answers the submitters.

use nilvara_http::SubmitError;
use nilvara_ledger::{Admission, AdmissionError, Origin, split_batches};
use nilvara_network::{Network, Priority};
use nilvara_types::{PeerId, Transaction};

use crate::{
    context::Context,
    verifier::{Submission, Submitter},
};

/// Returns the submission to pass on if `admit_transactions` has left a result open. That of a client stays whole, because it has
/// one reply.
pub fn admit_submission(
    context: &Context,
    network: &Network,
    Submission { transactions, submitter }: Submission,
    admit_transactions: impl FnOnce(&[Transaction], Origin) -> Vec<Option<Result<Admission, AdmissionError>>>,
) -> Option<Submission> {
    let is_verified = |transaction: &Transaction| transaction.is_verified(&context.network_id);
    let verified: Vec<_> =
        split_batches(&transactions).flatten().filter(|transaction| is_verified(transaction)).cloned().collect();
    let (origin, source) = match submitter {
        Submitter::Peer(peer) => (Origin::Peer, Some(peer)),
        Submitter::Client(_) => (Origin::Local, None),
    };
    let results = admit_transactions(&verified, origin);
    let (mut admitted, mut undecided) = (Vec::with_capacity(verified.len()), Vec::new());
    for (transaction, result) in verified.into_iter().zip(&results) {
        match result {
            Some(Ok(Admission::Admitted)) => admitted.push(transaction),
            Some(_) => {}
            None => undecided.push(transaction),
        }
    }
    crate::phase_log::log_transactions("admitted", &admitted, None);
    publish_transactions(context, network, admitted, source);
    match submitter {
        Submitter::Peer(peer) => {
            // A sender can give an honest peer other candidates for a slot than this node has.
            let is_charged = |error: AdmissionError| !error.is_retryable() && error != AdmissionError::TooManyConflicts;
            let refusal_count = results.iter().flatten().filter(|result| result.is_err_and(is_charged)).count();
            if results.len() < transactions.len() {
                network.penalize_peer(peer, "invalid transaction signature");
            } else if refusal_count > 0 {
                context.verifier.record_refusals(peer, refusal_count);
            }
            (!undecided.is_empty()).then_some(Submission { transactions: undecided, submitter })
        }
        Submitter::Client(_) if !undecided.is_empty() => Some(Submission { transactions, submitter }),
        Submitter::Client(reply) => {
            let mut results =
                results.into_iter().flatten().map(|result| result.map(drop).map_err(SubmitError::Admission));
            let get_result = |transaction| {
                is_verified(transaction).then(|| results.next()).flatten().unwrap_or(Err(SubmitError::InvalidSignature))
            };
            reply.send(transactions.iter().map(get_result).collect()).ok();
            None
        }
    }
}

/// `transactions` must be pending.
pub fn publish_transactions(
    context: &Context,
    network: &Network,
    transactions: Vec<Transaction>,
    source: Option<PeerId>,
) {
    let mut priorities = context.ledger.list_priorities(&transactions).into_iter();
    let (normal, excess): (Vec<_>, Vec<_>) =
        transactions.into_iter().partition(|_| priorities.next() == Some(Priority::Normal));
    for (transactions, priority) in [(normal, Priority::Normal), (excess, Priority::Excess)] {
        if !transactions.is_empty() {
            network.publish_transactions(transactions, source, priority);
        }
    }
}
