//! The payment index's threads, on the store of a [`TestNode`].

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use nilvara_http::test_node::*;
use nilvara_index::{AccountView, IndexError, IndexOptions, IndexState, PaymentIndex, Peers};
use nilvara_storage::StoreOptions;
use nilvara_types::{Action, Outcome, PeerId};
use tempfile::TempDir;

use crate::payments::{create_payment, derive_id, pay};

const CLOSED_ID: u64 = 1 << 20;

fn create_options(directory: &TempDir) -> IndexOptions {
    IndexOptions::new(directory.path(), &StoreOptions::default())
}

fn start_index(node: &TestNode, options: IndexOptions) -> PaymentIndex {
    let index =
        PaymentIndex::start(options, node.store().clone(), node.ledger().clone(), Box::new(node.index_peers().clone()));
    index.inspect(|index| index.set_final_height(node.store().get_stored_height())).unwrap()
}

/// Finalizes `block_count` blocks. Three in turn have one id, which the second settles and the others reject.
fn finalize_outcomes(node: &TestNode, block_count: u64) {
    for _ in 0..block_count {
        let height = node.store().get_stored_height();
        let payments =
            vec![pay(height / 3, if height % 3 == 1 { 1 } else { u64::MAX }), create_payment(CLOSED_ID, Action::Close)];
        node.finalize_transactions(&[node.sign_batch(0, height, payments)]);
    }
}

/// Waits until the index has every block for account 0.
async fn wait_for_view(node: &TestNode, index: &PaymentIndex) -> AccountView {
    let create_view = |state: &IndexState| {
        let view = state.database.as_ref()?.create_view(derive_address(0));
        view.find_batch_gap(1..=node.store().get_stored_height()).is_none().then_some(view)
    };
    let mut states = index.watch_state();
    let state =
        tokio::time::timeout(Duration::from_secs(50), states.wait_for(|state| create_view(state).is_some())).await;
    create_view(&state.unwrap().unwrap()).unwrap()
}

/// Checks the outcomes of [`finalize_outcomes`]. Unless `uses_store`, the index must have copied the transactions.
fn check_outcomes(node: &TestNode, view: &AccountView, uses_store: bool) {
    let height = node.store().get_stored_height();
    let ids = Vec::from_iter((0..height / 3).chain([CLOSED_ID, CLOSED_ID + 1]).map(derive_id));
    let entries = view.create_reader(uses_store.then(|| node.store()), height).find_outcomes(&ids).unwrap();
    let found =
        entries.into_iter().map(|entry| entry.map(|entry| (entry.location.height, entry.outcome == Outcome::Settled)));
    let expected = (0..height / 3).map(|index| Some((3 * index + 2, true))).chain([Some((height, false)), None]);
    assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
}

async fn check_index(node: &TestNode, options: IndexOptions) {
    let uses_store = !options.stores_bodies;
    check_outcomes(node, &wait_for_view(node, &start_index(node, options)).await, uses_store);
}

fn list_files(directory: &TempDir) -> Vec<PathBuf> {
    fs::read_dir(directory.path().join("payment-index")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn an_index_that_starts_late_fills_its_gap_and_copies_the_transactions_once_the_node_prunes() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 300);
    check_index(&node, create_options(&directory)).await;
    check_index(&node, IndexOptions { stores_bodies: true, ..create_options(&directory) }).await;
}

#[tokio::test]
async fn the_index_catches_up_from_an_earlier_manifest() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 6);
    check_index(&node, create_options(&directory)).await;
    let files = Vec::from_iter(list_files(&directory).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    finalize_outcomes(&node, 6);
    check_index(&node, create_options(&directory)).await;
    files.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    check_index(&node, create_options(&directory)).await;
    assert_eq!(list_files(&directory).len(), 3);
}

#[tokio::test]
async fn a_damaged_deleted_or_foreign_index_is_rebuilt() {
    let (node, other_node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 6);
    check_index(&node, create_options(&directory)).await;
    for is_table in [false, true] {
        let damage_functions: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, "").unwrap(),
            |path| fs::write(path, Vec::from_iter(fs::read(path).unwrap().into_iter().rev())).unwrap(),
        ];
        for damage_file in damage_functions {
            damage_file(list_files(&directory).iter().find(|path| path.extension().is_some() == is_table).unwrap());
            check_index(&node, create_options(&directory)).await;
        }
    }

    let index = start_index(&node, create_options(&directory));
    wait_for_view(&node, &index).await;
    // Unlike a recursive deletion, a rename cannot race with a write of the index.
    fs::rename(directory.path().join("payment-index"), directory.path().join("removed")).unwrap();
    while !directory.path().join("payment-index").exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    check_outcomes(&node, &wait_for_view(&node, &index).await, true);
    drop(index);

    other_node.finalize_transactions(&[other_node.sign_batch(0, 0, vec![pay(0, u64::MAX)])]);
    finalize_outcomes(&other_node, 5);
    check_index(&other_node, create_options(&directory)).await;
}

#[tokio::test]
async fn an_index_that_lacks_space_to_grow_answers_for_old_and_new_blocks() {
    let (node, directory) = (TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 3);
    check_index(&node, create_options(&directory)).await;
    finalize_outcomes(&node, 60);
    check_index(&node, IndexOptions { min_free_bytes: u64::MAX, ..create_options(&directory) }).await;
    assert_eq!(list_files(&directory).len(), 2);
}

#[tokio::test]
async fn an_index_that_is_ahead_of_the_store_answers_once_the_store_has_its_block() {
    let (node, restored_node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&node, 3);
    check_index(&node, create_options(&directory)).await;
    finalize_outcomes(&restored_node, 2);
    let (files, index) = (list_files(&directory), start_index(&restored_node, create_options(&directory)));
    let mut states = index.watch_state();
    assert!(
        tokio::time::timeout(Duration::from_secs(1), states.wait_for(|state| state.database.is_some())).await.is_err()
    );
    finalize_outcomes(&restored_node, 1);
    index.set_final_height(3);
    check_outcomes(&restored_node, &wait_for_view(&restored_node, &index).await, true);
    assert_eq!(list_files(&directory), files);
}

#[tokio::test]
async fn an_account_comes_from_a_peer_at_once_if_it_is_served_and_otherwise_from_the_store_on_request() {
    let (source, node) = (TestNode::start(), TestNode::start());
    // An index that is this far behind skips the old blocks.
    finalize_outcomes(&source, 66 * EPOCH_LENGTH);
    node.install_snapshot(&source);
    let create_serving_options = |directory, account_index| IndexOptions {
        served_accounts: Arc::new([derive_address(account_index)].into_iter().collect()),
        ..create_options(directory)
    };
    let [directory, other_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let index = start_index(&node, create_serving_options(&directory, 0));
    node.index_peers().add_node(&source, |_| {});
    check_outcomes(&node, &wait_for_view(&node, &index).await, false);

    node.backfill_history(&source);
    let options = create_serving_options(&other_directory, 1);
    let index =
        PaymentIndex::start(options, node.store().clone(), node.ledger().clone(), Box::<TestPeers>::default()).unwrap();
    index.set_final_height(66 * EPOCH_LENGTH);
    index.request_account(derive_address(0), false);
    check_outcomes(&node, &wait_for_view(&node, &index).await, true);
}

/// Returns a node that lacks the blocks which the index in `directory` has copied.
async fn start_pruned_node(directory: &TempDir) -> TestNode {
    let (source, node) = (TestNode::start(), TestNode::start());
    finalize_outcomes(&source, 3 * EPOCH_LENGTH);
    check_index(&source, IndexOptions { stores_bodies: true, ..create_options(directory) }).await;
    node.install_snapshot(&source);
    node
}

/// Checks that the index completes account 0 from its own tables.
async fn check_own_copy(node: &TestNode, options: IndexOptions) {
    let index = start_index(node, options);
    let request_account = async {
        loop {
            index.request_account(derive_address(0), false);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        view = wait_for_view(node, &index) => check_outcomes(node, &view, true),
        () = request_account => {}
    }
}

#[tokio::test]
async fn the_only_copy_of_pruned_payments_survives_changed_settings() {
    let directory = TempDir::new().unwrap();
    let node = start_pruned_node(&directory).await;
    for stores_bodies in [false, true, false, true] {
        finalize_outcomes(&node, 3);
        check_index(&node, IndexOptions { stores_bodies, ..create_options(&directory) }).await;
    }
}

#[tokio::test]
async fn the_only_copy_of_pruned_payments_survives_a_lost_manifest_and_a_table_that_returns() {
    for served_accounts in [Arc::default(), Arc::new([derive_address(1)].into_iter().collect())] {
        let directory = TempDir::new().unwrap();
        let node = start_pruned_node(&directory).await;
        let options = IndexOptions { stores_bodies: true, served_accounts, ..create_options(&directory) };
        fs::write(options.directory.join("manifest-2"), "damaged").unwrap();
        let path = list_files(&directory).into_iter().find(|path| path.extension().is_some()).unwrap();
        let content = fs::read(&path).unwrap();
        fs::write(&path, "").unwrap();
        finalize_outcomes(&node, 3);
        let (index, height) = (start_index(&node, options.clone()), node.store().get_stored_height());
        index.watch_state().wait_for(|state| state.height == height).await.unwrap();
        index.watch_state().borrow().database.as_ref().unwrap().record_use(derive_address(0), 1);
        drop(index);
        fs::write(&path, content).unwrap();
        check_own_copy(&node, options).await;
    }
}

#[tokio::test]
async fn a_peer_supplies_the_batches_whose_blocks_the_store_has_lost() {
    let (source, node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&source, 3 * EPOCH_LENGTH);
    check_index(&source, create_options(&directory)).await;
    node.install_snapshot(&source);
    node.index_peers().add_node(&source, |_| {});
    let index = start_index(&node, create_options(&directory));
    let find_outcome =
        |view: &AccountView| view.create_reader(Some(node.store()), u64::MAX).find_outcomes(&[derive_id(0)]);
    assert!(matches!(find_outcome(&wait_for_view(&node, &index).await), Err(IndexError::MissingBlock(2))));
    let fetch_bodies = async {
        while find_outcome(&wait_for_view(&node, &index).await).is_err() {
            index.request_bodies(derive_address(0));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(100), fetch_bodies).await.unwrap();
    check_outcomes(&node, &wait_for_view(&node, &index).await, false);
}

#[tokio::test]
async fn a_node_that_starts_to_prune_and_to_serve_an_account_copies_its_old_batches() {
    let (source, node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&source, 3 * EPOCH_LENGTH);
    node.install_snapshot(&source);
    node.backfill_history(&source);
    check_index(&node, create_options(&directory)).await;
    let served_accounts = Arc::new([derive_address(0)].into_iter().collect());
    check_index(&node, IndexOptions { stores_bodies: true, served_accounts, ..create_options(&directory) }).await;
}

/// Its round trip takes 2.5 s.
struct DistantPeers(TestPeers);

impl Peers for DistantPeers {
    fn list_peers(&self) -> Vec<PeerId> {
        self.0.list_peers()
    }

    fn send_request(&self, peer: PeerId, body: Vec<u8>, timeout: Duration) -> Option<Vec<u8>> {
        let round_trip = Duration::from_millis(2_500);
        std::thread::sleep(round_trip.min(timeout));
        self.0.send_request(peer, body, timeout).filter(|_| round_trip < timeout)
    }
}

#[tokio::test]
async fn an_account_is_fetched_over_a_round_trip_above_the_first_timeout() {
    let (source, node, directory) = (TestNode::start(), TestNode::start(), TempDir::new().unwrap());
    finalize_outcomes(&source, EPOCH_LENGTH);
    node.install_snapshot(&source);
    let peers = TestPeers::default();
    peers.add_node(&source, |_| ());
    let (store, ledger) = (node.store().clone(), node.ledger().clone());
    let index = PaymentIndex::start(create_options(&directory), store, ledger, Box::new(DistantPeers(peers))).unwrap();
    index.set_final_height(EPOCH_LENGTH);
    let repeat_request = async {
        loop {
            index.request_account(derive_address(0), false);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        view = wait_for_view(&node, &index) => check_outcomes(&node, &view, false),
        () = repeat_request => {}
    }
}
