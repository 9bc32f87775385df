//! Old blocks from peers, the repair of damaged files, and pruning for space.

use std::{fs, ops::RangeInclusive, path::Path};

use nilvara_storage::{FetchedWriter, StoreOptions, StoreReader};
use nilvara_types::CommittedBatch;

use crate::common::*;

pub fn create_batch(fixture: &Fixture, height: u64) -> CommittedBatch {
    let blocks = vec![(fixture.get_block(height).clone(), create_risk(height))];
    CommittedBatch { blocks, proof: fixture.create_proof(height), next_table: None }
}

/// Writes the next range that the store lacks, as sync does.
pub fn fetch_missing_range(fixture: &Fixture, reader: &StoreReader) -> Option<RangeInclusive<u64>> {
    let heights = reader.take_missing_heights()?;
    let writer = FetchedWriter::new(reader.clone(), heights.clone()).unwrap();
    let writer =
        heights.clone().try_fold(writer, |writer, height| writer.append_batch(create_batch(fixture, height)).unwrap());
    assert!(writer.is_none());
    Some(heights)
}

fn assert_complete(fixture: &Fixture, reader: &StoreReader, last_height: u64) {
    assert_eq!((reader.get_first_contiguous_height(), reader.take_missing_heights()), (1, None));
    fixture.assert_held(reader, 1..=last_height);
    for max_count in [7, 1_000] {
        let heights = reader.find_account_heights(&create_account(0), 0..=u64::MAX, max_count).unwrap();
        assert_eq!(heights, Vec::from_iter((1..=last_height).take(max_count)));
    }
}

fn flip_bit(path: &Path) {
    let mut image = fs::read(path).unwrap();
    let offset = image.len() * 3 / 4;
    image[offset] ^= 1;
    fs::write(path, image).unwrap();
}

#[test]
fn the_held_ranges_exclude_exactly_the_gaps() {
    let fixture = Fixture::new(110, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=25).unwrap();
    fixture.install_snapshot(&mut store, 50, 2).and_then(|()| fixture.commit_heights(&mut store, 51..=85)).unwrap();
    assert_eq!(fetch_missing_range(&fixture, &store.create_reader()), Some(41..=60));
    fixture.install_snapshot(&mut store, 105, 5).unwrap();
    let expected = [1..=25, 41..=85, 106..=u64::MAX];
    assert_eq!(store.create_reader().list_held_ranges(), expected);
    drop(store);
    let reader = fixture.open_store().unwrap().0.create_reader();
    assert_eq!(reader.list_held_ranges(), expected);
    let heights = reader.find_account_heights(&create_account(0), 0..=u64::MAX, 1_000).unwrap();
    assert_eq!(heights, Vec::from_iter((1..=25).chain(41..=85)));
}

#[test]
fn the_gaps_of_installed_snapshots_are_filled_from_the_top() {
    let fixture = Fixture::new(110, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=25).unwrap();
    fixture.install_snapshot(&mut store, 50, 2).and_then(|()| fixture.commit_heights(&mut store, 51..=85)).unwrap();
    fixture.install_snapshot(&mut store, 105, 5).unwrap();
    assert_eq!(fetch_missing_range(&fixture, &store.create_reader()), Some(101..=105));
    let abandoned = FetchedWriter::new(store.create_reader(), 81..=100).unwrap();
    drop((abandoned.append_batch(create_batch(&fixture, 81)), store));

    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    for (expected_first_height, expected) in [(101, 81..=100), (51, 41..=60), (41, 21..=40)] {
        assert_eq!(reader.get_first_contiguous_height(), expected_first_height);
        assert_eq!(fetch_missing_range(&fixture, &reader), Some(expected));
    }
    fixture.commit_heights(&mut store, 106..=110).unwrap();
    assert_complete(&fixture, &reader, 110);
    wait_until(|| fixture.list_files("archive", "run").len() < 25);
    drop(store);
    fs::remove_file(&fixture.list_files("archive", "run")[1]).unwrap();
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 110);
}

#[test]
fn the_gaps_above_held_blocks_are_filled_from_the_bottom() {
    let fixture = Fixture::new(110, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=25).unwrap();
    fixture.install_snapshot(&mut store, 50, 2).and_then(|()| fixture.commit_heights(&mut store, 51..=85)).unwrap();
    fixture.install_snapshot(&mut store, 105, 5).and_then(|()| fixture.commit_heights(&mut store, 106..=110)).unwrap();
    drop(store);
    for (min_height, expected) in [(30, 30..=40), (30, 41..=60), (1, 21..=40), (1, 81..=100), (1, 101..=110)] {
        let (store, _) = fixture.open_store().unwrap();
        assert_eq!(store.create_reader().find_oldest_missing_heights(min_height), Some(expected.clone()));
        let mut writer = Some(FetchedWriter::new(store.create_reader(), expected.clone()).unwrap());
        for height in expected {
            writer = writer.unwrap().append_batch(create_batch(&fixture, height)).unwrap();
        }
    }
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 110);
}

#[test]
fn a_damaged_segment_is_replaced_after_the_first_failed_read() {
    let fixture = Fixture::new(45, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
    for (directory, extension, index, expected) in
        [("log", "log", 1, 1..=20), ("archive", "log", 0, 1..=20), ("log", "heights", 7, 21..=40)]
    {
        fs::write(&fixture.list_files(directory, extension)[index], "damaged").unwrap();
        let (store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        assert!((1..=45).filter(|height| reader.read_executed_block(*height).is_err()).count() > 1);
        assert_eq!(fetch_missing_range(&fixture, &reader), Some(expected));
        assert_complete(&fixture, &reader, 45);
    }
}

#[test]
fn an_index_run_with_a_damaged_page_is_rebuilt_while_the_store_runs() {
    // The 8th block starts a merge, which finds the damage if no look-up does.
    for (last_height, has_lookup) in [(6, true), (20, false)] {
        let fixture = Fixture::new(20, 200, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=5).unwrap();
        flip_bit(&fixture.list_files("index", "run")[1]);
        let (mut store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        let is_readable = || {
            let mut ids = fixture.get_block(2).payload.iter().map(|transaction| transaction.id());
            ids.all(|id| reader.find_transaction(&id.lane_key, id.sequence).is_ok())
        };
        assert!(!has_lookup || !is_readable());
        fixture.commit_heights(&mut store, 6..=last_height).unwrap();
        wait_until(|| fixture.list_files("index", "run").len() == 6 && is_readable());
        assert_complete(&fixture, &reader, last_height);
    }
}

#[test]
fn an_index_run_that_cannot_be_rebuilt_does_not_stop_other_merges() {
    let fixture = Fixture::new(70, 200, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=5).unwrap();
    flip_bit(&fixture.list_files("index", "run")[1]);
    flip_bit(&fixture.list_files("log", "log")[1]);
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert!(reader.read_executed_block(2).is_err());
    // These look-ups read every page of the run, which marks it as damaged before the first merge.
    let ids = fixture.get_block(2).payload.iter().map(|transaction| transaction.id());
    assert!(ids.filter(|id| reader.find_transaction(&id.lane_key, id.sequence).is_err()).count() > 0);
    fixture.commit_heights(&mut store, 6..=66).unwrap();
    let is_merged = |path: &std::path::PathBuf| path.ends_with("000000000003-000000000066.run");
    wait_until(|| fixture.list_files("index", "run").iter().any(is_merged));
    fixture.assert_held(&reader, 3..=66);
}

#[test]
fn a_disk_short_of_space_is_pruned_to_its_snapshot_and_not_refilled() {
    let mut fixture = Fixture::new(80, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, 40, 2).and_then(|()| fixture.commit_heights(&mut store, 41..=80)).unwrap();
    while fetch_missing_range(&fixture, &store.create_reader()).is_some() {}
    store.prune_history().unwrap();
    assert_complete(&fixture, &store.create_reader(), 80);
    store.write_snapshot(fixture.create_metadata(70), create_chunks(70).into_iter()).unwrap();
    drop(store);
    fs::write(&fixture.list_files("snapshots", "snapshot")[0], "damaged").unwrap();

    fixture.options = StoreOptions { min_free_bytes: u64::MAX, ..SMALL_FILES };
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    store.prune_history().unwrap();
    assert_eq!((reader.get_first_contiguous_height(), reader.take_missing_heights()), (21, None));
    (0..30).try_for_each(|_| store.prune_history()).unwrap();
    assert!(
        (60..=70).contains(&reader.get_first_contiguous_height()) && fixture.list_files("archive", "log").is_empty()
    );
    fixture.assert_held(&reader, 70..=80);
}

#[test]
fn archived_blocks_above_a_replaced_log_are_indexed() {
    let fixture = Fixture::new(41, 6, SMALL_FILES);
    for _ in 0..2 {
        let (mut store, _) = fixture.open_store().unwrap();
        fixture.install_snapshot(&mut store, 40, 2).unwrap();
        while fetch_missing_range(&fixture, &store.create_reader()).is_some() {}
        assert_complete(&fixture, &store.create_reader(), 40);
        drop(store);
        fs::remove_dir_all(fixture.path().join("log")).unwrap();
        fs::remove_file(fixture.path().join("format")).unwrap();
    }
}

#[test]
fn retention_keeps_the_blocks_from_the_pruning_limit_on() {
    let fixture = Fixture::new(80, 6, StoreOptions { retained_heights: Some(1), ..SMALL_FILES });
    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    fixture.commit_heights(&mut store, 1..=80).unwrap();
    store.write_snapshot(fixture.create_metadata(70), create_chunks(70).into_iter()).unwrap();
    wait_until(|| reader.get_snapshot(70).is_some());
    for (limit, expected_heights) in [(Some(30), 20..=30), (None, 60..=70)] {
        reader.set_pruning_limit(limit);
        (0..30).try_for_each(|_| store.prune_history()).unwrap();
        assert!(expected_heights.contains(&reader.get_first_contiguous_height()), "limit {limit:?}");
    }
}

#[test]
fn retention_keeps_the_blocks_above_a_downloaded_snapshot_unless_the_disk_is_short_of_space() {
    let (now, second) = (std::time::Instant::now(), std::time::Duration::from_secs(1));
    let (ongoing, ended) = ([now, now + 600 * second], [now - 4 * second, now - 3 * second]);
    for (read_times, min_free_bytes, expected_heights) in
        [(ongoing, 0, 20..=31), (ended, 0, 50..=61), (ongoing, u64::MAX / 2, 50..=71)]
    {
        let fixture = Fixture::new(80, 6, StoreOptions { retained_heights: Some(1), min_free_bytes, ..SMALL_FILES });
        let (mut store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        fixture.commit_heights(&mut store, 1..=80).unwrap();
        for height in [30, 60, 70] {
            store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
            wait_until(|| reader.get_snapshot(height).is_some());
            if height == 30 {
                read_times.iter().for_each(|time| reader.get_snapshot(height).unwrap().record_download(*time));
            }
        }
        wait_until(|| fixture.list_files("snapshots", "snapshot").len() == 2);
        (0..30).try_for_each(|_| store.prune_history()).unwrap();
        let first_height = reader.get_first_contiguous_height();
        assert!(expected_heights.contains(&first_height), "first height {first_height}, expected {expected_heights:?}");
    }
}

#[test]
fn a_full_disk_is_an_error_and_keeps_the_history_by_default() {
    let fixture = Fixture::new(41, 6, StoreOptions { reserved_bytes: u64::MAX / 2, ..SMALL_FILES });
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).and_then(|()| fixture.install_snapshot(&mut store, 40, 2)).unwrap();
    assert!(store.prune_history().unwrap_err().is_out_of_space());
    fixture.assert_held(&store.create_reader(), 1..=30);
}

#[test]
fn a_full_disk_is_pruned_before_it_is_an_error() {
    let options = StoreOptions { reserved_bytes: u64::MAX / 2, retained_heights: Some(0), ..SMALL_FILES };
    let fixture = Fixture::new(2_100, 6, options);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).and_then(|()| fixture.install_snapshot(&mut store, 2_100, 105)).unwrap();
    assert!(store.prune_history().unwrap_err().is_out_of_space());
    assert_eq!(fixture.list_files("log", "log").len(), 1);
}

#[test]
fn headers_are_deleted_for_space_if_the_snapshot_needs_all_segments() {
    let fixture = Fixture::new(80, 6, StoreOptions { min_free_bytes: u64::MAX, ..SMALL_FILES });
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).and_then(|()| fixture.install_snapshot(&mut store, 40, 2)).unwrap();
    fixture.commit_heights(&mut store, 41..=80).unwrap();
    (0..30).try_for_each(|_| store.prune_history()).unwrap();
    assert!(fixture.list_files("epochs/headers", "headers").is_empty());
}

#[test]
fn a_segment_that_starts_late_closes_a_gap_or_is_extended_later() {
    let fixture = Fixture::new(40, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=25).and_then(|()| fixture.install_snapshot(&mut store, 40, 2)).unwrap();
    let reader = store.create_reader();
    for (first_height, expected_first_height) in [(30, 30), (24, 1)] {
        assert_eq!(reader.take_missing_heights(), Some(21..=40));
        let writer = FetchedWriter::new(reader.clone(), first_height..=40).unwrap();
        (first_height..=40)
            .try_fold(writer, |writer, height| writer.append_batch(create_batch(&fixture, height)).unwrap());
        assert_eq!(reader.get_first_contiguous_height(), expected_first_height);
    }
    assert_complete(&fixture, &reader, 40);
    drop(store);
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 40);
}

#[test]
fn a_segment_replaces_exactly_the_segments_that_it_contains() {
    let fixture = Fixture::new(60, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=5).and_then(|()| fixture.install_snapshot(&mut store, 60, 3)).unwrap();
    let reader = store.create_reader();
    let write_segment = |mut heights: RangeInclusive<u64>| {
        let writer = FetchedWriter::new(reader.clone(), heights.clone()).unwrap();
        heights.try_fold(writer, |writer, height| writer.append_batch(create_batch(&fixture, height)).unwrap());
    };
    [22..=39, 40..=40].into_iter().for_each(write_segment);
    let contained_paths = fixture.list_files("archive", "log");
    [1..=20, 41..=60, 21..=40].into_iter().for_each(write_segment);
    contained_paths.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    assert_complete(&fixture, &reader, 60);
    drop(store);
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 60);
}

#[test]
fn a_damaged_segment_without_its_heights_file_is_replaced() {
    let fixture = Fixture::new(45, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
    flip_bit(&fixture.list_files("log", "log")[1]);
    fs::remove_file(&fixture.list_files("log", "heights")[1]).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert!((1..=45).any(|height| reader.read_executed_block(height).is_err()));
    assert_eq!(fetch_missing_range(&fixture, &reader), Some(1..=20));
    assert_complete(&fixture, &reader, 45);
}

#[test]
fn deleted_snapshots_and_index_runs_do_not_stop_the_store() {
    let fixture = Fixture::new(70, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=4).unwrap();
    for height in [10, 20, 30] {
        fixture.install_snapshot(&mut store, height, height / EPOCH_LENGTH).unwrap();
        fixture.list_files("snapshots", "snapshot").iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    wait_until(|| fixture.list_files("index", "run").len() == 4);
    fixture.list_files("index", "run").iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.commit_heights(&mut store, 31..=70).unwrap();
    fixture.assert_held(&store.create_reader(), 31..=70);
}

#[test]
fn an_unreadable_index_run_is_rebuilt_at_the_start() {
    let fixture = Fixture::new(5, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=5).unwrap();
    // Like EIO, a dangling link is an I/O error and no checksum mismatch.
    let path = &fixture.list_files("index", "run")[1];
    fs::remove_file(path).and_then(|()| std::os::unix::fs::symlink("missing", path)).unwrap();
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 5);
}

#[test]
fn a_missing_old_segment_fails_its_reads_until_it_is_put_back_or_fetched() {
    for (index, has_index_runs, is_put_back) in [(0, true, false), (1, false, false), (1, true, true), (0, false, true)]
    {
        let fixture = Fixture::new(45, 6, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=40).unwrap();
        let (path, moved_path) = (&fixture.list_files("log", "log")[index], fixture.path().join("moved"));
        fs::rename(path, &moved_path).unwrap();
        if !has_index_runs {
            fs::remove_dir_all(fixture.path().join("index")).unwrap();
        }
        let (mut store, recovered) = fixture.open_store().unwrap();
        assert_eq!(recovered.stored_height, 40);
        fixture.commit_heights(&mut store, 41..=44).unwrap();
        let reader = store.create_reader();
        let lost_heights = Vec::from_iter((1..=44).filter(|height| reader.read_executed_block(*height).is_err()));
        assert!(lost_heights.len() > 1);
        for transaction in lost_heights.iter().flat_map(|height| fixture.get_block(*height).payload.iter()) {
            assert!(reader.find_transaction(&transaction.id().lane_key, transaction.id().sequence).is_err());
        }
        if is_put_back {
            fs::rename(&moved_path, path).unwrap();
        } else {
            while fetch_missing_range(&fixture, &reader).is_some() {}
        }
        fixture.commit_heights(&mut store, 45..=45).unwrap();
        let id = fixture.get_block(lost_heights[0]).payload[0].id();
        wait_until(|| reader.find_transaction(&id.lane_key, id.sequence).is_ok());
        drop((store, reader));
        assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 45);
    }
}

#[test]
fn a_shorter_replacement_of_a_damaged_segment_is_read_after_a_restart() {
    let fixture = Fixture::new(40, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=25).and_then(|()| fixture.install_snapshot(&mut store, 40, 2)).unwrap();
    let reader = store.create_reader();
    assert_eq!(fetch_missing_range(&fixture, &reader), Some(21..=40));
    fs::write(&fixture.list_files("archive", "log")[0], "damaged").unwrap();
    let writer = FetchedWriter::new(reader.clone(), 24..=40).unwrap();
    (24..=40).try_fold(writer, |writer, height| writer.append_batch(create_batch(&fixture, height)).unwrap());
    assert_complete(&fixture, &reader, 40);
    drop(store);
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 40);
}

#[test]
fn a_missing_segment_is_requested_without_a_read_until_it_is_fetched() {
    for indexes in [0..1, 1..2, 0..usize::MAX] {
        let fixture = Fixture::new(45, 6, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
        let paths = fixture.list_files("log", "log");
        paths[indexes.start..indexes.end.min(paths.len() - 1)].iter().for_each(|path| fs::remove_file(path).unwrap());
        let (store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        // Each of these downloads fails.
        for _ in 0..30 {
            assert!((0..10).any(|_| reader.take_missing_heights().is_some()));
        }
        assert!((0..60).filter_map(|_| fetch_missing_range(&fixture, &reader)).count() > 0);
        assert!((0..60).all(|_| reader.take_missing_heights().is_none()));
        assert_complete(&fixture, &reader, 45);
        drop((store, reader));
        assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 45);
    }
}

#[test]
fn an_empty_segment_is_requested_without_a_read() {
    let fixture = Fixture::new(45, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
    fs::write(&fixture.list_files("log", "log")[1], "").unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert!((0..60).filter_map(|_| fetch_missing_range(&fixture, &reader)).count() > 0);
    assert_complete(&fixture, &reader, 45);
}

#[test]
fn a_truncated_segment_is_requested_without_a_read() {
    for eighths in [4, 6, 7] {
        let fixture = Fixture::new(45, 6, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
        let path = &fixture.list_files("log", "log")[1];
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..8192 + (bytes.len() - 8192) * eighths / 8]).unwrap();
        let (store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        assert!((1..=3).contains(&(0..60).filter_map(|_| fetch_missing_range(&fixture, &reader)).count()));
        assert_complete(&fixture, &reader, 45);
    }
}

#[test]
fn a_truncated_or_missing_archive_segment_is_requested_without_a_read() {
    let fixture = Fixture::new(60, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, 60, 3).unwrap();
    assert_eq!((0..60).filter_map(|_| fetch_missing_range(&fixture, &store.create_reader())).count(), 3);
    drop(store);
    let paths = fixture.list_files("archive", "log");
    let bytes = fs::read(&paths[0]).unwrap();
    fs::write(&paths[0], &bytes[..bytes.len() / 2]).and_then(|()| fs::remove_file(&paths[1])).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert_eq!(Vec::from_iter((0..60).filter_map(|_| fetch_missing_range(&fixture, &reader))), [21..=40, 1..=20]);
    assert_complete(&fixture, &reader, 60);
}

#[test]
fn a_missing_segment_that_no_peer_holds_does_not_stop_the_backfill() {
    let fixture = Fixture::new(60, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).and_then(|()| fixture.install_snapshot(&mut store, 60, 3)).unwrap();
    drop(store);
    fs::remove_file(&fixture.list_files("log", "log")[0]).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    for _ in 0..2 {
        let ranges = Vec::from_iter((0..10).filter_map(|_| store.create_reader().take_missing_heights()));
        assert!(ranges.contains(&(1..=20)) && ranges.contains(&(41..=60)), "{ranges:?}");
    }
}

#[test]
fn reads_of_a_missing_segment_do_not_stop_the_backfill() {
    let fixture = Fixture::new(60, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).and_then(|()| fixture.install_snapshot(&mut store, 60, 3)).unwrap();
    drop(store);
    fs::remove_file(&fixture.list_files("log", "log")[0]).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert!((0..10).any(|_| {
        assert!(reader.read_finality_proof(1).is_err());
        reader.take_missing_heights() == Some(41..=60)
    }));
}

#[test]
fn the_replaced_end_of_a_missing_segment_is_not_lost() {
    let fixture = Fixture::new(45, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=45).unwrap();
    fs::remove_file(&fixture.list_files("log", "log")[0]).unwrap();
    let list_lost_heights =
        |reader: StoreReader| Vec::from_iter((1..=45).filter(|height| reader.is_block_lost(*height)));
    let (store, _) = fixture.open_store().unwrap();
    assert!(list_lost_heights(store.create_reader()).starts_with(&[1, 2]));
    let writer = FetchedWriter::new(store.create_reader(), 2..=20).unwrap();
    (2..=20).try_fold(writer, |writer, height| writer.append_batch(create_batch(&fixture, height)).unwrap());
    drop(store);
    let (store, _) = fixture.open_store().unwrap();
    assert_eq!(list_lost_heights(store.create_reader()), [1]);
    assert!(store.create_reader().read_finality_proof(2).unwrap().into_option().is_some());
}

/// Returns 60% of the free space.
fn compute_large_byte_count() -> u64 {
    nilvara_storage::read_available_bytes(&std::env::temp_dir()).unwrap() / 10 * 6
}

fn open_joiner(options: StoreOptions) -> (Fixture, nilvara_storage::Store) {
    let fixture = Fixture::new(80, 6, options);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, 40, 2).and_then(|()| fixture.commit_heights(&mut store, 41..=80)).unwrap();
    (fixture, store)
}

#[test]
fn a_node_fetches_old_blocks_except_those_that_it_has_pruned_for_space() {
    let (fixture, mut store) = open_joiner(StoreOptions { min_free_bytes: u64::MAX, ..SMALL_FILES });
    let reader = store.create_reader();
    assert_eq!(fetch_missing_range(&fixture, &reader), Some(21..=40));
    assert_eq!(fetch_missing_range(&fixture, &reader), Some(1..=20));
    store.prune_history().unwrap();
    assert_eq!((reader.get_first_contiguous_height(), reader.take_missing_heights()), (21, None));
}

#[test]
fn a_node_within_twice_reserved_bytes_of_its_limit_fetches_old_blocks_that_fit() {
    let (fixture, store) = open_joiner(StoreOptions { reserved_bytes: compute_large_byte_count(), ..SMALL_FILES });
    while fetch_missing_range(&fixture, &store.create_reader()).is_some() {}
    assert_complete(&fixture, &store.create_reader(), 80);
}

#[test]
fn old_blocks_that_do_not_fit_stay_missing() {
    let (fixture, store) = open_joiner(StoreOptions { reserved_bytes: u64::MAX, ..SMALL_FILES });
    let reader = store.create_reader();
    let writer = FetchedWriter::new(reader.clone(), reader.take_missing_heights().unwrap()).unwrap();
    assert!(writer.append_batch(create_batch(&fixture, 21)).is_err_and(|error| error.is_out_of_space()));
    assert!(reader.check_backfill_space().is_err() && reader.take_missing_heights().is_some());
}

#[test]
fn a_node_that_has_pruned_only_by_age_fetches_its_retained_heights() {
    let mut fixture = Fixture::new(80, 6, SMALL_FILES);
    fixture.options.retained_heights = Some(40);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=20).unwrap();
    fixture.install_snapshot(&mut store, 60, 3).and_then(|()| fixture.commit_heights(&mut store, 61..=80)).unwrap();
    store.prune_history().unwrap();
    assert!(store.create_reader().take_missing_heights().is_some());
    drop(store);
    fixture.options.min_free_bytes = compute_large_byte_count();
    assert_eq!(fixture.open_store().unwrap().0.create_reader().take_missing_heights(), Some(41..=60));
}

#[test]
fn any_old_segment_that_is_lost_with_its_heights_file_is_fetched() {
    for index in 0..3 {
        let fixture = Fixture::new(40, 6, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=40).unwrap();
        for extension in ["log", "heights"] {
            fs::remove_file(&fixture.list_files("log", extension)[index]).unwrap();
        }
        let (store, recovered) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        assert!(recovered.stored_height == 40 && reader.get_first_contiguous_height() > 1);
        while fetch_missing_range(&fixture, &reader).is_some() {}
        assert_complete(&fixture, &reader, 40);
    }
}

#[test]
fn a_restored_segment_is_indexed_although_runs_were_written_without_it() {
    // Release 1e56fed8 leaves no record of the log's gaps.
    for (index, has_gaps_file) in [(0, true), (2, true), (0, false), (2, false)] {
        let fixture = Fixture::new(60, 6, SMALL_FILES);
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=40).unwrap();
        let paths = ["log", "heights"].map(|extension| fixture.list_files("log", extension).swap_remove(index));
        let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::remove_dir_all(fixture.path().join("index")).unwrap();
        fixture.commit_heights(&mut fixture.open_store().unwrap().0, 41..=60).unwrap();
        paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
        if !has_gaps_file {
            fs::remove_file(fixture.path().join("index/gaps-1")).ok();
        }
        assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), 60);
    }
}

#[test]
fn pruning_for_space_waits_for_the_pruning_limit() {
    let mut fixture = Fixture::new(40, 6, SMALL_FILES);
    fixture.options.min_free_bytes = u64::MAX;
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=40).unwrap();
    store.write_snapshot(fixture.create_metadata(40), create_chunks(40).into_iter()).unwrap();
    let reader = store.create_reader();
    wait_until(|| reader.get_snapshot(40).is_some());
    for (limit, is_pruned) in [(Some(1), false), (None, true)] {
        reader.set_pruning_limit(limit);
        store.prune_history().unwrap();
        assert_eq!(reader.get_first_contiguous_height() > 1, is_pruned);
    }
}
