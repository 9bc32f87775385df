mod ledger_time;
mod proposals;
mod retarget;
mod validation;
mod weights;

use nilvara_types::*;

use super::*;
use crate::{InsecureKeyring, Keyring};

const LEADER: InsecureKeyring = InsecureKeyring(PublicKey([7; 32]));

/// Keys sort by `index`. Key 0 is the founder.
fn create_key(index: u32) -> PublicKey {
    let mut key = PublicKey([9; 32]);
    key.0[1..5].copy_from_slice(&index.to_be_bytes());
    key
}

fn create_genesis(parameters: Parameters) -> Genesis {
    Genesis::new("test", 0, parameters, &[], vec![Signer { key: create_key(0), weight: 7 }], &[])
}

/// A block with the state after it.
#[derive(Clone)]
struct Tip {
    genesis: Genesis,
    block: Block,
    state: ChainState,
}

impl Tip {
    fn new(parameters: Parameters) -> Self {
        let genesis = create_genesis(parameters);
        Self { block: genesis.build_block(), state: ChainState::from_genesis(&genesis), genesis }
    }

    /// Returns the same sequence in every call, with timestamps at the target rate.
    fn mine_votes(&self, miner: u32, count: usize) -> Vec<Vote> {
        let timestamp_ms = self.block.height() * self.genesis.parameters.block_interval_ms;
        let attempts = (0..).map(|nonce| Vote::new(self.block.hash(), create_key(miner), timestamp_ms, nonce));
        attempts.filter(|vote| vote.meets_work(self.block.header().vote_work)).take(count).collect()
    }

    fn create_certificate(&self) -> Certificate {
        let (height, block) = (self.block.height(), self.block.hash());
        let epoch = self.block.get_epoch(self.genesis.parameters.epoch_length);
        let statement = Statement { epoch, boundary: Hash::ZERO, height, block, phase: Phase::Prepare };
        Certificate { statement, signatures: Default::default() }
    }

    fn sign_draft(&self, draft: &BlockDraft) -> Block {
        let state_root = self.genesis.parameters.is_snapshot_height(self.block.height() + 1).then_some(Hash::ZERO);
        draft.sign_block(&LEADER, PayloadCommitment { state_root, ..PayloadCommitment::default() })
    }

    /// Returns the votes of `miner` that a child needs. They repeat the sequence of [`Self::mine_votes`].
    fn mine_quorum(&self, miner: u32) -> Vec<Vote> {
        let QuorumBlock { height, hash, vote_work, required_count } =
            self.state.get_quorum_block(&self.genesis.parameters);
        let timestamp_ms = height * self.genesis.parameters.block_interval_ms;
        let attempts = (0..).map(|nonce| Vote::new(hash, create_key(miner), timestamp_ms, nonce));
        attempts.filter(|vote| vote.meets_work(vote_work)).take(required_count).collect()
    }

    /// Returns a child with a quorum of `miner`, and late votes from `late_sources`.
    fn assemble_child(&self, miner: u32, late_sources: &[VoteSource]) -> Block {
        let (votes, mut sources) = (self.mine_quorum(miner), late_sources.to_vec());
        sources.sort_by_key(|source| source.block.height());
        let is_first =
            self.block.header().version < MIN_ENGINE_BLOCK_VERSION || self.block.header().next_table_hash.is_some();
        let certificate = (!is_first).then(|| self.create_certificate());
        let (height, signature) = (self.block.height(), Signature([0; 64]));
        let reading =
            ClockReading { timestamp_ms: votes[0].timestamp_ms(), height, details_hash: Hash::ZERO, signature };
        let proof =
            self.state.build_clock_proof(&self.genesis, |_| Some(reading).filter(|_| self.state.needs_clock_proof()));
        let (certificates, operations) =
            (Vec::from_iter(certificate), Vec::from_iter(proof.map(ChainOperation::ClockProof)));
        let body = BlockBody { certificates, operations, ..BlockBody::default() };
        self.sign_draft(&BlockDraft::complete_body(&self.genesis, &self.state, &votes, &sources, body))
    }

    fn apply_block(&self, block: Block) -> Result<Self, BlockError> {
        check_format(&self.genesis.parameters, &LEADER, &block)?;
        Ok(Self { state: check_transition(&self.genesis, &self.state, &block)?, block, genesis: self.genesis.clone() })
    }

    fn extend_chain(&self, miner: u32, block_count: usize) -> Self {
        (0..block_count).fold(self.clone(), |tip, _| tip.apply_block(tip.assemble_child(miner, &[])).unwrap())
    }
}

/// Returns `block` after `change`, with a new `body_hash` and signature.
fn alter_block(block: &Block, change: impl FnOnce(&mut BlockHeader, &mut BlockBody)) -> Block {
    let (mut header, mut body) = (block.header().clone(), block.body().clone());
    change(&mut header, &mut body);
    header.body_hash = body.compute_hash();
    let signature = LEADER.sign(&header.compute_signing_hash());
    Block::new(header, body, signature).unwrap()
}
