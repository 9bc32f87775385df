//! Decides whether a data directory of storage format 1, which has no disk identity, holds all signatures of its key.
//! A quorum of backups would otherwise agree on a base again, and finalize a second history. See `journal/upgrade.md`.

use std::{
    fs::File,
    io,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result};
use nilvara_config::NodeConfig;
use nilvara_storage::{Recovered, Store, StoreOptions, read_legacy_creation_time_ms};
use nilvara_types::{Genesis, PublicKey};

/// A block from further in the future shows that the clock is wrong, and with it the time of a restore.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(60);

/// Opens the store. A directory of format 1 gets a disk identity if it has stored a block that is newer than itself, which
/// no copy of a stopped node has.
pub fn open_store(
    config: &NodeConfig,
    genesis: &Genesis,
    key: &PublicKey,
    options: StoreOptions,
) -> Result<(Store, Recovered)> {
    let directories = config.list_key_state_directories();
    for directory in &directories {
        std::fs::create_dir_all(directory).with_context(|| {
            format!("cannot create {}; set key_state_directory to a writable, persistent path", directory.display())
        })?;
    }
    let creation_time_ms = read_legacy_creation_time_ms(&config.data_directory)?;
    let (mut store, mut recovered) =
        Store::open_with_key_state(&directories, &config.data_directory, genesis, key, options)?;
    let marker = UpgradeMarker::new(config, genesis);
    if let Some(creation_time_ms) = creation_time_ms
        && let Some(header) = store.create_reader().read_header(recovered.stored_height)?.into_option()
        && creation_time_ms < header.timestamp_ms
        && SystemTime::UNIX_EPOCH + Duration::from_millis(header.timestamp_ms) < SystemTime::now() + MAX_CLOCK_OFFSET
        && recovered.legacy_signing_state.is_some()
        && !marker.is_present()?
    {
        store.append_signing_state(&[])?;
        recovered.is_disk_trusted = true;
    }
    store.commit()?;
    if genesis.version1_parameters.is_some() && (recovered.is_disk_trusted || recovered.signing_state.is_some()) {
        marker.write_or_warn();
    }
    Ok((store, recovered))
}

/// An empty file beside the key file. It records that the key has left its directories of format 1.
pub struct UpgradeMarker(PathBuf);

impl UpgradeMarker {
    pub fn new(config: &NodeConfig, genesis: &Genesis) -> Self {
        Self(config.key_file.with_added_extension(format!("upgraded-{:.16}", genesis.compute_network_id().to_string())))
    }

    pub fn is_present(&self) -> Result<bool> {
        self.0.try_exists().with_context(|| self.0.display().to_string())
    }

    pub fn write_file(&self) -> Result<()> {
        let create_file = || -> io::Result<()> {
            File::create(&self.0)?.sync_all()?;
            File::open(self.0.with_file_name("."))?.sync_all()
        };
        if self.is_present()? {
            Ok(())
        } else {
            create_file().with_context(|| format!("cannot create {}", self.0.display()))
        }
    }

    /// A key file may be on a read-only mount. That is safe, because a copy signs no ballot unless it can write the marker.
    pub fn write_or_warn(&self) {
        if let Err(error) = self.write_file() {
            tracing::warn!(error = format!("{error:#}"), "the upgrade is not recorded beside the key file");
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_config::{read_genesis, read_key_file};
    use nilvara_types::{Block, BlockHeader, FinalityProof};

    use super::*;
    use crate::upgrade::tests::extract_archive;

    /// The last block of a format 1 directory is `offset_ms` newer than the directory. Returns whether it is trusted at two
    /// starts, and whether the marker exists afterwards.
    fn open_legacy_directory(offset_ms: i64, has_marker: bool) -> [bool; 3] {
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
        let proof = FinalityProof { headers: vec![executed.block.header().clone()], certificate };
        store.append_finalization(&[(executed, risk)], &proof, Some(&genesis.build_signer_table())).unwrap();
        store.commit().unwrap();
        drop(store);

        let marker = UpgradeMarker::new(&config, &genesis);
        if has_marker {
            marker.write_file().unwrap();
        }
        let is_trusted = || open_store(&config, &genesis, &key, StoreOptions::default()).unwrap().1.is_disk_trusted;
        [is_trusted(), is_trusted(), marker.is_present().unwrap()]
    }

    #[test]
    fn only_a_directory_that_is_older_than_its_last_block_is_an_original() {
        assert_eq!(open_legacy_directory(1, false), [true; 3]);
        assert_eq!(open_legacy_directory(1, true), [false, false, true]);
        for offset_ms in [-1, 86_400_000] {
            assert_eq!(open_legacy_directory(offset_ms, false), [false; 3]);
        }
    }
}
