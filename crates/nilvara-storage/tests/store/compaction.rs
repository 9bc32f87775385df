//! Compaction of old segments: what it keeps, and its crashes, damage and concurrent readers.

use std::{
    collections::BTreeMap,
    fs,
    ops::RangeInclusive,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use nilvara_fuzz::{Format, Mutator};
use nilvara_storage::{Lookup, Result, Store, StoreOptions, StoreReader};
use nilvara_types::*;

use crate::{common::*, fetched::fetch_missing_range};

const CERTIFICATE_HEIGHTS: u64 = 4;
/// The distance from the stored height at which a segment is due.
const COMPACTION_LAG: u64 = CERTIFICATE_HEIGHTS + 16;
/// About 14 heights per segment.
pub const UNCOMPACTED: StoreOptions = StoreOptions { segment_bytes: 80 << 10, ..SMALL_FILES };
pub const COMPACTED: StoreOptions = StoreOptions { certificate_heights: CERTIFICATE_HEIGHTS, ..UNCOMPACTED };

type Images = BTreeMap<PathBuf, Vec<u8>>;

/// Writes like a signer: each block and a rival are stored two heights before their finalization.
pub fn commit_signed_heights(fixture: &Fixture, store: &mut Store, heights: RangeInclusive<u64>) {
    for height in heights {
        store.append_block(&create_block(&fixture.get_block(height + 1).block, 0)).unwrap();
        store.append_block(fixture.get_block(height + 2)).unwrap();
        store.append_signing_state(&height.to_le_bytes()).unwrap();
        fixture.commit_heights(store, height..=height).unwrap();
    }
}

/// Returns a closed store with uncompacted heights up to `last_height`, whose options then compact.
fn create_uncompacted_store(last_height: u64) -> Fixture {
    let mut fixture = Fixture::with_certificates(last_height as usize + 42, 2, UNCOMPACTED);
    commit_signed_heights(&fixture, &mut fixture.open_store().unwrap().0, 1..=last_height);
    fixture.options = COMPACTED;
    fixture
}

fn list_first_heights(fixture: &Fixture) -> Vec<u64> {
    let parse_height = |path: PathBuf| path.file_stem()?.to_str()?.split_once('-')?.1.parse().ok();
    fixture.list_files("log", "log").into_iter().filter_map(parse_height).collect()
}

/// Returns the number of segments that the compactor has examined.
fn read_progress(fixture: &Fixture) -> usize {
    let parse_number = |bytes: Vec<u8>| Some(u64::from_le_bytes(*bytes.get(13..)?.first_chunk()?) as usize);
    fs::read(fixture.path().join("log/compacted")).ok().and_then(parse_number).unwrap_or(0)
}

/// Commits, and waits until every old segment has been examined. Returns the first height above them.
pub fn wait_for_compaction(fixture: &Fixture, store: &mut Store) -> u64 {
    let stored_height = store.create_reader().get_stored_height();
    store.append_signing_state(&stored_height.to_le_bytes()).and_then(|()| store.commit()).unwrap();
    let first_recent_height = stored_height + 1 - COMPACTION_LAG;
    let count_old_segments =
        || list_first_heights(fixture).partition_point(|height| *height <= first_recent_height) - 1;
    wait_until(|| read_progress(fixture) == count_old_segments());
    list_first_heights(fixture)[read_progress(fixture)]
}

/// Fails unless the block is the written one, with or without its signatures. Returns whether they are pruned.
fn check_block(fixture: &Fixture, reader: &StoreReader, height: u64) -> Result<bool> {
    let (actual, risk) = reader.read_executed_block(height)?.into_option().unwrap();
    let (mut expected, is_pruned) = (fixture.get_block(height).clone(), actual.block.has_pruned_signatures());
    if is_pruned {
        expected.block = expected.block.prune_signatures().into();
    }
    assert_eq!((actual, risk), (expected, create_risk(height)));
    reader.read_finality_proof(height)?;
    fixture.assert_proven(reader, height);
    Ok(is_pruned)
}

/// Checks the blocks, proofs and index entries of `heights`, and returns those whose signatures are pruned.
fn check_heights(fixture: &Fixture, reader: &StoreReader, heights: RangeInclusive<u64>) -> Vec<u64> {
    let heights = heights.inspect(|height| fixture.assert_indexed(reader, *height));
    heights.filter(|height| check_block(fixture, reader, *height).unwrap()).collect()
}

fn reopen_store(fixture: &Fixture, stored_height: u64) -> Store {
    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!((recovered.stored_height, recovered.signing_state), (stored_height, Some(encode(&stored_height))));
    assert!([1, 2].iter().all(|offset| recovered.tentative_blocks.contains(fixture.get_block(stored_height + offset))));
    store
}

fn read_segments(fixture: &Fixture) -> Images {
    fixture.list_files("log", "log").into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn restore_files<'a>(images: impl IntoIterator<Item = (&'a PathBuf, &'a Vec<u8>)>) {
    images.into_iter().for_each(|(path, image)| fs::write(path, image).unwrap());
}

#[test]
fn a_truncated_compacted_segment_is_requested_without_a_read() {
    let fixture = create_uncompacted_store(70);
    wait_for_compaction(&fixture, &mut reopen_store(&fixture, 70));
    let (path, image) = read_segments(&fixture).into_iter().nth(1).unwrap();
    fs::write(path, &image[..image.len() - 100]).unwrap();
    let store = reopen_store(&fixture, 70);
    let reader = store.create_reader();
    assert!((1..=3).contains(&(0..60).filter_map(|_| fetch_missing_range(&fixture, &reader)).count()));
    check_heights(&fixture, &reader, 1..=70);
}

#[test]
fn old_heights_lose_only_signatures_and_recent_heights_nothing() {
    let fixture = create_uncompacted_store(70);
    let (old_images, mut store) = (read_segments(&fixture), reopen_store(&fixture, 70));
    let (end_height, reader) = (wait_for_compaction(&fixture, &mut store), store.create_reader());
    assert!(end_height > 2 * EPOCH_LENGTH + 1);
    let pruned_heights = check_heights(&fixture, &reader, 1..=70);
    assert!(pruned_heights.starts_with(&Vec::from_iter(1..end_height)));
    fixture.assert_held(&reader, 61..=70);
    assert!(
        (61..=70)
            .all(|height| reader.read_finality_proof(height).unwrap() == Lookup::Found(fixture.create_proof(height)))
    );
    for (old, new) in old_images.values().zip(read_segments(&fixture).values()).take(read_progress(&fixture)) {
        assert!(new.len() < old.len() / 2, "{} bytes have become {}", old.len(), new.len());
    }
    for height in 1..end_height {
        let proof = reader.read_finality_proof(height).unwrap().into_option().unwrap();
        assert!(encode(&proof).len() < 2 * encode(&fixture.create_proof(height)).len());
    }

    drop((store, reader));
    fixture
        .list_files("log", "heights")
        .iter()
        .chain(&fixture.list_files("index", "run"))
        .for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(check_heights(&fixture, &reopen_store(&fixture, 70).create_reader(), 1..=70), pruned_heights);
}

#[test]
fn every_byte_range_of_a_compressed_block_is_that_of_its_encoding() {
    let fixture = create_uncompacted_store(40);
    let mut store = reopen_store(&fixture, 40);
    wait_for_compaction(&fixture, &mut store);
    let reader = store.create_reader();
    for height in [1, 40] {
        let bytes = encode(&reader.read_executed_block(height).unwrap().into_option().unwrap().0);
        for (start, length) in (0..=bytes.len()).flat_map(|start| [0, 1, 700, 9_000].map(|length| (start, length))) {
            let expected = (bytes.len() as u64, bytes[start..bytes.len().min(start + length)].to_vec());
            let range = start as u64..(start + length) as u64;
            assert_eq!(reader.read_block_bytes(height, range).unwrap(), Lookup::Found(expected));
        }
    }
}

#[test]
fn a_crash_at_any_step_loses_nothing_and_the_compaction_resumes() {
    let fixture = create_uncompacted_store(50);
    let old_images = read_segments(&fixture);
    wait_for_compaction(&fixture, &mut reopen_store(&fixture, 50));
    let (new_images, compacted_count) = (read_segments(&fixture), read_progress(&fixture));
    let expected_heights = check_heights(&fixture, &reopen_store(&fixture, 50).create_reader(), 1..=50);
    assert!(compacted_count >= 2);
    for (renamed_count, (path, image)) in new_images.iter().enumerate().take(compacted_count + 1) {
        for written_length in [None, Some(0), Some(image.len() / 2), Some(image.len())] {
            restore_files(old_images.iter().take(compacted_count).chain(new_images.iter().take(renamed_count)));
            fs::remove_file(fixture.path().join("log/compacted")).unwrap();
            if let Some(length) = written_length {
                fs::write(path.with_added_extension("tmp"), &image[..length]).unwrap();
            }
            let mut store = reopen_store(&fixture, 50);
            assert_eq!(check_heights(&fixture, &store.create_reader(), 1..=50).is_empty(), renamed_count == 0);
            wait_for_compaction(&fixture, &mut store);
            assert_eq!(check_heights(&fixture, &store.create_reader(), 1..=50), expected_heights);
            assert!(read_segments(&fixture).iter().take(compacted_count).eq(new_images.iter().take(compacted_count)));
            assert!(fixture.list_files("log", "tmp").is_empty());
        }
    }
}

#[test]
fn readers_get_every_height_while_segments_are_replaced() {
    let fixture = Fixture::with_certificates(152, 2, COMPACTED);
    let (mut store, _) = fixture.open_store().unwrap();
    let (reader, has_read) = (store.create_reader(), AtomicBool::new(false));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            wait_until(|| has_read.load(Ordering::SeqCst));
            commit_signed_heights(&fixture, &mut store, 1..=150);
            wait_for_compaction(&fixture, &mut store);
        });
        while !writer.is_finished() {
            let stored_height = reader.get_stored_height();
            check_heights(&fixture, &reader, stored_height.saturating_sub(30) + 1..=stored_height);
            has_read.store(true, Ordering::SeqCst);
        }
    });
    assert!(check_heights(&fixture, &reader, 1..=150).len() > 110);
}

#[test]
fn a_block_that_is_still_tentative_keeps_its_signatures() {
    let fixture = create_uncompacted_store(2);
    let mut store = reopen_store(&fixture, 2);
    store.append_block(fixture.get_block(42)).unwrap();
    commit_signed_heights(&fixture, &mut store, 3..=40);
    assert!(wait_for_compaction(&fixture, &mut store) > 1);
    drop(store);
    let mut store = reopen_store(&fixture, 40);
    commit_signed_heights(&fixture, &mut store, 41..=42);
    fixture.assert_held(&store.create_reader(), 42..=42);
}

#[test]
fn a_mutated_compacted_segment_gives_an_error_or_the_written_data() {
    let fixture = create_uncompacted_store(40);
    let end_height = wait_for_compaction(&fixture, &mut reopen_store(&fixture, 40));
    let (path, image) = read_segments(&fixture).pop_first().unwrap();
    let flip_bit =
        |offset: usize| Vec::from_iter((0..).zip(&image).map(|(index, byte)| byte ^ u8::from(offset == index)));
    // The table's pointer, the first record's kind, and the table.
    let flipped_images = [2_048, 8_192, image.len() - 20].map(flip_bit);
    let mut mutator = Mutator::new(0);
    let is_readable = |image: Vec<u8>| {
        fs::write(&path, image).unwrap();
        fixture.open_store().is_ok_and(|(store, _)| {
            (1..end_height).filter(|height| check_block(&fixture, &store.create_reader(), *height).is_err()).count()
                == 0
        })
    };
    assert_eq!((is_readable(image.clone()), flipped_images.map(is_readable)), (true, [false; 3]));
    assert!((0..40).filter(|_| !is_readable(mutator.mutate_input(Format::Binary, &image))).count() > 0);
}

#[test]
fn damage_before_or_after_a_compaction_is_repaired_from_peers() {
    let fixture = create_uncompacted_store(70);
    let (damaged_path, mut damaged_image) = read_segments(&fixture).pop_first().unwrap();
    damaged_image[20_000..30_000].fill(0);
    fs::write(&damaged_path, &damaged_image).unwrap();
    wait_for_compaction(&fixture, &mut reopen_store(&fixture, 70));
    assert!(fs::read(damaged_path).unwrap() == damaged_image);
    fs::write(&fixture.list_files("log", "log")[2], "damaged").unwrap();

    let store = reopen_store(&fixture, 70);
    let reader = store.create_reader();
    assert!((1..=70).filter(|height| check_block(&fixture, &reader, *height).is_err()).count() > 10);
    assert_eq!(
        Vec::from_iter(std::iter::from_fn(|| fetch_missing_range(&fixture, &reader))),
        [41..=60, 21..=40, 1..=20]
    );
    check_heights(&fixture, &reader, 1..=70);
    assert_eq!(check_heights(&fixture, &reader, 21..=40).len(), 20);
}

#[test]
fn compacted_segments_around_an_installed_snapshot_can_be_filled_and_pruned() {
    let fixture = Fixture::with_certificates(102, 2, COMPACTED);
    let (mut store, _) = fixture.open_store().unwrap();
    commit_signed_heights(&fixture, &mut store, 1..=18);
    fixture.install_snapshot(&mut store, 45, 2).unwrap();
    commit_signed_heights(&fixture, &mut store, 46..=100);
    wait_for_compaction(&fixture, &mut store);
    let reader = store.create_reader();
    fixture.assert_proven(&reader, 45);
    while fetch_missing_range(&fixture, &reader).is_some() {}
    assert_eq!(check_heights(&fixture, &reader, 1..=65).len(), 65);
    for height in [70, 80] {
        store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
        wait_until(|| reader.get_latest_snapshot().is_some_and(|snapshot| snapshot.height() == height));
    }
    wait_until(|| store.prune_below(70).is_ok() && reader.get_first_contiguous_height() > 50);
    drop((store, reader));
    let reader = reopen_store(&fixture, 100).create_reader();
    assert!((51..=70).contains(&reader.get_first_contiguous_height()));
    check_heights(&fixture, &reader, reader.get_first_contiguous_height()..=100);
}

#[test]
fn a_segment_of_mostly_transactions_is_not_rewritten() {
    let fixture = Fixture::with_certificates(32, 150, COMPACTED);
    let (mut store, _) = fixture.open_store().unwrap();
    commit_signed_heights(&fixture, &mut store, 1..=30);
    assert!(wait_for_compaction(&fixture, &mut store) > 5);
    fixture.assert_held(&store.create_reader(), 1..=30);
}

#[test]
fn a_failed_compaction_does_not_stop_the_writer_and_is_repeated() {
    let fixture = create_uncompacted_store(40);
    let mut store = reopen_store(&fixture, 40);
    // A directory with the temporary file's name fails the compaction of the second segment.
    let temporary_path = fixture.list_files("log", "log")[1].with_added_extension("tmp");
    fs::create_dir(&temporary_path).unwrap();
    commit_signed_heights(&fixture, &mut store, 41..=60);
    wait_until(|| read_progress(&fixture) == 1);
    fixture.assert_held(&store.create_reader(), 20..=60);
    fs::remove_dir(temporary_path).unwrap();
    commit_signed_heights(&fixture, &mut store, 61..=80);
    wait_for_compaction(&fixture, &mut store);
    assert!(check_heights(&fixture, &store.create_reader(), 1..=80).starts_with(&Vec::from_iter(1..=45)));
}

#[test]
fn the_loss_of_the_segments_above_a_compacted_one_is_detected() {
    let fixture = create_uncompacted_store(60);
    wait_for_compaction(&fixture, &mut fixture.open_store().unwrap().0);
    fixture.list_files("log", "log")[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    let (mut store, recovered) = fixture.open_store().unwrap();
    assert!(!recovered.is_disk_trusted && (1..60).contains(&recovered.stored_height));
    assert_eq!(recovered.final_block.0, 0);
    commit_signed_heights(&fixture, &mut store, recovered.stored_height + 1..=60);
    check_heights(&fixture, &store.create_reader(), 1..=60);
}
