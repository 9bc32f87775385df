//! Old blocks in an archive: their reads, the deletion of local copies, imports, and an archive that fails.

use std::{
    env, fs,
    net::TcpListener,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use nilvara_storage::*;
use nilvara_types::{Domain, Hash, PublicKey};
use rustix::{
    process::{Resource, Rlimit, Uid, geteuid, getrlimit, setrlimit},
    thread::set_thread_uid,
};

use crate::{
    common::*,
    fetched::{create_batch, fetch_missing_range},
};

const HEIGHT: u64 = 100;
/// `create_block` pays this account at every seventh height.
const RECIPIENT: u64 = 1_003;

fn get_archive_path(fixture: &Fixture) -> PathBuf {
    fixture.path().join("archive/packs")
}

fn configure_archive(fixture: &mut Fixture, change_options: impl FnOnce(&mut ArchiveOptions)) {
    let mut options = ArchiveOptions { recent_bytes: 0, ..ArchiveOptions::new(fixture.path()) };
    change_options(&mut options);
    fixture.options.archive = Some(options.into());
}

fn serve_accounts(fixture: &mut Fixture, numbers: &[u64]) {
    fixture.options.served_accounts = Some(Arc::new(numbers.iter().copied().map(create_account).collect()));
}

fn create_fixture(height: u64, fork_height: Option<u64>) -> Fixture {
    let mut fixture =
        Fixture::with_commitments(height + 20, fork_height, StoreOptions { certificate_heights: 0, ..SMALL_FILES });
    configure_archive(&mut fixture, |_| ());
    fixture
}

/// Stores and reports `heights`, and allows pruning up to their end.
fn finalize_heights(fixture: &Fixture, store: &mut Store, heights: RangeInclusive<u64>) {
    let last_height = *heights.end();
    fixture.commit_heights(store, heights).unwrap();
    store.append_reported_block(last_height, fixture.get_block(last_height).block.hash()).unwrap();
    for height in [last_height - 1, last_height] {
        store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
        wait_until(|| store.create_reader().get_snapshot(height).is_some());
    }
}

fn prune_until(store: &mut Store, is_met: impl Fn(&StoreReader) -> bool) {
    wait_until(|| store.prune_history().map(|()| is_met(&store.create_reader())).unwrap());
}

/// Gives the archiver several passes.
fn prune_for_a_second(store: &mut Store) {
    let end_time = Instant::now() + Duration::from_secs(1);
    prune_until(store, |_| Instant::now() >= end_time);
}

/// Leaves only the last few of `height` blocks on the local disk.
fn archive_history(fixture: &Fixture, height: u64) -> Store {
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(fixture, &mut store, 1..=height);
    prune_until(&mut store, |reader| {
        reader.get_first_recent_height() > height - 8 && reader.get_archived_height() == height
    });
    store
}

fn list_objects(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let expand_path = |path: PathBuf| if path.is_dir() { list_objects(&path, extension) } else { vec![path] };
    let mut paths = Vec::from_iter(
        paths.flat_map(expand_path).filter(|path| path.extension().is_some_and(|found| found == extension)),
    );
    paths.sort();
    paths
}

fn list_heights(reader: &StoreReader, account_number: u64) -> Result<Vec<u64>> {
    reader.find_account_heights(&create_account(account_number), 0..=u64::MAX, usize::MAX)
}

fn list_recipient_heights(last_height: u64) -> Vec<u64> {
    (RECIPIENT % 1_000..=last_height).step_by(7).collect()
}

/// Compares everything but the risks, which an import does not copy.
fn assert_complete(fixture: &Fixture, reader: &StoreReader, last_height: u64) {
    assert_eq!((reader.get_first_contiguous_height(), reader.list_held_ranges()), (1, vec![1..=u64::MAX]));
    allow_archive_reads(|| {
        for height in 1..=last_height {
            assert_eq!(
                &reader.read_executed_block(height).unwrap().into_option().unwrap().0,
                fixture.get_block(height)
            );
            fixture.assert_proven(reader, height);
            fixture.assert_indexed(reader, height);
        }
        assert_eq!(list_heights(reader, RECIPIENT).unwrap(), list_recipient_heights(last_height));
    });
}

#[test]
fn every_read_gives_the_same_answer_after_the_local_copy_is_deleted() {
    let fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert_complete(&fixture, &reader, HEIGHT);
    allow_archive_reads(|| {
        fixture.assert_held(&reader, 1..=HEIGHT);
        assert_eq!(reader.find_account_heights(&create_account(0), 17..=90, 30).unwrap(), Vec::from_iter(17..47));
        assert!(list_heights(&reader, 999).unwrap().is_empty());
        let mut id = *fixture.get_block(5).payload[0].id();
        id.sequence = 1_000;
        assert_eq!(reader.find_transaction_in_slot(&id).unwrap(), None);
        assert_eq!(reader.read_transaction(5, 13).unwrap(), Lookup::NotHeld);
        assert_eq!(reader.skip_heights_without_votes(&create_account(0), 7..=50).unwrap(), 7);
        assert_eq!(reader.skip_heights_without_votes(&create_account(1), 7..=50).unwrap(), 51);
    });
    assert!(fixture.list_files("log", "log").len() <= 4 && reader.take_missing_heights().is_none());
    wait_until(|| fixture.list_files("index", "run").len() <= 16);
}

#[test]
fn a_batch_is_found_far_above_its_checked_height() {
    let mut fixture = create_fixture(1_120, None);
    fixture.options.segment_bytes = 1 << 20;
    let (mut store, _) = fixture.open_store().unwrap();
    for first_height in (1..1_100).step_by(20) {
        fixture.append_finalization(&mut store, first_height..=first_height + 19).unwrap();
    }
    finalize_heights(&fixture, &mut store, 1_101..=1_120);
    prune_until(&mut store, |reader| reader.get_archived_height() == 1_120 && reader.get_first_recent_height() > 1_100);
    for height in [4, 1_099, 1_100] {
        let id = fixture.get_block(height).payload[12].id();
        let found = allow_archive_reads(|| store.create_reader().find_transaction_in_slot(id)).unwrap();
        assert_eq!(found.map(|found| found.block.height), Some(height));
    }
}

#[test]
fn a_search_succeeds_at_the_thread_limit() {
    const CHILD_VARIABLE: &str = "NILVARA_TEST_THREAD_LIMIT";
    // The limit applies to the whole process, so the test runs alone in a child.
    if env::var_os(CHILD_VARIABLE).is_none() {
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.arg("a_search_succeeds_at_the_thread_limit").env(CHILD_VARIABLE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && report.contains("1 passed"), "{report}");
        return;
    }
    let fixture = create_fixture(HEIGHT, None);
    let reader = archive_history(&fixture, HEIGHT).create_reader();
    assert_complete(&fixture, &reader, HEIGHT);
    let search_packs = || {
        // `RLIMIT_NPROC` does not apply to root.
        if geteuid().is_root() {
            set_thread_uid(Uid::from_raw(65_534)).unwrap();
        }
        setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..getrlimit(Resource::Nproc) }).unwrap();
        assert!(thread::Builder::new().spawn(|| ()).is_err());
        allow_archive_reads(|| list_heights(&reader, 999))
    };
    assert!(thread::scope(|scope| scope.spawn(search_packs).join()).unwrap().unwrap().is_empty());
}

#[test]
fn a_thread_that_has_not_opted_in_never_reads_the_archive() {
    let fixture = create_fixture(HEIGHT, None);
    let reader = archive_history(&fixture, HEIGHT).create_reader();
    assert!(matches!(reader.read_header(1), Err(StorageError::Archived)));
    assert!(matches!(list_heights(&reader, RECIPIENT), Err(StorageError::Archived)));
    assert!(try_without_archive(|| reader.read_header(1).ok()).is_none());
    // Clients poll the ids of new batches all the time.
    let new_id = fixture.get_block(HEIGHT + 1).payload[12].id();
    assert_eq!(try_without_archive(|| reader.find_transaction_in_slot(new_id).unwrap()), Some(None));
}

fn is_served_locally(fixture: &Fixture, reader: &StoreReader, account_number: u64, expected_heights: &[u64]) -> bool {
    let Ok(heights) = list_heights(reader, account_number) else { return false };
    assert_eq!(heights, expected_heights);
    let (account, is_local) = (create_account(account_number), |result: Result<()>| result.is_ok());
    heights.into_iter().all(|height| {
        let payload = &fixture.get_block(height).payload;
        let indexes =
            if account_number == RECIPIENT { 0..12 } else { account_number as u32..account_number as u32 + 1 };
        is_local((|| {
            let lookup = reader.read_account_transactions(&AccountSet::from_iter([account]), height, 0..u32::MAX)?;
            let transactions =
                lookup.into_option().unwrap().1.into_iter().map(|(index, (transaction, _))| (index, transaction));
            assert!(transactions.eq(indexes.clone().map(|index| (index, payload[index as usize].clone()))));
            let found = reader.find_transaction_in_slot(payload[indexes.start as usize].id())?.unwrap();
            assert_eq!((found.block.height, found.block.risk), (height, create_risk(height)));
            Ok(())
        })())
    })
}

#[test]
fn the_history_of_served_accounts_needs_no_archive() {
    let mut fixture = create_fixture(HEIGHT, None);
    let (all_heights, recipient_heights) = (Vec::from_iter(1..=HEIGHT), list_recipient_heights(HEIGHT));
    serve_accounts(&mut fixture, &[RECIPIENT]);
    let store = archive_history(&fixture, HEIGHT);
    assert!(is_served_locally(&fixture, &store.create_reader(), RECIPIENT, &recipient_heights));
    assert!(!is_served_locally(&fixture, &store.create_reader(), 5, &all_heights));
    drop(store);

    // An account that is added later, also after it was removed, is never answered from an older extract.
    for (numbers, added_number, expected) in
        [(&[5, 999][..], 5, &all_heights), (&[5, RECIPIENT], RECIPIENT, &recipient_heights)]
    {
        serve_accounts(&mut fixture, numbers);
        let (store, _) = fixture.open_store().unwrap();
        wait_until(|| is_served_locally(&fixture, &store.create_reader(), added_number, expected));
        // The log still answers for the last pack, and an extract exists twice while it is replaced.
        let list_height_ranges = |directory: &Path| {
            let read_range = |path: &PathBuf| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
            Vec::from_iter(list_objects(directory, "blocks").iter().map(read_range))
        };
        let expected_ranges = list_height_ranges(&get_archive_path(&fixture));
        wait_until(|| list_height_ranges(&fixture.path().join("served")) == expected_ranges);
    }
    let extracts = list_objects(&fixture.path().join("served"), "blocks");
    assert_eq!(extracts.len(), list_objects(&get_archive_path(&fixture), "blocks").len());
    fs::write(&extracts[0], "damaged").and_then(|()| fs::remove_file(&extracts[1])).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    assert_eq!(allow_archive_reads(|| list_heights(&store.create_reader(), 5)).unwrap(), all_heights);
    wait_until(|| is_served_locally(&fixture, &store.create_reader(), 5, &all_heights));
}

fn create_pruning_fixture(served_numbers: &[u64]) -> Fixture {
    let mut fixture = create_fixture(HEIGHT, None);
    (fixture.options.archive, fixture.options.retained_heights) = (None, Some(1));
    serve_accounts(&mut fixture, served_numbers);
    fixture
}

fn list_account_ranges(reader: &StoreReader, account_number: u64) -> Vec<RangeInclusive<u64>> {
    reader.list_account_ranges(&AccountSet::from_iter([create_account(account_number)]))
}

#[test]
fn pruning_without_an_archive_keeps_the_history_of_the_accounts_that_were_served() {
    let (mut fixture, mut first_heights) = (create_pruning_fixture(&[]), Vec::new());
    for (numbers, heights) in
        [(&[RECIPIENT, 0][..], 1..=40), (&[RECIPIENT, 5], 41..=70), (&[RECIPIENT, 0], 71..=HEIGHT)]
    {
        serve_accounts(&mut fixture, numbers);
        let (mut store, _) = fixture.open_store().unwrap();
        finalize_heights(&fixture, &mut store, heights.clone());
        prune_until(&mut store, |reader| reader.get_first_contiguous_height() > heights.end() - 5);
        first_heights.push(store.create_reader().get_first_contiguous_height());
    }
    fixture.options.served_accounts = None;
    let reader = fixture.open_store().unwrap().0.create_reader();
    assert_eq!(list_account_ranges(&reader, RECIPIENT), [1..=u64::MAX]);
    assert!(is_served_locally(&fixture, &reader, RECIPIENT, &list_recipient_heights(HEIGHT)));
    assert_eq!(list_account_ranges(&reader, 0), [1..=first_heights[0] - 1, first_heights[1]..=u64::MAX]);
    assert_eq!(list_account_ranges(&reader, 5), [first_heights[0]..=first_heights[1] - 1, first_heights[2]..=u64::MAX]);
    let accounts = AccountSet::from_iter([create_account(5)]);
    assert_eq!(reader.read_account_transactions(&accounts, 3, 0..u32::MAX).unwrap(), Lookup::NotHeld);
    assert_eq!(reader.read_executed_block(3).unwrap(), Lookup::NotHeld);
    assert_eq!(reader.read_header(4).unwrap(), Lookup::Found(fixture.get_block(4).block.header().clone()));
    let count_votes = |number| reader.count_extracted_votes(&create_account(number), 2..=3).unwrap();
    assert_eq!([0, RECIPIENT, 5].map(count_votes), [Some((2, 3)), Some((0, 3)), None]);
}

#[test]
fn pruning_waits_for_an_extract_that_cannot_be_written() {
    let mut fixture = create_pruning_fixture(&[RECIPIENT]);
    fixture.options.min_free_bytes = u64::MAX;
    let (mut store, _) = fixture.open_store().unwrap();
    fs::write(fixture.path().join("extracts"), "no directory").unwrap();
    finalize_heights(&fixture, &mut store, 1..=40);
    prune_for_a_second(&mut store);
    assert_eq!(store.create_reader().get_first_contiguous_height(), 1);
    fs::remove_file(fixture.path().join("extracts")).unwrap();
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() > 30);
    assert!(is_served_locally(&fixture, &store.create_reader(), RECIPIENT, &list_recipient_heights(40)));
}

#[test]
fn a_damaged_extract_without_a_pack_is_rebuilt_from_the_blocks_of_a_peer() {
    let fixture = create_pruning_fixture(&[RECIPIENT]);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=HEIGHT);
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() > HEIGHT - 5);
    let paths = list_objects(&fixture.path().join("extracts"), "index");
    fs::write(&paths[0], "").and_then(|()| fs::remove_file(&paths[1])).unwrap();
    prune_until(&mut store, |reader| {
        fetch_missing_range(&fixture, reader);
        is_served_locally(&fixture, reader, RECIPIENT, &list_recipient_heights(HEIGHT))
    });
    prune_until(&mut store, |_| fixture.list_files("archive", "log").is_empty());
}

#[test]
fn a_damaged_extract_fails_no_query_once_the_store_has_its_blocks_again() {
    let mut fixture = create_pruning_fixture(&[RECIPIENT]);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=HEIGHT);
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() > HEIGHT - 5);
    drop(store);
    fs::write(&list_objects(&fixture.path().join("extracts"), "index")[0], "").unwrap();
    configure_archive(&mut fixture, |_| ());
    let (store, _) = fixture.open_store().unwrap();
    while fetch_missing_range(&fixture, &store.create_reader()).is_some() {}
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
}

#[test]
fn an_extract_whose_blocks_are_still_stored_gains_a_new_account() {
    let mut fixture = create_pruning_fixture(&[RECIPIENT]);
    let (mut store, _) = fixture.open_store().unwrap();
    store.create_reader().set_pruning_limit(Some(0));
    finalize_heights(&fixture, &mut store, 1..=40);
    prune_until(&mut store, |reader| {
        reader.count_extracted_votes(&create_account(RECIPIENT), 30..=30).unwrap().is_some()
    });
    drop(store);
    serve_accounts(&mut fixture, &[RECIPIENT, 5]);
    let (mut store, _) = fixture.open_store().unwrap();
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() > 30);
    assert!(is_served_locally(&fixture, &store.create_reader(), 5, &Vec::from_iter(1..=40)));
}

#[test]
fn the_history_of_served_accounts_outlives_the_default_archive_of_an_earlier_run() {
    let mut fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    (fixture.options.archive, fixture.options.retained_heights) = (None, Some(1));
    serve_accounts(&mut fixture, &[RECIPIENT]);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, HEIGHT + 1..=HEIGHT + 20);
    prune_until(&mut store, |reader| {
        let is_extracted =
            |height| reader.count_extracted_votes(&create_account(RECIPIENT), height..=height).unwrap().is_some();
        (1..=HEIGHT).all(is_extracted)
    });
    drop(store);
    fs::remove_dir_all(get_archive_path(&fixture)).unwrap();
    let reader = fixture.open_store().unwrap().0.create_reader();
    assert!(is_served_locally(&fixture, &reader, RECIPIENT, &list_recipient_heights(HEIGHT + 20)));
}

#[test]
fn the_extracts_of_an_archive_stay_readable_after_a_change_to_pruning_that_deletes_its_packs() {
    let mut fixture = create_fixture(HEIGHT, None);
    serve_accounts(&mut fixture, &[RECIPIENT, 0]);
    drop(archive_history(&fixture, HEIGHT));
    fs::remove_dir_all(get_archive_path(&fixture)).unwrap();
    (fixture.options.archive, fixture.options.retained_heights) = (None, Some(1));
    let reader = fixture.open_store().unwrap().0.create_reader();
    assert_eq!(list_account_ranges(&reader, RECIPIENT), [1..=u64::MAX]);
    assert_eq!(list_account_ranges(&reader, 5), reader.list_held_ranges());
    assert!(is_served_locally(&fixture, &reader, RECIPIENT, &list_recipient_heights(HEIGHT)));
    // These extracts show only whether an account has votes.
    let count_votes = |number| reader.count_extracted_votes(&create_account(number), 2..=2).unwrap();
    assert_eq!([RECIPIENT, 0].map(count_votes), [Some((0, 2)), None]);
}

#[test]
fn pruning_for_space_waits_for_the_archive_and_lets_it_take_recent_blocks() {
    let mut fixture = create_fixture(HEIGHT, None);
    (fixture.options.min_free_bytes, fixture.options.certificate_heights) = (u64::MAX, u64::MAX);
    let (mut store, _) = fixture.open_store().unwrap();
    fs::write(get_archive_path(&fixture), "no directory").unwrap();
    finalize_heights(&fixture, &mut store, 1..=HEIGHT);
    prune_for_a_second(&mut store);
    assert_eq!(store.create_reader().get_first_recent_height(), 1);
    fs::remove_file(get_archive_path(&fixture)).unwrap();
    prune_until(&mut store, |reader| reader.get_first_recent_height() > HEIGHT - 8);
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
}

#[test]
fn pruning_for_space_archives_the_blocks_around_one_that_no_peer_repairs() {
    let mut fixture = create_fixture(HEIGHT, None);
    fixture.options.certificate_heights = u64::MAX;
    finalize_heights(&fixture, &mut fixture.open_store().unwrap().0, 1..=40);
    let path = &fixture.list_files("log", "log")[0];
    let mut content = fs::read(path).unwrap();
    content[10_000] ^= 1;
    fs::write(path, content).unwrap();
    fixture.options.min_free_bytes = u64::MAX;
    configure_archive(&mut fixture, |options| options.timeout = Duration::from_secs(1));
    let (mut store, _) = fixture.open_store().unwrap();
    prune_until(&mut store, |reader| reader.get_first_recent_height() > 30);
    assert_eq!(store.create_reader().list_held_ranges(), [2..=u64::MAX]);
}

#[test]
fn a_pruning_store_fetches_the_history_of_served_accounts_that_a_snapshot_has_skipped() {
    // The first case is a new disk.
    for last_height in [0, 13, 20] {
        let fixture = create_pruning_fixture(&[RECIPIENT]);
        let (mut store, _) = fixture.open_store().unwrap();
        if last_height > 0 {
            finalize_heights(&fixture, &mut store, 1..=last_height);
        }
        fixture.install_snapshot(&mut store, 60, 3).unwrap();
        finalize_heights(&fixture, &mut store, 61..=HEIGHT);
        // Pruning does not wait for the gap.
        prune_until(&mut store, |reader| reader.get_first_contiguous_height() > HEIGHT - 5);
        drop(store);
        let (store, _) = fixture.open_store().unwrap();
        let reader = store.create_reader();
        let fetched = Vec::from_iter(std::iter::from_fn(|| fetch_missing_range(&fixture, &reader)).take(5).flatten());
        assert_eq!((fetched.len() as u64, fetched[0]), (60 - last_height, 41));
        assert_eq!(list_account_ranges(&reader, RECIPIENT), [1..=u64::MAX]);
        assert!(is_served_locally(&fixture, &reader, RECIPIENT, &list_recipient_heights(HEIGHT)));
        assert!(fixture.list_files("archive", "log").is_empty());
    }
}

#[test]
fn skipped_blocks_of_another_branch_do_not_enter_the_history_of_served_accounts() {
    let (fixture, fork) = (create_pruning_fixture(&[RECIPIENT]), create_fixture(HEIGHT, Some(50)));
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, 60, 3).unwrap();
    finalize_heights(&fixture, &mut store, 61..=HEIGHT);
    let reader = store.create_reader();
    let mut writer = FetchedWriter::new(reader.clone(), reader.take_missing_heights().unwrap()).unwrap();
    (41..60).for_each(|height| assert!(!writer.stage_blocks(&create_batch(&fork, height)).unwrap()));
    assert!(writer.append_batch(create_batch(&fork, 60)).is_err());
    assert_eq!(reader.take_missing_heights(), Some(41..=60));
}

/// Returns a pruning store whose snapshot has skipped the heights up to 60.
fn open_skipping_store(fixture: &Fixture) -> Store {
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, 60, 3).unwrap();
    finalize_heights(fixture, &mut store, 61..=HEIGHT);
    store
}

#[test]
fn skipped_history_is_not_fetched_into_the_space_that_pruning_keeps_free() {
    let mut fixture = create_pruning_fixture(&[RECIPIENT]);
    fixture.options.min_free_bytes = u64::MAX / 2;
    let reader = open_skipping_store(&fixture).create_reader();
    assert_eq!((reader.take_missing_heights(), reader.has_stalled_backfill()), (None, true));
}

#[test]
fn a_download_of_skipped_history_that_lacks_space_is_not_repeated_at_once() {
    let fixture = create_pruning_fixture(&[RECIPIENT]);
    let store = open_skipping_store(&fixture);
    let reader = store.create_reader();
    let mut writer = FetchedWriter::new(reader.clone(), reader.take_missing_heights().unwrap()).unwrap();
    reader.set_state_working_bytes(u64::MAX);
    assert!(writer.stage_blocks(&create_batch(&fixture, 41)).is_err());
    reader.set_state_working_bytes(0);
    assert_eq!((reader.take_missing_heights(), reader.has_stalled_backfill()), (None, true));
}

#[test]
fn skipped_history_that_no_peer_delivers_stops_counting_as_a_backfill() {
    let fixture = create_pruning_fixture(&[RECIPIENT]);
    let store = open_skipping_store(&fixture);
    let reader = store.create_reader();
    (0..15).for_each(|_| assert_eq!(reader.take_missing_heights(), Some(41..=60)));
    assert_eq!((fetch_missing_range(&fixture, &reader), reader.has_stalled_backfill()), (Some(41..=60), false));
    assert_eq!(std::iter::from_fn(|| reader.take_missing_heights()).take(100).count(), 20);
    assert!(reader.has_stalled_backfill());
}

fn has_lost_history(reader: &StoreReader) -> bool {
    reader.has_lost_history(reader.get_first_intact_height())
}

#[test]
fn a_block_with_a_wrong_checksum_is_lost_and_requested_until_it_is_replaced() {
    let mut fixture = create_fixture(HEIGHT, None);
    fixture.options.certificate_heights = u64::MAX;
    fixture.commit_heights(&mut fixture.open_store().unwrap().0, 1..=40).unwrap();
    let path = &fixture.list_files("log", "log")[0];
    let mut content = fs::read(path).unwrap();
    content[10_000] ^= 1;
    fs::write(path, content).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    assert!(reader.read_executed_block(1).is_err());
    assert_eq!((reader.take_missing_heights(), reader.get_first_intact_height()), (Some(1..=20), 2));
    wait_until(|| fetch_missing_range(&fixture, &reader).is_some());
    assert_eq!(reader.get_first_intact_height(), 1);
}

#[test]
fn the_first_intact_height_of_a_pruning_store_is_above_its_lost_default_packs() {
    let mut fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    (fixture.options.archive, fixture.options.retained_heights) = (None, Some(1));
    let remove_epoch = |name| {
        let paths = list_objects(&get_archive_path(&fixture), "blocks");
        fs::remove_dir_all(paths.iter().find_map(|path| path.parent().filter(|path| path.ends_with(name))).unwrap())
    };
    remove_epoch("0000000000").unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    wait_until(|| reader.get_first_intact_height() == 21);
    remove_epoch("0000000002").unwrap();
    assert!(allow_archive_reads(|| reader.read_header(60)).is_err());
    wait_until(|| reader.get_first_intact_height() == 61);
}

#[test]
fn a_new_disk_has_lost_history_until_it_has_every_block_of_the_old_one() {
    let (old, new, key_state) =
        (create_fixture(HEIGHT, None), create_fixture(HEIGHT, None), tempfile::tempdir().unwrap());
    let open_store = |fixture: &Fixture| {
        let (directories, key) = ([key_state.path().into()], create_key().public_key());
        Store::open_with_key_state(&directories, fixture.path(), &fixture.genesis, &key, fixture.options.clone())
            .unwrap()
            .0
    };
    let directory = get_key_state_path(key_state.path(), &create_key().public_key(), old.genesis.compute_network_id());
    old.install_snapshot(&mut old.open_store().unwrap().0, 40, 2).unwrap();
    old.commit_heights(&mut old.open_store().unwrap().0, 41..=50).unwrap();
    let store = open_store(&old);
    wait_until(|| directory.join(EXPECTED_HEIGHTS_FILE).exists());
    // Neither a joiner nor a node that returns after a long outage has lost a copy.
    assert!(!has_lost_history(&store.create_reader()));
    drop(store);
    let mut store = open_store(&old);
    old.install_snapshot(&mut store, 80, 4).unwrap();
    wait_until(|| !has_lost_history(&store.create_reader()));
    drop(store);

    let mut store = open_store(&new);
    new.install_snapshot(&mut store, 80, 4).unwrap();
    let reader = store.create_reader();
    for _ in 0..2 {
        assert!(has_lost_history(&reader));
        prune_for_a_second(&mut store);
        assert!(has_lost_history(&reader));
        fetch_missing_range(&new, &reader);
    }
    assert_eq!((reader.get_first_intact_height(), has_lost_history(&reader)), (41, false));
}

#[test]
fn a_signer_with_a_new_key_state_has_lost_history_until_it_has_every_block_or_accepts_the_loss() {
    for (key, accepts_loss) in
        [(create_key().public_key(), false), (create_key().public_key(), true), (create_account(9), false)]
    {
        let (fixture, key_state) = (create_fixture(HEIGHT, None), tempfile::tempdir().unwrap());
        let open_store = || {
            let (directories, options) = ([key_state.path().into()], fixture.options.clone());
            Store::open_with_key_state(&directories, fixture.path(), &fixture.genesis, &key, options).unwrap().0
        };
        drop(open_store());
        let mut store = open_store();
        fixture.install_snapshot(&mut store, 40, 2).unwrap();
        prune_for_a_second(&mut store);
        if key == create_key().public_key() {
            assert!(has_lost_history(&store.create_reader()));
            drop(store);
            let directory = get_key_state_path(key_state.path(), &key, fixture.genesis.compute_network_id());
            accepts_loss.then(|| fs::remove_file(directory.join(EXPECTED_HEIGHTS_FILE)).unwrap());
            store = open_store();
            prune_for_a_second(&mut store);
            assert_eq!(has_lost_history(&store.create_reader()), !accepts_loss);
            while !accepts_loss && fetch_missing_range(&fixture, &store.create_reader()).is_some() {}
        }
        wait_until(|| !has_lost_history(&store.create_reader()));
    }
}

#[test]
fn a_failed_first_start_on_a_new_machine_does_not_hide_the_lost_history() {
    let (fixture, key_state) = (create_fixture(HEIGHT, None), tempfile::tempdir().unwrap());
    let (directories, key) = ([key_state.path().into()], create_key().public_key());
    // A start that fails after it has locked the key leaves this directory.
    fs::create_dir_all(get_key_state_path(key_state.path(), &key, fixture.genesis.compute_network_id())).unwrap();
    let (mut store, _) =
        Store::open_with_key_state(&directories, fixture.path(), &fixture.genesis, &key, fixture.options.clone())
            .unwrap();
    fixture.install_snapshot(&mut store, 40, 2).unwrap();
    prune_for_a_second(&mut store);
    assert!(has_lost_history(&store.create_reader()));
}

#[test]
fn a_start_removes_the_extracts_that_a_crash_has_left() {
    let mut fixture = create_fixture(HEIGHT, None);
    serve_accounts(&mut fixture, &[RECIPIENT]);
    drop(archive_history(&fixture, HEIGHT));
    let extracts = list_objects(&fixture.path().join("served"), "blocks");
    let replaced_paths = Vec::from_iter(extracts.iter().map(|path| path.with_extension("replaced.blocks")));
    replaced_paths.iter().for_each(|path| fs::write(path, "replaced").unwrap());
    let (store, _) = fixture.open_store().unwrap();
    wait_until(|| !replaced_paths.iter().any(|path| path.exists()));
    assert!(!extracts.is_empty() && extracts.iter().all(|path| path.exists()));
    assert!(is_served_locally(&fixture, &store.create_reader(), RECIPIENT, &list_recipient_heights(HEIGHT)));
}

#[test]
fn an_altered_byte_of_the_archive_gives_an_error_and_never_another_answer() {
    let fixture = create_fixture(20, None);
    drop(archive_history(&fixture, 20));
    let mut error_count = 0;
    for path in ["blocks", "index"].map(|extension| list_objects(&get_archive_path(&fixture), extension).remove(0)) {
        let bytes = fs::read(&path).unwrap();
        for offset in (0..bytes.len()).step_by(bytes.len() / 30) {
            let mut altered = bytes.clone();
            altered[offset] ^= 1;
            let reader = fixture.open_store().unwrap().0.create_reader();
            fs::write(&path, altered).unwrap();
            let id = fixture.get_block(3).payload[0].id();
            let results = allow_archive_reads(|| {
                [
                    reader
                        .read_executed_block(3)
                        .map(|found| found == Lookup::Found((fixture.get_block(3).clone(), create_risk(3)))),
                    reader.find_transaction_in_slot(id).map(|found| found.is_some_and(|found| found.block.height == 3)),
                    list_heights(&reader, RECIPIENT).map(|heights| heights == list_recipient_heights(20)),
                ]
            });
            fs::write(&path, &bytes).unwrap();
            for result in &results {
                assert!(
                    result
                        .as_ref()
                        .map_or_else(|error| error.to_string().contains("damaged or forged"), |is_right| *is_right),
                    "{result:?}"
                );
            }
            error_count += usize::from(results.iter().any(Result::is_err));
        }
    }
    assert!(error_count > 50, "{error_count} errors");
}

#[test]
fn a_missing_archive_stops_the_deletion_until_it_is_back() {
    let fixture = create_fixture(HEIGHT, None);
    let mut store = archive_history(&fixture, HEIGHT);
    let (reader, moved_path) = (store.create_reader(), fixture.path().join("moved"));
    fs::rename(get_archive_path(&fixture), &moved_path).unwrap();
    finalize_heights(&fixture, &mut store, HEIGHT + 1..=HEIGHT + 20);
    prune_until(&mut store, StoreReader::is_archive_failing);
    prune_for_a_second(&mut store);
    let error = allow_archive_reads(|| list_heights(&reader, RECIPIENT)).unwrap_err();
    assert!(error.to_string().contains("archive, which lacks them"), "{error}");
    assert!(reader.get_first_recent_height() <= HEIGHT + 1 && !get_archive_path(&fixture).exists());
    assert!((0..20).all(|_| reader.take_missing_heights().is_none()));

    fs::rename(&moved_path, get_archive_path(&fixture)).unwrap();
    prune_until(&mut store, |reader| reader.get_first_recent_height() > HEIGHT + 10 && !reader.is_archive_failing());
    assert_complete(&fixture, &reader, HEIGHT + 20);
}

#[test]
fn a_pack_that_is_damaged_before_the_deletion_is_written_again() {
    let mut fixture = create_fixture(HEIGHT, None);
    configure_archive(&mut fixture, |options| options.recent_bytes = u64::MAX);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=HEIGHT);
    prune_until(&mut store, |reader| reader.get_archived_height() == HEIGHT);
    prune_for_a_second(&mut store);
    assert_eq!(store.create_reader().get_first_recent_height(), 1);
    drop(store);
    let paths = list_objects(&get_archive_path(&fixture), "blocks");
    fs::write(&paths[5], vec![0; fs::read(&paths[5]).unwrap().len()])
        .and_then(|()| fs::remove_file(&paths[9]))
        .unwrap();

    configure_archive(&mut fixture, |_| ());
    let (mut store, _) = fixture.open_store().unwrap();
    prune_until(&mut store, |reader| reader.get_first_recent_height() > HEIGHT - 8);
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
}

#[test]
fn a_lost_pack_is_fetched_from_peers_and_a_lost_index_or_catalog_is_rebuilt() {
    let fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    let list_paths = |extension| list_objects(&get_archive_path(&fixture), extension);
    let blocks_paths = list_paths("blocks");
    fs::remove_file(&blocks_paths[0]).and_then(|()| fs::remove_file(&list_paths("index")[1])).unwrap();
    let (mut store, _) = fixture.open_store().unwrap();
    let (reader, mut fetched_heights) = (store.create_reader(), Vec::new());
    wait_until(|| {
        store.prune_history().unwrap();
        fetched_heights.extend(fetch_missing_range(&fixture, &reader));
        !fetched_heights.is_empty() && !reader.is_archive_failing() && fixture.list_files("archive", "log").is_empty()
    });
    assert_eq!(*fetched_heights[0].start(), 1);
    assert_complete(&fixture, &reader, HEIGHT);
    drop(store);

    // A power loss can also leave objects that the catalog lacks.
    fs::write(&fixture.list_files("catalog", "packs-1")[2], "damaged").unwrap();
    let (mut store, _) = fixture.open_store().unwrap();
    assert_eq!(store.create_reader().list_held_ranges(), [1..=40, 61..=u64::MAX]);
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() == 1);
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
}

/// Returns a store that starts at a snapshot of `height`.
fn open_joiner(fixture: &Fixture, height: u64) -> Store {
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.install_snapshot(&mut store, height, height / EPOCH_LENGTH).unwrap();
    finalize_heights(fixture, &mut store, height + 1..=HEIGHT);
    store
}

#[test]
fn blocks_from_peers_leave_the_local_disk_while_a_gap_remains() {
    let fixture = create_fixture(HEIGHT, None);
    let mut store = open_joiner(&fixture, 70);
    let reader = store.create_reader();
    prune_until(&mut store, |reader| reader.get_first_recent_height() > HEIGHT - 8);
    assert_eq!(reader.find_cataloged_hash(70), Some(fixture.get_block(70).block.hash()));
    for expected in [61..=70, 41..=60, 21..=40, 1..=20] {
        assert_eq!(fetch_missing_range(&fixture, &reader), Some(expected.clone()));
        prune_until(&mut store, |reader| {
            assert_eq!(reader.get_first_contiguous_height(), *expected.start());
            fixture.list_files("archive", "log").is_empty()
        });
    }
    assert_complete(&fixture, &reader, HEIGHT);
    // The runs go with the next block.
    fixture.commit_heights(&mut store, HEIGHT + 1..=HEIGHT + 1).unwrap();
    wait_until(|| fixture.list_files("archive", "run").is_empty());
}

#[test]
fn a_new_disk_adopts_the_own_archive_without_a_second_copy() {
    let (old, mut new) = (create_fixture(HEIGHT, None), create_fixture(HEIGHT, None));
    drop(archive_history(&old, HEIGHT));
    let list_old_objects = || {
        list_objects(&get_archive_path(&old), "blocks")
            .into_iter()
            .filter(|path| !path.parent().unwrap().ends_with("0000000004"))
    };
    let objects = Vec::from_iter(list_old_objects());
    configure_archive(&mut new, |options| options.location = BucketLocation::Directory(get_archive_path(&old)));
    let mut store = open_joiner(&new, 90);
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() == 1);
    assert_complete(&new, &store.create_reader(), HEIGHT);
    assert!(list_old_objects().eq(objects));
}

#[test]
fn a_joiner_copies_only_the_true_history_from_other_brokers() {
    let [honest, rival, forger, mut joiner] =
        [None, Some(30), None, None].map(|fork_height| create_fixture(HEIGHT, fork_height));
    [&honest, &rival, &forger].into_iter().for_each(|fixture| drop(archive_history(fixture, HEIGHT)));
    // The rival's certificates are valid up to the end of its second epoch.
    let locate_archive = |fixture: &&Fixture| BucketLocation::Directory(get_archive_path(fixture));
    let forged_path = list_objects(&get_archive_path(&forger), "blocks")
        .into_iter()
        .rfind(|path| path.parent().unwrap().ends_with("0000000001"))
        .unwrap();
    let mut bytes = fs::read(&forged_path).unwrap();
    // Keys are stored as they are, so this replaces a recipient or a sender.
    let is_key = |window: &[u8]| (1_000..1_007).any(|number| create_account(number).0 == window);
    let offset = bytes.windows(32).rposition(is_key).unwrap();
    bytes[offset..offset + 32].copy_from_slice(&PublicKey(Hash::compute(Domain::KeyDerivation, &"thief").0).0);
    fs::write(&forged_path, bytes).unwrap();

    configure_archive(&mut joiner, |options| options.sources = [&rival, &forger].iter().map(locate_archive).collect());
    let mut store = open_joiner(&joiner, 40);
    prune_for_a_second(&mut store);
    assert_eq!(store.create_reader().get_first_contiguous_height(), 41);
    drop(store);
    configure_archive(&mut joiner, |options| options.sources = [&forger, &honest].iter().map(locate_archive).collect());
    let (mut store, _) = joiner.open_store().unwrap();
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() == 1);
    assert_complete(&joiner, &store.create_reader(), HEIGHT);
}

#[test]
fn an_archive_that_never_answers_fails_reads_and_delays_neither_commits_nor_the_stop() {
    let mut fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (endpoint, credentials) = (format!("http://{}", listener.local_addr().unwrap()), None);
    let location =
        S3Location { endpoint, region: "test".into(), bucket: "test".into(), prefix: "".into(), credentials };
    let use_silent_archive = |fixture: &mut Fixture, timeout| {
        configure_archive(fixture, |options| {
            (options.location, options.timeout) = (BucketLocation::S3(location.clone()), timeout)
        })
    };
    use_silent_archive(&mut fixture, Duration::from_secs(100_000));
    let (mut store, _) = fixture.open_store().unwrap();
    let _connection = listener.accept().unwrap();
    finalize_heights(&fixture, &mut store, HEIGHT + 1..=HEIGHT + 20);
    prune_for_a_second(&mut store);
    assert!(store.create_reader().get_first_recent_height() <= HEIGHT + 1);
    drop(store);

    use_silent_archive(&mut fixture, Duration::from_millis(100));
    let reader = fixture.open_store().unwrap().0.create_reader();
    let error = allow_archive_reads(|| reader.read_header(1)).unwrap_err();
    assert!(error.to_string().contains("has not answered within 100ms"), "{error}");
}

#[test]
fn nothing_is_archived_above_the_reported_block_or_without_space() {
    let mut fixture = create_fixture(HEIGHT, None);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=40);
    fixture.commit_heights(&mut store, 41..=HEIGHT).unwrap();
    prune_until(&mut store, |reader| reader.get_archived_height() >= 40);
    prune_for_a_second(&mut store);
    assert_eq!(store.create_reader().get_archived_height(), 40);
    drop(store);

    fixture.options.reserved_bytes = read_available_bytes(fixture.path()).unwrap().saturating_mul(4);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, HEIGHT + 1..=HEIGHT + 2);
    prune_until(&mut store, StoreReader::is_archive_failing);
    assert_eq!(store.create_reader().get_archived_height(), 40);
    assert_complete(&fixture, &store.create_reader(), HEIGHT + 2);
}

#[test]
fn short_spans_move_to_the_archive() {
    let fixture = create_fixture(HEIGHT, None);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=HEIGHT);
    let reader = store.create_reader();
    [1..=8, 8..=8].iter().for_each(|heights| reader.write_span_value("test-1", heights, &7_u8));
    prune_until(&mut store, |reader| !reader.has_span_value("test-1", &(1..=8)));
    assert!(reader.has_span_value("test-1", &(8..=8)));
    assert_eq!(allow_archive_reads(|| reader.read_span_value("test-1", &(1..=8))), Some(7_u8));
}

#[test]
fn a_path_with_a_link_and_two_dots_names_what_the_kernel_opens_and_gets_the_packs_of_release_1e56fed8() {
    let (mut fixture, other_directory) = (create_fixture(HEIGHT, None), tempfile::tempdir().unwrap());
    let (earlier_path, link) = (other_directory.path().join("archive/packs"), other_directory.path().join("link"));
    std::os::unix::fs::symlink(fixture.path().join("log"), &link).unwrap();
    configure_archive(&mut fixture, |options| options.location = BucketLocation::Directory(earlier_path.clone()));
    drop(archive_history(&fixture, HEIGHT));
    let location = BucketLocation::Directory(link.join("../archive/packs"));
    configure_archive(&mut fixture, |options| options.location = location);
    // The inspection can replace a pack from its `.blocks` object, so that is the unreadable one.
    let unreadable_path = &list_objects(&earlier_path, "blocks")[1];
    fs::rename(unreadable_path, other_directory.path().join("moved")).unwrap();
    let (mut store, _) = fixture.open_store().unwrap();
    let last_path = list_objects(&earlier_path, "index").pop().unwrap();
    wait_until(|| get_archive_path(&fixture).join(last_path.strip_prefix(&earlier_path).unwrap()).exists());
    prune_for_a_second(&mut store);
    drop(store);
    let is_copied = get_archive_path(&fixture).join(unreadable_path.strip_prefix(&earlier_path).unwrap()).exists();
    assert_eq!((is_copied, fixture.path().join("catalog/relocated-1").exists()), (false, false));
    fs::rename(other_directory.path().join("moved"), unreadable_path).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
    wait_until(|| fixture.path().join("catalog/relocated-1").exists());
    drop((store, other_directory));
    configure_archive(&mut fixture, |_| ());
    assert_complete(&fixture, &fixture.open_store().unwrap().0.create_reader(), HEIGHT);
}

#[test]
fn a_store_that_starts_to_prune_keeps_reading_its_default_archive() {
    let mut fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    (fixture.options.archive, fixture.options.retained_heights) = (None, Some(1));
    let (mut store, _) = fixture.open_store().unwrap();
    assert_complete(&fixture, &store.create_reader(), HEIGHT);
    finalize_heights(&fixture, &mut store, HEIGHT + 1..=HEIGHT + 20);
    prune_until(&mut store, |reader| reader.get_first_contiguous_height() > HEIGHT + 1);
    let reader = store.create_reader();
    assert_eq!((reader.list_held_ranges()[0].clone(), reader.take_missing_heights()), (1..=HEIGHT, None));
    drop(store);
    fs::remove_dir_all(get_archive_path(&fixture)).unwrap();
    assert_eq!(fixture.open_store().unwrap().0.create_reader().read_header(1).unwrap(), Lookup::NotHeld);
}

#[test]
fn a_new_disk_adopts_the_packs_below_blocks_that_no_source_has() {
    let old_fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&old_fixture, 60));
    let mut fixture = create_fixture(HEIGHT, None);
    configure_archive(&mut fixture, |options| {
        options.location = BucketLocation::Directory(get_archive_path(&old_fixture))
    });
    let mut store = open_joiner(&fixture, 90);
    prune_until(&mut store, |reader| reader.list_held_ranges()[0] == (1..=60));
    allow_archive_reads(|| (1..=60).for_each(|height| fixture.assert_indexed(&store.create_reader(), height)));
}

#[test]
fn a_new_disk_asks_for_the_hash_of_a_pack_that_ends_between_a_boundary_and_missing_blocks() {
    let (old_fixture, mut fixture) = (create_fixture(HEIGHT, None), create_fixture(HEIGHT, None));
    let mut old_store = old_fixture.open_store().unwrap().0;
    finalize_heights(&old_fixture, &mut old_store, 1..=75);
    prune_until(&mut old_store, |reader| reader.get_archived_height() > 70);
    let old_reader = old_store.create_reader();
    drop(old_store);
    let last_height = old_reader.get_archived_height();
    configure_archive(&mut fixture, |options| {
        options.location = BucketLocation::Directory(get_archive_path(&old_fixture))
    });
    let mut store = open_joiner(&fixture, 90);
    prune_until(&mut store, |reader| reader.list_held_ranges()[0] == (1..=60));
    let get_hash = |height| fixture.get_block(height).block.hash();
    assert_eq!(store.create_reader().find_unlinked_pack(), Some((last_height, (80, get_hash(80)))));
    store.create_reader().link_pack(last_height, get_hash(last_height));
    prune_until(&mut store, |reader| reader.list_held_ranges()[0] == (1..=last_height));
    allow_archive_reads(|| fixture.assert_indexed(&store.create_reader(), last_height));
}

#[test]
fn lost_extracts_are_rebuilt_without_a_read() {
    let mut fixture = create_fixture(HEIGHT, None);
    serve_accounts(&mut fixture, &[RECIPIENT]);
    drop(archive_history(&fixture, HEIGHT));
    let served_path = fixture.path().join("served");
    let extract_count = list_objects(&served_path, "blocks").len();
    fs::remove_dir_all(&served_path).unwrap();
    let _store = fixture.open_store().unwrap();
    wait_until(|| list_objects(&served_path, "blocks").len() == extract_count);
}

#[test]
fn a_damaged_block_below_an_installed_snapshot_is_read_from_its_pack_and_keeps_its_replacement() {
    let mut fixture = create_fixture(HEIGHT, None);
    configure_archive(&mut fixture, |options| options.recent_bytes = u64::MAX);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=40);
    prune_until(&mut store, |reader| reader.get_archived_height() == 40);
    fixture.install_snapshot(&mut store, 60, 3).unwrap();
    let reader = store.create_reader();
    while fetch_missing_range(&fixture, &reader).is_some() {}
    drop(store);
    let path = &fixture.list_files("log", "log")[0];
    let mut content = fs::read(path).unwrap();
    let end = content.len() - 2_000;
    content[9_000..end].fill(0);
    fs::write(path, content).unwrap();

    let (mut store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    allow_archive_reads(|| fixture.assert_indexed(&reader, 1));
    assert_eq!(fetch_missing_range(&fixture, &reader), Some(1..=20));
    prune_for_a_second(&mut store);
    fixture.assert_indexed(&reader, 1);
    assert_eq!(reader.take_missing_heights(), None);
}

#[test]
fn the_first_intact_height_is_above_lost_packs_and_a_missing_archive() {
    let fixture = create_fixture(HEIGHT, None);
    drop(archive_history(&fixture, HEIGHT));
    let (path, moved_path) = (get_archive_path(&fixture), fixture.path().join("moved"));
    let paths = list_objects(&path, "blocks");
    fs::remove_dir_all(
        paths.iter().find_map(|path| path.parent().filter(|path| path.ends_with("0000000001"))).unwrap(),
    )
    .unwrap();
    let (store, _) = fixture.open_store().unwrap();
    let reader = store.create_reader();
    wait_until(|| reader.get_first_intact_height() == 41);
    while reader.get_first_intact_height() > 1 {
        fetch_missing_range(&fixture, &reader);
    }
    drop(store);
    fs::rename(&path, &moved_path).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    wait_until(|| store.create_reader().get_first_intact_height() > HEIGHT - 8);
    fs::rename(&moved_path, &path).unwrap();
    wait_until(|| store.create_reader().get_first_intact_height() == 1);
}

#[test]
fn the_index_of_a_damaged_segment_is_rebuilt_from_its_pack() {
    let mut fixture = create_fixture(HEIGHT, None);
    configure_archive(&mut fixture, |options| options.recent_bytes = u64::MAX);
    let (mut store, _) = fixture.open_store().unwrap();
    finalize_heights(&fixture, &mut store, 1..=40);
    prune_until(&mut store, |reader| reader.get_archived_height() == 40);
    drop(store);
    fs::write(&fixture.list_files("log", "log")[0], "").unwrap();
    fs::remove_dir_all(fixture.path().join("index")).unwrap();
    let (store, _) = fixture.open_store().unwrap();
    wait_until(|| list_heights(&store.create_reader(), RECIPIENT).is_ok());
    allow_archive_reads(|| (1..=40).for_each(|height| fixture.assert_indexed(&store.create_reader(), height)));
}
