//! Fully connected test nodes that receive one scripted block per second.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_types::*;

use super::node::{TestNode, build_block, build_genesis, build_now, derive_key};
use crate::{Effect, EngineOptions, LOCAL_PEER, Now, finality::chain_view::list_ancestors};

const STEP_MS: u64 = 50;

#[derive(Clone, Copy)]
pub struct NodeConditions {
    /// Messages and blocks pass only between nodes of one side.
    pub side: usize,
    pub is_online: bool,
    /// The time from a block's creation to its confirmation. `None` confirms nothing.
    pub confirmation_ms: Option<u64>,
    pub clock_offset_ms: i64,
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    options: EngineOptions,
    pub nodes: Vec<TestNode>,
    pub conditions: Vec<NodeConditions>,
    pub delay_ms: u64,
    pub time_ms: u64,
    /// Every block, parents first. The block at height `h` is created at second `h`.
    blocks: Vec<Arc<Block>>,
    /// The last block of each growing branch. Node `index` prefers branch `index % branch_tips.len()`.
    pub branch_tips: Vec<Arc<Block>>,
    /// By delivery time: (source, destination, message).
    deliveries: BTreeMap<u64, Vec<(PeerId, usize, ConsensusMessage)>>,
    /// Every own attestation, with the index of its node.
    pub signed: Vec<(usize, Statement)>,
    /// By height from 1: the time from creation to finality at node 0.
    pub latencies_ms: Vec<u64>,
    pub certificate_broadcast_count: usize,
}

impl Cluster {
    pub fn new(node_count: usize) -> Self {
        Self::with_options(build_genesis(node_count, 10_000), node_count, EngineOptions::default())
    }

    pub fn with_options(genesis: Arc<Genesis>, node_count: usize, options: EngineOptions) -> Self {
        let build_node = |index| TestNode::new(&genesis, index, Some(Vec::new()), &options, build_now(0));
        let conditions = NodeConditions { side: 0, is_online: true, confirmation_ms: Some(7_000), clock_offset_ms: 0 };
        Self {
            nodes: (0..node_count).map(build_node).collect(),
            conditions: vec![conditions; node_count],
            delay_ms: 100,
            time_ms: 0,
            blocks: Vec::new(),
            branch_tips: vec![Arc::new(genesis.build_block())],
            deliveries: BTreeMap::new(),
            signed: Vec::new(),
            latencies_ms: Vec::new(),
            certificate_broadcast_count: 0,
            genesis,
            options,
        }
    }

    pub fn get_now(&self, index: usize) -> Now {
        let now = build_now(self.time_ms);
        Now { wall_ms: now.wall_ms.saturating_add_signed(self.conditions[index].clock_offset_ms), ..now }
    }

    pub fn find_withheld_reason(&self, index: usize) -> Option<PendingReason> {
        self.nodes[index].finality.find_withheld_reason(self.get_now(index))
    }

    /// Replaces the node by a new process with `signing_state`, which has the same blocks and the same final block.
    pub fn restart_node(&mut self, index: usize, signing_state: Option<Vec<u8>>) {
        let now = self.get_now(index);
        let mut node = TestNode::new(&self.genesis, index, signing_state, &self.options, now);
        self.blocks.iter().for_each(|block| node.chain.insert_block(block));
        if self.nodes[index].get_final_height() > 0 {
            node.finalize_block(now, self.nodes[index].chain.final_block.hash(), None);
        }
        self.nodes[index] = node;
        self.deliveries.values_mut().for_each(|messages| messages.retain(|message| message.1 != index));
        for other in (0..self.nodes.len()).filter(|&other| other != index) {
            self.nodes[other].finality.handle_peer_connected(PeerId(index as u64));
            self.nodes[index].finality.handle_peer_connected(PeerId(other as u64));
        }
    }

    pub fn inject_message(&mut self, destination: usize, message: ConsensusMessage) {
        let now = self.get_now(destination);
        self.nodes[destination].handle_message(now, PeerId(1_000), message);
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    /// Returns the time until `condition` holds.
    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let started_at = self.time_ms;
        while !condition(self) {
            assert!(self.time_ms - started_at < timeout_ms, "the condition did not hold within {timeout_ms} ms");
            self.run_step();
        }
        self.time_ms - started_at
    }

    /// Returns the time until every online node has a final block above every node's current one.
    #[track_caller]
    pub fn run_until_finality_advances(&mut self, timeout_ms: u64) -> u64 {
        let height = self.nodes.iter().map(TestNode::get_final_height).max().unwrap();
        self.run_until(timeout_ms, |cluster| {
            let mut nodes = cluster.nodes.iter().zip(&cluster.conditions);
            nodes.all(|(node, conditions)| !conditions.is_online || node.get_final_height() > height)
        })
    }

    fn run_step(&mut self) {
        self.time_ms += STEP_MS;
        if self.time_ms.is_multiple_of(1_000) {
            self.extend_branches();
        }
        for (source, destination, message) in self.deliveries.remove(&self.time_ms).unwrap_or_default() {
            let now = self.get_now(destination);
            self.nodes[destination].handle_message(now, source, message);
        }
        for index in 0..self.nodes.len() {
            if self.conditions[index].is_online {
                self.poll_node(index);
            }
        }
        for height in self.latencies_ms.len() as u64 + 1..=self.nodes[0].get_final_height() {
            self.latencies_ms.push(self.time_ms - height * 1_000);
        }
    }

    fn extend_branches(&mut self) {
        for (variant, tip) in self.branch_tips.iter_mut().enumerate() {
            let votes: Vec<_> =
                (0..self.nodes.len()).map(|index| Vote::new(tip.hash(), derive_key(index), 0, 0)).collect();
            *tip = build_block(tip, variant as u64, votes.clone());
            self.blocks.push(tip.clone());
            for (node, vote) in self.nodes.iter_mut().zip(&votes) {
                node.finality.handle_own_vote(vote);
                node.chain.insert_block(tip);
            }
        }
    }

    fn poll_node(&mut self, index: usize) {
        let now = self.get_now(index);
        let node = &mut self.nodes[index];
        let root = node.finality.find_root(&node.chain);
        let extends_root =
            |tip: &&Arc<Block>| list_ancestors(&node.chain, tip.hash()).any(|block| block.hash() == root);
        let tips: Vec<_> = self.branch_tips.iter().filter(extends_root).collect();
        node.chain.tip = tips[index % tips.len()].hash();
        // Level branches confirm nothing until a certificate selects one.
        if let (Some(confirmation_ms), [_]) = (self.conditions[index].confirmation_ms, tips.as_slice()) {
            let is_confirmed = |block: &&Arc<Block>| block.height() * 1_000 + confirmation_ms <= self.time_ms;
            let confirmed = list_ancestors(&node.chain, node.chain.tip).find(is_confirmed);
            node.chain.confirmed_tip = confirmed.unwrap_or(&node.chain.final_block).hash();
        }
        for effect in node.poll_effects(now) {
            match effect {
                Effect::Broadcast { message, .. } => self.broadcast_message(index, &message),
                Effect::Send { peer, message } => self.send_message(index, peer.0 as usize, &message),
                Effect::Persist { messages, .. } => {
                    for message in messages {
                        let ConsensusMessage::Attestation(attestation) = message else {
                            panic!("persisted {message:?}")
                        };
                        self.signed.push((index, attestation.statement));
                        self.broadcast_message(index, &message);
                        self.nodes[index].handle_message(now, LOCAL_PEER, message);
                    }
                }
                Effect::RequestBlock { .. } => {}
                effect => panic!("unexpected effect {effect:?}"),
            }
        }
    }

    fn broadcast_message(&mut self, source: usize, message: &ConsensusMessage) {
        self.certificate_broadcast_count += usize::from(matches!(message, ConsensusMessage::Certificate(_)));
        (0..self.nodes.len()).for_each(|destination| self.send_message(source, destination, message));
    }

    fn send_message(&mut self, source: usize, destination: usize, message: &ConsensusMessage) {
        let conditions = self.conditions[destination];
        if source != destination && conditions.is_online && conditions.side == self.conditions[source].side {
            let delivery = (PeerId(source as u64), destination, message.clone());
            self.deliveries.entry(self.time_ms + self.delay_ms).or_default().push(delivery);
        }
    }
}
