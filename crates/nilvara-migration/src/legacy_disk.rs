//! Decides whether a data directory of storage format 1, which has no disk identity, holds all signatures of its key.
//! A quorum of backups would otherwise agree on a base again, and finalize a second history. See `journal/upgrade.md`.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result};
use nilvara_config::NodeConfig;
use nilvara_consensus::decode_signing_state;
use nilvara_storage::{Recovered, Store, StoreOptions, StoreReader, read_optional_value_file};
use nilvara_types::{Genesis, PublicKey};

use crate::{
    legacy::LegacyRecord,
    retirement::{check_successors, record_successor},
};

/// Opens the store. An original of format 1 gets a disk identity, unless its key has upgraded with another directory.
/// `key_state_directories` are that of `config.key_file`, and then that of `config.previous_key_file`.
pub fn open_store(
    config: &NodeConfig,
    key_state_directories: &[PathBuf],
    genesis: &Genesis,
    key: &PublicKey,
    options: StoreOptions,
) -> Result<(Store, Recovered)> {
    for directory in key_state_directories {
        fs::create_dir_all(directory).with_context(|| {
            format!("cannot create {}; set key_state_directory to a writable, persistent path", directory.display())
        })?;
    }
    let options = StoreOptions { is_complete_state, ..options };
    let keys = [*key].into_iter().chain(options.previous_key);
    let (mut store, mut recovered) =
        Store::open_with_key_state(key_state_directories, &config.data_directory, genesis, key, options)?;
    if recovered.legacy_signing_state.is_none() && has_new_key_mark(&config.data_directory, genesis, key) {
        recovered.legacy_signing_state = Some(Vec::new());
    }
    let marker = UpgradeMarker::new(config, key_state_directories, genesis)?;
    if store.is_legacy_original()
        && recovered.legacy_signing_state.is_some()
        && !marker.covers_height(recovered.stored_height)?
    {
        store.append_signing_state(&[])?;
        recovered.is_disk_trusted = true;
    }
    // Release 9b2e6f3 records a retirement only in the signing state.
    if LegacyRecord::from_recovered(&recovered)?.is_some_and(|record| record.is_retired()) {
        store.retire_key()?;
        recovered.is_retired = true;
    }
    for (key, directory) in keys.zip(key_state_directories) {
        record_successor(directory, &key, genesis)?;
        if !recovered.is_disk_trusted && !recovered.is_retired {
            check_successors(directory, &key, genesis)?;
        }
    }
    store.commit()?;
    if genesis.version1_parameters.is_some() && (recovered.is_disk_trusted || recovered.signing_state.is_some()) {
        marker.raise_height(if recovered.signing_state.is_some() { u64::MAX } else { recovered.stored_height })?;
    }
    Ok((store, recovered))
}

/// Release c5a38ba gives a backup a new disk identity with its first signing state, so only that state shows the restore.
fn is_complete_state(bytes: &[u8]) -> bool {
    !matches!(decode_signing_state(Some(bytes)), Ok((Some(state), _)) if !state.is_trusted)
}

/// Returns whether release 9b2e6f3 has marked `key` as new, and has never opened the directory. A copy of that mark is
/// undetectable, so it gives no trust.
fn has_new_key_mark(data_directory: &Path, genesis: &Genesis, key: &PublicKey) -> bool {
    genesis.version1_parameters.is_some()
        && read_optional_value_file(&data_directory.join("new-key")).ok().flatten() == Some(*key)
}

/// A file in the key state directory, and beside the key file unless that is read-only. It holds the highest block of version 2
/// on which the key may have signed a ballot, and `u64::MAX` once the signers have agreed. A directory with a higher stored
/// block shows that the network has gone on with the old release, so those ballots are void.
pub struct UpgradeMarker {
    pub paths: [PathBuf; 2],
}

enum MarkerContent {
    Missing,
    Height(u64),
    /// Release c5a38ba has written the file at this time. It does not say whether the signers have agreed.
    Empty(SystemTime),
}

fn read_content(path: &Path) -> io::Result<MarkerContent> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(MarkerContent::Missing),
        bytes => Ok(match bytes?.try_into() {
            Ok(bytes) => MarkerContent::Height(u64::from_le_bytes(bytes)),
            Err(_) => MarkerContent::Empty(fs::metadata(path)?.modified()?),
        }),
    }
}

fn write_height(path: &Path, height: u64) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(&height.to_le_bytes())?;
    file.sync_all()?;
    File::open(path.with_file_name("."))?.sync_all()
}

impl UpgradeMarker {
    pub fn new(config: &NodeConfig, key_state_directories: &[PathBuf], genesis: &Genesis) -> Result<Self> {
        let path =
            config.key_file.with_added_extension(format!("upgraded-{:.16}", genesis.compute_network_id().to_string()));
        let state_path = key_state_directories[0].join(path.file_name().context("key_file is empty")?);
        Ok(Self { paths: [path, state_path] })
    }

    fn read_contents(&self) -> Result<Vec<MarkerContent>> {
        self.paths.iter().map(|path| read_content(path).with_context(|| path.display().to_string())).collect()
    }

    /// Returns whether a directory that ends at `height` cannot count as an original. An empty file covers all heights.
    pub fn covers_height(&self, height: u64) -> Result<bool> {
        self.covers_block(height, 0)
    }

    /// Returns whether a directory that ends at this block cannot even count as a copy. An empty file covers the blocks up to
    /// its time. A copy needs every signer's report, so one correct clock keeps a completed upgrade from being repeated.
    fn covers_block(&self, height: u64, timestamp_ms: u64) -> Result<bool> {
        Ok(self.read_contents()?.iter().any(|content| match *content {
            MarkerContent::Missing => false,
            MarkerContent::Height(marked_height) => marked_height >= height,
            MarkerContent::Empty(time) => time >= SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms),
        }))
    }

    /// Applies [`Self::covers_block`] to the block of `store` at `height`.
    pub fn covers_stored_block(&self, store: &StoreReader, height: u64) -> Result<bool> {
        self.covers_block(height, store.read_summary(height)?.into_option().map_or(0, |block| block.timestamp_ms))
    }

    pub fn raise_height(&self, height: u64) -> Result<()> {
        let ([path, state_path], contents) = (&self.paths, self.read_contents()?);
        if contents.iter().any(|content| matches!(content, MarkerContent::Height(marked) if *marked >= height)) {
            return Ok(());
        }
        if height == u64::MAX || !matches!(contents[0], MarkerContent::Empty(_)) {
            write_height(path, height).ok();
        }
        write_height(state_path, height).with_context(|| format!("cannot write {}", state_path.display()))
    }
}

#[cfg(test)]
mod tests {
    use nilvara_config::{read_genesis, read_key_file};
    use nilvara_storage::read_legacy_creation_time_ms;
    use nilvara_types::{Block, BlockHeader, FinalityProof};

    use super::*;
    use crate::tests::{extract_archive, list_default_directories};

    /// Selects a marker of release c5a38ba that is older than every block.
    const EMPTY_MARKER_DEPTH: u64 = u64::MAX;

    /// The last block of a format 1 directory is `offset_ms` newer than the directory. The marker, if any, has that block's height
    /// minus `marker_depth`. Returns whether the directory is trusted at two starts, and whether the marker then covers it.
    fn open_legacy_directory(offset_ms: i64, marker_depth: Option<u64>) -> [bool; 3] {
        let directory = extract_archive("9b2e6f3-boundary");
        let config = NodeConfig::read(&directory.path().join("devnet/nodes/0/node.toml")).unwrap();
        let (genesis, key) =
            (read_genesis(&config.genesis_file).unwrap(), read_key_file(&config.key_file).unwrap().public_key());
        let (mut store, recovered) =
            Store::open(&config.data_directory, &genesis, &key, StoreOptions::default()).unwrap();
        store.commit().unwrap();
        std::fs::write(config.data_directory.join("format"), "nilvara-storage 1\n").unwrap();
        let creation_time_ms = read_legacy_creation_time_ms(&config.data_directory).unwrap().unwrap();

        let (reader, height) = (store.create_reader(), recovered.stored_height);
        let (mut executed, risk) = reader.read_executed_block(height).unwrap().into_option().unwrap();
        let (parent, timestamp_ms) = (executed.block.hash(), creation_time_ms.strict_add_signed(offset_ms));
        let header = BlockHeader { height: height + 1, parent, timestamp_ms, ..executed.block.header().clone() };
        executed.block = Block::from_header(header).into();
        let certificate = reader.read_finality_proof(height).unwrap().into_option().unwrap().certificate;
        let proof = FinalityProof::new(vec![executed.block.header().clone()], certificate);
        store.append_finalization(&[(executed, risk)], &proof, Some(&genesis.build_signer_table())).unwrap();
        store.commit().unwrap();
        drop(store);

        let marker = UpgradeMarker::new(&config, &list_default_directories(&config), &genesis).unwrap();
        if let Some(depth) = marker_depth {
            fs::create_dir(config.key_file.with_file_name("key-state")).unwrap();
            match depth {
                EMPTY_MARKER_DEPTH => {
                    File::create(&marker.paths[0]).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap()
                }
                _ => marker.raise_height(height + 1 - depth).unwrap(),
            }
        }
        if offset_ms == 1 {
            let [unmarked_key, marked_key] = [1, 2].map(|seed| PublicKey([seed; 32]));
            nilvara_storage::initialize_signing_state(&config.data_directory, &marked_key).unwrap();
            for wrong_key in [unmarked_key, marked_key] {
                let error = open_store(
                    &config,
                    &list_default_directories(&config),
                    &genesis,
                    &wrong_key,
                    StoreOptions::default(),
                )
                .err()
                .unwrap();
                assert!(error.to_string().contains("is the original of the key"), "{error}");
                assert_eq!(read_legacy_creation_time_ms(&config.data_directory).unwrap(), Some(creation_time_ms));
            }
        }
        let is_trusted = || {
            open_store(&config, &list_default_directories(&config), &genesis, &key, StoreOptions::default())
                .unwrap()
                .1
                .is_disk_trusted
        };
        let results = [is_trusted(), is_trusted(), marker.covers_height(height + 1).unwrap()];
        let reader = open_store(&config, &list_default_directories(&config), &genesis, &key, StoreOptions::default())
            .unwrap()
            .0
            .create_reader();
        let is_excluded = results[2] && marker_depth != Some(EMPTY_MARKER_DEPTH);
        assert_eq!(marker.covers_stored_block(&reader, height + 1).unwrap(), is_excluded, "excluded even as a copy");
        results
    }

    #[test]
    fn only_a_directory_that_is_older_than_its_last_block_is_an_original() {
        assert_eq!(open_legacy_directory(1, None), [true; 3]);
        assert_eq!(open_legacy_directory(1, Some(0)), [false, false, true]);
        for offset_ms in [-1, 86_400_000] {
            assert_eq!(open_legacy_directory(offset_ms, None), [false; 3]);
        }
    }

    #[test]
    fn a_directory_that_has_advanced_since_an_aborted_upgrade_is_an_original() {
        assert_eq!(open_legacy_directory(1, Some(1)), [true; 3]);
    }

    #[test]
    fn a_directory_that_has_advanced_since_an_aborted_upgrade_with_c5a38ba_is_a_copy() {
        assert_eq!(open_legacy_directory(1, Some(EMPTY_MARKER_DEPTH)), [false, false, true]);
        let directory = tempfile::tempdir().unwrap();
        let marker = UpgradeMarker { paths: ["marker", "state"].map(|name| directory.path().join(name)) };
        File::create(&marker.paths[0]).unwrap().set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1)).unwrap();
        let list_coverage = || {
            [(8, 1_000), (7, 1_001), (8, 1_001)].map(|(height, time_ms)| marker.covers_block(height, time_ms).unwrap())
        };
        assert_eq!(list_coverage(), [true, false, false]);
        for (height, expected) in [(7, [true, true, false]), (u64::MAX, [true; 3])] {
            marker.raise_height(height).unwrap();
            assert_eq!(list_coverage(), expected);
        }
    }

    #[test]
    fn a_key_that_9b2e6f3_has_generated_and_never_run_has_an_empty_signing_state_of_a_copy() {
        /// What `key generate --data-directory` of that release writes. The key starts at offset 13.
        const NEW_KEY_FILE: [u8; 49] = [
            6, 32, 0, 0, 0, 0, 0, 0, 0, 114, 15, 101, 108, 32, 204, 15, 206, 44, 186, 206, 240, 253, 226, 91, 72, 222,
            65, 140, 111, 126, 208, 157, 41, 87, 242, 78, 92, 38, 123, 171, 93, 182, 93, 231, 78, 175, 247, 119, 59,
        ];
        let directory = extract_archive("9b2e6f3-boundary");
        let mut config = NodeConfig::read(&directory.path().join("devnet/nodes/0/node.toml")).unwrap();
        config.data_directory.set_file_name("new");
        fs::create_dir(&config.data_directory).unwrap();
        fs::write(config.data_directory.join("new-key"), NEW_KEY_FILE).unwrap();
        let (genesis, new_key) =
            (read_genesis(&config.genesis_file).unwrap(), NEW_KEY_FILE[13..45].try_into().unwrap());
        for (key, expected) in [([1; 32], None), (new_key, Some(Vec::new()))] {
            let recovered = open_store(
                &config,
                &list_default_directories(&config),
                &genesis,
                &PublicKey(key),
                StoreOptions::default(),
            )
            .unwrap()
            .1;
            assert_eq!((recovered.legacy_signing_state, recovered.is_disk_trusted), (expected, false));
        }
    }

    #[test]
    fn a_marker_without_a_height_covers_all_and_an_unwritable_one_has_a_fallback() {
        let directory = tempfile::tempdir().unwrap();
        let marker = UpgradeMarker { paths: ["missing/marker", "marker"].map(|name| directory.path().join(name)) };
        [7, 5].into_iter().for_each(|height| marker.raise_height(height).unwrap());
        assert_eq!([7, 8].map(|height| marker.covers_height(height).unwrap()), [true, false]);
        File::create(&marker.paths[1]).unwrap();
        assert!(marker.covers_height(u64::MAX).unwrap());
    }
}
