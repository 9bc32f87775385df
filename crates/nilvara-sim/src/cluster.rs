//! A seeded full mesh of honest engines on a virtual clock. Payloads are empty and disks are instantaneous.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_consensus::{
    ChainSnapshot, Consensus, ConsensusStatus, Effect, Engine, EngineOptions, EngineSetup, Input, InsecureKeyring,
    LOCAL_PEER, MiningJob, Now, Omission, PayloadVerdict,
};
use nilvara_types::{Block, ConsensusMessage, Genesis, Hash, Parameters, PayloadCommitment, PeerId, Signer, Vote};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Inputs are delivered in batches, at multiples of this many milliseconds.
const TICK_MS: u64 = 20;

/// A node that is this many final blocks behind a reachable node copies them from it.
const SYNC_LAG: usize = 12;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub parameters: Parameters,
    pub node_count: usize,
    /// The nodes with the lowest indexes are founders of equal weight.
    pub founder_count: usize,
    /// Each message's delay is uniform in this range.
    pub delay_ms: RangeInclusive<u64>,
    pub seed: u64,
}

pub struct SimulatedNode {
    pub engine: Consensus,
    /// Puzzle attempts per second.
    pub hash_rate: f64,
    /// Messages between different sides are lost, without a disconnection.
    pub side: usize,
    /// Indexed by height minus 1.
    pub final_blocks: Vec<Arc<Block>>,
    /// For each block that a certificate made final, the time since its proposal.
    pub finality_latencies: Vec<Duration>,
    pub snapshot: Option<ChainSnapshot>,
    signing_state: Vec<u8>,
    /// The persisted blocks above the final block, by height and hash.
    stored_blocks: BTreeMap<(u64, Hash), Arc<Block>>,
    job: Option<MiningJob>,
    /// The exponentially distributed distance to the next vote, in expected votes.
    mining_distance: f64,
    poll_at: Duration,
}

pub struct Cluster {
    pub nodes: Vec<SimulatedNode>,
    pub delay_ms: RangeInclusive<u64>,
    genesis: Arc<Genesis>,
    random: ChaCha8Rng,
    tick: u64,
    /// The (node index, input) pairs of each future tick.
    inputs: BTreeMap<u64, Vec<(usize, Input)>>,
    proposal_times: HashMap<Hash, Duration>,
}

fn create_setup(genesis: &Arc<Genesis>, index: usize) -> EngineSetup {
    EngineSetup {
        genesis: genesis.clone(),
        keyring: Arc::new(InsecureKeyring::from_index(index)),
        snapshot: None,
        signing_state: Some(Vec::new()),
        options: EngineOptions::default(),
    }
}

impl Cluster {
    /// Starts nodes with equal hash rates that sum to the target vote rate. Panics if the parameters are invalid.
    pub fn new(options: ClusterOptions) -> Self {
        let ClusterOptions { parameters, node_count, founder_count, delay_ms, seed } = options;
        let hash_rate = parameters.get_vote_rate() * parameters.initial_vote_work as f64 / node_count as f64;
        let founders = (0..founder_count).map(|index| Signer { key: InsecureKeyring::from_index(index).0, weight: 1 });
        let genesis = Arc::new(Genesis::new("simulation", 0, parameters, &[], founders.collect(), &[]));
        let nodes = (0..node_count).map(|index| SimulatedNode {
            engine: Consensus::new(create_setup(&genesis, index), Now::default()).expect("the parameters are valid"),
            hash_rate,
            side: 0,
            final_blocks: Vec::new(),
            finality_latencies: Vec::new(),
            snapshot: None,
            signing_state: Vec::new(),
            stored_blocks: BTreeMap::new(),
            job: None,
            mining_distance: 1.0,
            poll_at: Duration::ZERO,
        });
        let mut cluster = Self {
            nodes: nodes.collect(),
            delay_ms,
            genesis,
            random: ChaCha8Rng::seed_from_u64(seed),
            tick: 0,
            inputs: BTreeMap::new(),
            proposal_times: HashMap::default(),
        };
        (0..node_count).for_each(|index| cluster.connect_node(index, 0..index));
        cluster
    }

    fn get_now(&self) -> Now {
        Now { monotonic: Duration::from_millis(self.tick * TICK_MS), wall_ms: 1_800_000_000_000 + self.tick * TICK_MS }
    }

    pub fn get_status(&self, index: usize) -> ConsensusStatus {
        self.nodes[index].engine.get_status(self.get_now())
    }

    fn connect_node(&mut self, index: usize, peers: impl Iterator<Item = usize>) {
        for peer in peers.filter(|peer| *peer != index) {
            self.schedule_input(index, 0, Input::PeerConnected(PeerId(peer as u64)));
            self.schedule_input(peer, 0, Input::PeerConnected(PeerId(index as u64)));
        }
    }

    /// Restarts the node from its latest snapshot, its later blocks and its signing state.
    pub fn restart_node(&mut self, index: usize) {
        let now = self.get_now();
        let node = &mut self.nodes[index];
        let (snapshot, signing_state) = (node.snapshot.clone(), Some(node.signing_state.clone()));
        let setup = EngineSetup { snapshot, signing_state, ..create_setup(&self.genesis, index) };
        node.engine = Consensus::new(setup, now).expect("the node's own snapshot is valid");
        let blocks = node.final_blocks[node.engine.tree().final_block().height() as usize..].to_vec();
        node.engine.handle_input(now, Input::FinalBlocks { blocks, certificate: None });
        for block in node.stored_blocks.values() {
            node.engine.handle_input(now, Input::StoredBlock(block.clone()));
        }
        node.job = None;
        self.connect_node(index, 0..self.nodes.len());
    }

    /// Panics if an engine penalizes a peer or halts, or if two nodes' final blocks differ.
    pub fn run_for(&mut self, duration: Duration) {
        let mut effects = Vec::new();
        for _ in 0..duration.as_millis() as u64 / TICK_MS {
            self.tick += 1;
            let now = self.get_now();
            for (index, input) in self.inputs.remove(&self.tick).unwrap_or_default() {
                self.nodes[index].engine.handle_input(now, input);
                self.nodes[index].poll_at = now.monotonic;
            }
            for index in 0..self.nodes.len() {
                self.mine_votes(index, now);
                if self.nodes[index].poll_at <= now.monotonic {
                    self.nodes[index].poll_at = self.nodes[index].engine.poll_effects(now, &mut effects);
                    effects.drain(..).for_each(|effect| self.apply_effect(index, effect));
                }
            }
        }
    }

    fn mine_votes(&mut self, index: usize, now: Now) {
        let node = &mut self.nodes[index];
        let Some(job) = node.job else { return };
        node.mining_distance -= node.hash_rate * TICK_MS as f64 / 1000.0 / job.work as f64;
        while node.mining_distance < 0.0 {
            node.mining_distance -= (1.0 - self.random.random::<f64>()).ln();
            let miner = InsecureKeyring::from_index(index).0;
            let mut attempts =
                std::iter::repeat_with(|| Vote::new(job.parent, miner, now.wall_ms, self.random.random()));
            let vote = attempts.find(|vote| vote.meets_work(job.work)).expect("the attempts are unlimited");
            node.engine.handle_input(now, Input::VoteMined(vote));
            node.poll_at = now.monotonic;
        }
    }

    fn schedule_input(&mut self, index: usize, delay_ms: u64, input: Input) {
        self.inputs.entry(self.tick + (delay_ms / TICK_MS).max(1)).or_default().push((index, input));
    }

    fn send_message(&mut self, sender: usize, receiver: usize, message: &ConsensusMessage) {
        if sender != receiver && self.nodes[sender].side == self.nodes[receiver].side {
            let delay_ms = self.random.random_range(self.delay_ms.clone());
            let input = Input::Message { source: PeerId(sender as u64), message: message.clone() };
            self.schedule_input(receiver, delay_ms, input);
        }
    }

    fn broadcast_message(&mut self, sender: usize, message: &ConsensusMessage) {
        (0..self.nodes.len()).for_each(|receiver| self.send_message(sender, receiver, message));
    }

    fn apply_effect(&mut self, index: usize, effect: Effect) {
        let now = self.get_now().monotonic;
        match effect {
            Effect::Mine(job) => self.nodes[index].job = Some(job),
            Effect::Broadcast { message, source: None } => self.broadcast_message(index, &message),
            Effect::Send { peer, message } => self.send_message(index, peer.0 as usize, &message),
            Effect::RequestBlock { hash, peer } => {
                let peer = peer.map_or_else(|| self.random.random_range(0..self.nodes.len()), |peer| peer.0 as usize);
                if let Some(block) = self.nodes[peer].engine.tree().get_block(&hash) {
                    self.send_message(peer, index, &ConsensusMessage::Block(block.block().clone()));
                }
            }
            Effect::BuildPayload(request) => {
                let state_root = self.genesis.parameters.is_snapshot_height(request.height).then_some(Hash::ZERO);
                let commitment = PayloadCommitment { state_root, ..PayloadCommitment::default() };
                self.schedule_input(index, 0, Input::PayloadBuilt { request_id: request.request_id, commitment });
            }
            Effect::BlockProposed { block, .. } => drop(self.proposal_times.insert(block.hash(), now)),
            Effect::CheckPayload { block, .. } => {
                let verdict = PayloadVerdict::Valid { omission: Omission::None };
                self.schedule_input(index, 0, Input::PayloadChecked { block: block.hash(), verdict });
            }
            Effect::Persist { signing_state, blocks, messages } => {
                let node = &mut self.nodes[index];
                node.signing_state = signing_state;
                node.stored_blocks.retain(|(height, _), _| *height > node.final_blocks.len() as u64);
                node.stored_blocks.extend(blocks.into_iter().map(|block| ((block.height(), block.hash()), block)));
                for message in messages {
                    self.broadcast_message(index, &message);
                    self.schedule_input(index, 0, Input::Message { source: LOCAL_PEER, message });
                }
            }
            Effect::Finalize(finalization) => {
                for (block, _) in finalization.blocks {
                    self.nodes[index].finality_latencies.push(now - self.proposal_times[&block.hash()]);
                    self.record_final_block(index, block);
                }
                self.sync_lagging_nodes(index);
            }
            Effect::Snapshot(snapshot) => self.nodes[index].snapshot = Some(snapshot),
            // A full mesh needs no relaying.
            Effect::Broadcast { .. } | Effect::RiskLowered { .. } | Effect::DiscardBlocks(_) => {}
            Effect::Penalize { .. } | Effect::Halt { .. } => {
                panic!("node {index} of an honest cluster emitted {effect:?}")
            }
        }
    }

    fn record_final_block(&mut self, index: usize, block: Arc<Block>) {
        let position = self.nodes[index].final_blocks.len();
        assert_eq!(block.height(), position as u64 + 1, "node {index} skipped or repeated a final height");
        for other in self.nodes.iter().filter_map(|node| node.final_blocks.get(position)) {
            assert_eq!(other.hash(), block.hash(), "final blocks conflict at height {}", block.height());
        }
        self.nodes[index].final_blocks.push(block);
    }

    fn sync_lagging_nodes(&mut self, source: usize) {
        let now = self.get_now();
        for index in 0..self.nodes.len() {
            let missing =
                self.nodes[source].final_blocks.get(self.nodes[index].final_blocks.len()..).unwrap_or_default();
            if missing.len() >= SYNC_LAG && self.nodes[source].side == self.nodes[index].side {
                let blocks = missing.to_vec();
                self.nodes[index].final_blocks.extend_from_slice(&blocks);
                self.nodes[index].engine.handle_input(now, Input::FinalBlocks { blocks, certificate: None });
            }
        }
    }
}
