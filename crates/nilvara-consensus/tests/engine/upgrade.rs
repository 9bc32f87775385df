//! The lost work of block version 3, after the upgrade. Nodes 0 and 1 are the attacker.

use std::sync::Arc;

use nilvara_consensus::chain::{BlockDraft, ChainState, check_transition};
use nilvara_types::{
    Block, BlockBody, BlockRisk, Certificate, ChainOperation, ConsensusMessage, EpochProof, FinalityProof, Hash,
    PayloadCommitment, Phase, Statement, Vote,
};

use crate::{
    cluster::{Cluster, Disk},
    signer_bound::{add_joiner, create_parameters, get_attacker_share, is_finalizing, run_epochs},
};

const STEP_MS: u64 = 125;
const HEALTHY_ATTEMPTS: [usize; 8] = [32; 8];

/// A chain of block version 3, which every node of `cluster` has signed.
struct OldChain {
    cluster: Cluster,
    block: Arc<Block>,
    state: ChainState,
    certificate: Option<Certificate>,
    disk: Disk,
    elapsed_ms: u64,
}

impl OldChain {
    fn new() -> Self {
        let cluster = Cluster::with_parameters(8, create_parameters());
        let (block, state) = (cluster.genesis.build_block().into(), ChainState::from_genesis(&cluster.genesis));
        Self { cluster, block, state, certificate: None, disk: Disk::default(), elapsed_ms: 0 }
    }

    /// Certifies the last block. `parent` is the state before it.
    fn build_certificate(&self, parent: &ChainState, phase: Phase) -> Certificate {
        let checkpoint = parent.build_checkpoint(&self.cluster.genesis);
        let (height, block) = (self.block.height(), self.block.hash());
        let statement = Statement { epoch: checkpoint.epoch, boundary: checkpoint.boundary, height, block, phase };
        let mut signatures = Vec::from_iter(self.cluster.nodes.iter().filter_map(|node| {
            Some((
                checkpoint.table.find_index(&node.key.public_key())?,
                node.key.sign(&statement.compute_signing_hash()),
            ))
        }));
        signatures.sort();
        Certificate { statement, signatures: Arc::new(signatures) }
    }

    /// Each node makes its entry of `attempt_counts` per step.
    fn mine_votes(&mut self, attempt_counts: [usize; 8]) -> Vec<Vote> {
        let (mut votes, parent) = (Vec::new(), self.block.hash());
        while votes.len() < self.cluster.genesis.parameters.votes_per_block as usize {
            self.elapsed_ms += STEP_MS;
            let time_ms = self.cluster.read_clocks(0).wall_ms + self.elapsed_ms;
            for (node, count) in self.cluster.nodes.iter().zip(attempt_counts) {
                let attempts = (0..count as u64).map(|nonce| Vote::new(parent, node.key.public_key(), time_ms, nonce));
                votes.extend(attempts.filter(|vote| vote.meets_work(self.block.header().vote_work)));
            }
        }
        votes.sort_by_key(Vote::hash);
        votes
    }

    fn mine_blocks(&mut self, block_count: u64, attempt_counts: [usize; 8]) {
        let genesis = self.cluster.genesis.clone();
        for _ in 0..block_count {
            let mut votes = self.mine_votes(attempt_counts);
            let late_votes = votes.split_off(genesis.parameters.votes_per_block as usize);
            let certificates = Vec::from_iter(self.certificate.take());
            let body = BlockBody { votes, late_votes, certificates, ..BlockBody::default() };
            let draft = BlockDraft::from_versioned_body(&genesis, &self.state, 3, body).unwrap();
            let state_root = genesis.parameters.is_snapshot_height(self.block.height() + 1).then_some(Hash::ZERO);
            let payload = PayloadCommitment { state_root, ..PayloadCommitment::default() };
            self.block = draft.sign_block(&self.cluster.nodes[0].key, payload).into();
            let state = check_transition(&genesis, &self.state, &self.block).unwrap();
            let parent = std::mem::replace(&mut self.state, state);
            let commit = self.build_certificate(&parent, Phase::Commit);
            if genesis.parameters.is_epoch_boundary(self.block.height()) {
                let finality = FinalityProof::new(vec![self.block.header().clone()], commit.clone());
                let proof = EpochProof { finality, next_table: self.state.table().clone() };
                self.disk.epoch_proofs.insert(commit.statement.epoch, proof);
            } else {
                self.certificate = Some(self.build_certificate(&parent, Phase::Prepare));
            }
            if state_root.is_some() {
                let chain_state = self.state.encode_snapshot(&genesis.parameters);
                self.disk.snapshot = Some(nilvara_consensus::ChainSnapshot { block: self.block.clone(), chain_state });
            }
            self.disk.stored_blocks.push((self.block.clone(), BlockRisk { vote_risk: None, signer_risk: 0.0 }));
            (self.disk.certificate, self.disk.final_block) =
                (Some(commit), Some((self.block.height(), self.block.hash())));
        }
    }

    /// Starts the nodes on this chain: the even ones from its last snapshot, and the others from the genesis.
    fn upgrade_nodes(mut self, attempt_counts: [usize; 8]) -> Cluster {
        for (index, attempt_count) in attempt_counts.into_iter().enumerate() {
            let node = &mut self.cluster.nodes[index];
            (node.disk, node.clock_offset_ms) = (self.disk.clone(), self.elapsed_ms as i64);
            node.disk.snapshot.take_if(|_| index % 2 == 1);
            self.cluster.restart_node(index, None);
            self.cluster.nodes[index].votes_per_step = attempt_count;
            if let Some(certificate) = self.certificate.clone() {
                self.cluster.inject_message(index, ConsensusMessage::Certificate(certificate));
            }
        }
        self.cluster
    }
}

/// Returns the `f` that the current table states, which receipts and joiners use.
fn get_stated_share(cluster: &Cluster) -> f64 {
    let bounds = cluster.nodes[2].engine.pool().checkpoint().table.bounds.unwrap();
    nilvara_types::TableBounds::to_fraction(bounds.attacker_share)
}

#[test]
fn receipts_and_joiners_get_the_reference_rate_from_before_a_long_outage_and_an_upgrade() {
    let (mut chain, attempt_counts) = (OldChain::new(), [32, 32, 16, 16, 16, 16, 16, 16]);
    chain.mine_blocks(200, HEALTHY_ATTEMPTS);
    chain.mine_blocks(250, attempt_counts);
    let mut cluster = chain.upgrade_nodes(attempt_counts);
    cluster.run_steps(1);
    assert!(cluster.get_status(2).signing.max_attacker_share > get_attacker_share(&cluster));
    for _ in 0..2 {
        run_epochs(&mut cluster, 2);
        let attacker_share = get_attacker_share(&cluster);
        assert!(attacker_share > 0.37 && get_stated_share(&cluster) > attacker_share, "{:?}", cluster.get_status(2));
    }
    let index = add_joiner(&mut cluster);
    cluster.run_seconds(4.0);
    assert_eq!(cluster.get_status(index).signing.max_attacker_share, get_stated_share(&cluster));
    assert_eq!(cluster.penalty_count, 0);
}

#[test]
fn the_first_table_after_the_upgrade_covers_the_stalls_before_it() {
    let mut chain = OldChain::new();
    chain.mine_blocks(160, HEALTHY_ATTEMPTS);
    for _ in 0..12 {
        chain.mine_blocks(9, HEALTHY_ATTEMPTS);
        chain.mine_blocks(1, [32, 32, 0, 0, 0, 0, 0, 0]);
        chain.mine_blocks(1, [32, 32, 0, 0, 0, 0, 0, 0]);
    }
    let mut cluster = chain.upgrade_nodes(HEALTHY_ATTEMPTS);
    cluster.run_steps(1);
    run_epochs(&mut cluster, 1);
    let attacker_share = get_attacker_share(&cluster);
    assert!(attacker_share > 0.31 && get_stated_share(&cluster) > attacker_share, "{:?}", cluster.get_status(2));
}

#[test]
fn the_upgrade_of_a_healthy_network_whose_weight_has_moved_needs_no_further_signers() {
    let (mut chain, attempt_counts) = (OldChain::new(), [32, 32, 64, 0, 32, 32, 32, 32]);
    chain.mine_blocks(290, attempt_counts);
    let mut cluster = chain.upgrade_nodes(attempt_counts);
    cluster.nodes[2].is_paused = true;
    cluster.run_seconds(10.0);
    assert!(is_finalizing(&mut cluster, 0) && is_finalizing(&mut cluster, 1), "{:?}", cluster.get_status(0));
    assert_eq!(cluster.penalty_count, 0);
}

#[test]
fn a_first_block_with_another_history_is_refused() {
    for is_forged in [false, true] {
        let mut chain = OldChain::new();
        chain.mine_blocks(160, HEALTHY_ATTEMPTS);
        let mut cluster = chain.upgrade_nodes(HEALTHY_ATTEMPTS);
        let find_block =
            |cluster: &Cluster| Some(cluster.nodes[0].engine.tree().list_blocks(161..).next()?.block.clone());
        cluster.nodes[1].is_paused = true;
        while find_block(&cluster).is_none() {
            cluster.run_steps(1);
        }
        let mut body = find_block(&cluster).unwrap().body().clone();
        for operation in body.operations.iter_mut().filter(|_| is_forged) {
            if let ChainOperation::UpgradeHistory(history) = operation {
                history.0.last_mut().unwrap().reference_hash_rate.0 /= 2;
            }
        }
        let draft = BlockDraft::from_body(&cluster.genesis, &cluster.nodes[0].engine.tree().committed().state, body);
        let block = Arc::new(draft.unwrap().sign_block(&cluster.nodes[1].key, PayloadCommitment::default()));
        cluster.inject_message(0, ConsensusMessage::Block(block.clone()));
        cluster.run_steps(1);
        assert_eq!(cluster.nodes[0].engine.tree().find_block(&block.hash()).is_none(), is_forged);
        assert_eq!(cluster.penalty_count, usize::from(is_forged));
    }
}
