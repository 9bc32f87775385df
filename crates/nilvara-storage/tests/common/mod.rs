//! A signed chain and a temporary data directory.

// Each test binary uses a different subset.
#![allow(dead_code)]

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use nilvara_storage::{Lookup, Recovered, Result, SnapshotMetadata, Store, StoreOptions, StoreReader};
use nilvara_types::*;
use tempfile::TempDir;

pub const EPOCH_LENGTH: u64 = 20;

/// A few blocks per segment, and about one block per index run.
pub const SMALL_FILES: StoreOptions = StoreOptions {
    archive: None,
    served_accounts: None,
    previous_key: None,
    segment_bytes: 16 << 10,
    certificate_heights: u64::MAX,
    index_flush_entry_count: 8,
    max_index_level: 4,
    reserved_bytes: 0,
    retained_heights: None,
    min_free_bytes: 0,
    is_complete_state: |_| true,
    initialize_thread: || (),
};

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout");
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn create_account(number: u64) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &number).0)
}

pub fn create_risk(height: u64) -> BlockRisk {
    BlockRisk { vote_risk: (height % 2 == 1).then_some(1e-4 / height as f64), signer_risk: 1e-9 }
}

pub fn create_chunks(height: u64) -> Vec<Vec<u8>> {
    [0, 1, 1024, 5000].map(|length| vec![height as u8; length]).into()
}

/// Transaction `index` goes from account `index` to account `1000 + height % 7`. Every third one is rejected.
pub fn create_block(parent: &Block, transaction_count: u32) -> ExecutedBlock {
    let height = parent.height() + 1;
    let create_transaction = |index: u32| {
        let (recipient, reference) = (create_account(1000 + height % 7), "r".repeat(index as usize % 100));
        let operations = vec![Operation::Transfer(Transfer { recipient, asset: 0.into(), amount: 1, reference })];
        let sender = create_account(index.into());
        let body = TransactionBody {
            sender,
            lane: 0,
            sequence: height,
            expiry_height: height,
            fee: 1,
            operations,
            nonce: None,
        };
        Transaction::new(body, Signature([7; 64])).unwrap()
    };
    let reasons = [RejectionReason::InsufficientFunds, RejectionReason::Expired].into_iter().cycle();
    let body = BlockBody { votes: vec![Vote::new(parent.hash(), create_account(0), 0, 0)], ..BlockBody::default() };
    let header = BlockHeader {
        height,
        parent: parent.hash(),
        timestamp_ms: height * 2000,
        body_hash: body.compute_hash(),
        payload: PayloadCommitment { transaction_count, ..PayloadCommitment::default() },
        next_table_hash: height
            .is_multiple_of(EPOCH_LENGTH)
            .then(|| create_genesis().build_signer_table().compute_hash()),
        ..BlockHeader::default()
    };
    ExecutedBlock {
        block: Arc::new(Block::new(header, body, Signature([1; 64])).unwrap()),
        payload: Arc::new((0..transaction_count).map(create_transaction).collect()),
        rejections: Rejections(
            (1..transaction_count)
                .step_by(3)
                .zip(reasons)
                .map(|(index, reason)| nilvara_types::Rejection::new(index, reason))
                .collect(),
        ),
    }
}

pub fn create_key() -> SecretKey {
    SecretKey::derive_insecure("storage", 0)
}

pub fn create_genesis() -> Genesis {
    let parameters = Parameters { epoch_length: EPOCH_LENGTH, ..Profile::Fast.to_parameters() };
    Genesis::new("storage", 0, parameters, &[], vec![Signer { key: create_key().public_key(), weight: 1 }], &[])
}

pub struct Fixture {
    pub directory: TempDir,
    pub genesis: Genesis,
    pub options: StoreOptions,
    /// Of the tables that the boundaries are stored with.
    pub bounds: Option<TableBounds>,
    /// Only three quarters of the signers have committed these.
    pub partly_signed_heights: Vec<u64>,
    chain: Vec<ExecutedBlock>,
    /// By signer index.
    signer_keys: Vec<SecretKey>,
}

impl Fixture {
    pub fn new(block_count: usize, transaction_count: u32, options: StoreOptions) -> Self {
        let genesis = create_genesis();
        let first = create_block(&genesis.build_block(), transaction_count);
        let chain = std::iter::successors(Some(first), |parent| Some(create_block(&parent.block, transaction_count)));
        let (chain, signer_keys) = (chain.take(block_count).collect(), vec![create_key()]);
        Self {
            directory: TempDir::new().unwrap(),
            chain,
            genesis,
            options,
            signer_keys,
            bounds: None,
            partly_signed_heights: Vec::new(),
        }
    }

    /// Returns a chain of 24 signers, whose blocks have compressible votes and a certificate.
    pub fn with_certificates(block_count: usize, transaction_count: u32, options: StoreOptions) -> Self {
        let mut fixture = Self::new(0, 0, options);
        fixture.signer_keys = (0..24).map(|index| SecretKey::derive_insecure("storage", index)).collect();
        fixture.signer_keys.sort_by_key(SecretKey::public_key);
        fixture.genesis.founders =
            fixture.signer_keys.iter().map(|key| Signer { key: key.public_key(), weight: 1 }).collect();
        let (mut parent, table) = (Arc::new(fixture.genesis.build_block()), fixture.genesis.build_signer_table());
        for _ in 0..block_count {
            let (executed, height, block) = (create_block(&parent, transaction_count), parent.height(), parent.hash());
            let statement = Statement { epoch: 0, boundary: Hash::ZERO, height, block, phase: Phase::Prepare };
            let body = BlockBody {
                votes: (0..20).map(|nonce| Vote::new(block, create_account(nonce % 3), 0, nonce)).collect(),
                certificates: vec![fixture.sign_statement(statement)],
                ..BlockBody::default()
            };
            let header = BlockHeader {
                version: BLOCK_VERSION,
                body_hash: body.compute_hash(),
                next_table_hash: executed.block.header().next_table_hash.map(|_| table.compute_hash()),
                ..executed.block.header().clone()
            };
            parent = Arc::new(Block::new(header, body, Signature([1; 64])).unwrap());
            fixture.chain.push(ExecutedBlock { block: parent.clone(), ..executed });
        }
        fixture
    }

    /// Returns a chain whose headers commit to their payloads, with a batch at the end of each block. It has 12 accounts besides
    /// the recipients. From `fork_height` on, the blocks differ from those of a chain without a fork.
    pub fn with_commitments(block_count: u64, fork_height: Option<u64>, options: StoreOptions) -> Self {
        let (mut fixture, key) = (Self::new(0, 0, options), create_key());
        let mut parent = Arc::new(fixture.genesis.build_block());
        for height in 1..=block_count {
            let ExecutedBlock { block, payload, rejections } = create_block(&parent, 12);
            let payment = Payment {
                id: PaymentId([height as u8; 16]),
                secondary_id: None,
                acceptance_deadline_ms: None,
                deadline_ms: None,
                action: Action::Cancel,
            };
            let batch = Batch {
                sender: key.public_key(),
                fee_payer: None,
                // One batch lies far above its checked height.
                checked_height: if height == 1_100 { 3 } else { height - 1 },
                fee: 1,
                nonce: height,
                is_atomic: false,
                is_long_lived: false,
                payments: vec![payment],
            };
            let payload = Arc::new([&payload[..], &[batch.sign(&Hash::ZERO, &key).unwrap()]].concat());
            let mut header = BlockHeader { leader: key.public_key(), ..block.header().clone() };
            header.vote_work = (Some(height) == fork_height).into();
            header.payload.transaction_count = payload.len() as u32;
            header.payload.transactions_root = compute_transactions_root(&payload);
            header.payload.rejections_hash = rejections.compute_hash();
            let signature = key.sign(&header.compute_signing_hash());
            parent = Arc::new(Block::new(header, block.body().clone(), signature).unwrap());
            fixture.chain.push(ExecutedBlock { block: parent.clone(), payload, rejections });
        }
        fixture
    }

    fn sign_statement(&self, statement: Statement) -> Certificate {
        let signatures = self.signer_keys.iter().map(|key| key.sign(&statement.compute_signing_hash()));
        Certificate { statement, signatures: Arc::new((0..).zip(signatures).collect()) }
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub fn open_store(&self) -> Result<(Store, Recovered)> {
        Store::open(self.path(), &self.genesis, &create_key().public_key(), self.options.clone())
    }

    pub fn get_block(&self, height: u64) -> &ExecutedBlock {
        &self.chain[height as usize - 1]
    }

    pub fn create_proof(&self, height: u64) -> FinalityProof {
        let (block, epoch) = (&self.get_block(height).block, (height - 1) / EPOCH_LENGTH);
        let boundary = self.get_block(epoch * EPOCH_LENGTH + 1).block.parent();
        let statement = Statement { epoch, boundary, height, block: block.hash(), phase: Phase::Commit };
        let mut certificate = self.sign_statement(statement);
        if self.partly_signed_heights.contains(&height) {
            Arc::make_mut(&mut certificate.signatures).truncate(self.signer_keys.len() * 3 / 4);
        }
        FinalityProof::new(vec![block.header().clone()], certificate)
    }

    pub fn create_metadata(&self, height: u64) -> SnapshotMetadata {
        SnapshotMetadata { block: self.get_block(height).block.clone(), chain_state: vec![1], ledger_manifest: vec![2] }
    }

    pub fn append_finalization(&self, store: &mut Store, heights: RangeInclusive<u64>) -> Result<()> {
        let next_table = heights
            .end()
            .is_multiple_of(EPOCH_LENGTH)
            .then(|| SignerTable { bounds: self.bounds, ..self.genesis.build_signer_table() });
        let proof = self.create_proof(*heights.end());
        let blocks: Vec<_> = heights.map(|height| (self.get_block(height).clone(), create_risk(height))).collect();
        store.append_finalization(&blocks, &proof, next_table.as_ref())
    }

    /// Finalizes and commits each height by itself.
    pub fn commit_heights(&self, store: &mut Store, heights: RangeInclusive<u64>) -> Result<()> {
        for height in heights {
            self.append_finalization(store, height..=height)?;
            store.commit()?;
        }
        Ok(())
    }

    pub fn install_snapshot(&self, store: &mut Store, height: u64, epoch_count: u64) -> Result<()> {
        let create_epoch_proof = |number| EpochProof {
            finality: self.create_proof(number * EPOCH_LENGTH),
            next_table: self.genesis.build_signer_table(),
        };
        let epoch_proofs: Vec<_> = (1..=epoch_count).map(create_epoch_proof).collect();
        let (metadata, chunks) = (self.create_metadata(height), create_chunks(height).into_iter());
        store.install_snapshot(&metadata, chunks, create_risk(height), &self.create_proof(height), &epoch_proofs)
    }

    /// Returns the files of `subdirectory` that have `extension`, by ascending name.
    pub fn list_files(&self, subdirectory: &str, extension: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.path().join(subdirectory)).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect();
        paths.sort();
        paths
    }

    /// Verifies the stored proof of `height` from the genesis, through the stored epoch proofs.
    pub fn assert_proven(&self, reader: &StoreReader, height: u64) {
        let checkpoint = (0..(height - 1) / EPOCH_LENGTH)
            .fold(Checkpoint::from_genesis(&self.genesis), |start, epoch| {
                start.verify_epoch(&reader.read_epoch_proof(epoch).unwrap().unwrap()).unwrap()
            });
        let proof = reader.read_finality_proof(height).unwrap().into_option().unwrap();
        assert_eq!(checkpoint.verify_finality(&proof), Ok(self.get_block(height).block.header()));
    }

    pub fn assert_indexed(&self, reader: &StoreReader, height: u64) {
        let executed = self.get_block(height);
        for (index, transaction) in (0..).zip(executed.payload.iter()) {
            let found =
                reader.find_transaction(&transaction.id().lane_key, transaction.id().sequence).unwrap().unwrap();
            assert_eq!((found.block.height, found.block.hash, found.index), (height, executed.block.hash(), index));
            assert_eq!(
                (&found.transaction, &found.rejections[..]),
                (transaction, executed.rejections.select_transaction(index))
            );
        }
    }

    pub fn assert_held(&self, reader: &StoreReader, heights: RangeInclusive<u64>) {
        for height in heights {
            let expected = self.get_block(height).clone();
            assert_eq!(reader.read_block(height).unwrap(), Lookup::Found(expected.block.clone()));
            let expected_bytes = (encode(&expected).len() as u64, encode(&expected));
            assert_eq!(reader.read_block_bytes(height, 0..u64::MAX).unwrap(), Lookup::Found(expected_bytes));
            assert_eq!(reader.read_executed_block(height).unwrap(), Lookup::Found((expected, create_risk(height))));
            self.assert_proven(reader, height);
            self.assert_indexed(reader, height);
        }
    }
}
