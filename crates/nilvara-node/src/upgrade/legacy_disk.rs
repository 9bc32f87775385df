//! Decides whether a data directory of storage format 1, which has no disk identity, holds all signatures of its key.
//! A quorum of backups would otherwise agree on a base again, and finalize a second history. See `journal/upgrade.md`.

use std::{fs::File, io, path::PathBuf};

use anyhow::{Context as _, Result};
use nilvara_config::NodeConfig;
use nilvara_storage::{Recovered, Store, StoreOptions, read_legacy_creation_time_ms};
use nilvara_types::{Genesis, PublicKey};

/// Opens the store. A directory of format 1 gets a disk identity if it has stored a block that is newer than itself, which
/// no copy of a stopped node has.
pub fn open_store(
    config: &NodeConfig,
    genesis: &Genesis,
    key: &PublicKey,
    options: StoreOptions,
) -> Result<(Store, Recovered)> {
    let creation_time_ms = read_legacy_creation_time_ms(&config.data_directory)?;
    let (mut store, mut recovered) = Store::open(&config.data_directory, genesis, key, options)?;
    let marker = UpgradeMarker::new(config, genesis);
    if let Some(creation_time_ms) = creation_time_ms
        && let Some(header) = store.create_reader().read_header(recovered.stored_height)?.into_option()
        && creation_time_ms < header.timestamp_ms
        && recovered.legacy_signing_state.is_some()
        && !marker.is_present()?
    {
        store.append_signing_state(&[])?;
        store.commit()?;
        recovered.is_disk_trusted = true;
    }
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
