//! Restart after torn writes, power loss and corruption.

use std::{fs, path::PathBuf};

use nilvara_storage::{StorageError, Store, StoreOptions, initialize_signing_state};

use crate::common::*;

const FIRST_RECORD_OFFSET: usize = 8192;
const SECTOR_BYTES: usize = 512;

/// The bytes of one segment after each of two commits.
struct CommitImages {
    fixture: Fixture,
    path: PathBuf,
    first: Vec<u8>,
    second: Vec<u8>,
}

impl CommitImages {
    fn new(transaction_count: u32) -> Self {
        // Thousands of images are opened, and each costs several fsyncs on a disk.
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let mut fixture = Fixture::new(3, transaction_count, StoreOptions::default());
        fixture.directory = directory;
        let (mut store, _) = fixture.open_store().unwrap();
        let path = fixture.list_files("log", "log").remove(0);
        let [first, second] = [1, 2].map(|height| {
            store.append_signing_state(&[height as u8]).unwrap();
            fixture.commit_heights(&mut store, height..=height).unwrap();
            fs::read(&path).unwrap()
        });
        Self { fixture, path, first, second }
    }

    /// Returns the segment as written just before the second commit's fdatasync.
    fn build_unsynced_image(&self) -> Vec<u8> {
        [&self.first, &self.second[self.first.len()..]].concat()
    }

    fn recover_image(&self, image: &[u8], expected_height: u64) -> Store {
        fs::write(&self.path, image).unwrap();
        let (store, recovered) = self.fixture.open_store().unwrap();
        assert_eq!(recovered.stored_height, expected_height);
        assert_eq!(recovered.signing_state, Some(vec![expected_height as u8]));
        assert_eq!(recovered.tentative_blocks, []);
        self.fixture.assert_held(&store.create_reader(), 1..=expected_height);
        store
    }

    /// Checks that the store opens untrusted with an intact prefix, which it returns, and that the damaged file stays unchanged.
    fn repair_image(&self, image: &[u8]) -> u64 {
        fs::remove_dir_all(self.path.parent().unwrap())
            .and_then(|()| fs::create_dir(self.path.parent().unwrap()))
            .unwrap();
        fs::write(&self.path, image).unwrap();
        let (store, recovered) = self.fixture.open_store().unwrap();
        assert!(!recovered.is_disk_trusted);
        self.fixture.assert_held(&store.create_reader(), 1..=recovered.stored_height);
        let moved_paths = fs::read_dir(self.path.with_file_name("damaged")).into_iter().flatten();
        let moved_path = moved_paths.map(|entry| entry.unwrap().path().join(self.path.file_name().unwrap())).next();
        assert_eq!(fs::read(moved_path.as_ref().unwrap_or(&self.path)).unwrap(), image);
        recovered.stored_height
    }
}

#[test]
fn unsynced_group_truncated_at_any_byte_is_discarded() {
    let images = CommitImages::new(1);
    let image = images.build_unsynced_image();
    for length in images.first.len()..image.len() {
        images.recover_image(&image[..length], 1);
    }
    images.recover_image(&image, 2);
}

#[test]
fn unsynced_group_with_any_subset_of_sectors_lost_is_discarded() {
    let images = CommitImages::new(6);
    let sectors = images.first.len() / SECTOR_BYTES..images.second.len().div_ceil(SECTOR_BYTES);
    assert!(sectors.len() >= 4);
    for lost_mask in 1..1 << sectors.len() {
        for fill_byte in [0, 0xa5] {
            let mut image = images.build_unsynced_image();
            for (offset, byte) in image.iter_mut().enumerate().skip(images.first.len()) {
                if lost_mask >> (offset / SECTOR_BYTES - sectors.start) & 1 == 1 {
                    *byte = fill_byte;
                }
            }
            images.fixture.commit_heights(&mut images.recover_image(&image, 1), 2..=3).unwrap();
            images.fixture.assert_held(&images.fixture.open_store().unwrap().0.create_reader(), 1..=3);
        }
    }
}

#[test]
fn discarded_records_do_not_complete_a_later_group() {
    let images = CommitImages::new(6);
    let mut image = images.build_unsynced_image();
    image[images.first.len()] ^= 1;
    drop(images.recover_image(&image, 1));
    assert_eq!(fs::read(&images.path).unwrap().len(), images.first.len());
}

#[test]
fn one_torn_watermark_slot_loses_nothing() {
    let images = CommitImages::new(1);
    let mut both_torn = images.second.clone();
    for slot_offset in [0, 4096] {
        let mut image = images.second.clone();
        image[slot_offset] ^= 1;
        both_torn[slot_offset] ^= 1;
        images.recover_image(&image, 2);
    }
    assert_eq!(images.repair_image(&both_torn), 2);
}

#[test]
fn bit_flip_or_truncation_at_any_synced_byte_leaves_an_untrusted_prefix() {
    let images = CommitImages::new(1);
    for offset in FIRST_RECORD_OFFSET..images.second.len() {
        let mut image = images.second.clone();
        image[offset] ^= 1 << (offset % 8);
        let expected_height = u64::from(offset >= images.first.len());
        assert_eq!([images.repair_image(&image), images.repair_image(&image[..offset])], [expected_height; 2]);
    }
}

#[test]
fn corruption_in_a_sealed_segment_is_reported_by_the_read() {
    let fixture = Fixture::new(12, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=12).unwrap();
    let segment_path = fixture.list_files("log", "log").remove(0);
    let mut image = fs::read(&segment_path).unwrap();
    image[FIRST_RECORD_OFFSET + 700] ^= 1;
    fs::write(&segment_path, image).unwrap();

    let reader = fixture.open_store().unwrap().0.create_reader();
    assert!(
        matches!(reader.read_block_bytes(1, 0..10), Err(StorageError::Corrupt { path, .. }) if path == segment_path)
    );
    fixture.assert_held(&reader, 2..=12);
}

#[test]
fn derived_files_are_rebuilt_from_the_log() {
    let fixture = Fixture::new(30, 6, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=30).unwrap();
    fs::write(&fixture.list_files("index", "run")[1], "damaged").unwrap();
    fixture.assert_held(&fixture.open_store().unwrap().0.create_reader(), 1..=30);

    fs::remove_dir_all(fixture.path().join("index")).unwrap();
    fixture.list_files("log", "heights").into_iter().try_for_each(fs::remove_file).unwrap();
    fixture.assert_held(&fixture.open_store().unwrap().0.create_reader(), 1..=30);
}

#[test]
fn a_resolved_conflict_is_not_recovered_and_a_higher_one_replaces_it() {
    let fixture = Fixture::new(2, 6, SMALL_FILES);
    let evidence = [1, 2].map(|height| fixture.create_proof(height).certificate);
    let (mut store, _) = fixture.open_store().unwrap();
    store.append_conflict(&evidence, 1).unwrap();
    store.append_conflict_resolution().and_then(|()| store.commit()).unwrap();
    drop(store);
    let (mut store, recovered) = fixture.open_store().unwrap();
    assert_eq!(recovered.conflict, None);
    store.append_conflict(&evidence, 2).and_then(|()| store.commit()).unwrap();
    drop(store);
    assert_eq!(fixture.open_store().unwrap().1.conflict, Some((Box::new(evidence), 2)));
}

#[test]
fn signing_state_evidence_and_tentative_blocks_survive_rotation() {
    let fixture = Fixture::new(12, 6, StoreOptions { segment_bytes: 0, ..SMALL_FILES });
    let (mut store, _) = fixture.open_store().unwrap();
    let evidence = [1, 2].map(|height| fixture.create_proof(height).certificate);
    let sibling = create_block(&fixture.get_block(9).block, 1);
    store.append_signing_state(b"state").unwrap();
    [7, 5, 6].into_iter().try_for_each(|conflict_height| store.append_conflict(&evidence, conflict_height)).unwrap();
    (1..=12).try_for_each(|height| store.append_block(fixture.get_block(height))).unwrap();
    store.append_block(&sibling).unwrap();
    store.append_block(&create_block(&sibling.block, 1)).unwrap();
    fixture.commit_heights(&mut store, 1..=10).unwrap();
    store.append_signing_state(b"uncommitted").unwrap();
    drop(store);

    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!(recovered.signing_state, Some(b"state".into()));
    assert_eq!(recovered.conflict, Some((Box::new(evidence), 5)));
    assert_eq!(recovered.tentative_blocks, [11, 12].map(|height| fixture.get_block(height).clone()));
    fixture.assert_held(&store.create_reader(), 1..=10);
}

#[test]
fn the_reported_block_advances_only_by_its_own_record() {
    let fixture = Fixture::new(12, 6, SMALL_FILES);
    let run_store = |expected_height, write: &dyn Fn(&mut Store) -> nilvara_storage::Result<()>| {
        let (mut store, _) = fixture.open_store().unwrap();
        write(&mut store).and_then(|()| store.commit()).unwrap();
        drop(store);
        let expected_hash = fixture.get_block(expected_height + 1).block.parent();
        assert_eq!(fixture.open_store().unwrap().1.final_block, (expected_height, expected_hash));
    };
    let report_height =
        |store: &mut Store, height| store.append_reported_block(height, fixture.get_block(height).block.hash());
    run_store(0, &|store| fixture.commit_heights(store, 1..=3));
    run_store(2, &|store| report_height(store, 2));
    run_store(3, &|store| report_height(store, 3).and_then(|()| report_height(store, 1)));
    run_store(3, &|store| fixture.install_snapshot(store, 5, 0));
    run_store(3, &|store| fixture.commit_heights(store, 6..=11));
    run_store(11, &|store| {
        assert!(report_height(store, 12).is_err());
        assert!(store.append_reported_block(11, fixture.get_block(10).block.hash()).is_err());
        report_height(store, 11)
    });
}

#[test]
fn trust_belongs_to_one_key_and_the_signing_state_is_never_reset() {
    let (fixture, key) = (Fixture::new(0, 0, SMALL_FILES), create_key().public_key());
    let directory = fixture.path().join("missing/data");
    let open_store = |key| Store::open(&directory, &fixture.genesis, &key, SMALL_FILES).unwrap();
    assert_eq!(open_store(key).1.signing_state, None);

    initialize_signing_state(&directory, &key).unwrap();
    assert!(!open_store(create_account(1)).1.is_disk_trusted);
    let (mut store, recovered) = open_store(key);
    assert_eq!((recovered.signing_state, recovered.is_disk_trusted), (None, true));
    store.append_signing_state(b"signed").unwrap();
    store.commit().unwrap();
    drop(store);

    initialize_signing_state(&directory, &key).unwrap();
    assert!(!open_store(create_account(1)).1.is_disk_trusted);
    assert_eq!(open_store(create_account(1)).1.signing_state, None);
    assert_eq!(open_store(key).1.signing_state, Some(b"signed".into()));
}

#[test]
fn a_directory_of_format_3_stays_trusted_and_gets_format_4() {
    let fixture = Fixture::new(0, 0, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    store.append_signing_state(b"signed").and_then(|()| store.commit()).unwrap();
    drop(store);
    fs::write(fixture.path().join("format"), "nilvara-storage 3\n").unwrap();
    let (mut store, recovered) = fixture.open_store().unwrap();
    store.commit().unwrap();
    assert!(recovered.is_disk_trusted);
    assert_eq!(fs::read_to_string(fixture.path().join("format")).unwrap(), "nilvara-storage 4\n");
}

#[test]
fn directory_is_locked_and_bound_to_one_network_and_format() {
    let mut fixture = Fixture::new(0, 0, SMALL_FILES);
    let opened = fixture.open_store().unwrap();
    assert!(matches!(fixture.open_store(), Err(StorageError::Locked(_))));
    assert!(matches!(initialize_signing_state(fixture.path(), &create_account(1)), Err(StorageError::Locked(_))));
    drop(opened);
    fixture.genesis.name = "other".into();
    assert!(matches!(fixture.open_store(), Err(StorageError::WrongNetwork { .. })));
    fs::write(fixture.path().join("format"), "nilvara-storage 6\n").unwrap();
    assert!(matches!(fixture.open_store(), Err(StorageError::UnsupportedFormat { .. })));
}

#[test]
fn a_pruned_store_without_its_pruning_file_opens_for_repair() {
    let fixture = Fixture::new(30, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=30).unwrap();
    let (reader, first_path) = (store.create_reader(), fixture.list_files("log", "log").remove(0));
    for height in [20, 25] {
        store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
        wait_until(|| reader.get_snapshot(height).is_some());
    }
    store.prune_below(20).unwrap();
    wait_until(|| !first_path.exists());
    drop((store, reader));
    fs::remove_file(fixture.path().join("log/pruned")).unwrap();
    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!(recovered.stored_height, 30);
    fixture.assert_held(&store.create_reader(), 20..=30);
    assert!((2..=20).contains(&store.create_reader().get_first_contiguous_height()));
}

#[test]
fn the_loss_of_a_reported_block_without_a_signature_ends_the_trust() {
    let fixture = Fixture::new(3, 1, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    store.append_signing_state(b"signed").and_then(|()| fixture.commit_heights(&mut store, 1..=2)).unwrap();
    drop(store);
    assert!(fixture.open_store().unwrap().1.is_disk_trusted);
    let path = fixture.list_files("log", "log").remove(0);
    let image = fs::read(&path).unwrap();
    fs::write(&path, &image[..image.len() - 1]).unwrap();
    for expected_height in [1, 3] {
        let (mut store, recovered) = fixture.open_store().unwrap();
        assert_eq!((recovered.stored_height, recovered.is_disk_trusted), (expected_height, false));
        fixture.commit_heights(&mut store, 2..=3).unwrap();
        fixture.assert_held(&store.create_reader(), 1..=3);
    }
}

#[test]
fn a_log_without_any_number_of_its_newest_segments_continues_untrusted() {
    for lost_count in 1.. {
        let fixture = Fixture::new(12, 6, SMALL_FILES);
        let (mut store, _) = fixture.open_store().unwrap();
        store.append_signing_state(b"signed").and_then(|()| fixture.commit_heights(&mut store, 1..=12)).unwrap();
        drop(store);
        let paths = fixture.list_files("log", "log");
        let Some(kept_count) = paths.len().checked_sub(lost_count) else { return };
        paths[kept_count..].iter().try_for_each(fs::remove_file).unwrap();
        let (mut store, recovered) = fixture.open_store().unwrap();
        assert!(!recovered.is_disk_trusted);
        assert_eq!(recovered.stored_height == 0, kept_count == 0);
        fixture.commit_heights(&mut store, 1..=12).unwrap();
        drop(store);
        fixture.assert_held(&fixture.open_store().unwrap().0.create_reader(), 1..=12);
    }
}

#[test]
fn a_directory_that_replaces_an_open_one_is_not_changed() {
    let (fixture, volume) = (Fixture::new(30, 6, SMALL_FILES), Fixture::new(30, 6, SMALL_FILES));
    volume.commit_heights(&mut volume.open_store().unwrap().0, 1..=30).unwrap();
    let read_files = |fixture: &Fixture| {
        let paths = [("log", "log"), ("log", "heights"), ("index", "run"), ("snapshots", "snapshot")];
        let paths = paths.into_iter().flat_map(|(directory, extension)| fixture.list_files(directory, extension));
        Vec::from_iter(paths.map(|path| fs::read(path).unwrap()))
    };
    let (expected_files, (mut store, _)) = (read_files(&volume), fixture.open_store().unwrap());
    let hidden_directory = tempfile::tempdir().unwrap();
    fs::rename(fixture.path(), hidden_directory.path())
        .and_then(|()| fs::rename(volume.path(), fixture.path()))
        .unwrap();
    assert!(matches!(fixture.commit_heights(&mut store, 1..=30), Err(StorageError::Replaced(_))));
    drop(store);
    assert!(read_files(&fixture) == expected_files);
}

#[test]
fn a_block_that_a_retired_node_reports_raises_the_retirement_height_of_every_directory() {
    let (fixture, key) = (Fixture::new(5, 6, SMALL_FILES), create_key().public_key());
    let open_store = |name| {
        let (directories, path) = ([fixture.path().join("keys")], fixture.path().join(name));
        Store::open_with_key_state(&directories, &path, &fixture.genesis, &key, StoreOptions::default()).unwrap().0
    };
    let mut store = open_store("data");
    store.append_signing_state(&[1]).and_then(|()| store.retire_key()).unwrap();
    fixture.commit_heights(&mut store, 1..=5).unwrap();
    store.append_reported_block(5, fixture.get_block(5).block.hash()).and_then(|()| store.commit()).unwrap();
    drop(store);
    assert_eq!(open_store("empty").get_retirement_height(), Some(5));
}

#[test]
fn after_the_loss_of_key_state_only_a_log_that_was_the_latest_gives_the_retirement_height() {
    for (is_trusted, has_created_successor, expected) in
        [(false, false, None), (false, true, Some(5)), (true, false, Some(5))]
    {
        let (fixture, key) = (Fixture::new(5, 6, SMALL_FILES), create_key().public_key());
        let open_store = |key_state_name| {
            let (directories, path) = ([fixture.path().join(key_state_name)], fixture.path().join("data"));
            Store::open_with_key_state(&directories, &path, &fixture.genesis, &key, StoreOptions::default()).unwrap()
        };
        let mut store = open_store("keys").0;
        if is_trusted {
            store.append_signing_state(&[1]).unwrap();
        }
        fixture.commit_heights(&mut store, 1..=5).unwrap();
        store.append_reported_block(5, fixture.get_block(5).block.hash()).unwrap();
        store.retire_key().and_then(|()| store.commit()).unwrap();
        if has_created_successor {
            store.record_last_block().unwrap();
        }
        drop(store);
        for _ in 0..2 {
            let (store, recovered) = open_store("empty");
            assert_eq!((recovered.is_retired, store.get_retirement_height()), (true, expected));
        }
    }
}

#[test]
fn a_damaged_format_file_is_written_again() {
    let fixture = Fixture::new(3, 1, SMALL_FILES);
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=3).unwrap();
    let path = fixture.path().join("format");
    let expected = fs::read(&path).unwrap();
    for content in [&[0; 18][..], &[0xff; 18], &[]] {
        fs::write(&path, content).unwrap();
        assert_eq!((fixture.open_store().unwrap().1.stored_height, fs::read(&path).unwrap()), (3, expected.clone()));
    }
}

#[test]
fn the_log_rolls_back_into_a_segment_that_pruning_has_left_on_the_disk() {
    let fixture = Fixture::new(40, 6, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=40).unwrap();
    let paths = fixture.list_files("log", "log");
    let first_content = std::fs::read(&paths[0]).unwrap();
    store.write_snapshot(fixture.create_metadata(40), create_chunks(40).into_iter()).unwrap();
    wait_until(|| store.create_reader().get_snapshot(40).is_some());
    store.prune_below(30).unwrap();
    drop(store);
    fixture.list_files("log", "log").iter().for_each(|path| std::fs::write(path, "").unwrap());
    std::fs::write(&paths[0], first_content).unwrap();
    let (store, recovered) = fixture.open_store().unwrap();
    assert!((1..10).contains(&recovered.stored_height));
    fixture.assert_held(&store.create_reader(), 1..=recovered.stored_height);
}
