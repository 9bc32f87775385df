//! A snapshot installation that races with a finalization, and the gossip of transactions that fail admission.

use crossbeam_channel::unbounded;
use nilvara_config::{NetworkConfig, NodeConfig};
use nilvara_http::FinalityState;
use nilvara_ledger::{MempoolLimits, SnapshotImporter};
use nilvara_network::NetworkSetup;
use nilvara_storage::SnapshotMetadata;
use nilvara_types::{OpeningBalance, PeerId, SecretKey, TransactionBody, verify_transactions};
use tokio::sync::{oneshot, watch};

use super::*;
use crate::{
    sync::tests::{SNAPSHOT_HEIGHT, build_history},
    verifier::VerifierQueue,
};

struct Queues {
    consensus: Receiver<ConsensusTask>,
    storage: Receiver<StorageTask>,
}

/// Returns a worker that has executed the child of the snapshot's block, the task that installs the snapshot, and the
/// task that finalizes that child.
fn create_worker() -> (LedgerWorker, Queues, LedgerTask, LedgerTask) {
    let fixture = build_history(2 * SNAPSHOT_HEIGHT);
    let (genesis, blocks) = (fixture.genesis.clone(), &fixture.blocks[..=SNAPSHOT_HEIGHT as usize]);
    let miner = blocks[0].block.header().leader;
    let balances = [OpeningBalance { account: miner, asset: 0, amount: 1_000 }];
    let [mut ledger, mut source] =
        [(); 2].map(|()| Ledger::from_genesis(genesis.clone(), &balances, MempoolLimits::default()).unwrap());
    for ExecutedBlock { block, payload, .. } in blocks {
        ledger.check_payload(block, payload.clone(), Duration::ZERO).unwrap();
        if block.height() <= SNAPSHOT_HEIGHT {
            source.apply_final(block, payload.clone()).unwrap();
        }
    }
    let (export, block) = (source.export_snapshot(), blocks[SNAPSHOT_HEIGHT as usize - 1].block.clone());
    let mut importer = SnapshotImporter::new(block.header(), export.manifest().clone()).unwrap();
    (0..).zip(export.into_chunks()).for_each(|(index, chunk)| importer.add_chunk(index, &chunk).unwrap());
    let read_proof = |height| fixture.store.read_finality_proof(height).unwrap().into_option().unwrap();
    let (_, risk) = fixture.store.read_executed_block(1).unwrap().into_option().unwrap();
    let metadata = SnapshotMetadata { block, chain_state: Vec::new(), ledger_manifest: Vec::new() };
    let snapshot =
        VerifiedSnapshot { metadata, importer, risk, proof: read_proof(SNAPSHOT_HEIGHT), epoch_proofs: Vec::new() };
    let installation = LedgerTask::SnapshotStored { snapshot: snapshot.into(), completion: oneshot::channel().0 };
    let finalization = LedgerTask::Finalize(Finalization {
        blocks: blocks[SNAPSHOT_HEIGHT as usize - 1..].iter().map(|executed| (executed.block.clone(), risk)).collect(),
        proof: read_proof(SNAPSHOT_HEIGHT + 1),
        next_table: None,
    });

    let network_id = genesis.compute_network_id();
    let config = NetworkConfig { listen_address: ([127, 0, 0, 1], 0).into(), ..NetworkConfig::default() };
    let setup = NetworkSetup { config: config.clone(), network_id, max_payload_bytes: 1 << 20, address_file: None };
    let ((consensus_tasks, consensus), (storage_tasks, storage)) = (unbounded(), unbounded());
    let context = Context {
        config: NodeConfig {
            genesis_file: Default::default(),
            key_file: Default::default(),
            data_directory: Default::default(),
            hash_rate: 0.0,
            api: Default::default(),
            network: config,
            consensus: Default::default(),
            ledger: Default::default(),
            storage: Default::default(),
        },
        genesis,
        network_id,
        miner,
        started_at: Instant::now(),
        store: fixture.store.clone(),
        ledger: ledger.reader(),
        finality: watch::Sender::new(FinalityState::new(0, ledger.final_hash())),
        consensus_status: Default::default(),
        tentative_blocks: Default::default(),
        histograms: Default::default(),
        has_caught_up: false.into(),
        is_syncing: true.into(),
        lacks_checkpoint: false.into(),
        is_halted: false.into(),
        verifier: VerifierQueue::new(Duration::ZERO),
        consensus_tasks,
        ledger_tasks: unbounded().0,
        storage_tasks,
    };
    let network = nilvara_network::start(setup, |_| true).unwrap();
    let worker = LedgerWorker::new(context.into(), network, ledger, SnapshotAssembler::default());
    (worker, Queues { consensus, storage }, installation, finalization)
}

#[test]
fn a_finalization_of_the_replaced_engine_after_the_installation_is_ignored() {
    let (mut worker, queues, installation, finalization) = create_worker();
    worker.handle_task(installation).unwrap();
    worker.handle_task(finalization).unwrap();
    assert!(queues.storage.is_empty());
    assert_eq!(worker.ledger.final_height(), SNAPSHOT_HEIGHT);
}

#[test]
fn a_finalization_stored_after_the_installation_reaches_the_new_engine() {
    let (mut worker, queues, installation, finalization) = create_worker();
    worker.handle_task(finalization).unwrap();
    worker.handle_task(installation).unwrap();
    let Ok(StorageTask::StoreBatch { batch, completion }) = queues.storage.try_recv() else {
        panic!("expected a StoreBatch task");
    };
    worker.handle_task(LedgerTask::BatchStored { batch, completion }).unwrap();
    assert!(matches!(queues.consensus.try_recv(), Ok(ConsensusTask::Restart(_))));
    let Ok(ConsensusTask::Input(Input::FinalBlocks { blocks, .. })) = queues.consensus.try_recv() else {
        panic!("expected a FinalBlocks input");
    };
    assert_eq!(blocks.last().unwrap().height(), SNAPSHOT_HEIGHT + 1);
}

#[test]
fn a_finalization_of_the_new_engine_is_stored() {
    let (mut worker, queues, installation, finalization) = create_worker();
    worker.handle_task(installation).unwrap();
    worker.handle_task(LedgerTask::EngineRestarted).unwrap();
    let child = build_history(2 * SNAPSHOT_HEIGHT).blocks.remove(SNAPSHOT_HEIGHT as usize);
    worker.ledger.check_payload(&child.block, child.payload, Duration::ZERO).unwrap();
    worker.handle_task(finalization).unwrap();
    assert!(matches!(queues.storage.try_recv(), Ok(StorageTask::StoreBatch { .. })));
}

#[test]
fn unfunded_gossip_exhausts_the_budget_of_its_peer_and_duplicates_do_not() {
    let (mut worker, ..) = create_worker();
    let (key, network_id) = (SecretKey::derive_insecure("unfunded", 0), worker.context.network_id);
    let funded = build_history(SNAPSHOT_HEIGHT).blocks[0].payload[0].clone();
    let unfunded =
        TransactionBody { sender: key.public_key(), ..funded.body().clone() }.sign(&network_id, &key).unwrap();
    for (peer, transaction, expected) in [(PeerId(0), unfunded, false), (PeerId(1), funded, true)] {
        assert!(verify_transactions(&network_id, std::slice::from_ref(&transaction)));
        let create_gossip =
            |count| Submission { transactions: vec![transaction.clone(); count], submitter: Submitter::Peer(peer) };
        worker.admit_submission(create_gossip(300_000));
        assert_eq!(worker.context.verifier.push_submission(create_gossip(1)), expected);
    }
}
