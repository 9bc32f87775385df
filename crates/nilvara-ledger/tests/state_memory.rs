//! The heap memory of the state. The allocator counts the whole process, so this binary has one test.

#[allow(dead_code)]
#[path = "ledger/fixture.rs"]
mod fixture;

use fixture::*;
use nilvara_ledger::Ledger;
use nilvara_state::{DiskBackend, DiskOptions};
use nilvara_types::{Action, BLOCK_VERSION, LaneKey, NATIVE_ASSET, Operation, PAYMENT_WINDOW_HEIGHTS};
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

#[test]
fn the_cache_is_bounded_and_a_payment_id_takes_at_most_40_bytes() {
    check_cache_bytes();
    check_window_bytes();
}

const CACHE_BYTES: usize = 3 << 20;

fn create_chain_on_disk(setup: &Setup, directory: &std::path::Path) -> Chain {
    let options = DiskOptions {
        directory: directory.into(),
        cache_bytes: CACHE_BYTES,
        reserved_bytes: 0,
        read_available_bytes: |_| 1 << 40,
        initialize_thread: || {},
    };
    let (genesis, balances) = (setup.genesis.clone().into(), std::sync::Arc::new(setup.balances.clone()));
    let ledger = Ledger::load_genesis(genesis, balances, &DiskBackend::open(options).unwrap(), setup.limits).unwrap();
    Chain { ledger, final_block: setup.genesis.build_block(), version: BLOCK_VERSION }
}

/// Fills the window twice, so the result includes what removals leave behind.
fn check_window_bytes() {
    const BATCH_COUNT: u32 = 8;
    let directory = tempfile::tempdir().unwrap();
    let mut chain = create_chain_on_disk(&Setup::new(&[(0, NATIVE_ASSET, 1 << 40)]), directory.path());
    let (initial_bytes, mut ids) = (ALLOCATOR.current_usage(), 0..);
    for height in 0..2 * PAYMENT_WINDOW_HEIGHTS {
        let mut list_payments = || Vec::from_iter(ids.by_ref().take(256).map(|id| create_payment(id, Action::Cancel)));
        chain.settle_all(&Vec::from_iter((0..BATCH_COUNT).map(|_| create_batch(0, height, &list_payments()))));
    }
    let id_bytes = (ALLOCATOR.current_usage() - initial_bytes - chain.ledger.reader().count_cache_bytes()) as f64
        / f64::from(ids.start / 2);
    println!("an id in the window takes {id_bytes:.1} bytes");
    assert!(id_bytes <= 40.0, "an id takes {id_bytes} bytes");
}

fn check_cache_bytes() {
    const ACCOUNT_COUNT: u32 = 100_000;
    let (setup, directory) = (
        Setup::new(&Vec::from_iter((0..ACCOUNT_COUNT).map(|account| (account, NATIVE_ASSET, 1 << 40)))),
        tempfile::tempdir().unwrap(),
    );
    let mut chain = create_chain_on_disk(&setup, directory.path());
    // The first final block frees the opening balances.
    chain.settle_all(&[]);
    let initial_bytes = ALLOCATOR.current_usage();
    for first_sender in (0..ACCOUNT_COUNT).step_by(1_000) {
        let create_noop = |sender| create_transaction(sender, 1, 0, &[Operation::Noop]);
        assert_eq!(chain.settle_all(&Vec::from_iter((first_sender..first_sender + 1_000).map(create_noop))), []);
    }
    let reader = chain.ledger.reader();
    assert!((0..ACCOUNT_COUNT).all(|account| reader.get_next_sequence(&LaneKey::new(&derive_key(account), 1)) == 1));
    // Without eviction, the records take over 25 MB.
    let byte_count = ALLOCATOR.current_usage() - initial_bytes;
    assert!(byte_count <= 2 * CACHE_BYTES, "the ledger has allocated {byte_count} bytes");
}
