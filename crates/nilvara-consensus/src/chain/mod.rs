//! Votes and blocks: validation, the tree that holds them, proposing, and fetching what is missing.

mod absent_blocks;
mod admission;
mod assembly;
mod error;
mod height_limit;
mod holdout;
mod orphans;
mod peers;
mod proposer;
mod pruning;
mod retarget;
mod state;
#[cfg(test)]
mod tests;
mod validation;
mod weights;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use absent_blocks::PendingHeaders;
pub(crate) use admission::{BlockSource, compute_rival_work, find_admission_time};
pub use error::BlockError;
use foldhash::HashMap;
use height_limit::HeightLimit;
pub(crate) use height_limit::{PreparedHeights, get_pause_distance, get_round_duration};
use nilvara_types::{Checkpoint, Genesis, Hash, Parameters, PeerId, PublicKey, SignerTable, Statement, Vote};
use orphans::OrphanPool;
use peers::PeerState;
use proposer::Proposal;
use state::ChainState;
pub(crate) use validation::CertificateLayer;

use crate::{BlockTree, ChainSnapshot, Effect, EngineSetup, Keyring, SetupError};

/// A vote that this process mined.
#[derive(Clone, Copy, Debug)]
struct OwnVote {
    parent_height: u64,
    mined_at: Duration,
}

/// The proof-of-work layer of one node. All times are on its monotonic clock.
pub struct Chain {
    genesis: Arc<Genesis>,
    keyring: Arc<dyn Keyring>,
    own_key: PublicKey,
    tree: BlockTree,
    /// The state after each block of `tree`.
    states: HashMap<Hash, ChainState>,
    orphans: OrphanPool,
    pending_headers: PendingHeaders,
    own_votes: HashMap<Hash, OwnVote>,
    /// The smallest of the latest own votes that share a parent.
    smallest_own_vote: Option<Vote>,
    /// The held-out blocks, by the end of their hold-out.
    holdouts: BTreeSet<(Duration, Hash)>,
    /// The commit certificates that finalized blocks in the last `4Δ`, and the one before, with their times.
    recent_commits: VecDeque<(Duration, Statement)>,
    /// The same for each new maximum of the root's height.
    recent_root_heights: VecDeque<(Duration, u64)>,
    root_height: u64,
    height_limit: HeightLimit,
    peers: BTreeMap<PeerId, PeerState>,
    /// The block whose payload the driver is building.
    proposal: Option<Proposal>,
    propose_eagerly: bool,
    next_request_id: u64,
    mining_parent: Option<Hash>,
    next_sweep_at: Duration,
    is_syncing: bool,
    /// Above the delay bound, most leaders propose at every height and none of those blocks can become final. So the
    /// node neither proposes transactions nor expects them. See `journal/fault-suite.md`.
    is_delay_exceeded: bool,
    is_overloaded: bool,
    /// Effects of inputs, until the next poll.
    effects: Vec<Effect>,
}

impl Chain {
    pub(crate) fn new(setup: &EngineSetup, now: Duration) -> Result<Self, SetupError> {
        let genesis = setup.genesis.clone();
        let (block, state) = match &setup.snapshot {
            Some(snapshot) => (snapshot.block.clone(), ChainState::from_snapshot(&genesis.parameters, snapshot)?),
            None => (Arc::new(genesis.build_block()), ChainState::from_genesis(&genesis)),
        };
        Ok(Self {
            keyring: setup.keyring.clone(),
            own_key: setup.keyring.public_key(),
            states: HashMap::from_iter([(block.hash(), state)]),
            tree: BlockTree::new(block, now),
            orphans: OrphanPool::new(Duration::from_millis(genesis.parameters.delay_bound_ms) / 2),
            pending_headers: PendingHeaders::default(),
            own_votes: HashMap::default(),
            smallest_own_vote: None,
            holdouts: BTreeSet::new(),
            recent_commits: VecDeque::new(),
            recent_root_heights: VecDeque::new(),
            root_height: 0,
            height_limit: HeightLimit::default(),
            peers: BTreeMap::new(),
            proposal: None,
            propose_eagerly: setup.options.propose_eagerly,
            next_request_id: 0,
            mining_parent: None,
            next_sweep_at: now,
            is_syncing: false,
            is_delay_exceeded: false,
            is_overloaded: false,
            effects: Vec::new(),
            genesis,
        })
    }

    pub fn tree(&self) -> &BlockTree {
        &self.tree
    }

    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    fn quorum_size(&self) -> usize {
        self.parameters().votes_per_block as usize
    }

    fn delay_bound(&self) -> Duration {
        Duration::from_millis(self.parameters().delay_bound_ms)
    }

    /// Returns whether the node holds the block, in the tree or as an orphan.
    pub fn contains_block(&self, hash: &Hash) -> bool {
        self.tree.get_block(hash).is_some() || self.orphans.contains_block(hash)
    }

    /// Returns whether a child of `parent` is a stalled block, which must have no transactions.
    pub fn is_child_stalled(&self, parent: &Hash) -> bool {
        self.states.get(parent).is_some_and(|state| state.is_child_stalled(self.parameters()))
    }

    /// Returns the checkpoint of the epoch that the final block's children belong to.
    pub(crate) fn build_checkpoint(&self) -> Checkpoint {
        self.states[&self.tree.final_block().hash()].build_checkpoint(&self.genesis)
    }

    /// Returns the table of the next epoch, if the final block is a boundary.
    pub(crate) fn get_next_table(&self) -> Option<&SignerTable> {
        self.states[&self.tree.final_block().hash()].get_next_table(self.parameters())
    }

    /// Returns the snapshot at the final block, if that is at a snapshot height.
    fn build_snapshot(&self) -> Option<ChainSnapshot> {
        let block = self.tree.final_block().block();
        self.parameters().is_snapshot_height(block.height()).then(|| ChainSnapshot {
            block: block.clone(),
            chain_state: self.states[&block.hash()].encode_snapshot(self.parameters()),
        })
    }

    pub(crate) fn is_syncing(&self) -> bool {
        self.is_syncing
    }

    pub(crate) fn set_delay_exceeded(&mut self, is_delay_exceeded: bool) {
        self.is_delay_exceeded = is_delay_exceeded;
    }

    /// Returns whether an honest leader with this node's view puts transactions into a child of `parent`.
    fn expects_transactions(&self, parent: &Hash) -> bool {
        !self.is_delay_exceeded && !self.is_child_stalled(parent)
    }

    pub(crate) fn set_overloaded(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    pub(crate) fn set_syncing(&mut self, is_syncing: bool) {
        self.is_syncing = is_syncing;
    }

    pub(crate) fn drain_effects(&mut self, effects: &mut Vec<Effect>) {
        effects.append(&mut self.effects);
    }

    /// Ends expired hold-outs, and updates the tip. The fork choice starts at the validated block `provisional_root`, or
    /// else at `root`.
    pub(crate) fn update_fork_choice(&mut self, now: Duration, root: &Hash, provisional_root: Option<Hash>) {
        self.end_holdouts(now);
        self.tree.update_fork_choice(&provisional_root.unwrap_or(*root));
        self.record_root_height(now, root);
    }

    /// Mines and proposes on the tip, and acts on expired timers. Returns the time of the next timer.
    pub(crate) fn poll_timers(&mut self, now: Duration, layer: &impl CertificateLayer) -> Duration {
        self.update_mining_job();
        let proposal_at = if self.height_limit.is_tip_blocked() { None } else { self.poll_proposal(now) };
        let proposal_at = proposal_at.unwrap_or(Duration::MAX);
        if self.orphans.next_request_at() <= now {
            self.request_missing_blocks(now);
        }
        if self.next_sweep_at <= now {
            self.next_sweep_at = now + 4 * self.delay_bound();
            self.sweep_tree(now, &layer.list_required_blocks());
        }
        let holdout_end = self.holdouts.iter().map(|(end, _)| *end).find(|end| *end > now).unwrap_or(Duration::MAX);
        let batch_at = self.send_branch_batches(now);
        proposal_at.min(holdout_end).min(batch_at).min(self.orphans.next_request_at()).min(self.next_sweep_at)
    }
}
