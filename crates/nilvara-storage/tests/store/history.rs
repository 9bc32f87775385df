//! Reads, the index, snapshots and pruning.

use std::{fs, thread};

use nilvara_storage::{Lookup, StorageError, StoreOptions, StoreReader};
use nilvara_types::{EpochProof, LaneKey, encode};

use crate::common::*;

fn assert_snapshot(fixture: &Fixture, reader: &StoreReader, height: u64) {
    let snapshot = reader.get_snapshot(height).unwrap();
    assert_eq!(snapshot.read_metadata().unwrap(), fixture.create_metadata(height));
    let chunks: Vec<_> = (0..).map_while(|index| snapshot.read_chunk(index).unwrap()).collect();
    assert_eq!((snapshot.chunk_count(), create_chunks(height)), (chunks.len(), chunks));
}

#[test]
fn readers_see_a_finalization_only_after_commit() {
    let fixture = Fixture::new(3, 20, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    fixture.append_finalization(&mut store, 1..=3).unwrap();
    assert_eq!((reader.get_stored_height(), reader.read_block(1).unwrap()), (0, Lookup::NotFinal));
    assert_eq!(reader.find_transaction(&LaneKey::new(&create_account(0), 0), 1).unwrap(), None);

    store.commit().unwrap();
    fixture.assert_held(&reader, 1..=3);
    let summaries = [1, 2, 3].map(|height| reader.read_summary(height).unwrap().into_option().unwrap());
    assert_eq!(summaries.map(|summary| summary.ends_finalization), [false, false, true]);
    assert_eq!([0, u64::MAX].map(|height| reader.read_block(height).unwrap()), [Lookup::NotHeld, Lookup::NotFinal]);
    assert_eq!(reader.read_epoch_proof(0).unwrap(), None);

    let bytes = encode(fixture.get_block(1));
    assert_eq!(summaries[0].encoded_length, Some(bytes.len() as u64));
    let offsets = [0, 1, 927, 928, 929, 1952, 3000, bytes.len() as u64, u64::MAX];
    for (start, end) in offsets.into_iter().flat_map(|start| offsets.map(|end| (start, end))) {
        let expected = bytes.iter().copied().take(end as usize).skip(start as usize).collect();
        assert_eq!(reader.read_block_bytes(1, start..end).unwrap(), Lookup::Found((bytes.len() as u64, expected)));
    }
}

#[test]
fn block_is_written_once() {
    let fixture = Fixture::new(1, 500, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    store.append_block(fixture.get_block(1)).unwrap();
    store.commit().unwrap();
    drop(store);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.append_finalization(&mut store, 1..=1).unwrap();
    store.append_block(fixture.get_block(1)).unwrap();
    store.commit().unwrap();
    let log_length = fs::read(&fixture.list_files("log", "log")[0]).unwrap().len();
    assert_eq!(log_length / encode(fixture.get_block(1)).len(), 1);
}

#[test]
fn invalid_finalizations_are_refused_and_overlaps_are_skipped() {
    let fixture = Fixture::new(22, 2, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.append_finalization(&mut store, 1..=19).unwrap();
    let sibling = create_block(&fixture.get_block(18).block, 1);
    let (proof, risk) = (fixture.create_proof(20), create_risk(20));
    let (boundary, table) = ([(fixture.get_block(20).clone(), risk)], fixture.genesis.build_signer_table());
    for (result, expected) in [
        (fixture.append_finalization(&mut store, 21..=21), "not a child"),
        (fixture.append_finalization(&mut store, 20..=21), "spans the epoch boundary"),
        (store.append_finalization(&[(create_block(&sibling.block, 1), risk)], &proof, None), "not a child"),
        (store.append_finalization(&[(sibling, risk)], &proof, None), "conflicts with the final block"),
        (store.append_finalization(&boundary, &proof, None), "no next_table"),
        (store.append_finalization(&boundary, &fixture.create_proof(19), Some(&table)), "first header"),
        (store.write_snapshot(fixture.create_metadata(20), std::iter::empty()), "above the stored height"),
        (fixture.install_snapshot(&mut store, 19, 0), "not above the stored height"),
        (fixture.install_snapshot(&mut store, 20, 0), "lacks the proof of epoch 0"),
    ] {
        assert!(matches!(&result, Err(StorageError::InvalidWrite(cause)) if cause.contains(expected)), "{result:?}");
    }
    fixture.append_finalization(&mut store, 15..=20).unwrap();
    fixture.commit_heights(&mut store, 18..=22).unwrap();
    fixture.assert_held(&store.create_reader(), 1..=22);
}

#[test]
fn index_is_exact_during_flushes_and_merges() {
    let fixture =
        Fixture::new(270, 30, StoreOptions { segment_bytes: 256 << 10, index_flush_entry_count: 200, ..SMALL_FILES });
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    thread::scope(|scope| {
        let writer = scope.spawn(|| fixture.commit_heights(&mut store, 2..=270).unwrap());
        while !writer.is_finished() {
            let height = reader.get_stored_height();
            fixture.assert_indexed(&reader, height);
            fixture.assert_indexed(&reader, height.div_ceil(2));
            let heights = reader.find_account_heights(&create_account(3), 0..=height, usize::MAX).unwrap();
            assert_eq!(heights, Vec::from_iter(1..=height));
        }
    });
    // Of the 67 flushed runs, 64 merge into one.
    wait_until(|| fixture.list_files("index", "run").len() == 4);
    drop(store);

    let reader = fixture.open_store().unwrap().0.create_reader();
    (1..=270).for_each(|height| fixture.assert_indexed(&reader, height));
    for number in 0..200 {
        assert_eq!(reader.find_transaction(&LaneKey::new(&create_account(number), 0), 271).unwrap(), None);
    }
    for (heights, max_count) in [(0..=u64::MAX, 1000), (100..=269, 1000), (250..=300, 2), (5..=5, 1), (1..=9, 0)] {
        for number in (0..32).chain(1000..1008) {
            let is_expected = |height: &u64| heights.contains(height) && (number < 30 || number == 1000 + height % 7);
            let expected: Vec<_> = (1..=270).filter(is_expected).take(max_count).collect();
            assert_eq!(
                reader.find_account_heights(&create_account(number), heights.clone(), max_count).unwrap(),
                expected
            );
        }
    }
}

#[test]
fn history_without_transactions_yields_empty_runs() {
    let fixture = Fixture::new(260, 0, StoreOptions::default());
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=260).unwrap();
    assert_eq!(fixture.list_files("index", "run").len(), 1);
    let reader = fixture.open_store().unwrap().0.create_reader();
    assert_eq!(reader.find_transaction(&LaneKey([0; 16]), 0).unwrap(), None);
}

#[test]
fn pruning_keeps_two_snapshots_their_blocks_and_all_epoch_proofs() {
    let fixture = Fixture::new(70, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    store.append_signing_state(b"state").unwrap();
    for height in 1..=60 {
        // A block is stored several segments before its finalization.
        (height..=height + 10).try_for_each(|height| store.append_block(fixture.get_block(height))).unwrap();
        fixture.commit_heights(&mut store, height..=height).unwrap();
    }
    let segment_count = fixture.list_files("log", "log").len();
    store.prune_below(60).unwrap();
    assert_eq!(reader.get_first_contiguous_height(), 1);
    for height in [35, 45, 55] {
        store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
        wait_until(|| reader.get_snapshot(height).is_some());
    }
    store.prune_below(20).unwrap();
    fixture.assert_held(&reader, 20..=60);
    store.prune_below(60).unwrap();
    wait_until(|| fixture.list_files("log", "log").len() < segment_count * 2 / 3);
    drop(store);

    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!((recovered.signing_state, recovered.tentative_blocks.len()), (Some(b"state".into()), 10));
    assert_eq!(fixture.list_files("snapshots", "snapshot").len(), 2);
    for reader in [reader, store.create_reader()] {
        let first_height = reader.get_first_contiguous_height();
        assert!((40..=45).contains(&first_height));
        fixture.assert_held(&reader, first_height..=60);
        assert_snapshot(&fixture, &reader, 45);
        assert_snapshot(&fixture, &reader, 55);
        assert_eq!(reader.read_block(first_height - 1).unwrap(), Lookup::NotHeld);
        let expected = (1..first_height).map(|height| fixture.get_block(height).block.header().clone());
        assert_eq!(reader.read_pruned_headers(1).unwrap(), Vec::from_iter(expected));
        assert_eq!(reader.read_block(61).unwrap(), Lookup::NotFinal);
        assert_eq!(reader.find_transaction(&LaneKey::new(&create_account(0), 0), first_height - 1).unwrap(), None);
        assert_eq!(reader.find_account_heights(&create_account(0), 0..=60, 1).unwrap(), [first_height]);
    }
}

#[test]
fn installed_snapshot_leaves_a_gap_and_keeps_earlier_blocks() {
    let fixture = Fixture::new(50, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=5).unwrap();
    store.append_block(fixture.get_block(6)).unwrap();
    store.append_signing_state(b"state").unwrap();
    fixture.install_snapshot(&mut store, 40, 2).unwrap();
    fixture.commit_heights(&mut store, 41..=50).unwrap();
    let reader = store.create_reader();
    drop(store);
    fs::remove_dir_all(fixture.path().join("index")).unwrap();

    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!((recovered.stored_height, recovered.signing_state), (50, Some(b"state".into())));
    for reader in [reader, store.create_reader()] {
        fixture.assert_held(&reader, 1..=5);
        fixture.assert_held(&reader, 41..=50);
        fixture.assert_proven(&reader, 40);
        assert_snapshot(&fixture, &reader, 40);
        assert_eq!([6, 39].map(|height| reader.read_block(height).unwrap()), [Lookup::NotHeld, Lookup::NotHeld]);
        assert_eq!(reader.read_block(40).unwrap(), Lookup::Found(fixture.get_block(40).block.clone()));
        assert_eq!(reader.read_executed_block(40).unwrap(), Lookup::NotHeld);
        assert_eq!((reader.get_first_contiguous_height(), reader.take_missing_heights()), (41, Some(21..=40)));
    }
}

#[test]
fn installation_interrupted_at_any_file_leaves_the_previous_state() {
    for blocked_path in [
        "epochs/0000000001.proof.tmp",
        "snapshots/000000000045.snapshot.tmp",
        "log/0000000000-000000000001.heights.tmp",
        "log/0000000001-000000000045.log.tmp",
    ] {
        let fixture = Fixture::new(50, 2, StoreOptions::default());
        let (mut store, _) = fixture.open_store().unwrap();
        fixture.commit_heights(&mut store, 1..=5).unwrap();
        fs::create_dir(fixture.path().join(blocked_path)).unwrap();
        assert!(matches!(fixture.install_snapshot(&mut store, 45, 2), Err(StorageError::Io { .. })));
        assert!(matches!(store.commit(), Err(StorageError::Poisoned(_))));
        drop(store);
        fs::remove_dir(fixture.path().join(blocked_path)).unwrap();

        let (mut store, recovered) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        assert_eq!((recovered.stored_height, reader.read_epoch_proof(0).unwrap()), (5, None));
        assert!(reader.get_latest_snapshot().is_none());
        fixture.commit_heights(&mut store, 6..=7).unwrap();
        fixture.install_snapshot(&mut store, 45, 2).unwrap();
        drop(store);
        let reader = fixture.open_store().unwrap().0.create_reader();
        fixture.assert_held(&reader, 1..=7);
        fixture.assert_proven(&reader, 45);
    }
}

#[test]
fn failed_background_write_stops_the_writer() {
    let fixture = Fixture::new(1, 2, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=1).unwrap();
    fs::remove_dir(fixture.path().join("snapshots")).unwrap();
    store.write_snapshot(fixture.create_metadata(1), std::iter::empty()).unwrap();
    wait_until(
        || matches!(store.commit(), Err(StorageError::Poisoned(cause)) if cause.to_string().contains("snapshot")),
    );
}

#[test]
fn snapshots_and_merges_leave_the_reserved_space_to_the_log() {
    let mut fixture = Fixture::new(40, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=3).unwrap();
    for height in [1, 2] {
        store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
        wait_until(|| store.create_reader().get_snapshot(height).is_some());
    }
    drop(store);

    fixture.options.reserved_bytes = u64::MAX;
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    store.write_snapshot(fixture.create_metadata(3), create_chunks(3).into_iter()).unwrap();
    wait_until(|| reader.get_snapshot(1).is_none());
    fixture.commit_heights(&mut store, 4..=40).unwrap();
    wait_until(|| fixture.list_files("index", "run").len() == 40);
    store.commit().unwrap();
    drop(store);
    assert_eq!(fs::read_dir(fixture.path().join("snapshots")).unwrap().count(), 1);
    assert_snapshot(&fixture, &reader, 2);
    fixture.assert_held(&reader, 1..=40);
}

#[test]
fn a_snapshot_of_another_branch_than_its_epoch_proof_is_refused() {
    let fixture = Fixture::new(25, 2, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    let mut finality = fixture.create_proof(20);
    finality.headers = vec![create_block(&fixture.get_block(19).block, 9).block.header().clone()];
    let epoch_proofs = [EpochProof { finality, next_table: fixture.genesis.build_signer_table() }];
    for height in [20, 25] {
        let (metadata, proof) = (fixture.create_metadata(height), fixture.create_proof(height));
        let result = store.install_snapshot(&metadata, std::iter::empty(), create_risk(height), &proof, &epoch_proofs);
        assert!(matches!(result, Err(StorageError::InvalidWrite(_))), "{result:?}");
    }
    fixture.install_snapshot(&mut store, 25, 1).unwrap();
}
