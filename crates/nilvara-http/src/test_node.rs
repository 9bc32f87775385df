//! A node for tests of the server and its clients: a real ledger, store and server, with consensus left to the test.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use nilvara_api::{Cursor, PeerView};
use nilvara_config::ApiConfig;
use nilvara_consensus::ConsensusStatus;
use nilvara_index::{IndexOptions, PaymentIndex, Peers};
use nilvara_ledger::{
    Admission, BlockContext, Ledger, LedgerReader, MempoolLimits, Origin, Selection, SnapshotImporter,
};
use nilvara_storage::{FetchedWriter, SnapshotMetadata, Store, StoreOptions, StoreReader};
use nilvara_types::*;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{net::TcpListener, sync::watch, task::JoinSet};
use tokio_util::sync::CancellationToken;

use crate::{Backend, FinalityState, SubmitError, serve_api};

pub const USD: AssetId = 1;
pub const EUR: AssetId = 2;
/// The only account that has priority on a congested node.
pub const PRIORITY_ACCOUNT: u64 = 3;
/// Accounts 0 to 3 hold this much of each asset.
pub const OPENING_BALANCE: Amount = 1 << 60;
/// Also the snapshot interval.
pub const EPOCH_LENGTH: u64 = 4;
pub const BLOCK_RISK: BlockRisk = BlockRisk { vote_risk: Some(1e-5), signer_risk: 1e-8 };

pub fn derive_account_key(index: u64) -> SecretKey {
    SecretKey::derive_insecure("test-account", index)
}

pub fn derive_address(index: u64) -> PublicKey {
    derive_account_key(index).public_key()
}

/// Each epoch has one signer of its own.
fn derive_signer_key(epoch: u64) -> SecretKey {
    SecretKey::derive_insecure("test-signer", epoch)
}

pub fn build_signer_table(epoch: u64) -> SignerTable {
    let signers = vec![Signer { key: derive_signer_key(epoch).public_key(), weight: 1 }];
    SignerTable { signers, signer_risk: BLOCK_RISK.signer_risk, bounds: None }
}

pub fn create_transfer(recipient_index: u64, amount: Amount) -> Transfer {
    Transfer {
        recipient: derive_address(recipient_index),
        asset: USD.into(),
        amount,
        reference: "a\n\ndata: \"<b>\"".into(),
    }
}

/// Replaces the admission of a transaction by returning `Some`. `Some(Ok(()))` loses the transaction.
type SubmitHook = Box<dyn FnMut(&Transaction) -> Option<Result<(), SubmitError>> + Send>;

/// Returns the response to a request of the payment index.
type TestPeer = Arc<dyn Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync>;

#[derive(Clone, Default)]
pub struct TestPeers(Arc<Mutex<Vec<TestPeer>>>);

impl TestPeers {
    pub fn add_peer(&self, answer_request: impl Fn(&[u8]) -> Option<Vec<u8>> + Send + Sync + 'static) {
        self.0.lock().push(Arc::new(answer_request));
    }

    /// `edit_response` gets each response of `node`.
    pub fn add_node(&self, node: &TestNode, edit_response: impl Fn(&mut Vec<u8>) + Send + Sync + 'static) {
        let backend = node.backend.clone();
        self.add_peer(move |body| {
            let mut response = backend.payment_index.answer_request(body)?.ok()?;
            edit_response(&mut response);
            Some(response)
        });
    }
}

impl Peers for TestPeers {
    fn list_peers(&self) -> Vec<PeerId> {
        (0..).map(PeerId).take(self.0.lock().len()).collect()
    }

    fn send_request(&self, peer: PeerId, body: Vec<u8>, _timeout: Duration) -> Option<Vec<u8>> {
        let answer_request = self.0.lock()[peer.0 as usize].clone();
        answer_request(&body)
    }
}

struct TestBackend {
    genesis: Arc<Genesis>,
    opening_balances: Vec<OpeningBalance>,
    closing_states: crate::ClosingStates,
    network_id: NetworkId,
    writers: Mutex<(Ledger, Store)>,
    ledger: LedgerReader,
    store: StoreReader,
    payment_index: PaymentIndex,
    index_peers: TestPeers,
    finality: watch::Sender<FinalityState>,
    consensus: Mutex<Arc<ConsensusStatus>>,
    tentative_block: Mutex<Option<Arc<Block>>>,
    submit_hook: Mutex<SubmitHook>,
    status_hook: Mutex<Box<dyn FnMut() + Send>>,
    is_congested: Mutex<bool>,
    is_history_unconfirmed: Mutex<bool>,
    has_retired_key: Mutex<bool>,
    backfill_state: Mutex<BackfillState>,
    directory: TempDir,
}

pub struct TestNode {
    backend: Arc<TestBackend>,
    config: ApiConfig,
    /// Keeps the port reserved while the server is stopped.
    listener: std::net::TcpListener,
    server: Mutex<JoinSet<()>>,
    shutdown: CancellationToken,
    is_reporting: Mutex<bool>,
    block_risk: Mutex<BlockRisk>,
    block_version: Mutex<u8>,
    time_offset_ms: Mutex<u64>,
    /// The `operation_fee` that the next block records.
    proposed_fee: Mutex<Option<u64>>,
}

impl TestNode {
    pub fn start() -> Self {
        Self::start_with("test", ApiConfig::default())
    }

    pub fn start_with(network_name: &str, config: ApiConfig) -> Self {
        Self::start_with_founders(network_name, config, build_signer_table(0).signers)
    }

    /// Each later epoch has one signer. The certificates of epoch 0 are invalid for any other `founders` than the default.
    pub fn start_with_founders(network_name: &str, config: ApiConfig, founders: Vec<Signer>) -> Self {
        Self::start_with_balances(network_name, config, founders, &[])
    }

    /// `further_balances` follow those of accounts 0 to 3.
    pub fn start_with_balances(
        network_name: &str,
        config: ApiConfig,
        founders: Vec<Signer>,
        further_balances: &[OpeningBalance],
    ) -> Self {
        Self::start_with_capacity(network_name, config, founders, further_balances, None)
    }

    pub fn start_with_capacity(
        network_name: &str,
        config: ApiConfig,
        founders: Vec<Signer>,
        further_balances: &[OpeningBalance],
        account_capacity: Option<NonZeroU32>,
    ) -> Self {
        let edit_genesis = |genesis| Genesis { account_capacity, ..genesis };
        Self::start_with_genesis(network_name, config, founders, further_balances, edit_genesis)
    }

    pub fn start_with_genesis(
        network_name: &str,
        config: ApiConfig,
        founders: Vec<Signer>,
        further_balances: &[OpeningBalance],
        edit_genesis: impl FnOnce(Genesis) -> Genesis,
    ) -> Self {
        let list_balances =
            |account| (0..3).map(move |asset| OpeningBalance { account, asset, amount: OPENING_BALANCE });
        let balances: Vec<_> =
            (0..4).map(derive_address).flat_map(list_balances).chain(further_balances.iter().copied()).collect();
        let parameters =
            Parameters { epoch_length: EPOCH_LENGTH, snapshot_interval: EPOCH_LENGTH, ..Profile::Fast.to_parameters() };
        let currencies = ["USD", "EUR"].map(|code| Currency { code: code.into(), decimals: 2 });
        let genesis = Genesis::new(network_name, 0, parameters, &currencies, founders, &balances);
        let genesis = Arc::new(edit_genesis(genesis));
        let ledger = Ledger::from_genesis(genesis.clone(), &balances, MempoolLimits::default()).unwrap();
        let directory = TempDir::new().unwrap();
        let (store, _) =
            Store::open(directory.path(), &genesis, &PublicKey::default(), StoreOptions::default()).unwrap();
        let (index_options, index_peers) =
            (IndexOptions::new(directory.path(), &StoreOptions::default()), TestPeers::default());
        let backend = Arc::new(TestBackend {
            payment_index: PaymentIndex::start(
                index_options,
                store.create_reader(),
                ledger.reader(),
                Box::new(index_peers.clone()),
            )
            .unwrap(),
            index_peers,
            network_id: genesis.compute_network_id(),
            closing_states: Default::default(),
            genesis,
            opening_balances: balances,
            ledger: ledger.reader(),
            store: store.create_reader(),
            finality: watch::Sender::new(FinalityState::new(0, ledger.final_hash())),
            writers: Mutex::new((ledger, store)),
            consensus: Mutex::default(),
            tentative_block: Mutex::default(),
            submit_hook: Mutex::new(Box::new(|_| None)),
            status_hook: Mutex::new(Box::new(|| {})),
            is_congested: Mutex::default(),
            is_history_unconfirmed: Mutex::default(),
            has_retired_key: Mutex::default(),
            backfill_state: Mutex::new(BackfillState::Complete),
            directory,
        });
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let node = Self {
            backend,
            config,
            listener,
            server: Mutex::default(),
            shutdown: CancellationToken::new(),
            is_reporting: Mutex::new(true),
            block_risk: Mutex::new(BLOCK_RISK),
            block_version: Mutex::new(BLOCK_VERSION),
            proposed_fee: Mutex::default(),
            time_offset_ms: Mutex::default(),
        };
        node.start_server();
        node
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.listener.local_addr().unwrap())
    }

    pub fn genesis(&self) -> &Genesis {
        &self.backend.genesis
    }

    pub fn store(&self) -> &StoreReader {
        &self.backend.store
    }

    pub fn directory(&self) -> &std::path::Path {
        self.backend.directory.path()
    }

    pub fn ledger(&self) -> &LedgerReader {
        &self.backend.ledger
    }

    pub fn index_peers(&self) -> &TestPeers {
        &self.backend.index_peers
    }

    /// Returns a cursor as this node issues it.
    pub fn create_cursor(&self, height: u64, index: u32) -> Cursor {
        Cursor::new(height, index).with_network(&self.backend.network_id)
    }

    #[cfg(test)]
    pub(crate) fn create_context(&self) -> crate::context::Context {
        crate::context::Context::new(self.backend.clone(), &self.config)
    }

    pub fn start_server(&self) {
        let shutdown = self.shutdown.clone().cancelled_owned();
        let server = serve_api(self.clone_listener(), self.backend.clone(), self.config.clone(), shutdown);
        *self.server.lock() = JoinSet::from_iter([server]);
    }

    pub fn request_shutdown(&self) {
        self.shutdown.cancel();
    }

    /// Closes all connections, and from now on each new one.
    pub fn stop_server(&self) {
        let listener = self.clone_listener();
        *self.server.lock() = JoinSet::from_iter([async move { while listener.accept().await.is_ok() {} }]);
    }

    fn clone_listener(&self) -> TcpListener {
        TcpListener::from_std(self.listener.try_clone().unwrap()).unwrap()
    }

    pub fn set_submit_hook(&self, hook: impl FnMut(&Transaction) -> Option<Result<(), SubmitError>> + Send + 'static) {
        *self.backend.submit_hook.lock() = Box::new(hook);
    }

    pub fn set_congested(&self) {
        *self.backend.is_congested.lock() = true;
    }

    pub fn set_history_unconfirmed(&self) {
        *self.backend.is_history_unconfirmed.lock() = true;
    }

    pub fn retire_key(&self) {
        *self.backend.has_retired_key.lock() = true;
    }

    pub fn set_backfill_state(&self, state: BackfillState) {
        *self.backend.backfill_state.lock() = state;
    }

    pub fn update_consensus(&self, update: impl FnOnce(&mut ConsensusStatus)) {
        update(Arc::make_mut(&mut self.backend.consensus.lock()));
    }

    pub fn halt_finality(&self, conflict_height: u64) {
        self.update_consensus(|status| status.conflict_height = Some(conflict_height));
        self.backend.finality.send_modify(|_| {});
    }

    /// Until [`Self::resume_reports`], finalized blocks reach only the store and the ledger, as during a sync.
    pub fn suspend_reports(&self) {
        *self.is_reporting.lock() = false;
    }

    pub fn resume_reports(&self) {
        *self.is_reporting.lock() = true;
        self.report_final_block(&self.backend.writers.lock().0);
    }

    /// Sets the bounds that are stored with each further block.
    pub fn set_block_risk(&self, risk: BlockRisk) {
        *self.block_risk.lock() = risk;
    }

    pub fn set_block_version(&self, version: u8) {
        *self.block_version.lock() = version;
    }

    /// Adds `duration` to the timestamps of all further blocks, which are otherwise one second per height.
    pub fn advance_ledger_time(&self, duration: Duration) {
        *self.time_offset_ms.lock() += duration.as_millis() as u64;
    }

    /// `hook` runs before each read of the consensus status, so it can change the node during a request.
    pub fn set_status_hook(&self, hook: impl FnMut() + Send + 'static) {
        *self.backend.status_hook.lock() = Box::new(hook);
    }

    pub fn set_report_time(&self, time: std::time::Instant) {
        self.backend.finality.send_modify(|state| state.record_report(time, &self.backend.genesis().parameters));
    }

    pub fn lower_risk(&self, height: u64, vote_risk: f64) {
        self.backend.finality.send_modify(|state| state.lower_risk(height, vote_risk));
    }

    /// Finalizes the pending transactions repeatedly until `future` completes.
    pub async fn finalize_until<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            match tokio::time::timeout(std::time::Duration::from_millis(50), &mut future).await {
                Ok(value) => return value,
                Err(_) => self.finalize_mempool(),
            };
        }
    }

    /// Signs `transfer` in lane 0 of account `sender_index`, without expiry.
    pub fn sign_transfer(&self, sender_index: u64, sequence: u64, transfer: Transfer) -> Transaction {
        let (key, fee) = (derive_account_key(sender_index), self.genesis().operation_fee);
        let operations = vec![Operation::Transfer(transfer)];
        let body = TransactionBody {
            sender: key.public_key(),
            lane: 0,
            sequence,
            expiry_height: u64::MAX,
            fee,
            operations,
            nonce: None,
        };
        body.sign(&self.backend.network_id, &key).unwrap()
    }

    /// Signs a batch of account `sender_index` with the minimum fee.
    pub fn sign_batch(&self, sender_index: u64, checked_height: u64, payments: Vec<Payment>) -> Transaction {
        let batch = self.build_batch(sender_index, checked_height, payments);
        batch.sign(&self.backend.network_id, &derive_account_key(sender_index)).unwrap()
    }

    pub fn build_batch(&self, sender_index: u64, checked_height: u64, payments: Vec<Payment>) -> Batch {
        let batch = Batch {
            sender: derive_address(sender_index),
            fee_payer: None,
            checked_height,
            fee: 0,
            nonce: 0,
            is_atomic: false,
            is_long_lived: false,
            payments,
        };
        Batch { fee: batch.count_fee_units(1) * self.genesis().operation_fee, ..batch }
    }

    /// Finalizes empty blocks until `fee` is in force in the next one.
    pub fn change_operation_fee(&self, fee: u64) {
        *self.proposed_fee.lock() = Some(fee);
        while self.backend.ledger.get_operation_fee() != fee {
            self.finalize_transactions(&[]);
        }
    }

    /// Builds a tentative child of the final block.
    pub fn propose_block(&self, selection: Selection) -> ExecutedBlock {
        let (ledger, _) = &mut *self.backend.writers.lock();
        let (parent, height) = (ledger.final_hash(), ledger.final_height() + 1);
        let proposed_fee = self.proposed_fee.lock().take();
        let operations = Vec::from_iter(proposed_fee.map(|fee| {
            let proposal = ParameterProposal {
                sequence: 0,
                change: ParameterChange { operation_fee: Some(fee), ..Default::default() },
            };
            ChainOperation::Parameters(ParameterCertificate { proposal, approvals: Vec::new() })
        }));
        let body = BlockBody {
            votes: vec![Vote::new(parent, self.backend.miner(), 0, 0)],
            operations,
            ..BlockBody::default()
        };
        let (version, timestamp_ms) = (*self.block_version.lock(), height * 1_000 + *self.time_offset_ms.lock());
        let built = ledger
            .build_payload(
                BlockContext {
                    version,
                    fee_change: body.get_fee_change(),
                    ..BlockContext::new(parent, height, timestamp_ms)
                },
                &body.list_rewarded_miners(),
                selection,
            )
            .unwrap();
        let header = BlockHeader {
            version,
            height,
            parent,
            timestamp_ms,
            body_hash: body.compute_hash(),
            payload: built.commitment(),
            next_table_hash: get_next_table(height).map(|table| table.compute_hash()),
            ..BlockHeader::default()
        };
        let block = Arc::new(Block::new(header, body, Signature([0; 64])).unwrap());
        let executed = ledger.bind_payload(built, &block, Duration::ZERO).unwrap();
        *self.backend.tentative_block.lock() = Some(block.clone());
        self.update_consensus(|status| (status.tip_height, status.tip_hash) = (height, block.hash()));
        ExecutedBlock { block, payload: executed.transactions, rejections: Rejections::clone(&executed.rejections) }
    }

    /// Finalizes a child of the final block, which another node may have built.
    pub fn finalize_block(&self, executed: &ExecutedBlock) {
        let (ledger, store) = &mut *self.backend.writers.lock();
        let (block, next_table) = (&executed.block, get_next_table(executed.block.height()));
        store
            .append_finalization(
                &[(executed.clone(), *self.block_risk.lock())],
                &self.certify_block(block),
                next_table.as_ref(),
            )
            .unwrap();
        store.commit().unwrap();
        ledger.apply_final(block, executed.payload.clone()).unwrap();
        self.report_final_block(ledger);
    }

    /// Finalizes a block of the executable pending transactions.
    pub fn finalize_mempool(&self) -> ExecutedBlock {
        self.finalize_selection(Selection::Mempool { arrived_by: Duration::MAX, max_bytes: u64::MAX })
    }

    /// Finalizes a block of `transactions`, without verifying their signatures.
    pub fn finalize_transactions(&self, transactions: &[Transaction]) -> ExecutedBlock {
        self.finalize_selection(Selection::Given(transactions))
    }

    fn finalize_selection(&self, selection: Selection) -> ExecutedBlock {
        let executed = self.propose_block(selection);
        self.finalize_block(&executed);
        executed
    }

    /// Stores a snapshot of the final block that has only `chain_state`, and waits until it is readable.
    #[cfg(test)]
    pub(crate) fn write_snapshot(&self, chain_state: Vec<u8>) {
        let (store, height) = (&self.backend.store, self.backend.store.get_stored_height());
        let block = store.read_block(height).unwrap().into_option().unwrap();
        let metadata = SnapshotMetadata { block, chain_state, ledger_manifest: Vec::new() };
        self.backend.writers.lock().1.write_snapshot(metadata, [].into_iter()).unwrap();
        while store.get_snapshot(height).is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn capture_closing_state(&self) {
        self.backend.closing_states.capture_state(&mut self.backend.writers.lock().0);
    }

    /// Joins at the final block of `source`, which must be an epoch boundary.
    pub fn install_snapshot(&self, source: &Self) {
        let export = source.backend.writers.lock().0.export_snapshot();
        let (source_store, height) = (&source.backend.store, source.backend.store.get_stored_height());
        let block = source_store.read_block(height).unwrap().into_option().unwrap();
        let epochs = self.backend.store.get_stored_height() / EPOCH_LENGTH..height / EPOCH_LENGTH;
        let epoch_proofs: Vec<_> = epochs.map(|epoch| source_store.read_epoch_proof(epoch).unwrap().unwrap()).collect();
        let mut importer = SnapshotImporter::new(block.header(), export.manifest().clone()).unwrap();
        for (index, chunk) in export.read_chunks().unwrap().into_iter().enumerate() {
            importer.add_chunk(index, &chunk).unwrap();
        }
        let metadata = SnapshotMetadata { block: block.clone(), chain_state: Vec::new(), ledger_manifest: Vec::new() };
        let (ledger, store) = &mut *self.backend.writers.lock();
        store
            .install_snapshot(&metadata, [].into_iter(), BLOCK_RISK, &source.certify_block(&block), &epoch_proofs)
            .unwrap();
        self.backend.closing_states.capture_state(ledger);
        ledger.install_snapshot(importer).unwrap();
        self.report_final_block(ledger);
    }

    /// Copies the missing blocks from `source` into the archive.
    pub fn backfill_history(&self, source: &Self) {
        while let Some(mut heights) = self.backend.store.take_missing_heights() {
            let writer = FetchedWriter::new(self.backend.store.clone(), heights.clone()).unwrap();
            let writer = heights.try_fold(writer, |writer, height| {
                let (executed, risk) = source.backend.store.read_executed_block(height).unwrap().into_option().unwrap();
                let proof = source.certify_block(&executed.block);
                writer.append_batch(CommittedBatch { blocks: vec![(executed, risk)], proof, next_table: None }).unwrap()
            });
            assert!(writer.is_none());
        }
    }

    fn certify_block(&self, block: &Block) -> FinalityProof {
        let epoch = (block.height() - 1) / EPOCH_LENGTH;
        let summary = self.backend.store.read_summary(epoch * EPOCH_LENGTH).unwrap().into_option();
        let boundary = summary.map_or_else(|| self.genesis().build_block().hash(), |summary| summary.hash);
        let statement =
            Statement { epoch, boundary, height: block.height(), block: block.hash(), phase: Phase::Commit };
        let signatures = Arc::new(vec![(0, derive_signer_key(epoch).sign(&statement.compute_signing_hash()))]);
        FinalityProof::new(vec![block.header().clone()], Certificate { statement, signatures })
    }

    fn report_final_block(&self, ledger: &Ledger) {
        if *self.is_reporting.lock() {
            let final_block = (ledger.final_height(), ledger.final_hash());
            self.backend.finality.send_modify(|state| (state.height, state.hash) = final_block);
        }
    }
}

/// Returns `count` consecutive transfers from account 0 to account 1. Their signatures are invalid, which is faster.
pub fn create_unsigned_transfers(count: u64) -> Vec<Transaction> {
    let (sender, operations) = (derive_address(0), vec![Operation::Transfer(create_transfer(1, 1))]);
    let body =
        TransactionBody { sender, lane: 0, sequence: 0, expiry_height: u64::MAX, fee: 10, operations, nonce: None };
    let create_transaction =
        |sequence| Transaction::new(TransactionBody { sequence, ..body.clone() }, Signature([0; 64]));
    (0..count).map(create_transaction).collect::<Result<_, _>>().unwrap()
}

fn get_next_table(height: u64) -> Option<SignerTable> {
    height.is_multiple_of(EPOCH_LENGTH).then(|| build_signer_table(height / EPOCH_LENGTH))
}

impl TestBackend {
    fn admit_transaction(&self, transaction: &Transaction) -> Result<(), SubmitError> {
        if let Some(result) = self.submit_hook.lock()(transaction) {
            return result;
        }
        if self.ledger.precheck_transactions(std::slice::from_ref(transaction))[0].map_err(SubmitError::Admission)?
            == Admission::Duplicate
        {
            return Ok(());
        }
        let transactions = std::slice::from_ref(transaction);
        if !verify_transactions(&self.network_id, transactions) {
            return Err(SubmitError::InvalidSignature);
        }
        let results = self.writers.lock().0.admit_transactions(transactions, Origin::Local, Duration::ZERO);
        results[0].map(drop).map_err(SubmitError::Admission)
    }
}

impl Backend for TestBackend {
    fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn open_opening_balances(&self) -> Box<dyn nilvara_types::OpeningBalances> {
        Box::new(self.opening_balances.clone())
    }

    fn closing_states(&self) -> &crate::ClosingStates {
        &self.closing_states
    }

    fn miner(&self) -> PublicKey {
        self.genesis.founders[0].key
    }

    fn store(&self) -> &StoreReader {
        &self.store
    }

    fn ledger(&self) -> &LedgerReader {
        &self.ledger
    }

    fn payment_index(&self) -> &PaymentIndex {
        &self.payment_index
    }

    /// The ledger outlives every restart of the server.
    fn save_dropped_ids(&self) {}

    fn watch_finality(&self) -> watch::Receiver<FinalityState> {
        self.finality.subscribe()
    }

    fn get_consensus_status(&self) -> Arc<ConsensusStatus> {
        self.status_hook.lock()();
        self.consensus.lock().clone()
    }

    fn is_history_unconfirmed(&self) -> bool {
        *self.is_history_unconfirmed.lock()
    }

    fn has_retired_key(&self) -> bool {
        *self.has_retired_key.lock()
    }

    fn request_vote_risk(&self) {}

    fn submit_finality_proof(&self, _proof: FinalityProof) {}

    fn get_backfill_state(&self) -> BackfillState {
        *self.backfill_state.lock()
    }

    fn get_tentative_block(&self, hash: &Hash) -> Option<Arc<Block>> {
        self.tentative_block.lock().clone().filter(|block| block.hash() == *hash)
    }

    fn submit_transactions(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Vec<Result<(), SubmitError>>> {
        Box::pin(async move { transactions.iter().map(|transaction| self.admit_transaction(transaction)).collect() })
    }

    fn admits_with_priority(&self, transaction: &Transaction) -> bool {
        *transaction.sender() == derive_address(PRIORITY_ACCOUNT)
    }

    fn is_backlog_full(&self) -> bool {
        self.is_congested()
    }

    fn is_congested(&self) -> bool {
        *self.is_congested.lock()
    }

    fn list_peers(&self) -> Vec<PeerView> {
        Vec::new()
    }

    fn encode_metrics(&self) -> String {
        "# EOF\n".into()
    }
}
