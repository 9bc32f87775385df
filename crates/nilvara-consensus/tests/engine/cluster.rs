//! Fully connected engines with real signatures. A message takes one step, and payloads and writes are instant.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use nilvara_consensus::{
    ChainSnapshot, Consensus, ConsensusStatus, Effect, Engine, EngineOptions, EngineSetup, Input, LOCAL_PEER,
    MiningJob, Now, PayloadContent, PayloadVerdict,
};
use nilvara_types::{
    Block, BlockRisk, Certificate, ConsensusMessage, EpochProof, Genesis, Hash, Parameters, PayloadCommitment, PeerId,
    Phase, Profile, PublicKey, SecretKey, Signer,
};

const STEP: Duration = Duration::from_millis(125);

#[derive(Clone, Default)]
pub struct Disk {
    pub signing_state: Option<Vec<u8>>,
    pub tentative_blocks: Vec<Arc<Block>>,
    pub stored_blocks: Vec<(Arc<Block>, BlockRisk)>,
    pub certificate: Option<Certificate>,
    pub final_block: Option<(u64, Hash)>,
    /// Where a restarted engine starts.
    pub snapshot: Option<ChainSnapshot>,
    pub epoch_proofs: BTreeMap<u64, EpochProof>,
    pub previous_key: Option<SecretKey>,
}

pub struct Node {
    pub engine: Consensus,
    pub disk: Disk,
    pub key: SecretKey,
    /// Nodes exchange messages only within a side.
    pub side: usize,
    /// If set, the node receives only those attestations of others that this peer sends or relays.
    pub relay_peer: Option<PeerId>,
    /// The additional time that the messages of this node take.
    pub send_delay: Duration,
    /// The additional time that the messages to this node take.
    pub receive_delay: Duration,
    /// The delayed messages, with their arrival times.
    delayed_messages: Vec<(Duration, Input)>,
    pub is_paused: bool,
    pub is_lagging: bool,
    /// If present, collects the answers to [`Effect::CheckPayload`] in place of `inputs`.
    pub delayed_checks: Option<Vec<Input>>,
    /// Whether the engine has emitted [`Effect::ThrottleTransactions`].
    pub has_throttled: bool,
    /// The epoch of each [`Effect::SetSigners`].
    pub shared_epochs: Vec<u64>,
    /// The height of each [`Effect::CheckOmissions`].
    pub omission_check_heights: Vec<u64>,
    pub clock_offset_ms: i64,
    /// Is added to the clock in this node's votes only.
    pub vote_time_offset_ms: i64,
    pub votes_per_step: usize,
    pub latest_snapshot: Option<ChainSnapshot>,
    pub lowered_risks: Vec<(u64, f64)>,
    pub recovery_result: Option<Result<(), nilvara_consensus::RecoveryRefusal>>,
    /// What this engine has last stored with the key.
    pub promise: Option<nilvara_consensus::RecoveryPromise>,
    job: Option<MiningJob>,
    pub inputs: Vec<Input>,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub penalty_count: usize,
    /// Whether votes have echoes, as those of a real miner do.
    pub has_echoes: bool,
    /// The number of transactions that each payload from the mempool claims.
    pub transaction_count: u32,
    /// The lowest `max_bytes` of those payloads.
    pub min_payload_limit: u64,
    /// For the nodes that start next.
    pub options: EngineOptions,
    /// The parent, the height and the node's key of each [`Effect::ExpectProposal`].
    pub expected_proposals: Vec<(Hash, u64, PublicKey)>,
    pub genesis: Arc<Genesis>,
    time: Duration,
    nonce: u64,
}

impl Cluster {
    pub fn new(node_count: usize) -> Self {
        Self::with_epoch_length(node_count, 1_024)
    }

    pub fn with_epoch_length(node_count: usize, epoch_length: u64) -> Self {
        Self::with_parameters(
            node_count,
            Parameters { initial_vote_work: 1, epoch_length, ..Profile::Fast.to_parameters() },
        )
    }

    pub fn with_parameters(node_count: usize, parameters: Parameters) -> Self {
        Self::with_weights(&vec![1; node_count], parameters)
    }

    /// Starts one node per founding weight. A node with a weight of 0 is no founder.
    pub fn with_weights(weights: &[u64], parameters: Parameters) -> Self {
        Self::with_genesis_time(weights, parameters, 0)
    }

    pub fn with_genesis_time(weights: &[u64], parameters: Parameters, timestamp_ms: u64) -> Self {
        let keys = Vec::from_iter((0..weights.len() as u64).map(|index| SecretKey::derive_insecure("engine", index)));
        let signers = keys.iter().zip(weights).map(|(key, &weight)| Signer { key: key.public_key(), weight });
        let founders = signers.filter(|signer| signer.weight > 0).collect();
        let genesis = Arc::new(Genesis::new("test", timestamp_ms, parameters, &[], founders, &[]));
        let mut cluster = Self {
            nodes: Vec::new(),
            penalty_count: 0,
            has_echoes: false,
            transaction_count: 0,
            min_payload_limit: u64::MAX,
            options: EngineOptions::default(),
            expected_proposals: Vec::new(),
            genesis,
            time: Duration::ZERO,
            nonce: 0,
        };
        cluster.nodes = keys.into_iter().map(|key| cluster.create_node(key, Disk::default(), true)).collect();
        cluster.connect_nodes();
        cluster
    }

    pub fn create_node(&mut self, key: SecretKey, disk: Disk, is_disk_trusted: bool) -> Node {
        self.create_node_with_clock(key, disk, is_disk_trusted, 0)
    }

    fn create_node_with_clock(
        &mut self,
        key: SecretKey,
        disk: Disk,
        is_disk_trusted: bool,
        clock_offset_ms: i64,
    ) -> Node {
        self.nonce += 1;
        let setup = EngineSetup {
            signing_state: disk.signing_state.clone(),
            final_block: disk.final_block,
            snapshot: disk.snapshot.clone(),
            previous_keyring: disk.previous_key.clone().map(|key| Arc::new(key) as _),
            is_disk_trusted,
            options: self.options.clone(),
            ..EngineSetup::new(
                self.genesis.clone(),
                Arc::new(key.clone()),
                SecretKey::derive_insecure_seed("", self.nonce),
            )
        }
        .with_epoch_proofs(|epoch| disk.epoch_proofs.get(&epoch).cloned());
        let blocks = disk.stored_blocks.iter().map(|(block, _)| block.clone()).collect();
        let mut inputs = vec![Input::CommittedBlocks { blocks, certificate: disk.certificate.clone() }];
        inputs.extend(disk.tentative_blocks.iter().cloned().map(Input::StoredBlock));
        let engine = Consensus::new(setup, self.read_clocks(clock_offset_ms)).unwrap();
        let votes_per_step = 64 / self.genesis.founders.len();
        Node {
            engine,
            disk,
            key,
            side: 0,
            relay_peer: None,
            send_delay: Duration::ZERO,
            receive_delay: Duration::ZERO,
            delayed_messages: Vec::new(),
            is_paused: false,
            is_lagging: false,
            delayed_checks: None,
            has_throttled: false,
            shared_epochs: Vec::new(),
            omission_check_heights: Vec::new(),
            clock_offset_ms,
            vote_time_offset_ms: 0,
            votes_per_step,
            latest_snapshot: None,
            lowered_risks: Vec::new(),
            recovery_result: None,
            promise: None,
            job: None,
            inputs,
        }
    }

    /// Restarts a node from its own disk, or from the untrusted `copy`.
    pub fn restart_node(&mut self, index: usize, copy: Option<Disk>) {
        let Node { key, disk, side, clock_offset_ms, .. } = &self.nodes[index];
        let (is_trusted, side, clock_offset_ms) = (copy.is_none(), *side, *clock_offset_ms);
        let node = self.create_node_with_clock(key.clone(), copy.unwrap_or(disk.clone()), is_trusted, clock_offset_ms);
        self.nodes[index] = Node { side, ..node };
        self.connect_nodes();
    }

    pub fn connect_nodes(&mut self) {
        let node_count = self.nodes.len();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let peers = (0..node_count).filter(|peer| *peer != index);
            node.inputs.extend(peers.map(|peer| Input::PeerConnected(PeerId(peer as u64))));
        }
    }

    pub fn read_clocks(&self, offset_ms: i64) -> Now {
        Now { monotonic: self.time, wall_ms: (1_800_000_000_000 + self.time.as_millis() as i64 + offset_ms) as u64 }
    }

    pub fn get_status(&self, index: usize) -> ConsensusStatus {
        self.nodes[index].engine.get_status(self.read_clocks(0))
    }

    pub fn inject_message(&mut self, index: usize, message: ConsensusMessage) {
        self.nodes[index].inputs.push(Input::Message { source: PeerId(1_000), message });
    }

    /// Returns a certificate of the first node's epoch that every key has signed.
    pub fn forge_certificate(&self, height: u64, block: Hash, phase: Phase) -> Certificate {
        let pool = self.nodes[0].engine.pool();
        let statement = pool.build_statement(pool.checkpoint().epoch, height, block, phase);
        let sign_statement = |node: &Node| {
            let index = pool.checkpoint().table.find_index(&node.key.public_key()).unwrap();
            (index, node.key.sign(&statement.compute_signing_hash()))
        };
        let mut signatures = Vec::from_iter(self.nodes.iter().map(sign_statement));
        signatures.sort();
        Certificate { statement, signatures: Arc::new(signatures) }
    }

    pub fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            for node in &mut self.nodes {
                let arrived = node.delayed_messages.extract_if(.., |(time, _)| *time <= self.time);
                node.inputs.extend(arrived.map(|(_, input)| input));
            }
            self.time += STEP;
            let batches = Vec::from_iter(self.nodes.iter_mut().map(|node| mem::take(&mut node.inputs)));
            batches.into_iter().enumerate().for_each(|(index, inputs)| self.run_node(index, inputs));
        }
    }

    /// Runs all nodes, and asserts that their stored chains agree.
    pub fn run_seconds(&mut self, seconds: f64) {
        self.run_steps((seconds / STEP.as_secs_f64()) as usize);
        let longest = self.nodes.iter().map(|node| &node.disk.stored_blocks).max_by_key(|blocks| blocks.len()).unwrap();
        for node in &self.nodes {
            assert!(node.disk.stored_blocks.iter().zip(longest).all(|(own, other)| own.0 == other.0));
        }
    }

    fn run_node(&mut self, index: usize, mut inputs: Vec<Input>) {
        let now = self.read_clocks(self.nodes[index].clock_offset_ms);
        let node = &mut self.nodes[index];
        if node.is_paused {
            return;
        }
        inputs.extend(node.is_lagging.then_some(Input::Lagging));
        if let Some(job) = node.job {
            let attempts = (0..node.votes_per_step.max(job.needs_anchor.into())).map(|_| {
                self.nonce += 1;
                let job = MiningJob { digest_hash: job.digest_hash.filter(|_| self.has_echoes), ..job };
                let timestamp_ms = now.wall_ms.saturating_add_signed(node.vote_time_offset_ms);
                (job.list_attempts(node.key.public_key(), timestamp_ms, self.nonce).next().unwrap(), self.nonce)
            });
            let solutions = attempts.filter(|(vote, _)| vote.meets_work(job.work));
            inputs.extend(solutions.map(|(vote, salt)| Input::VoteMined(vote, salt)));
        }
        inputs.into_iter().for_each(|input| node.engine.handle_input(now, input));
        let mut effects = Vec::new();
        node.engine.poll_effects(now, &mut effects);
        effects.into_iter().for_each(|effect| self.apply_effect(index, effect));
    }

    fn send_message(&mut self, index: usize, recipient: Option<PeerId>, message: &ConsensusMessage) {
        let (side, source) = (self.nodes[index].side, PeerId(index as u64));
        let send_delay = self.nodes[index].send_delay;
        for (node, peer) in self.nodes.iter_mut().zip((0..).map(PeerId)) {
            let is_filtered = matches!(message, ConsensusMessage::Attestation(_))
                && node.relay_peer.is_some_and(|peer| peer != source);
            if !is_filtered
                && node.side == side
                && peer != source
                && recipient.is_none_or(|recipient| recipient == peer)
            {
                let input = Input::Message { source, message: message.clone() };
                let delay = send_delay + node.receive_delay;
                if delay.is_zero() {
                    node.inputs.push(input);
                } else {
                    node.delayed_messages.push((self.time + delay, input));
                }
            }
        }
    }

    fn apply_effect(&mut self, index: usize, effect: Effect) {
        let node = &mut self.nodes[index];
        match effect {
            Effect::Mine(job) => node.job = job,
            Effect::Broadcast { message, source: None }
            | Effect::Broadcast { message: message @ ConsensusMessage::Certificate(_), .. } => {
                self.send_message(index, None, &message)
            }
            Effect::Broadcast { message: message @ ConsensusMessage::Attestation(_), .. } => {
                if let Some(peer) = self.nodes.iter().position(|node| node.relay_peer == Some(PeerId(index as u64))) {
                    self.send_message(index, Some(PeerId(peer as u64)), &message);
                }
            }
            Effect::Send { peer, message } => self.send_message(index, Some(peer), &message),
            Effect::RequestBlock { hash, .. } => {
                for holder in 0..self.nodes.len() {
                    if let Some(entry) = self.nodes[holder].engine.tree().find_block(&hash) {
                        self.send_message(
                            holder,
                            Some(PeerId(index as u64)),
                            &ConsensusMessage::Block(entry.block.clone()),
                        );
                    }
                }
            }
            Effect::BuildPayload(request) => {
                let state_root = self.genesis.parameters.is_snapshot_height(request.height).then_some(Hash::ZERO);
                let mut commitment = PayloadCommitment { state_root, ..PayloadCommitment::default() };
                if let PayloadContent::Mempool { max_bytes, .. } = request.content {
                    commitment.transaction_count = self.transaction_count;
                    self.min_payload_limit = self.min_payload_limit.min(max_bytes);
                }
                node.inputs.push(Input::PayloadBuilt { request_id: request.request_id, commitment });
            }
            Effect::CheckPayload { block, .. } => {
                let inputs = node.delayed_checks.as_mut().unwrap_or(&mut node.inputs);
                inputs.push(Input::PayloadChecked { block: block.hash(), verdict: PayloadVerdict::Valid })
            }
            Effect::Persist { signing_state, blocks, messages } => {
                node.disk.signing_state = Some(signing_state);
                node.disk.tentative_blocks.extend(blocks);
                for message in messages {
                    self.send_message(index, None, &message);
                    self.nodes[index].inputs.push(Input::Message { source: LOCAL_PEER, message });
                }
            }
            Effect::Finalize(finalization) => {
                let header = &finalization.proof.headers[0];
                if finalization.is_final {
                    node.disk.final_block = Some((header.height, header.compute_hash()));
                }
                if let Some(next_table) = finalization.next_table {
                    let finality = finalization.proof.clone();
                    node.disk
                        .epoch_proofs
                        .insert(finality.certificate.statement.epoch, EpochProof { finality, next_table });
                }
                node.disk.stored_blocks.extend(finalization.blocks);
                node.disk.certificate = Some(finalization.proof.certificate);
            }
            Effect::ExpectProposal { parent, height, .. } => {
                self.expected_proposals.push((parent, height, node.key.public_key()))
            }
            Effect::CheckOmissions { block, .. } => node.omission_check_heights.push(block.height()),
            Effect::Snapshot(snapshot) => node.latest_snapshot = Some(snapshot),
            Effect::RiskLowered { height, vote_risk } => node.lowered_risks.push((height, vote_risk)),
            Effect::SetSigners { epoch, .. } => node.shared_epochs.push(epoch),
            Effect::ThrottleTransactions(_) => node.has_throttled = true,
            Effect::RecoveryResult { result, .. } => node.recovery_result = Some(result),
            Effect::StorePromise(promise) => node.promise = Some(*promise),
            Effect::Penalize { .. } => self.penalty_count += 1,
            _ => {}
        }
    }

    /// Asserts that each node signs, and finalizes a block within the next two seconds.
    #[track_caller]
    pub fn assert_progress(&mut self) {
        let heights = Vec::from_iter((0..self.nodes.len()).map(|index| self.get_status(index).final_height));
        self.run_seconds(2.0);
        for (index, height) in heights.into_iter().enumerate() {
            let status = self.get_status(index);
            let is_advancing = status.final_height > height && status.withheld_reason.is_none();
            assert!(is_advancing && status.signing.is_signing, "node {index}: {status:?}");
        }
        assert_eq!(self.penalty_count, 0);
    }
}
