//! A signed and executed history in memory, for tests.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use nilvara_ledger::{BlockContext, Ledger, MempoolLimits, Selection};
use nilvara_types::*;

use super::{History, Piece, protocol::MAX_PROOF_HEIGHTS};

/// The one signer, leader and funded account.
pub fn create_key() -> SecretKey {
    SecretKey::derive_insecure("sync", 0)
}

#[derive(Clone)]
pub struct TestHistory {
    pub genesis: Arc<Genesis>,
    pub balances: Arc<[OpeningBalance]>,
    pub blocks: BTreeMap<u64, ExecutedBlock>,
    /// By height. The block of an installed snapshot has only a proof.
    pub proofs: BTreeMap<u64, FinalityProof>,
    pub pruned_headers: BTreeMap<u64, BlockHeader>,
    pub epoch_proofs: Vec<EpochProof>,
    pub snapshot: Option<(SnapshotMetadata, Vec<Vec<u8>>)>,
    pub fetches_old_blocks: bool,
    pub has_backfill_space: bool,
    /// The heights of a missing log segment. They count as held even while `blocks` lacks them.
    pub lost_heights: Range<u64>,
    pub damaged_epochs: Vec<u64>,
    /// The number of transactions of each block, and of their no-ops.
    pub block_shape: (u64, usize),
}

impl TestHistory {
    /// Returns a history without blocks. Each account adds 48 bytes to a snapshot.
    pub fn new(epoch_length: u64, snapshot_interval: u64, account_count: u32) -> Self {
        let key = create_key().public_key();
        let accounts = (1..account_count).map(|index| PublicKey(Hash::compute(Domain::KeyDerivation, &index).0));
        let balances: Arc<[_]> = [key]
            .into_iter()
            .chain(accounts)
            .map(|account| OpeningBalance { account, asset: 0, amount: 1 << 32 })
            .collect();
        let parameters =
            Parameters { epoch_length, attacker_share: 0.05, snapshot_interval, ..Profile::Fast.to_parameters() };
        let genesis = Genesis::new("sync", 0, parameters, &[], vec![Signer { key, weight: 1 }], &balances).into();
        Self {
            genesis,
            balances,
            blocks: [].into(),
            proofs: [].into(),
            pruned_headers: [].into(),
            epoch_proofs: Vec::new(),
            snapshot: None,
            fetches_old_blocks: false,
            has_backfill_space: true,
            lost_heights: 0..0,
            damaged_epochs: Vec::new(),
            block_shape: (1, 1),
        }
    }

    /// Fills an empty history up to `last_height`, with blocks of `block_shape`. From `fork_height` on, the blocks differ
    /// from those of a history without a fork.
    pub fn with_blocks(mut self, last_height: u64, fork_height: Option<u64>) -> Self {
        let (key, genesis) = (create_key(), self.genesis.clone());
        let mut ledger = Ledger::from_genesis(genesis.clone(), &self.balances, MempoolLimits::default()).unwrap();
        let (sender, table, mut boundary) = (key.public_key(), genesis.build_signer_table(), ledger.final_hash());
        for height in 1..=last_height {
            let (transaction_count, operation_count) = self.block_shape;
            let transactions =
                Vec::from_iter(((height - 1) * transaction_count..height * transaction_count).map(|sequence| {
                    let (operations, fee) = (vec![Operation::Noop; operation_count], 1_000 * operation_count as u64);
                    let body =
                        TransactionBody { sender, lane: 0, sequence, expiry_height: 2, fee, operations, nonce: None };
                    body.sign(&genesis.compute_network_id(), &key).unwrap()
                }));
            let timestamp_ms = (Some(height) == fork_height).into();
            let built = ledger
                .build_payload(
                    BlockContext::new(ledger.final_hash(), height, timestamp_ms),
                    &[],
                    Selection::Given(&transactions),
                )
                .unwrap();
            let header = BlockHeader {
                version: BLOCK_VERSION,
                height,
                parent: ledger.final_hash(),
                timestamp_ms,
                vote_work: genesis.parameters.initial_vote_work,
                leader: sender,
                body_hash: BlockBody::default().compute_hash(),
                payload: built.commitment(),
                chain_state_hash: built
                    .commitment()
                    .state_root
                    .map(|_| Hash::compute_raw(Domain::ChainState, b"state")),
                next_table_hash: genesis.parameters.is_epoch_boundary(height).then(|| table.compute_hash()),
            };
            let signature = key.sign(&header.compute_signing_hash());
            let block = Arc::new(Block::new(header.clone(), BlockBody::default(), signature).unwrap());
            let results = ledger.apply_final(&block, built.transactions().clone()).unwrap();
            if header.chain_state_hash.is_some() {
                let export = ledger.export_snapshot();
                let (chain_state, ledger_manifest) = (b"state".into(), encode(export.manifest()));
                let metadata = SnapshotMetadata { block: block.clone(), chain_state, ledger_manifest };
                self.snapshot = Some((metadata, export.read_chunks().unwrap()));
            }
            let epoch = self.epoch_proofs.len() as u64;
            let statement = Statement { epoch, boundary, height, block: block.hash(), phase: Phase::Commit };
            let signatures = Arc::new(vec![(0, key.sign(&statement.compute_signing_hash()))]);
            let proof = FinalityProof::new(vec![header], Certificate { statement, signatures });
            if genesis.parameters.is_epoch_boundary(height) {
                self.epoch_proofs.push(EpochProof { finality: proof.clone(), next_table: table.clone() });
                boundary = block.hash();
            }
            let rejections = Arc::unwrap_or_clone(results.rejections);
            self.blocks.insert(height, ExecutedBlock { block, payload: results.transactions, rejections });
            self.proofs.insert(height, proof);
        }
        self
    }

    pub fn prune_below(&mut self, height: u64) {
        self.pruned_headers
            .extend(self.proofs.range(..height).map(|(height, proof)| (*height, proof.headers[0].clone())));
        (self.blocks, self.proofs) = (self.blocks.split_off(&height), self.proofs.split_off(&height));
    }
}

impl History for TestHistory {
    fn get_stored_height(&self) -> u64 {
        self.proofs.last_key_value().map_or(0, |(height, _)| *height)
    }

    fn get_first_height(&self) -> u64 {
        let is_missing = |height: &u64| !self.blocks.contains_key(height) && !self.lost_heights.contains(height);
        (0..=self.get_stored_height()).rfind(is_missing).unwrap() + 1
    }

    fn get_snapshot_height(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |(metadata, _)| metadata.block.height())
    }

    fn has_backfill_space(&self) -> bool {
        self.has_backfill_space
    }

    fn is_block_lost(&self, height: u64) -> bool {
        self.lost_heights.contains(&height) && !self.blocks.contains_key(&height)
    }

    fn take_missing_heights(&self) -> Option<RangeInclusive<u64>> {
        if let Some(height) = self.lost_heights.clone().find(|height| self.is_block_lost(*height)) {
            return Some(height..=height.next_multiple_of(self.genesis.parameters.epoch_length));
        }
        self.find_missing_heights_below(self.get_first_height()).filter(|_| self.fetches_old_blocks)
    }

    fn find_missing_heights_below(&self, height: u64) -> Option<RangeInclusive<u64>> {
        let last_height = height.checked_sub(1).filter(|height| *height > 0 && !self.blocks.contains_key(height))?;
        Some(last_height - (last_height - 1) % self.genesis.parameters.epoch_length % MAX_PROOF_HEIGHTS..=last_height)
    }

    fn find_oldest_missing_heights(&self, min_height: u64) -> Option<RangeInclusive<u64>> {
        let mut heights = min_height.max(*self.blocks.keys().next()?)..self.get_first_height();
        let height = heights.find(|height| !self.blocks.contains_key(height))?;
        Some(height..=height.next_multiple_of(self.genesis.parameters.epoch_length).min(height + MAX_PROOF_HEIGHTS - 1))
    }

    fn read_header(&self, height: u64) -> Option<BlockHeader> {
        Some(self.proofs.get(&height)?.headers[0].clone())
    }

    fn read_pruned_headers(&self, height: u64) -> Vec<BlockHeader> {
        (height..height.saturating_add(100)).map_while(|height| self.pruned_headers.get(&height).cloned()).collect()
    }

    fn read_finality_proof(&self, height: u64) -> Option<FinalityProof> {
        self.proofs.get(&height).cloned()
    }

    fn read_epoch_proof(&self, epoch: u64) -> Option<EpochProof> {
        self.epoch_proofs.get(epoch as usize).filter(|_| !self.damaged_epochs.contains(&epoch)).cloned()
    }

    fn list_damaged_epochs(&self) -> Vec<u64> {
        self.damaged_epochs.clone()
    }

    fn read_block(&self, height: u64, range: Range<u64>) -> Option<Piece> {
        Some(Piece::from_item(&encode(self.blocks.get(&height)?), range))
    }

    fn read_snapshot(&self, height: u64, chunk_index: Option<u32>, range: Range<u64>) -> Option<Piece> {
        let (metadata, chunks) = self.snapshot.as_ref().filter(|_| height == self.get_snapshot_height())?;
        Some(match chunk_index {
            Some(index) => Piece::from_item(chunks.get(index as usize)?, range),
            None => Piece::from_item(&encode(metadata), range),
        })
    }
}
