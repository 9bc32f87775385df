//! The node as the HTTP server sees it.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::BoxFuture;
use nilvara_api::PeerView;
use nilvara_config::BalancesFile;
use nilvara_consensus::ConsensusStatus;
use nilvara_http::{Backend, FinalityState, SubmitError};
use nilvara_index::PaymentIndex;
use nilvara_ledger::{Admission, AdmissionError, LedgerReader};
use nilvara_network::{Network, Priority};
use nilvara_storage::StoreReader;
use nilvara_types::{
    BackfillState, Block, FinalityProof, Genesis, Hash, OpeningBalances, PendingReason, PublicKey, Transaction,
};
use tokio::sync::{oneshot, watch};

use crate::{
    client_proof::submit_proof,
    context::Context,
    dropped_id_file::DroppedIdFile,
    metrics::encode_metrics,
    run_token::RunToken,
    tentative_changes::TentativeChanges,
    verifier::{Submission, Submitter},
};

/// Half of the SDKs' shortest timeout for a submission.
const RECHECK_TIMEOUT: Duration = Duration::from_millis(500);

pub struct NodeBackend {
    pub context: Arc<Context>,
    pub network: Network,
    pub payment_index: Arc<PaymentIndex>,
    pub dropped_id_file: DroppedIdFile,
    pub tentative_changes: TentativeChanges,
    /// Whether the key has retired, and this data directory reports every block that its node has reported final.
    pub is_retired: bool,
    pub has_retired_key: bool,
}

/// Refuses a transaction for its sender's funds or keys only if that still holds after a further final block. Without such
/// a block within `timeout`, or if `has_commit_gap`, the node may lack one in which the sender is funded.
async fn admit_with_recheck<F: Future<Output = Vec<Result<(), SubmitError>>>>(
    mut finality: watch::Receiver<FinalityState>,
    timeout: Duration,
    transactions: Vec<Transaction>,
    admit: impl Fn(Vec<Transaction>) -> F,
    has_commit_gap: impl Fn() -> bool,
) -> Vec<Result<(), SubmitError>> {
    let height = finality.borrow().height;
    let mut results = admit(transactions.clone()).await;
    let indexes = Vec::from_iter((0..results.len()).filter(|&index| match &results[index] {
        Err(SubmitError::Admission(AdmissionError::SequenceConsumed { .. })) => false,
        Err(SubmitError::Admission(error)) => error.depends_on_state(),
        _ => false,
    }));
    if indexes.is_empty() {
        return results;
    }
    let next_block = async { finality.wait_for(|state| state.height > height).await.is_ok() };
    let new_results = match tokio::time::timeout(timeout, next_block).await {
        Ok(true) if !has_commit_gap() => {
            admit(indexes.iter().map(|&index| transactions[index].clone()).collect()).await
        }
        _ => vec![Err(SubmitError::Syncing); indexes.len()],
    };
    indexes.into_iter().zip(new_results).for_each(|(index, result)| results[index] = result);
    results
}

impl NodeBackend {
    /// Returns false if `block_interval_ms` exceeds a quarter of `delay_bound_ms`, because such gaps are then normal.
    fn has_commit_gap(&self) -> bool {
        let (parameters, now) = (&self.genesis().parameters, self.context.read_clocks().monotonic);
        parameters.block_interval_ms <= parameters.delay_bound_ms / 4
            && self.context.status_age.read().has_commit_gap(now, Duration::from_millis(parameters.delay_bound_ms))
    }

    /// Replaces each refusal that a tentative block may end by `Syncing`.
    fn precheck_transactions(
        &self,
        transactions: &[Transaction],
        max_bytes: [usize; 2],
    ) -> Vec<Result<Admission, SubmitError>> {
        let (mut prechecks, mut changes) = (self.ledger().precheck_with_limits(transactions, max_bytes), Vec::new());
        if prechecks.iter().any(|precheck| precheck.as_ref().is_err_and(AdmissionError::depends_on_state)) {
            let blocks = Vec::from_iter(self.context.tentative_blocks.read().values().cloned());
            changes = self.tentative_changes.list_changes(&blocks);
            // A block may have left the tentative ones since the first check.
            prechecks = self.ledger().precheck_with_limits(transactions, max_bytes);
        }
        let convert_error =
            |transaction, error| match changes.iter().any(|block| block.may_end_refusal(transaction, &error)) {
                true => SubmitError::Syncing,
                false => SubmitError::Admission(error),
            };
        prechecks
            .into_iter()
            .zip(transactions)
            .map(|(precheck, transaction)| precheck.map_err(|error| convert_error(transaction, error)))
            .collect()
    }

    async fn precheck_and_admit(&self, transactions: Vec<Transaction>) -> Vec<Result<(), SubmitError>> {
        // In this state the API refuses account queries, so a client could not see an accepted transaction and
        // would sign its sequence number again.
        if self.context.get_current_status().withheld_reason == Some(PendingReason::Syncing) {
            return vec![Err(SubmitError::Syncing); transactions.len()];
        }
        let max_bytes = [Priority::Normal, Priority::Excess]
            .map(|priority| self.network.get_admission_limit(priority).unwrap_or(usize::MAX));
        let prechecks = self.precheck_transactions(&transactions, max_bytes);
        let new_transactions =
            transactions.into_iter().zip(&prechecks).filter(|entry| matches!(entry.1, Ok(Admission::Admitted)));
        let mut results = self.verify_and_admit(new_transactions.map(|entry| entry.0).collect()).await.into_iter();
        let get_result = |precheck| match precheck {
            Ok(Admission::Admitted) => results.next().unwrap_or(Err(SubmitError::Overloaded)),
            Ok(Admission::Duplicate) => Ok(()),
            Err(error) => Err(error),
        };
        prechecks.into_iter().map(get_result).collect()
    }

    /// Returns no results if the backlog of the verifier is at its limit.
    async fn verify_and_admit(&self, transactions: Vec<Transaction>) -> Vec<Result<(), SubmitError>> {
        let (reply, results) = oneshot::channel();
        if transactions.is_empty()
            || !self.context.verifier.push_submission(Submission { transactions, submitter: Submitter::Client(reply) })
        {
            return Vec::new();
        }
        results.await.unwrap_or_default()
    }
}

impl Backend for NodeBackend {
    fn genesis(&self) -> &Genesis {
        &self.context.genesis
    }

    fn open_opening_balances(&self) -> Box<dyn OpeningBalances> {
        Box::new(BalancesFile::new(&self.context.config.genesis_file))
    }

    fn closing_states(&self) -> &nilvara_http::ClosingStates {
        &self.context.state_store.closing_states
    }

    fn miner(&self) -> PublicKey {
        self.context.miner
    }

    fn store(&self) -> &StoreReader {
        &self.context.store
    }

    fn payment_index(&self) -> &PaymentIndex {
        &self.payment_index
    }

    fn ledger(&self) -> &LedgerReader {
        &self.context.ledger
    }

    fn save_dropped_ids(&self) {
        self.dropped_id_file.save_new_ids();
    }

    fn watch_finality(&self) -> watch::Receiver<FinalityState> {
        self.context.finality.subscribe()
    }

    fn get_consensus_status(&self) -> Arc<ConsensusStatus> {
        let status = self.context.get_current_status();
        // Retired keys send no reports, so such a node would wait for them for ever.
        if self.is_retired && status.withheld_reason == Some(PendingReason::Syncing) && status.conflict_height.is_none()
        {
            let withheld_reason = Some(PendingReason::InsufficientSigners);
            return ConsensusStatus { withheld_reason, ..Arc::unwrap_or_clone(status) }.into();
        }
        status
    }

    fn has_retired_key(&self) -> bool {
        self.has_retired_key
    }

    fn is_history_unconfirmed(&self) -> bool {
        let is_syncing = self.get_consensus_status().withheld_reason == Some(PendingReason::Syncing);
        is_syncing && self.context.run_token.get().is_some_and(RunToken::is_unconfirmed)
    }

    fn request_vote_risk(&self) {
        self.context.is_vote_risk_awaited.store(true, Ordering::Relaxed);
    }

    fn submit_finality_proof(&self, proof: FinalityProof) {
        submit_proof(&self.context, proof);
    }

    fn get_backfill_state(&self) -> BackfillState {
        *self.context.backfill_state.read()
    }

    fn get_tentative_block(&self, hash: &Hash) -> Option<Arc<Block>> {
        self.context.tentative_blocks.read().get(hash).map(|executed| executed.block.clone())
    }

    fn submit_transactions(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Vec<Result<(), SubmitError>>> {
        crate::phase_log::log_transactions("submitted", &transactions, None);
        if Duration::from_millis(self.genesis().parameters.block_interval_ms) > RECHECK_TIMEOUT {
            return Box::pin(self.precheck_and_admit(transactions));
        }
        let admit = |transactions| self.precheck_and_admit(transactions);
        Box::pin(admit_with_recheck(self.watch_finality(), RECHECK_TIMEOUT, transactions, admit, || {
            self.has_commit_gap()
        }))
    }

    fn is_congested(&self) -> bool {
        self.ledger().is_congested() || self.context.verifier.refuses_clients() || self.network.is_backlog_full()
    }

    fn admits_with_priority(&self, transaction: &Transaction) -> bool {
        let max_bytes = [self.network.get_admission_limit(Priority::Normal).unwrap_or(usize::MAX), 0];
        !self.context.verifier.refuses_clients()
            && self.ledger().precheck_with_limits(std::slice::from_ref(transaction), max_bytes)
                == [Ok(Admission::Admitted)]
    }

    fn is_backlog_full(&self) -> bool {
        self.network.is_backlog_full()
    }

    fn list_peers(&self) -> Vec<PeerView> {
        let peers = self.network.list_peers().into_iter();
        peers
            .map(|peer| PeerView {
                address: peer.address,
                is_outbound: peer.is_outbound,
                round_trip_seconds: peer.round_trip_time.as_secs_f64(),
            })
            .collect()
    }

    fn encode_metrics(&self) -> String {
        let indexed_height = self.payment_index.watch_state().borrow().height;
        encode_metrics(
            &self.context,
            &self.network,
            self.is_congested() || self.ledger().limits_any_sender(),
            indexed_height,
        )
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Operation, Signature, TransactionBody};

    use super::*;

    #[tokio::test]
    async fn a_refusal_must_hold_after_a_further_final_block() {
        let (sender, operations) = (PublicKey::default(), vec![Operation::Noop]);
        let body = TransactionBody { sender, lane: 0, sequence: 0, expiry_height: 9, fee: 1, operations, nonce: None };
        let transaction = Transaction::new(body, Signature::ZERO).unwrap();
        let submit_transaction = async |next_height: u64, funding_height: u64, has_commit_gap: bool| {
            let (sender, finality) = watch::channel(FinalityState::new(1, Hash::ZERO));
            let admit = |_| {
                let height = sender.send_replace(FinalityState::new(next_height, Hash::ZERO)).height;
                let refusal = SubmitError::Admission(AdmissionError::CannotPayFee { balance: 0, required: 1 });
                std::future::ready(vec![if height >= funding_height { Ok(()) } else { Err(refusal) }])
            };
            admit_with_recheck(finality, Duration::ZERO, vec![transaction.clone()], admit, || has_commit_gap)
                .await
                .remove(0)
        };
        assert!(matches!(submit_transaction(1, 2, false).await, Err(SubmitError::Syncing)));
        assert!(submit_transaction(2, 2, false).await.is_ok());
        assert!(matches!(submit_transaction(2, 3, false).await, Err(SubmitError::Admission(_))));
        assert!(matches!(submit_transaction(2, 3, true).await, Err(SubmitError::Syncing)));
    }
}
