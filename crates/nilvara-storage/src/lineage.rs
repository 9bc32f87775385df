//! Records beside a key which successor networks it has run on, so that their predecessor is not continued twice.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilvara_types::{Genesis, Hash};

use crate::{
    Result,
    error::PathContext,
    identity::KeyState,
    record::{read_optional_value_file, write_value_file},
};

/// Holds the timestamp and the name of the genesis.
const SUCCESSOR_FILE: &str = "successor";

fn list_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).with_path(directory)
}

impl KeyState {
    pub fn record_successor(&self, genesis: &Genesis) -> Result<()> {
        let path = self.directory.join(SUCCESSOR_FILE);
        if genesis.find_predecessor_hash().is_none() || path.try_exists().with_path(&path)? {
            return Ok(());
        }
        write_value_file(&path, &(genesis.timestamp_ms, &genesis.name))
    }

    /// Returns the name of a later network of the same base name on which the key has run. A successor's timestamp is that
    /// of its predecessor's last block.
    pub fn find_successor_name(&self, genesis: &Genesis) -> Result<Option<String>> {
        let get_key = |path: &Path| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
        let base_name = genesis.format_successor_name(&Hash::ZERO);
        let own_order = (genesis.timestamp_ms, genesis.find_predecessor_hash().is_some());
        let directories = list_entries(self.directory.parent().expect("the directory is below its root"))?;
        for directory in directories.iter().filter(|path| path.is_dir() && get_key(path) == get_key(&self.directory)) {
            let Some((timestamp_ms, name)) = read_optional_value_file(&directory.join(SUCCESSOR_FILE))? else {
                continue;
            };
            let other = Genesis { name, ..genesis.clone() };
            if (timestamp_ms, true) > own_order && other.format_successor_name(&Hash::ZERO) == base_name {
                return Ok(Some(other.name));
            }
        }
        Ok(None)
    }
}
