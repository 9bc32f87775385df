//! The node as the HTTP server sees it.

use std::sync::Arc;

use futures::future::BoxFuture;
use nilvara_api::PeerView;
use nilvara_config::{FileError, read_opening_balances};
use nilvara_consensus::ConsensusStatus;
use nilvara_http::{Backend, FinalityState, SubmitError};
use nilvara_ledger::{Admission, LedgerReader};
use nilvara_network::Network;
use nilvara_storage::StoreReader;
use nilvara_types::{BackfillState, Block, Genesis, Hash, OpeningBalance, PendingReason, PublicKey, Transaction};
use tokio::sync::{oneshot, watch};

use crate::{
    context::Context,
    metrics::encode_metrics,
    verifier::{Submission, Submitter},
};

pub struct NodeBackend {
    pub context: Arc<Context>,
    pub network: Network,
    pub is_retired: bool,
}

impl NodeBackend {
    /// Returns no results if the backlog of the network or of the verifier is at its limit.
    async fn verify_and_admit(&self, transactions: Vec<Transaction>) -> Vec<Result<(), SubmitError>> {
        let (reply, results) = oneshot::channel();
        if transactions.is_empty()
            || self.network.is_backlog_full()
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

    fn read_opening_balances(&self) -> Result<Vec<OpeningBalance>, FileError> {
        read_opening_balances(&self.context.config.genesis_file, self.genesis())
    }

    fn miner(&self) -> PublicKey {
        self.context.miner
    }

    fn store(&self) -> &StoreReader {
        &self.context.store
    }

    fn ledger(&self) -> &LedgerReader {
        &self.context.ledger
    }

    fn watch_finality(&self) -> watch::Receiver<FinalityState> {
        self.context.finality.subscribe()
    }

    fn get_consensus_status(&self) -> Arc<ConsensusStatus> {
        let status = self.context.get_current_status();
        // Retired keys send no reports, so such a node would wait for them for ever. While it catches up, it stores blocks
        // above its final height.
        if self.is_retired
            && status.withheld_reason == Some(PendingReason::Syncing)
            && self.context.store.get_stored_height().max(1) == self.context.finality.borrow().height
        {
            let withheld_reason = Some(PendingReason::InsufficientSigners);
            return ConsensusStatus { withheld_reason, ..Arc::unwrap_or_clone(status) }.into();
        }
        status
    }

    fn get_backfill_state(&self) -> BackfillState {
        *self.context.backfill_state.read()
    }

    fn get_tentative_block(&self, hash: &Hash) -> Option<Arc<Block>> {
        self.context.tentative_blocks.read().get(hash).map(|executed| executed.block.clone())
    }

    fn submit_transactions(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Vec<Result<(), SubmitError>>> {
        Box::pin(async move {
            // In this state the API refuses account queries, so a client could not see an accepted transaction and
            // would sign its sequence number again.
            if self.context.get_current_status().withheld_reason == Some(PendingReason::Syncing) {
                return vec![Err(SubmitError::Syncing); transactions.len()];
            }
            let prechecks = self.ledger().precheck_transactions(&transactions);
            let new_transactions =
                transactions.into_iter().zip(&prechecks).filter(|entry| *entry.1 == Ok(Admission::Admitted));
            let mut results = self.verify_and_admit(new_transactions.map(|entry| entry.0).collect()).await.into_iter();
            let get_result = |precheck| match precheck {
                Ok(Admission::Admitted) => results.next().unwrap_or(Err(SubmitError::Overloaded)),
                Ok(Admission::Duplicate) => Ok(()),
                Err(error) => Err(SubmitError::Admission(error)),
            };
            prechecks.into_iter().map(get_result).collect()
        })
    }

    fn is_congested(&self) -> bool {
        self.ledger().is_congested() || self.context.verifier.refuses_clients() || self.network.is_backlog_full()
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
        encode_metrics(&self.context, &self.network, self.is_congested() || self.ledger().limits_any_sender())
    }
}
