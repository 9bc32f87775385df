//! Catching up while a quarter of the peers are faulty. They answer status queries first, so they are asked first.

use std::{cell::Cell, time::Duration};

use nilvara_types::{Hash, encode};

use super::{NEVER, driver::*};
use crate::sync::{protocol::PeerStatus, test_history::TestHistory, *};

const LAST_HEIGHT: u64 = 1_500;
const MAX_DELAY_PER_PEER: Duration = Duration::from_secs(5);

/// How a peer answers requests for data.
#[derive(Clone, Copy, Debug)]
enum DataFault {
    None,
    Stall,
    /// Answers after this many milliseconds.
    Delay(u64),
    /// Stalls on one request in this many, and answers the others at once.
    StallEvery(u32),
    /// Each answer takes a tenth longer than the previous one.
    Decelerate,
    /// Sends zeros up to the item's size limit, with this many milliseconds per piece.
    Trickle(u64),
    /// Answers with altered data, after this many milliseconds.
    Alter(u64),
    Deny,
}

#[derive(Clone, Copy, Debug)]
enum StatusFault {
    None,
    Silent,
    MaxHeight,
    /// Claims a snapshot and a height just above the true ones.
    NextHeight,
    LowHeight,
    OtherHistory,
    /// Also serves its proofs correctly and at once, so that the fault shows only on blocks and snapshots.
    Concealed,
}

fn create_faulty_peer(source: &TestHistory, data_fault: DataFault, status_fault: StatusFault) -> Peer<'_> {
    let request_count = Cell::new(0);
    Box::new(move |request| {
        let mut piece: Option<Piece> = borsh::from_slice(&read_response(source, request)).unwrap();
        if let Item::Status { .. } = request.item {
            let mut status: PeerStatus = borsh::from_slice(&piece.unwrap().bytes).unwrap();
            status.first_height = 1;
            match status_fault {
                StatusFault::None | StatusFault::Concealed => {}
                StatusFault::Silent => return (NEVER, Vec::new()),
                StatusFault::MaxHeight => (status.stored_height, status.snapshot_height) = (u64::MAX, u64::MAX),
                StatusFault::NextHeight => {
                    (status.stored_height, status.snapshot_height) =
                        (status.stored_height + 30, status.stored_height + 1)
                }
                StatusFault::LowHeight => (status.stored_height, status.snapshot_height, status.hash) = (40, 32, None),
                StatusFault::OtherHistory => status.hash = Some(Hash::ZERO),
            }
            return (Duration::ZERO, encode(&Some(Piece::from_item(&encode(&status), 0..u64::MAX))));
        }
        if let (StatusFault::Concealed, Item::Proof { .. } | Item::EpochProof { .. }) = (status_fault, request.item) {
            return (Duration::ZERO, encode(&piece));
        }
        let request_index = request_count.replace(request_count.get() + 1);
        let delay = match data_fault {
            DataFault::Stall => NEVER,
            DataFault::StallEvery(count) if request_index % count == count - 1 => NEVER,
            DataFault::None | DataFault::Deny | DataFault::StallEvery(_) => Duration::ZERO,
            DataFault::Decelerate => ROUND_TRIP.mul_f64(1.1_f64.powi(request_index.min(70) as i32) / 2.0),
            DataFault::Delay(delay_ms) | DataFault::Trickle(delay_ms) | DataFault::Alter(delay_ms) => {
                Duration::from_millis(delay_ms)
            }
        };
        match data_fault {
            DataFault::Trickle(_) => {
                let total_length = request.item.get_max_length(source.genesis.parameters.max_payload_bytes);
                let length = (total_length - request.offset).min(request.max_length.into());
                piece = Some(Piece { total_length, bytes: vec![0; length as usize] });
            }
            DataFault::Alter(_) => {
                piece.iter_mut().flat_map(|piece| piece.bytes.last_mut()).for_each(|byte| *byte ^= 1)
            }
            DataFault::Deny => piece = None,
            _ => {}
        }
        (delay, if delay == NEVER { Vec::new() } else { encode(&piece) })
    })
}

/// Compares the time from `start` to the last block of `source` with that among the honest peers alone.
fn check_delays(start: &TestHistory, source: &TestHistory) {
    use DataFault::*;
    let measure_duration = |peers: Vec<Peer>| {
        let mut driver = Driver::new(start.clone(), peers, |_| ());
        driver.bytes_per_second = 1e7;
        driver.run_until(200, |driver| driver.history.get_stored_height() == source.get_stored_height());
        driver.now
    };
    let data_faults = [None, Stall, Decelerate, Deny].into_iter().chain([2, 5, 20].map(StallEvery));
    let delays_ms = [0, 90, 400, 1_200, 14_000].into_iter();
    let data_faults =
        data_faults.chain(delays_ms.flat_map(|delay_ms| [Delay, Trickle, Alter].map(|fault| fault(delay_ms))));
    let mut faults = Vec::from_iter(data_faults.flat_map(|data_fault| {
        [StatusFault::None, StatusFault::Concealed, StatusFault::MaxHeight, StatusFault::NextHeight]
            .map(|status_fault| (data_fault, status_fault))
    }));
    faults.extend([StatusFault::Silent, StatusFault::LowHeight, StatusFault::OtherHistory].map(|fault| (Stall, fault)));
    let mut violations = Vec::new();
    for faulty_count in [1, 6] {
        let list_honest_peers = || (0..3 * faulty_count).map(|_| create_honest_peer(source));
        let (baseline, mut max_delay) = (measure_duration(list_honest_peers().collect()), Duration::ZERO);
        assert!(baseline < Duration::from_secs(30), "the honest peers alone take {baseline:?}");
        for &(data_fault, status_fault) in &faults {
            let faulty_peers = (0..faulty_count).map(|_| create_faulty_peer(source, data_fault, status_fault));
            let delay = measure_duration(faulty_peers.chain(list_honest_peers()).collect()).saturating_sub(baseline);
            max_delay = max_delay.max(delay);
            if delay > MAX_DELAY_PER_PEER * faulty_count {
                violations
                    .push(format!("{faulty_count} peers with {data_fault:?} and {status_fault:?} add {delay:.1?}"));
            }
        }
        println!("{faulty_count} faulty peers add at most {max_delay:.1?} to {baseline:.1?}");
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn each_faulty_peer_delays_a_replay_by_seconds() {
    let empty = TestHistory::new(400, 128, 1);
    check_delays(&empty.clone().with_blocks(10, None), &empty.with_blocks(LAST_HEIGHT, None));
}

#[test]
fn each_faulty_peer_delays_an_empty_node_by_seconds() {
    let empty = TestHistory::new(400, 128, 20_000);
    check_delays(&empty, &empty.clone().with_blocks(LAST_HEIGHT, None));
}

#[test]
fn each_faulty_peer_delays_a_node_below_the_pruned_heights_by_seconds() {
    let empty = TestHistory::new(400, 128, 1);
    let mut source = empty.clone().with_blocks(LAST_HEIGHT, None);
    source.prune_below(1_000);
    check_delays(&empty.with_blocks(10, None), &source);
}

#[test]
fn each_faulty_peer_delays_an_empty_node_by_seconds_if_no_snapshot_exists() {
    let empty = TestHistory::new(2_000, 2_000, 1);
    check_delays(&empty, &empty.clone().with_blocks(100, None));
}

#[test]
fn a_slow_proof_of_pruned_heights_does_not_prevent_a_later_replay() {
    let [start, own, mut later] =
        [10, 100, 200].map(|height| TestHistory::new(1_000, 1_000, 1).with_blocks(height, None));
    later.prune_below(50);
    let [with_refusal, with_slow_proof] = [DataFault::Deny, DataFault::Trickle(8_000)].map(|data_fault| {
        let source = Cell::new(&start);
        let create_peer = |_| -> Peer { Box::new(|request| (ROUND_TRIP, read_response(source.get(), request))) };
        let faulty_peer = create_faulty_peer(&later, data_fault, StatusFault::MaxHeight);
        let peers = [faulty_peer].into_iter().chain((0..3).map(create_peer)).collect();
        let mut driver = Driver::new(start.clone(), peers, |_| ());
        driver.run_for(Duration::from_secs(5));
        // The engine follows the chain beyond the heights that the honest peers prune, and then falls behind.
        (driver.history, driver.committed_height) = (own.clone(), 100);
        source.set(&later);
        driver.run_until(120, |driver| driver.history.get_stored_height() == 200);
        driver.history.get_stored_height()
    });
    assert_eq!(with_refusal, 200);
    assert_eq!(with_slow_proof, 200, "the replay still waits for the proof of height 11");
}

#[test]
fn a_slow_proof_of_falsely_claimed_heights_does_not_stop_the_backfill() {
    let mut source = TestHistory::new(1_000, 16, 1).with_blocks(80, None);
    source.prune_below(40);
    let mut own = TestHistory { fetches_old_blocks: true, ..source.clone() };
    own.prune_below(75);
    own.pruned_headers.clear();
    let [with_refusal, with_slow_proof] = [DataFault::Deny, DataFault::Trickle(8_000)].map(|data_fault| {
        let faulty_peer = create_faulty_peer(&source, data_fault, StatusFault::None);
        let peers = [faulty_peer].into_iter().chain((0..3).map(|_| create_honest_peer(&source))).collect();
        let mut driver = Driver::new(own.clone(), peers, |_| ());
        driver.run_until(120, |driver| driver.history.get_first_height() == 40);
        driver.history.get_first_height()
    });
    assert_eq!(with_refusal, 40);
    assert_eq!(with_slow_proof, 40, "the backfill still waits for the proof of height 1");
}
