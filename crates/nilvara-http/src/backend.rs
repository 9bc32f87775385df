//! What the server needs from a node.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use nilvara_api::PeerView;
use nilvara_consensus::ConsensusStatus;
use nilvara_index::PaymentIndex;
use nilvara_ledger::{AdmissionError, LedgerReader};
use nilvara_storage::{BlockSummary, StoreReader};
use nilvara_types::{
    BackfillState, Block, BlockRisk, FinalityProof, Genesis, Hash, OpeningBalances, Parameters, PublicKey, Transaction,
};
use tokio::sync::watch;

/// No method but [`Self::save_dropped_ids`] may block: the server calls them on its runtime threads.
pub trait Backend: Send + Sync + 'static {
    fn genesis(&self) -> &Genesis;

    fn open_opening_balances(&self) -> Box<dyn OpeningBalances>;

    fn closing_states(&self) -> &crate::ClosingStates;

    /// The node's mining key.
    fn miner(&self) -> PublicKey;

    fn store(&self) -> &StoreReader;

    /// The ledger finalizes a block only after the store has committed it.
    fn ledger(&self) -> &LedgerReader;

    /// The server tells it the final height.
    fn payment_index(&self) -> &PaymentIndex;

    /// Makes [`LedgerReader::is_dropped`] hold after a restart for the ids for which it holds now.
    fn save_dropped_ids(&self);

    /// The state advances only after the ledger has finalized the block. The store and the ledger can be far ahead of it
    /// while the node is syncing. The server reports nothing that derives from a block above it.
    fn watch_finality(&self) -> watch::Receiver<FinalityState>;

    /// Returns the current status. Its `withheld_reason` is `Syncing` while the node is behind, or one of its threads is.
    /// A change of its `conflict_height` notifies the receivers of [`Self::watch_finality`].
    fn get_consensus_status(&self) -> Arc<ConsensusStatus>;

    /// Returns whether the node's previous process may have withdrawn the stored outcomes without a record of it.
    fn is_history_unconfirmed(&self) -> bool;

    /// Returns whether the node's key has retired for a successor network.
    fn has_retired_key(&self) -> bool;

    /// Records that a client waits for a lower `vote_risk`. A node that neither signs nor mines computes one only then.
    fn request_vote_risk(&self);

    /// Takes a verified proof of a block that the store lacks.
    fn submit_finality_proof(&self, proof: FinalityProof);

    fn get_backfill_state(&self) -> BackfillState;

    /// Returns a validated block above the final block.
    fn get_tentative_block(&self, hash: &Hash) -> Option<Arc<Block>>;

    /// Verifies, admits and gossips `transactions`, and returns one result for each. A duplicate is `Ok`.
    fn submit_transactions(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Vec<Result<(), SubmitError>>>;

    /// Returns whether [`Self::submit_transactions`] would refuse a busy sender.
    fn is_congested(&self) -> bool;

    /// Returns whether a congested node still has space for `transaction`, because its payer is within its fair share.
    fn admits_with_priority(&self, transaction: &Transaction) -> bool;

    /// Returns whether the node is congested because its link cannot carry its clients' transactions.
    fn is_backlog_full(&self) -> bool;

    fn list_peers(&self) -> Vec<PeerView>;

    /// Returns the metrics in the OpenMetrics text format.
    fn encode_metrics(&self) -> String;
}

#[derive(Clone, Debug)]
pub enum SubmitError {
    InvalidSignature,
    /// The verification queue is full.
    Overloaded,
    /// The node is too far behind to validate the transaction.
    Syncing,
    Admission(AdmissionError),
}

/// The durable final block, and the vote bounds that were established or have fallen since their blocks were stored.
#[derive(Clone, Debug)]
pub struct FinalityState {
    pub height: u64,
    pub hash: Hash,
    /// When `height` last rose. `None` before that, when the node withholds finality anyway.
    report_time: Option<Instant>,
    /// The first report after the latest interval without one.
    resumption_time: Option<Instant>,
    /// Each entry bounds every block up to its height. The bounds ascend with the heights.
    lowered_vote_risks: BTreeMap<u64, f64>,
}

impl FinalityState {
    const MAX_LOWERED_COUNT: usize = 256;

    pub fn new(height: u64, hash: Hash) -> Self {
        Self { height, hash, report_time: None, resumption_time: None, lowered_vote_risks: BTreeMap::new() }
    }

    /// Records that `height` has risen at `time`.
    pub fn record_report(&mut self, time: Instant, parameters: &Parameters) {
        if self.is_outdated(time, parameters) {
            self.resumption_time = Some(time);
        }
        self.report_time = Some(time);
    }

    /// Returns whether the last report is recent at `now`. The first reports after a stall can be of old blocks, so they
    /// count only once reports have continued for two delay bounds.
    pub fn is_recent(&self, now: Instant, parameters: &Parameters) -> bool {
        let catch_up_time = 2 * Duration::from_millis(parameters.delay_bound_ms);
        let latest_time = self.report_time.map_or(now, |time| time.max(now));
        !self.is_outdated(now, parameters)
            && self.resumption_time.is_none_or(|time| latest_time >= time + catch_up_time)
    }

    fn is_outdated(&self, now: Instant, parameters: &Parameters) -> bool {
        let max_age = Duration::from_millis(parameters.delay_bound_ms.max(parameters.block_interval_ms));
        self.report_time.is_some_and(|time| now > time + max_age)
    }

    /// Records that the vote bound of every final block up to `height` is at most `vote_risk`.
    pub fn lower_risk(&mut self, height: u64, vote_risk: f64) {
        if self.get_lowered_risk(height).is_some_and(|lowered_risk| lowered_risk <= vote_risk) {
            return;
        }
        self.lowered_vote_risks.retain(|&other_height, other_risk| other_height > height || *other_risk < vote_risk);
        self.lowered_vote_risks.insert(height, vote_risk);
        if self.lowered_vote_risks.len() > Self::MAX_LOWERED_COUNT {
            self.lowered_vote_risks.pop_first();
        }
    }

    fn get_lowered_risk(&self, height: u64) -> Option<f64> {
        self.lowered_vote_risks.range(height..).next().map(|(_, vote_risk)| *vote_risk)
    }

    /// Returns whether further votes can bring the risk of `block` down to `max_risk`. They never lower `signer_risk`.
    pub(crate) fn is_awaiting_votes(&self, block: &BlockSummary, max_risk: f64) -> bool {
        let risk = self.compute_current_risk(block.height, block.risk);
        risk.vote_risk.unwrap_or(1.0) > max_risk && risk.signer_risk <= max_risk
    }

    /// Returns the current bounds of the final block at `height`, given those stored with it.
    pub(crate) fn compute_current_risk(&self, height: u64, stored: BlockRisk) -> BlockRisk {
        let vote_risk = stored.vote_risk.into_iter().chain(self.get_lowered_risk(height)).reduce(f64::min);
        BlockRisk { vote_risk, ..stored }
    }
}

/// A backend refuses clients once the transactions that await verification are charged this many bytes.
pub const MAX_CLIENT_BACKLOG_BYTES: usize = 16 << 20;

/// Returns the charge of a client's submission against [`MAX_CLIENT_BACKLOG_BYTES`]: its estimated memory, up to a
/// quarter of that limit. The server's limit on decoded transactions bounds the remaining memory.
pub fn compute_backlog_charge(transactions: &[Transaction]) -> usize {
    transactions.iter().map(nilvara_ledger::estimate_memory).sum::<usize>().min(MAX_CLIENT_BACKLOG_BYTES / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowered_risk_is_the_smallest_bound_at_or_above_the_height() {
        let updates = [(5, 1e-6), (3, 1e-9), (4, 1e-5), (7, 1e-5), (6, 1e-7), (2, 1e-8), (6, 1e-6)];
        let mut state = FinalityState::new(8, Hash::ZERO);
        for (index, &(height, vote_risk)) in updates.iter().enumerate() {
            state.lower_risk(height, vote_risk);
            for height in 0..=8 {
                let covering = updates[..=index].iter().filter(|update| update.0 >= height);
                assert_eq!(state.get_lowered_risk(height), covering.map(|update| update.1).reduce(f64::min));
            }
        }
    }
}
