mod admission;
mod height_limit;
mod partition;
mod proposing;
mod validation;
mod weights;

use std::{iter, mem, sync::Arc, time::Duration};

use nilvara_types::*;

use super::{BlockError, BlockSource, CertificateLayer, Chain};
use crate::{
    ChainSnapshot, Effect, EngineSetup, InsecureKeyring, Keyring, Omission, PayloadVerdict, SetupError, TreeBlock,
};

const QUORUM_SIZE: usize = 32;
const WORK: Work = 16;
const LATE_VOTE_HEIGHTS: usize = 4;
const STALL_HEIGHTS: usize = 12;
const PEER: PeerId = PeerId(1);

/// The key index of the chain under test. It is the only founder.
const OWN: usize = 0;
const OTHER: usize = 1;

#[derive(Default)]
struct TestLayer {
    required_blocks: Vec<Hash>,
}

impl CertificateLayer for TestLayer {
    fn verify_certificate(&mut self, certificate: &Certificate, table: &SignerTable) -> Result<(), CertificateError> {
        let is_valid = InsecureKeyring::from_index(OWN).verify_claims(&certificate.list_claims(table)?);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    fn list_required_blocks(&self) -> Vec<Hash> {
        self.required_blocks.clone()
    }
}

struct Fixture {
    chain: Chain,
    layer: TestLayer,
    now: Duration,
    next_nonce: u64,
}

fn create_setup(snapshot: Option<ChainSnapshot>) -> EngineSetup {
    let parameters = Parameters {
        votes_per_block: QUORUM_SIZE as u32,
        initial_vote_work: WORK,
        delay_bound_ms: 2_000,
        leader_timeout_ms: 2_000,
        holdout_ms: 2_000,
        late_vote_heights: LATE_VOTE_HEIGHTS as u64,
        stall_heights: STALL_HEIGHTS as u64,
        epoch_length: 8,
        snapshot_interval: 5,
        ..Profile::K51.to_parameters()
    };
    let keyring = Arc::new(InsecureKeyring::from_index(OWN));
    let genesis = Arc::new(Genesis::new("test", 0, parameters, &[], vec![Signer { key: keyring.0, weight: 1 }], &[]));
    EngineSetup { snapshot, ..EngineSetup::new(genesis, keyring, None) }
}

/// Returns a correctly signed copy of `block` with `change` applied.
fn modify_block(block: &Block, change: impl FnOnce(&mut BlockHeader, &mut BlockBody)) -> Arc<Block> {
    let (mut header, mut body) = (block.header().clone(), block.body().clone());
    change(&mut header, &mut body);
    header.body_hash = body.compute_hash();
    let signature = InsecureKeyring(header.leader).sign(&header.compute_signing_hash());
    Arc::new(Block::new(header, body, signature).unwrap())
}

/// Returns a sibling of `block` that differs only in its payload.
fn create_variant(block: &Block, index: usize) -> Arc<Block> {
    modify_block(block, |header, _| header.payload.transactions_root = Hash::compute(Domain::MerkleNode, &index))
}

impl Fixture {
    fn new() -> Self {
        Self::from_snapshot(None).unwrap()
    }

    /// For chains of over `2 * STALL_HEIGHTS` blocks without a certificate.
    fn without_height_limit() -> Self {
        let mut fixture = Self::new();
        fixture.chain.height_limit.raise_to(u64::MAX);
        fixture
    }

    fn from_snapshot(snapshot: Option<ChainSnapshot>) -> Result<Self, SetupError> {
        let chain = Chain::new(&create_setup(snapshot), Duration::ZERO)?;
        Ok(Self { chain, layer: TestLayer::default(), now: Duration::ZERO, next_nonce: 0 })
    }

    fn get_tip(&self) -> Arc<Block> {
        self.chain.tree.tip().block().clone()
    }

    fn find_block(&self, block: &Block) -> Option<&TreeBlock> {
        self.chain.tree.get_block(&block.hash())
    }

    /// Returns a new vote on `parent` that satisfies `condition`.
    fn find_vote(&mut self, parent: Hash, miner: usize, condition: impl Fn(&Vote) -> bool) -> Vote {
        let key = InsecureKeyring::from_index(miner).0;
        let mut attempts = (self.next_nonce..).map(|nonce| Vote::new(parent, key, self.now.as_millis() as u64, nonce));
        let vote = attempts.find(condition).unwrap();
        self.next_nonce = vote.nonce() + 1;
        vote
    }

    fn mine_votes(&mut self, parent: &Block, miner: usize, count: usize) -> Vec<Vote> {
        let work = parent.header().vote_work;
        iter::repeat_with(|| self.find_vote(parent.hash(), miner, |vote| vote.meets_work(work))).take(count).collect()
    }

    fn receive_votes(&mut self, votes: &[Vote]) -> Vec<Effect> {
        votes.iter().for_each(|vote| self.chain.handle_vote(self.now, *vote, Some(PEER)));
        self.poll_effects()
    }

    /// Returns a valid child of `parent` that `OTHER` leads with `k` new votes.
    fn build_block(&mut self, parent: &Block, late_votes: &[Vote], certificates: Vec<Certificate>) -> Arc<Block> {
        let votes = [&self.mine_votes(parent, OTHER, QUORUM_SIZE), late_votes].concat();
        let leader = InsecureKeyring::from_index(OTHER);
        let keyring = mem::replace(&mut self.chain.keyring, Arc::new(leader));
        self.chain.own_key = leader.0;
        let body = BlockBody { certificates, ..self.chain.assemble_body(&parent.hash(), votes).unwrap() };
        let block = self.chain.assemble_block(&parent.hash(), body, self.create_payload(parent.height() + 1)).unwrap();
        (self.chain.own_key, self.chain.keyring) = (keyring.public_key(), keyring);
        block
    }

    fn create_payload(&self, height: u64) -> PayloadCommitment {
        let state_root = self.chain.parameters().is_snapshot_height(height).then_some(Hash::ZERO);
        PayloadCommitment { state_root, ..Default::default() }
    }

    /// Returns a certificate of epoch 0.
    fn create_certificate(&self, block: &Block, phase: Phase) -> Certificate {
        let boundary = self.chain.genesis.build_block().hash();
        let statement = Statement { epoch: 0, boundary, height: block.height(), block: block.hash(), phase };
        Certificate {
            statement,
            signatures: vec![(0, self.chain.keyring.sign(&statement.compute_signing_hash()))].into(),
        }
    }

    fn poll_effects(&mut self) -> Vec<Effect> {
        self.chain.update_fork_choice(self.now, &self.chain.tree.final_block().hash(), None);
        self.chain.poll_timers(self.now, &self.layer);
        mem::take(&mut self.chain.effects)
    }

    fn advance_clock(&mut self, milliseconds: u64) -> Vec<Effect> {
        self.now += Duration::from_millis(milliseconds);
        self.poll_effects()
    }

    /// Delivers `block`, and answers each payload check with `verdict`.
    fn receive_block_with_verdict(&mut self, block: &Arc<Block>, verdict: PayloadVerdict) -> Vec<Effect> {
        self.chain.handle_block(self.now, block.clone(), BlockSource::Peer(PEER), &mut self.layer);
        for effect in self.chain.effects.clone() {
            if let Effect::CheckPayload { block, .. } = effect {
                self.chain.handle_payload_verdict(self.now, block.hash(), verdict);
            }
        }
        self.poll_effects()
    }

    fn receive_verdict(&mut self, block: &Block, verdict: PayloadVerdict) {
        self.chain.handle_payload_verdict(self.now, block.hash(), verdict);
        self.poll_effects();
    }

    fn receive_block(&mut self, block: &Arc<Block>) -> Vec<Effect> {
        self.receive_block_with_verdict(block, PayloadVerdict::Valid { omission: Omission::None })
    }

    /// Builds and delivers `length` blocks above `parent`.
    fn add_branch(&mut self, parent: &Arc<Block>, length: usize) -> Vec<Arc<Block>> {
        let mut blocks: Vec<Arc<Block>> = Vec::new();
        for _ in 0..length {
            let block = self.build_block(blocks.last().unwrap_or(parent), &[], Vec::new());
            self.receive_block(&block);
            blocks.push(block);
        }
        blocks
    }

    fn extend_tip(&mut self, length: usize) -> Vec<Arc<Block>> {
        self.add_branch(&self.get_tip(), length)
    }

    /// Extends the tip with a block that carries a certificate of the tip.
    fn extend_with_certificate(&mut self, phase: Phase) -> Arc<Block> {
        let block = self.build_block(&self.get_tip(), &[], vec![self.create_certificate(&self.get_tip(), phase)]);
        self.receive_block(&block);
        block
    }
}
