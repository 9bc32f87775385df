//! Sync against peers that serve a real store, some of which send invalid data or stall.

use std::{cell::RefCell, sync::Arc, time::Duration};

use futures::StreamExt;
use nilvara_fuzz::{Format, decode_canonical, fuzz_decoder};
use nilvara_ledger::{Ledger, MempoolLimits, Selection};
use nilvara_storage::{SnapshotMetadata, Store, StoreOptions, StoreReader};
use nilvara_types::*;
use tokio::time::Instant;

use super::{
    blocks::CertifiedRange,
    follower::lacks_checkpoint,
    peers::{PeerSet, Transport},
    protocol::{PeerStatus, Request},
    server::answer_request,
    snapshot::SnapshotQuery,
};

const EPOCH_LENGTH: u64 = 3;
pub const SNAPSHOT_HEIGHT: u64 = 4;
const FAULTY_PEER: PeerId = PeerId(0);
const HONEST_PEER: PeerId = PeerId(1);

/// A store with one signer, one transfer per block, one closed epoch and a snapshot.
pub struct Fixture {
    pub genesis: Arc<Genesis>,
    pub store: StoreReader,
    pub blocks: Vec<ExecutedBlock>,
    _directory: tempfile::TempDir,
}

pub fn create_fixture() -> Fixture {
    build_history(SNAPSHOT_HEIGHT)
}

/// A shorter history is a prefix of a longer one. `final_height` is a snapshot height.
pub fn build_history(final_height: u64) -> Fixture {
    let key = SecretKey::derive_insecure("sync", 0);
    let sender = key.public_key();
    let balances = [OpeningBalance { account: sender, asset: 0, amount: 1_000 }];
    let parameters =
        Parameters { epoch_length: EPOCH_LENGTH, snapshot_interval: SNAPSHOT_HEIGHT, ..Profile::Fast.to_parameters() };
    let genesis =
        Arc::new(Genesis::new("sync", 0, parameters, &[], vec![Signer { key: sender, weight: 1 }], &balances));
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(directory.path(), &genesis, &sender, StoreOptions::default()).unwrap();
    let mut ledger = Ledger::from_genesis(genesis.clone(), &balances, MempoolLimits::default()).unwrap();
    let (table, mut boundary, mut blocks) = (genesis.build_signer_table(), ledger.final_hash(), Vec::new());
    for height in 1..=final_height {
        let transfer = Transfer { recipient: PublicKey([7; 32]), asset: 0, amount: height, reference: "rent".into() };
        let body = TransactionBody {
            sender,
            lane: 0,
            sequence: height - 1,
            expiry_height: 2,
            fee: 10,
            operations: vec![Operation::Transfer(transfer)],
            nonce: None,
        };
        let transactions = [body.sign(&genesis.compute_network_id(), &key).unwrap()];
        let built = ledger.build_payload(ledger.final_hash(), height, &[], Selection::Given(&transactions)).unwrap();
        let next_table = height.is_multiple_of(EPOCH_LENGTH).then_some(&table);
        let header = BlockHeader {
            height,
            parent: ledger.final_hash(),
            vote_work: 1,
            leader: sender,
            body_hash: BlockBody::default().compute_hash(),
            payload: built.commitment(),
            chain_state_hash: height
                .is_multiple_of(SNAPSHOT_HEIGHT)
                .then(|| Hash::compute_raw(Domain::ChainState, b"state")),
            next_table_hash: next_table.map(SignerTable::compute_hash),
            ..BlockHeader::default()
        };
        let signature = key.sign(&header.compute_signing_hash());
        let block = Arc::new(Block::new(header, BlockBody::default(), signature).unwrap());
        let results = ledger.apply_final(&block, built.transactions().clone()).unwrap();
        let statement = Statement {
            epoch: (height - 1) / EPOCH_LENGTH,
            boundary,
            height,
            block: block.hash(),
            phase: Phase::Commit,
        };
        let certificate =
            Certificate { statement, signatures: Arc::new(vec![(0, key.sign(&statement.compute_signing_hash()))]) };
        let proof = FinalityProof { headers: vec![block.header().clone()], certificate };
        boundary = next_table.map_or(boundary, |_| block.hash());
        let executed =
            ExecutedBlock { block, payload: results.transactions, rejections: (*results.rejections).clone() };
        store
            .append_finalization(
                &[(executed.clone(), BlockRisk { vote_risk: 1e-4, signer_risk: 0.0 })],
                &proof,
                next_table,
            )
            .unwrap();
        blocks.push(executed);
    }
    let export = ledger.export_snapshot();
    let block = blocks.last().unwrap().block.clone();
    let metadata =
        SnapshotMetadata { block, chain_state: b"state".to_vec(), ledger_manifest: encode(export.manifest()) };
    store.write_snapshot(metadata, export.into_chunks()).unwrap();
    Fixture { genesis, store: store.create_reader(), blocks, _directory: directory }
}

/// The faulty peer answers status requests first, so it is queried first.
struct ScriptedPeers<'a> {
    store: &'a StoreReader,
    faulty_request: Request,
    /// The byte that the faulty peer alters in its response. `None` makes it time out.
    altered_offset: Option<usize>,
    penalized_peers: RefCell<Vec<PeerId>>,
}

impl Transport for ScriptedPeers<'_> {
    async fn send_request(&self, peer: PeerId, request: Request) -> Option<Vec<u8>> {
        let mut response = answer_request(self.store, EPOCH_LENGTH, request).unwrap();
        if (peer, request) == (FAULTY_PEER, self.faulty_request) {
            response[self.altered_offset?] ^= 2;
        } else if peer == HONEST_PEER {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Some(response)
    }

    fn penalize_peer(&self, peer: PeerId, _reason: String) {
        self.penalized_peers.borrow_mut().push(peer);
    }
}

/// Runs `check_result` with a timeout of each request, and with an alteration of each byte of its response.
async fn check_every_fault(
    fixture: &Fixture,
    requests: &[Request],
    check_result: impl AsyncFn(&PeerSet<ScriptedPeers>),
) {
    for &faulty_request in requests {
        let response_length = answer_request(&fixture.store, EPOCH_LENGTH, faulty_request).unwrap().len();
        for altered_offset in (0..response_length).map(Some).chain([None]) {
            let transport = ScriptedPeers {
                store: &fixture.store,
                faulty_request,
                altered_offset,
                penalized_peers: RefCell::default(),
            };
            check_result(&PeerSet::query_statuses(&transport, [FAULTY_PEER, HONEST_PEER]).await).await;
            let expected: Vec<_> = altered_offset.map(|_| FAULTY_PEER).into_iter().collect();
            assert_eq!(transport.penalized_peers.take(), expected, "{faulty_request:?} at offset {altered_offset:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replay_survives_any_altered_byte_or_timeout() {
    let fixture = create_fixture();
    let checkpoint = Checkpoint::from_genesis(&fixture.genesis);
    let requests =
        [Request::Proof { height: 1 }, Request::EpochProof { epoch: 0 }, Request::BlockChunk { height: 3, offset: 0 }];
    check_every_fault(&fixture, &requests, async |peers| {
        let range = CertifiedRange::fetch_from(peers, &checkpoint, 1).await.unwrap();
        let blocks: Vec<_> = range.stream_blocks(peers, 1 << 20).collect().await;
        assert_eq!(blocks, fixture.blocks[..EPOCH_LENGTH as usize]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn snapshot_download_survives_any_altered_byte_or_timeout() {
    let fixture = create_fixture();
    let (checkpoint, height) = (Checkpoint::from_genesis(&fixture.genesis), SNAPSHOT_HEIGHT);
    let requests =
        [Request::Proof { height }, Request::Snapshot { height }, Request::SnapshotChunk { height, index: 2 }];
    check_every_fault(&fixture, &requests, async |peers| {
        let query =
            SnapshotQuery { checkpoint: &checkpoint, final_height: 0, required_boundary: None, vote_risk: 1e-4 };
        let snapshot = query.fetch_snapshot(peers, || {}).await.unwrap();
        assert_eq!(snapshot.metadata, fixture.store.get_latest_snapshot().unwrap().read_metadata().unwrap());
        let ledger =
            Ledger::from_snapshot(fixture.genesis.clone(), snapshot.importer, MempoolLimits::default()).unwrap();
        // The transfers at heights 1 and 2 settled, and the later ones had expired.
        assert_eq!(ledger.reader().get_account(&PublicKey([7; 32])).balances, [(0, 3)]);
    })
    .await;
}

/// The faulty peer claims `claimed_height` at once, and answers other requests from `faulty_store` after
/// `faulty_delay`.
struct MisleadingPeers<'a> {
    honest_store: &'a StoreReader,
    faulty_store: &'a StoreReader,
    claimed_height: u64,
    faulty_delay: Duration,
}

impl Transport for MisleadingPeers<'_> {
    async fn send_request(&self, peer: PeerId, request: Request) -> Option<Vec<u8>> {
        if (peer, request) == (FAULTY_PEER, Request::Status) {
            let height = self.claimed_height;
            return Some(encode(&Some(PeerStatus { final_height: height, first_height: 1, snapshot_height: height })));
        }
        let (store, delay) = match peer {
            FAULTY_PEER => (self.faulty_store, self.faulty_delay),
            _ => (self.honest_store, Duration::from_millis(10)),
        };
        tokio::time::sleep(delay).await;
        Some(answer_request(store, EPOCH_LENGTH, request).unwrap())
    }

    fn penalize_peer(&self, peer: PeerId, reason: String) {
        assert_eq!(peer, FAULTY_PEER, "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_answers_just_before_the_timeout_delays_replay_by_seconds() {
    let Fixture { genesis, store, .. } = &create_fixture();
    let faulty_delay = Duration::from_secs(14);
    let transport =
        MisleadingPeers { honest_store: store, faulty_store: store, claimed_height: u64::MAX, faulty_delay };
    let (started_at, peers) = (Instant::now(), PeerSet::query_statuses(&transport, [FAULTY_PEER, HONEST_PEER]).await);
    let range = CertifiedRange::fetch_from(&peers, &Checkpoint::from_genesis(genesis), 1).await.unwrap();
    assert_eq!(range.stream_blocks(&peers, 1 << 20).count().await, EPOCH_LENGTH as usize);
    assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_fastest_peer_cannot_impose_a_short_range_or_an_old_snapshot() {
    let (old, new) = (create_fixture(), build_history(2 * SNAPSHOT_HEIGHT));
    let checkpoints = [0, 1].map(|epoch| super::read_checkpoint(&new.genesis, &new.store, epoch).unwrap());
    for claimed_height in [SNAPSHOT_HEIGHT, 2 * SNAPSHOT_HEIGHT, u64::MAX] {
        let (honest_store, faulty_store) = (&new.store, &old.store);
        let transport = MisleadingPeers { honest_store, faulty_store, claimed_height, faulty_delay: Duration::ZERO };
        let query_peers = || PeerSet::query_statuses(&transport, [FAULTY_PEER, HONEST_PEER]);
        let range = CertifiedRange::fetch_from(&query_peers().await, &checkpoints[1], EPOCH_LENGTH + 1).await.unwrap();
        let query =
            SnapshotQuery { checkpoint: &checkpoints[0], final_height: 0, required_boundary: None, vote_risk: 1e-4 };
        let snapshot = query.fetch_snapshot(&query_peers().await, || {}).await.unwrap();
        assert_eq!(
            (range.headers().len() as u64, snapshot.metadata.block.height(), snapshot.epoch_proofs.len()),
            (EPOCH_LENGTH, 2 * SNAPSHOT_HEIGHT, 2),
            "claimed_height is {claimed_height}"
        );
    }
}

/// A silent peer makes every status as old as the status timeout.
#[tokio::test(start_paused = true)]
async fn replay_passes_the_height_of_an_outdated_status() {
    let Fixture { genesis, store, .. } = &create_fixture();
    let transport =
        MisleadingPeers { honest_store: store, faulty_store: store, claimed_height: 1, faulty_delay: Duration::ZERO };
    let peers = PeerSet::query_statuses(&transport, [FAULTY_PEER]).await;
    let range = CertifiedRange::fetch_from(&peers, &Checkpoint::from_genesis(genesis), 1).await.unwrap();
    assert_eq!(range.stream_blocks(&peers, 1 << 20).count().await, EPOCH_LENGTH as usize);
}

#[tokio::test(start_paused = true)]
async fn a_history_without_the_configured_checkpoint_is_refused() {
    let fixture = create_fixture();
    let checkpoint = Checkpoint::from_genesis(&fixture.genesis);
    for (boundary, is_in_history) in [(fixture.blocks[2].block.hash(), true), (Hash([9; 32]), false)] {
        assert_eq!(lacks_checkpoint(&fixture.genesis, &fixture.store, Some(boundary)).unwrap(), !is_in_history);
        let transport = ScriptedPeers {
            store: &fixture.store,
            faulty_request: Request::Status,
            altered_offset: None,
            penalized_peers: RefCell::default(),
        };
        let query = SnapshotQuery {
            checkpoint: &checkpoint,
            final_height: 0,
            required_boundary: Some(boundary),
            vote_risk: 1e-4,
        };
        let snapshot = query.fetch_snapshot(&PeerSet::query_statuses(&transport, [HONEST_PEER]).await, || {}).await;
        assert_eq!(snapshot.is_some(), is_in_history);
    }
}

#[test]
fn requests_outside_the_history_are_answered_with_none() {
    let fixture = create_fixture();
    for height in [0, SNAPSHOT_HEIGHT + 1, u64::MAX] {
        let requests = [
            Request::Proof { height },
            Request::BlockChunk { height, offset: u64::MAX },
            Request::EpochProof { epoch: height.max(1) },
            Request::Snapshot { height },
            Request::SnapshotChunk { height: SNAPSHOT_HEIGHT, index: u32::MAX },
        ];
        for request in requests {
            assert_eq!(answer_request(&fixture.store, EPOCH_LENGTH, request).unwrap(), [0], "{request:?}");
        }
    }
}

#[test]
fn every_decodable_request_gets_a_response() {
    let fixture = create_fixture();
    let samples = [
        Request::Status,
        Request::Proof { height: 1 },
        Request::BlockChunk { height: 1, offset: 9 },
        Request::EpochProof { epoch: 0 },
        Request::Snapshot { height: SNAPSHOT_HEIGHT },
        Request::SnapshotChunk { height: SNAPSHOT_HEIGHT, index: 1 },
    ];
    fuzz_decoder("sync request", Format::Binary, &samples.map(|request| encode(&request)), |bytes| {
        decode_canonical(bytes).map(|request| answer_request(&fixture.store, EPOCH_LENGTH, request).unwrap()).is_some()
    });
}
