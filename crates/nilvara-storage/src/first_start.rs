//! The two cases in which a key without a marker is trusted: the mark of a new key, and an original of storage format 2.
//! Both are files `identity/SEQUENCE.KEY` in the data directory. `identity/KEY.format-1` keeps the proof of an original of format 1.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, PublicKey, encode};

use crate::{
    Result,
    directory::{
        DataDirectory, FORMAT_FILE, IDENTITY_DIRECTORY, LOG_DIRECTORY, create_directory, has_previous_format,
        list_files, sync_parent_directory, sync_path,
    },
    error::PathContext,
    identity::{FileIdentity, erase_marker},
    log::inspect_log,
};

/// Marks `key` as just generated. The first [`Store::open`](crate::Store::open) erases the mark, and a copy of the mark
/// has no effect.
pub fn initialize_signing_state(data_directory: &Path, key: &PublicKey) -> Result<()> {
    let lock = DataDirectory::lock(data_directory)?;
    let directory = lock.path.join(IDENTITY_DIRECTORY);
    create_directory(&directory)?;
    write_mark(&directory, key)
}

fn write_mark(directory: &Path, key: &PublicKey) -> Result<()> {
    write_mark_file(&directory.join(format!("0.{key}")), &[])
}

/// Writes the file's own identity, followed by `content`.
fn write_mark_file(path: &Path, content: &[u8]) -> Result<()> {
    File::create(path).with_path(path)?;
    fs::write(path, [&encode(&FileIdentity::read_birth(path)?), content].concat()).with_path(path)?;
    sync_path(path)?;
    sync_parent_directory(path)
}

/// Turns the proof that the directory is an original of `key` into a mark, which outlasts the upgrade of the format.
pub fn preserve_original(data_directory: &Path, key: &PublicKey, record: &SignerRecord) -> Result<()> {
    if !is_original(data_directory, key, Some(record), None, SystemTime::UNIX_EPOCH)? {
        return Ok(());
    }
    let directory = data_directory.join(IDENTITY_DIRECTORY);
    for path in list_files(&directory, &key.to_string())? {
        fs::rename(&path, directory.join(format!("0.{key}"))).with_path(&path)?;
    }
    write_mark(&directory, key)
}

fn get_legacy_mark_path(data_directory: &Path, key: &PublicKey) -> PathBuf {
    data_directory.join(IDENTITY_DIRECTORY).join(format!("{key}.format-1"))
}

/// Like [`preserve_original`], for an original of format 1 in which `key` has `signing_state`.
pub fn write_legacy_mark(data_directory: &Path, key: &PublicKey, signing_state: &[u8]) -> Result<()> {
    write_mark_file(&get_legacy_mark_path(data_directory, key), signing_state)
}

/// A copy of the mark has no effect, and neither has the mark beside a restored log with another `signing_state`.
pub fn has_legacy_mark(data_directory: &Path, key: &PublicKey, signing_state: &[u8]) -> Result<bool> {
    let path = get_legacy_mark_path(data_directory, key);
    Ok(path.exists()
        && fs::read(&path).with_path(&path)? == [&encode(&FileIdentity::read_birth(&path)?), signing_state].concat())
}

pub fn erase_legacy_mark(data_directory: &Path, key: &PublicKey) -> Result<()> {
    let path = get_legacy_mark_path(data_directory, key);
    if path.exists() { erase_marker(&path) } else { Ok(()) }
}

/// What a log of storage format 2 holds for one key.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignerRecord {
    sequence: u64,
    /// Of the data directory, the format file and the file in `identity/`.
    identity: [FileIdentity; 3],
    pub is_retired: bool,
    /// Empty for a key that has never signed. For a replaced key, which counts as retired, its replacement.
    pub signing_state: Vec<u8>,
    /// Whether the key may have retired while the disk was untrusted. Follows from the previous record.
    #[borsh(skip)]
    pub is_retirement_untrusted: bool,
}

impl SignerRecord {
    /// Classifies a key's first record of a segment. Without its predecessor, nothing shows that the disk was trusted.
    pub fn from_first_record(record: Self) -> Self {
        Self { is_retirement_untrusted: record.is_retired, ..record }
    }

    /// Release c5a38ba raises `sequence` with a retirement only on a trusted disk.
    pub fn apply_record(&mut self, next: Self) {
        let is_untrusted = if self.is_retired { self.is_retirement_untrusted } else { next.sequence == self.sequence };
        *self = Self { is_retirement_untrusted: next.is_retired && is_untrusted, ..next };
    }

    /// Returns the records whose replay gives this one.
    pub fn list_records(&self) -> impl Iterator<Item = Self> {
        let sequence = self.sequence.wrapping_sub(u64::from(!self.is_retirement_untrusted));
        let previous = self.is_retired.then(|| Self { is_retired: false, sequence, ..self.clone() });
        previous.into_iter().chain([self.clone()])
    }

    pub fn find_replacement(&self) -> Option<PublicKey> {
        self.signing_state.as_slice().try_into().ok().map(PublicKey).filter(|_| self.is_retired)
    }
}

fn read_last_change(path: &Path) -> Result<FileIdentity> {
    let metadata = fs::metadata(path).with_path(path)?;
    let timestamp_ns = i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
    Ok(FileIdentity { inode: metadata.ino(), timestamp_ns })
}

/// Returns whether, after `use_time`, release c5a38ba has signed, which renames the file in `identity/`, and has stored a block.
fn has_signed_since(data_directory: &Path, use_time: Option<SystemTime>, last_block_time: SystemTime) -> Result<bool> {
    let directory = data_directory.join(IDENTITY_DIRECTORY);
    let signing_time = fs::metadata(&directory).and_then(|metadata| metadata.modified()).with_path(&directory)?;
    Ok(use_time < Some(signing_time.min(last_block_time)))
}

/// `use_time` is when another log has last claimed the key. An original still counts if the previous release has since signed
/// with it.
pub fn is_original(
    data_directory: &Path,
    key: &PublicKey,
    record: Option<&SignerRecord>,
    use_time: Option<SystemTime>,
    last_block_time: SystemTime,
) -> Result<bool> {
    let paths = list_files(&data_directory.join(IDENTITY_DIRECTORY), &key.to_string())?;
    let [path] = &*paths else { return Ok(false) };
    let Some(sequence) = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok()) else { return Ok(false) };
    let (birth, content) = (FileIdentity::read_birth(path)?, fs::read(path).with_path(path)?);
    // Format 2 has 0 instead of an inode generation.
    let legacy_birth = FileIdentity { timestamp_ns: birth.timestamp_ns.max(0), ..birth };
    let is_mark = use_time.is_none() && sequence == 0 && [encode(&birth), encode(&legacy_birth)].contains(&content);
    let Some(record) = record.filter(|_| !is_mark) else { return Ok(is_mark) };
    let format_file = read_last_change(&data_directory.join(FORMAT_FILE))?;
    Ok(has_signed_since(data_directory, use_time, last_block_time)?
        && sequence <= record.sequence
        && record.identity == [read_last_change(data_directory)?, format_file, legacy_birth])
}

/// Returns an original in one of `parent_directories` with which release c5a38ba has signed after the key's marker of `use_time`.
/// That release leaves the marker as it is. A renamed or copied original counts too. Directories that cannot be read are skipped.
pub fn find_newer_original<'a>(
    parent_directories: impl Iterator<Item = &'a Path>,
    genesis: &Genesis,
    key: &PublicKey,
    use_time: Option<SystemTime>,
) -> Option<PathBuf> {
    // Any key's signature changes `identity/`, but only one of `key` renames its file, which sets that file's ctime.
    let min_change_ns = i128::from(use_time.map_or(0, to_unix_ms)) * 1_000_000;
    let is_unchanged = |path: &PathBuf| read_last_change(path).is_ok_and(|change| change.timestamp_ns < min_change_ns);
    let is_newer = |path: &Path| -> Result<bool> {
        if !has_previous_format(path)
            || list_files(&path.join(IDENTITY_DIRECTORY), &key.to_string())?.iter().all(is_unchanged)
        {
            return Ok(false);
        }
        let (state, timestamp_ms) = inspect_log(&path.join(LOG_DIRECTORY), genesis)?;
        let last_block_time = SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms);
        Ok(state.is_some_and(|state| state.signers.contains_key(key))
            && has_signed_since(path, use_time, last_block_time)?)
    };
    let entries = parent_directories.filter_map(|directory| fs::read_dir(directory).ok()).flatten().flatten();
    entries.map(|entry| entry.path()).find(|path| is_newer(path).unwrap_or(false))
}

pub fn erase_marks(data_directory: &Path, key: &PublicKey) -> Result<()> {
    list_files(&data_directory.join(IDENTITY_DIRECTORY), &key.to_string())?
        .iter()
        .try_for_each(|path| erase_marker(path))
}

fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use nilvara_types::*;

    use super::*;
    use crate::{Recovered, Store, StoreOptions, log::Log, record::RecordKind};

    const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    fn create_genesis() -> Genesis {
        Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[])
    }

    /// Writes what storage format 2 holds after `keys` have signed, each with its index as the signing state.
    fn create_original(path: &Path, genesis: &Genesis, keys: &[PublicKey]) {
        drop(Store::open(path, genesis, &PublicKey([9; 32]), StoreOptions::default()).unwrap());
        let mut names = Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name()));
        names.sort();
        // Creating any other entry would make every original untrusted.
        assert_eq!(names, ["archive", "epochs", "format", "identity", "index", "lock", "log", "network", "snapshots"]);
        fs::write(path.join(FORMAT_FILE), "nilvara-storage 2\n").unwrap();
        let mut log = Log::open(path.join(LOG_DIRECTORY), genesis.compute_network_id()).unwrap();
        for (index, key) in (0..).zip(keys) {
            let marker_path = path.join(IDENTITY_DIRECTORY).join(format!("1.{key}"));
            File::create(&marker_path).unwrap();
            let birth = FileIdentity::read_birth(&marker_path).unwrap();
            let birth = FileIdentity { timestamp_ns: birth.timestamp_ns.max(0), ..birth };
            let identity = [read_last_change(path).unwrap(), read_last_change(&path.join(FORMAT_FILE)).unwrap(), birth];
            let record = SignerRecord {
                sequence: 1,
                identity,
                is_retired: false,
                signing_state: vec![index],
                is_retirement_untrusted: false,
            };
            log.segment.append_record(RecordKind::Signer, &encode(&(key, record))).unwrap();
        }
        log.segment.commit_group().unwrap();
    }

    fn open_store(root: &Path, name: &str, previous_key: Option<PublicKey>) -> Result<Recovered> {
        let options = StoreOptions { previous_key, ..StoreOptions::default() };
        let directories = [root.join("keys"), root.join("keys")];
        let (mut store, recovered) =
            Store::open_with_key_state(&directories, &root.join(name), &create_genesis(), &KEYS[0], options)?;
        store.commit().map(|()| recovered)
    }

    fn get_marker_directory(root: &Path, genesis: &Genesis) -> PathBuf {
        root.join(format!("keys/{}-{:.16}", KEYS[0], genesis.compute_network_id().to_string()))
    }

    #[test]
    fn an_original_stays_trusted_after_a_first_start_with_a_wrong_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (root, genesis) = (directory.path(), create_genesis());
        create_original(&root.join("data"), &genesis, &KEYS[..1]);
        let mut store = open_network(root, "wrong", &genesis, &KEYS[0]).0;
        store.append_unsigned_state(&[1]).and_then(|()| store.commit()).unwrap();
        drop(store);
        assert!(!open_store(root, "wrong", None).unwrap().is_disk_trusted);
        assert!(open_store(root, "data", None).unwrap().is_disk_trusted);
    }

    fn open_network(root: &Path, name: &str, genesis: &Genesis, key: &PublicKey) -> (Store, Recovered) {
        Store::open_with_key_state(&[root.join("keys")], &root.join(name), genesis, key, Default::default()).unwrap()
    }

    fn create_successor(predecessor: Genesis) -> Genesis {
        Genesis { name: format!("{} after {}", predecessor.name, predecessor.build_block().hash()), ..predecessor }
    }

    /// A third of the block's votes have `minority_timestamp_ms`.
    fn commit_first_block(path: &Path, timestamp_ms: u64, minority_timestamp_ms: u64) -> Log {
        let parent = create_genesis().build_block();
        let timestamps_ms = [timestamp_ms, timestamp_ms, minority_timestamp_ms].into_iter().cycle();
        let votes = timestamps_ms.zip(0..66).map(|(time_ms, nonce)| Vote::new(parent.hash(), KEYS[0], time_ms, nonce));
        let body = BlockBody { votes: votes.collect(), ..BlockBody::default() };
        let header = BlockHeader {
            height: 1,
            parent: parent.hash(),
            timestamp_ms,
            body_hash: body.compute_hash(),
            ..parent.header().clone()
        };
        let statement = Statement {
            epoch: 0,
            boundary: parent.hash(),
            height: 1,
            block: header.compute_hash(),
            phase: Phase::Commit,
        };
        let block = Block::new(header.clone(), body, Signature([0; 64])).unwrap().into();
        let executed = ExecutedBlock { block, payload: Default::default(), rejections: Default::default() };
        let certificate = Certificate { statement, signatures: Default::default() };
        let proof = FinalityProof::new(vec![header], certificate);
        let mut log = Log::open(path.join(LOG_DIRECTORY), create_genesis().compute_network_id()).unwrap();
        log.append_finalization(&[(executed, BlockRisk { vote_risk: None, signer_risk: 0.0 })], &proof).unwrap();
        log.segment.commit_group().unwrap();
        log
    }

    #[test]
    fn a_successor_of_another_network_with_the_same_name_retires_no_key() {
        let directory = tempfile::tempdir().unwrap();
        let successor = create_successor(Genesis { timestamp_ms: 1, ..create_genesis() });
        drop(open_network(directory.path(), "successor", &successor, &KEYS[0]));
        assert!(!open_store(directory.path(), "data", None).unwrap().is_retired);
    }

    #[test]
    fn a_retirement_by_c5a38ba_holds_in_every_directory_once_its_own_has_been_opened() {
        let directory = tempfile::tempdir().unwrap();
        let (root, genesis) = (directory.path(), create_genesis());
        create_original(&root.join("data"), &genesis, &KEYS[..1]);
        let mut log = Log::open(root.join("data").join(LOG_DIRECTORY), genesis.compute_network_id()).unwrap();
        let record = SignerRecord { is_retired: true, ..log.state.signers[&KEYS[0]].clone() };
        log.segment.append_record(RecordKind::Signer, &encode(&(KEYS[0], record))).unwrap();
        log.segment.commit_group().unwrap();
        drop(log);
        assert!(["data", "empty"].iter().all(|name| open_store(root, name, None).unwrap().is_retired));
    }

    #[test]
    fn a_retirement_by_c5a38ba_on_the_backup_of_a_peer_gives_no_last_block() {
        let directory = tempfile::tempdir().unwrap();
        let (root, genesis) = (directory.path(), create_genesis());
        create_original(&root.join("data"), &genesis, &KEYS[1..]);
        let mut log = Log::open(root.join("data").join(LOG_DIRECTORY), genesis.compute_network_id()).unwrap();
        let peer_record = log.state.signers[&KEYS[1]].clone();
        let record = SignerRecord { sequence: 0, is_retired: true, signing_state: Vec::new(), ..peer_record };
        log.segment.append_record(RecordKind::Signer, &encode(&(KEYS[0], record))).unwrap();
        log.segment.commit_group().unwrap();
        drop(log);
        let (store, recovered) = open_network(root, "data", &genesis, &KEYS[0]);
        assert_eq!((recovered.is_retired, store.get_retirement_height()), (true, None));
    }

    #[test]
    fn a_retirement_by_c5a38ba_on_an_untrusted_disk_gives_no_last_block() {
        for (sequence_increase, expected) in [(0, None), (1, Some(0))] {
            let directory = tempfile::tempdir().unwrap();
            let (root, genesis) = (directory.path(), create_genesis());
            create_original(&root.join("data"), &genesis, &KEYS[..1]);
            let mut log = Log::open(root.join("data").join(LOG_DIRECTORY), genesis.compute_network_id()).unwrap();
            let mut record = SignerRecord { is_retired: true, ..log.state.signers[&KEYS[0]].clone() };
            record.sequence += sequence_increase;
            // The directory is a copy in both cases.
            record.identity[0].inode += 1;
            log.segment.append_record(RecordKind::Signer, &encode(&(KEYS[0], record))).unwrap();
            log.segment.commit_group().unwrap();
            drop(log);
            for _ in ["original segment", "next segment"] {
                let (store, recovered) = open_network(root, "data", &genesis, &KEYS[0]);
                assert_eq!((recovered.is_retired, store.get_retirement_height()), (true, expected));
                drop(store);
                let options = StoreOptions { segment_bytes: 0, ..Default::default() };
                let mut store = Store::open(&root.join("data"), &genesis, &KEYS[1], options).unwrap().0;
                store.append_unsigned_state(&[1]).and_then(|()| store.commit()).unwrap();
                assert!(root.join("data/log/0000000001-000000000001.log").exists());
            }
        }
    }

    /// Returns the retirement height of a backup whose last segment has `Signer` records with these values of `sequence`
    /// and `is_retired`.
    fn read_backup_retirement_height(records: &[(u64, bool)], is_complete_state: fn(&[u8]) -> bool) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        let (root, genesis) = (directory.path(), create_genesis());
        create_original(&root.join("data"), &genesis, &KEYS[1..]);
        let mut log = Log::open(root.join("data").join(LOG_DIRECTORY), genesis.compute_network_id()).unwrap();
        for &(sequence, is_retired) in records {
            let record = SignerRecord { sequence, is_retired, ..log.state.signers[&KEYS[1]].clone() };
            log.segment.append_record(RecordKind::Signer, &encode(&(KEYS[0], record))).unwrap();
        }
        log.segment.commit_group().unwrap();
        drop(log);
        let options = StoreOptions { is_complete_state, ..StoreOptions::default() };
        let (store, recovered) =
            Store::open_with_key_state(&[root.join("keys")], &root.join("data"), &genesis, &KEYS[0], options).unwrap();
        assert!(recovered.is_retired);
        store.get_retirement_height()
    }

    #[test]
    fn a_retirement_by_c5a38ba_after_it_stored_a_signing_state_on_a_backup_gives_no_last_block() {
        let records = [(1, false), (2, false), (3, true)];
        assert_eq!(read_backup_retirement_height(&records, |_| false), None);
        assert_eq!(read_backup_retirement_height(&records, |_| true), Some(0));
    }

    #[test]
    fn a_retirement_by_c5a38ba_on_a_backup_gives_no_last_block_after_it_began_another_segment() {
        assert_eq!(read_backup_retirement_height(&[(1, false), (1, true)], |_| true), None);
        assert_eq!(read_backup_retirement_height(&[(1, true)], |_| true), None);
    }

    #[test]
    fn an_original_of_format_1_survives_a_start_with_its_former_key() {
        let directory = tempfile::tempdir().unwrap();
        let (root, path, genesis) = (directory.path(), directory.path().join("data"), create_genesis());
        drop(open_network(root, "data", &genesis, &PublicKey([9; 32])));
        fs::write(path.join(FORMAT_FILE), "nilvara-storage 1\n").unwrap();
        let timestamp_ms = crate::read_legacy_creation_time_ms(&path).unwrap().unwrap() + 1;
        let mut log = commit_first_block(&path, timestamp_ms, timestamp_ms);
        for key in KEYS {
            log.segment.append_record(RecordKind::LegacySigningState, &encode(&(key, vec![1_u8]))).unwrap();
        }
        log.segment.commit_group().unwrap();
        drop(log);
        let is_original = || open_network(root, "data", &genesis, &KEYS[1]).0.is_legacy_original();
        assert!(is_original());
        open_store(root, "data", None).ok();
        assert!(is_original());

        assert!(
            std::process::Command::new("cp").arg("-a").args([&path, &root.join("copy")]).status().unwrap().success()
        );
        assert!(!open_network(root, "copy", &genesis, &KEYS[1]).0.is_legacy_original());
        let mut store = open_network(root, "data", &genesis, &KEYS[1]).0;
        store.append_signing_state(&[]).and_then(|()| store.commit()).unwrap();
        drop(store);
        fs::remove_dir_all(root.join("keys")).unwrap();
        assert!(!is_original());
    }

    #[test]
    fn an_original_stays_trusted_if_its_first_start_ends_before_the_marker_is_stored() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        create_original(&root.join("data"), &create_genesis(), &KEYS[..1]);
        // A directory in the marker's path fails the start at its first write.
        let marker_path = get_marker_directory(root, &create_genesis()).join("0000000000000000.marker");
        fs::create_dir_all(&marker_path).unwrap();
        assert!(open_store(root, "data", None).is_err());
        fs::remove_dir(&marker_path).unwrap();
        for _ in 0..2 {
            assert!(open_store(root, "data", None).unwrap().is_disk_trusted);
        }
    }

    #[test]
    fn only_an_original_that_is_newer_than_the_last_use_of_its_key_is_trusted() {
        let to_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        // The last block is the genesis block, and the key's last use is at 20 s.
        for (signing_seconds, block_seconds, expected) in [(30, 30, true), (10, 30, false), (30, 10, false)] {
            let directory = tempfile::tempdir().unwrap();
            let (root, genesis) =
                (directory.path(), Genesis { timestamp_ms: block_seconds * 1_000, ..create_genesis() });
            let is_trusted = |name| {
                let (directories, options) = ([root.join("keys")], StoreOptions::default());
                Store::open_with_key_state(&directories, &root.join(name), &genesis, &KEYS[0], options)
                    .unwrap()
                    .1
                    .is_disk_trusted
            };
            ["data", "trial"].iter().for_each(|name| create_original(&root.join(name), &genesis, &KEYS[..1]));
            assert!(is_trusted("trial"));
            let marker_path = &list_files(&get_marker_directory(root, &genesis), "marker").unwrap()[0];
            File::open(marker_path).unwrap().set_modified(to_time(20)).unwrap();
            File::open(root.join("data/identity")).unwrap().set_modified(to_time(signing_seconds)).unwrap();
            assert_eq!(is_trusted("trial"), !expected);
            assert_eq!(is_trusted("data"), expected);
        }
    }

    #[test]
    fn the_copy_of_a_trial_is_untrusted_beside_a_newer_original_that_was_renamed() {
        let directory = tempfile::tempdir().unwrap();
        let (root, genesis) = (directory.path(), Genesis { timestamp_ms: 30_000, ..create_genesis() });
        ["data", "trial"].iter().for_each(|name| create_original(&root.join(name), &genesis, &KEYS[..1]));
        assert!(open_network(root, "trial", &genesis, &KEYS[0]).1.is_disk_trusted);
        let marker_path = &list_files(&get_marker_directory(root, &genesis), "marker").unwrap()[0];
        File::open(marker_path).unwrap().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(20)).unwrap();
        fs::rename(root.join("data"), root.join("data.old")).unwrap();
        fs::rename(root.join("trial"), root.join("data")).unwrap();
        assert!(!open_network(root, "data", &genesis, &KEYS[0]).1.is_disk_trusted);
    }

    #[test]
    fn a_disk_stays_trusted_beside_a_copy_with_which_only_another_key_has_signed() {
        let (directory, use_time) = (tempfile::tempdir().unwrap(), SystemTime::now() + Duration::from_secs(3_600));
        let signing_time = use_time + Duration::from_secs(10);
        let (root, genesis) =
            (directory.path(), Genesis { timestamp_ms: to_unix_ms(signing_time), ..create_genesis() });
        create_original(&root.join("data"), &genesis, &KEYS[..1]);
        create_original(&root.join("copy"), &genesis, &KEYS);
        assert!(open_network(root, "data", &genesis, &KEYS[0]).1.is_disk_trusted);
        let marker_path = &list_files(&get_marker_directory(root, &genesis), "marker").unwrap()[0];
        File::open(marker_path).unwrap().set_modified(use_time).unwrap();
        File::open(root.join("copy/identity")).unwrap().set_modified(signing_time).unwrap();
        assert!(open_network(root, "data", &genesis, &KEYS[0]).1.is_disk_trusted);
    }

    #[test]
    fn an_original_stays_trusted_after_a_first_start_with_another_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("data");
        create_original(&path, &create_genesis(), &KEYS[..1]);
        let (mut store, _) = Store::open(&path, &create_genesis(), &KEYS[1], StoreOptions::default()).unwrap();
        store.append_signing_state(&[7]).and_then(|()| store.commit()).unwrap();
        drop(store);
        let recovered = open_store(directory.path(), "data", None).unwrap();
        assert_eq!((recovered.signing_state, recovered.is_disk_trusted), (Some(vec![0]), true));
    }

    #[test]
    fn an_original_whose_two_keys_have_separate_signing_states_is_untrusted() {
        let directory = tempfile::tempdir().unwrap();
        create_original(&directory.path().join("data"), &create_genesis(), &KEYS);
        let recovered = open_store(directory.path(), "data", Some(KEYS[1])).unwrap();
        assert_eq!((recovered.signing_state, recovered.is_disk_trusted), (Some(vec![1]), false));
    }
}
