//! The heap memory of the state. The allocator counts the whole process, so this binary has one test.

#[allow(dead_code)]
#[path = "ledger/fixture.rs"]
mod fixture;

use fixture::*;
use nilvara_ledger::Ledger;
use nilvara_types::{Action, NATIVE_ASSET, Operation, PAYMENT_WINDOW_HEIGHTS, RETIRED_LANES};
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

#[test]
fn a_lane_and_a_payment_id_take_at_most_40_bytes() {
    check_lane_bytes();
    check_window_bytes();
}

/// Fills the window twice, so the result includes what removals leave behind.
fn check_window_bytes() {
    const BATCH_COUNT: u32 = 4;
    let mut chain = Setup::new(&[(0, NATIVE_ASSET, 1 << 40)]).create_chain();
    let (initial_bytes, mut ids) = (ALLOCATOR.current_usage(), 0..);
    for height in 0..2 * PAYMENT_WINDOW_HEIGHTS {
        let mut list_payments = || Vec::from_iter(ids.by_ref().take(256).map(|id| create_payment(id, Action::Cancel)));
        chain.settle_all(&Vec::from_iter((0..BATCH_COUNT).map(|_| create_batch(0, height, &list_payments()))));
    }
    let id_bytes = (ALLOCATOR.current_usage() - initial_bytes) as f64 / f64::from(ids.start / 2);
    println!("an id in the window takes {id_bytes:.1} bytes");
    assert!(id_bytes <= 40.0, "an id takes {id_bytes} bytes");
}

/// Lanes are the largest cells, and most of those of a full state.
fn check_lane_bytes() {
    for (account_count, lanes_per_account) in [(2, 60_000), (2_000, 60)] {
        let setup = Setup::new(&Vec::from_iter((0..account_count).map(|account| (account, NATIVE_ASSET, 1 << 40))));
        let mut chain = setup.create_chain();
        let transactions = Vec::from_iter((0..account_count).flat_map(|account| {
            (0..)
                .filter(|lane| !RETIRED_LANES.contains(lane))
                .take(lanes_per_account)
                .map(move |lane| create_transaction(account, lane, 0, &[Operation::Noop]))
        }));
        transactions.chunks(2_000).for_each(|block| assert_eq!(chain.settle_all(block), []));

        let initial_bytes = ALLOCATOR.current_usage();
        let ledger = Ledger::from_snapshot(setup.genesis.into(), chain.copy_snapshot(), setup.limits).unwrap();
        let lane_bytes = (ALLOCATOR.current_usage() - initial_bytes) / transactions.len();
        assert!(lane_bytes <= 40, "a lane takes {lane_bytes} bytes with account_count {account_count}");
        assert_eq!(ledger.reader().get_account(&derive_key(1)).next_sequences.len(), lanes_per_account);
    }
}
