//! One `Finality` with a scripted chain and a cheap signature scheme.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use nilvara_types::*;

use crate::{
    Effect, EngineOptions, EngineSetup, Keyring, Now,
    finality::{BlockId, ChainView, Finality, chain_view::list_ancestors},
};

pub struct TestKeyring {
    key: PublicKey,
    verified_count: AtomicUsize,
}

/// Keys ascend with `index`, so `index` is also the signer index in the founding table.
pub fn derive_key(index: usize) -> PublicKey {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&(index as u16).to_be_bytes());
    PublicKey(key)
}

pub fn sign_as(key: PublicKey, message: &Hash) -> Signature {
    Signature([key.0, message.0].as_flattened().try_into().unwrap())
}

impl Keyring for TestKeyring {
    fn public_key(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, message: &Hash) -> Signature {
        sign_as(self.key, message)
    }

    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool {
        self.verified_count.fetch_add(claims.len(), Ordering::Relaxed);
        claims.iter().all(|claim| claim.signature == sign_as(claim.key, &claim.message))
    }
}

pub fn build_genesis(signer_count: usize, epoch_length: u64) -> Arc<Genesis> {
    let founders = (0..signer_count).map(|index| Signer { key: derive_key(index), weight: 1 }).collect();
    let parameters = Parameters {
        epoch_length,
        block_interval_ms: 1_000,
        delay_bound_ms: 2_000,
        stall_timeout_ms: 10_000,
        ..Profile::Fast.to_parameters()
    };
    Arc::new(Genesis::new("test", 0, parameters, &[], founders, &[]))
}

/// `variant` distinguishes siblings.
pub fn build_block(parent: &Block, variant: u64, votes: Vec<Vote>) -> Arc<Block> {
    let body = BlockBody { votes, ..BlockBody::default() };
    let header = BlockHeader {
        height: parent.height() + 1,
        parent: parent.hash(),
        timestamp_ms: variant,
        body_hash: body.compute_hash(),
        ..BlockHeader::default()
    };
    Arc::new(Block::new(header, body, Signature([0; 64])).unwrap())
}

pub fn build_attestation(statement: Statement, index: usize) -> Attestation {
    let signature = sign_as(derive_key(index), &statement.compute_signing_hash());
    Attestation { statement, signer_index: index as u16, signature }
}

pub fn build_certificate(statement: Statement, indexes: impl Iterator<Item = usize>) -> Certificate {
    let signatures = indexes.map(|index| (index as u16, build_attestation(statement, index).signature));
    Certificate { statement, signatures: Arc::new(signatures.collect()) }
}

pub fn build_now(time_ms: u64) -> Now {
    Now { monotonic: Duration::from_millis(time_ms), wall_ms: 1_000_000_000 + time_ms }
}

pub struct TestChain {
    blocks: BTreeMap<Hash, Arc<Block>>,
    pub final_block: Arc<Block>,
    pub tip: Hash,
    pub confirmed_tip: Hash,
    pub height_limit: Option<u64>,
    pub is_every_block_overdue: bool,
}

impl TestChain {
    /// Adds `block` as the tip if its parent is validated.
    pub fn insert_block(&mut self, block: &Arc<Block>) {
        if self.blocks.contains_key(&block.parent()) {
            self.blocks.insert(block.hash(), block.clone());
            self.tip = block.hash();
        }
    }

    fn set_final_block(&mut self, final_block: &Arc<Block>) {
        let mut blocks: Vec<_> = std::mem::take(&mut self.blocks).into_values().collect();
        blocks.sort_by_key(|block| block.height());
        self.final_block = final_block.clone();
        self.blocks.insert(final_block.hash(), final_block.clone());
        let tip = self.tip;
        blocks.iter().for_each(|block| self.insert_block(block));
        self.tip = tip;
    }
}

impl ChainView for TestChain {
    fn get_final_block(&self) -> &Arc<Block> {
        &self.final_block
    }

    fn find_validated_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.blocks.get(hash)
    }

    fn list_validated_descendants(&self, hash: Hash) -> impl Iterator<Item = BlockId> {
        let blocks = self.blocks.values().map(BlockId::from);
        blocks.filter(move |block| list_ancestors(self, block.hash).any(|ancestor| ancestor.hash() == hash))
    }

    fn contains_block(&self, hash: &Hash) -> bool {
        self.blocks.contains_key(hash)
    }

    fn is_overdue(&self, _hash: &Hash) -> bool {
        self.is_every_block_overdue
    }

    fn get_max_validated_height(&self) -> u64 {
        self.blocks.values().map(|block| block.height()).max().unwrap()
    }

    fn find_height_limit(&self) -> Option<u64> {
        self.height_limit
    }

    fn get_tip(&self) -> Hash {
        self.tip
    }

    fn get_confirmed_tip(&self) -> Hash {
        self.confirmed_tip
    }
}

pub struct TestNode {
    pub finality: Finality,
    pub chain: TestChain,
    /// The table of every epoch after the first.
    pub next_table: SignerTable,
    pub signing_state: Option<Vec<u8>>,
    keyring: Arc<TestKeyring>,
}

impl TestNode {
    pub fn new(
        genesis: &Arc<Genesis>,
        index: usize,
        signing_state: Option<Vec<u8>>,
        options: &EngineOptions,
        now: Now,
    ) -> Self {
        let keyring = Arc::new(TestKeyring { key: derive_key(index), verified_count: AtomicUsize::new(0) });
        let setup = EngineSetup {
            options: options.clone(),
            ..EngineSetup::new(genesis.clone(), keyring.clone(), signing_state.clone())
        };
        let block = Arc::new(genesis.build_block());
        let hash = block.hash();
        Self {
            finality: Finality::new(&setup, Checkpoint::from_genesis(genesis), now),
            chain: TestChain {
                blocks: [(hash, block.clone())].into(),
                final_block: block,
                tip: hash,
                is_every_block_overdue: false,
                confirmed_tip: hash,
                height_limit: None,
            },
            next_table: genesis.build_signer_table(),
            signing_state,
            keyring,
        }
    }

    pub fn get_final_height(&self) -> u64 {
        self.chain.final_block.height()
    }

    /// Returns the number of signatures verified since the last call.
    pub fn take_verified_count(&self) -> usize {
        self.keyring.verified_count.swap(0, Ordering::Relaxed)
    }

    pub fn handle_message(&mut self, now: Now, source: PeerId, message: ConsensusMessage) {
        match message {
            ConsensusMessage::Attestation(attestation) => self.finality.handle_attestation(now, source, attestation),
            ConsensusMessage::Certificate(certificate) => self.finality.handle_certificate(source, certificate),
            ConsensusMessage::TieBreak(tie_break) => self.finality.handle_tie_break(now, source, tie_break),
            ConsensusMessage::Heartbeat(heartbeat) => self.finality.handle_heartbeat(now, source, heartbeat),
            message => panic!("finality sent {message:?}"),
        }
    }

    /// Records a heartbeat of every signer that is `delay_ms` old.
    pub fn record_heartbeats(&mut self, now: Now, delay_ms: u64, final_height: u64, is_signing: bool) {
        let (timestamp_ms, signature) = (now.wall_ms - delay_ms, Signature([0; 64]));
        for (signer, index) in self.finality.checkpoint.table.signers.iter().zip(0..) {
            let heartbeat = Heartbeat { key: signer.key, timestamp_ms, final_height, is_signing, signature };
            self.finality.monitor.record_heartbeat(now, index, &heartbeat);
        }
    }

    pub fn finalize_block(&mut self, now: Now, hash: Hash, certificate: Option<&Certificate>) {
        let mut blocks: Vec<_> = list_ancestors(&self.chain, hash).cloned().collect();
        blocks.pop();
        blocks.reverse();
        self.chain.set_final_block(blocks.last().unwrap());
        let is_boundary = self.get_final_height() == self.finality.get_checkpoint().get_end_height();
        self.finality.handle_final_blocks(now, &blocks, certificate, is_boundary.then_some(&self.next_table));
    }

    pub fn poll_effects(&mut self, now: Now) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.finality.poll_messages(now, &self.chain, &mut effects);
        while let Some(proof) = self.finality.find_finality_proof(&self.chain) {
            self.finalize_block(now, proof.headers[0].compute_hash(), Some(&proof.certificate));
        }
        self.finality.poll_signing(now, &self.chain, &mut effects);
        for effect in &effects {
            if let Effect::Persist { signing_state, .. } = effect {
                self.signing_state = Some(signing_state.clone());
            }
        }
        effects
    }
}
