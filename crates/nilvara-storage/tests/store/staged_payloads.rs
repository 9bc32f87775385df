//! Payloads that are written before their blocks.

use std::{fs, path::PathBuf};

use nilvara_storage::{Lookup, Store, StoreOptions};
use nilvara_types::{Payload, encode};

use crate::{common::*, compaction::wait_for_compaction};

/// Gives a payload of about 150 KB.
const TRANSACTION_COUNT: u32 = 700;
const OPTIONS: StoreOptions =
    StoreOptions { segment_bytes: 400 << 10, index_flush_entry_count: 1 << 20, ..SMALL_FILES };

fn stage_payload(store: &mut Store, payload: &Payload) {
    store.stage_payload(payload.clone()).and_then(|()| store.commit()).unwrap();
}

fn count_log_bytes(fixture: &Fixture) -> usize {
    fixture.list_files("log", "log").iter().map(|path| fs::metadata(path).unwrap().len() as usize).sum()
}

/// Returns the bytes that the block at `height` adds to the log.
fn sign_block(fixture: &Fixture, store: &mut Store, height: u64) -> usize {
    let old_bytes = count_log_bytes(fixture);
    store.append_block(fixture.get_block(height)).unwrap();
    store.append_signing_state(&height.to_le_bytes()).and_then(|()| store.commit()).unwrap();
    count_log_bytes(fixture) - old_bytes
}

fn count_payload_bytes(fixture: &Fixture) -> usize {
    encode(&fixture.get_block(1).payload).len()
}

fn get_first_segment(fixture: &Fixture) -> PathBuf {
    fixture.list_files("log", "log").remove(0)
}

#[test]
fn a_staged_payload_is_written_once_and_its_block_reads_like_any_other() {
    let fixture = Fixture::with_certificates(8, TRANSACTION_COUNT, OPTIONS);
    let (mut store, _) = fixture.open_store().unwrap();
    let read_format = || fs::read_to_string(fixture.path().join("format")).unwrap();
    stage_payload(&mut store, &fixture.get_block(1).payload[..10].to_vec().into());
    assert_eq!(read_format(), "nilvara-storage 4\n");
    for height in 1..=8 {
        // Execution may append transactions, and a payload may be decoded twice.
        let staged = &fixture.get_block(height).payload[..TRANSACTION_COUNT as usize - height as usize % 3];
        stage_payload(&mut store, &borsh::from_slice(&encode(&staged)).unwrap());
        assert!(sign_block(&fixture, &mut store, height) < count_payload_bytes(&fixture) / 5, "height {height}");
        fixture.commit_heights(&mut store, height.min(7)..=height.min(7)).unwrap();
    }
    assert!(fixture.list_files("log", "log").len() >= 3);
    assert_eq!(read_format(), "nilvara-storage 5\n");
    drop(store);
    let (store, recovered) = fixture.open_store().unwrap();
    assert!(recovered.is_disk_trusted);
    assert_eq!(recovered.tentative_blocks, [fixture.get_block(8).clone()]);
    let (reader, expected) = (store.create_reader(), encode(fixture.get_block(2)));
    fixture.assert_held(&reader, 1..=7);
    for start in (0..expected.len()).step_by(211) {
        let end = expected.len().min(start + 1_500);
        let bytes = Lookup::Found((expected.len() as u64, expected[start..end].to_vec()));
        assert_eq!(reader.read_block_bytes(2, start as u64..end as u64).unwrap(), bytes);
    }
}

#[test]
fn a_block_does_not_use_a_staged_payload_that_differs_in_one_transaction() {
    let fixture = Fixture::new(2, TRANSACTION_COUNT, OPTIONS);
    let (mut store, _) = fixture.open_store().unwrap();
    let mut transactions = fixture.get_block(1).payload.to_vec();
    transactions[345] = fixture.get_block(2).payload[345].clone();
    stage_payload(&mut store, &transactions.into());
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    fixture.assert_held(&store.create_reader(), 1..=1);
}

#[test]
fn a_crash_at_any_point_of_a_staged_block_keeps_the_earlier_commits() {
    let fixture = Fixture::new(2, TRANSACTION_COUNT, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    let (path, mut images) = (get_first_segment(&fixture), Vec::new());
    images.push(fs::read(&path).unwrap());
    stage_payload(&mut store, &fixture.get_block(2).payload);
    images.push(fs::read(&path).unwrap());
    store.append_block(fixture.get_block(2)).and_then(|()| store.commit()).unwrap();
    images.push(fs::read(&path).unwrap());
    drop(store);
    for pair in images.windows(2) {
        let unsynced = &pair[1][pair[0].len()..];
        for length in [0, 5, unsynced.len() / 2, unsynced.len() - 1] {
            fs::write(&path, [&pair[0], &unsynced[..length]].concat()).unwrap();
            let (mut store, recovered) = fixture.open_store().unwrap();
            assert_eq!((recovered.stored_height, recovered.tentative_blocks), (1, Vec::new()));
            fixture.commit_heights(&mut store, 2..=2).unwrap();
            fixture.assert_held(&store.create_reader(), 1..=2);
        }
    }
}

#[test]
fn damage_in_a_staged_payload_is_detected() {
    let fixture = Fixture::new(1, TRANSACTION_COUNT, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    stage_payload(&mut store, &fixture.get_block(1).payload);
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    let mut image = fs::read(get_first_segment(&fixture)).unwrap();
    image[100_000] ^= 1;
    fs::write(get_first_segment(&fixture), image).unwrap();
    assert!(store.create_reader().read_executed_block(1).is_err_and(|error| error.is_damage()));
}

#[test]
fn payloads_without_blocks_stop_the_staging() {
    let fixture = Fixture::new(10, TRANSACTION_COUNT, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    (1..=10).for_each(|height| stage_payload(&mut store, &fixture.get_block(height).payload));
    assert!(count_log_bytes(&fixture) < 2 * count_payload_bytes(&fixture));
}

#[test]
fn compaction_joins_staged_payloads_with_their_blocks_and_drops_the_others() {
    let mut fixture = Fixture::new(30, TRANSACTION_COUNT, OPTIONS);
    let (mut store, _) = fixture.open_store().unwrap();
    stage_payload(&mut store, &fixture.get_block(1).payload);
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    [30, 2].into_iter().for_each(|height| stage_payload(&mut store, &fixture.get_block(height).payload));
    fixture.commit_heights(&mut store, 2..=29).unwrap();
    let count_payloads = |fixture: &Fixture| {
        fs::metadata(get_first_segment(fixture)).unwrap().len() as usize / count_payload_bytes(fixture)
    };
    assert_eq!(count_payloads(&fixture), 3);
    drop(store);
    fixture.options.certificate_heights = 4;
    let (mut store, _) = fixture.open_store().unwrap();
    wait_for_compaction(&fixture, &mut store);
    assert_eq!(count_payloads(&fixture), 2);
    fixture.assert_held(&store.create_reader(), 1..=3);
}
