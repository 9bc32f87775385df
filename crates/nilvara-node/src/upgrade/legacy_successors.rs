//! Finds the successors that only an earlier release has run. Those releases record a retirement only in the old log.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;
use nilvara_config::{NodeConfig, read_genesis};
use nilvara_storage::record_legacy_successor;
use nilvara_types::{Genesis, PublicKey};

/// Returns the genesis that `successor create` has written into `directory`, and when.
fn read_successor(directory: &Path) -> Option<(Genesis, SystemTime)> {
    let path = directory.join("genesis.json");
    let metadata = fs::metadata(&path).ok().filter(fs::Metadata::is_file)?;
    Some((read_genesis(&path).ok()?, metadata.modified().ok()?))
}

/// Records the successors whose directories are beside the node's files, where the manual creates them. `keys` has each key
/// with its key state directory.
pub fn record_legacy_successors(config: &NodeConfig, keys: &[(PublicKey, &PathBuf)]) -> Result<()> {
    let list_siblings = |path: &PathBuf| fs::read_dir(std::path::absolute(path).ok()?.parent()?).ok();
    let entries =
        [&config.key_file, &config.data_directory, &config.genesis_file].into_iter().filter_map(list_siblings);
    for directory in BTreeSet::from_iter(entries.flatten().flatten().map(|entry| entry.path())) {
        let Some((genesis, founding_time)) = read_successor(&directory) else { continue };
        for (key, key_state_directory) in keys {
            record_legacy_successor(key_state_directory, key, &genesis, &directory.join("data"), founding_time)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use nilvara_config::{read_key_file, read_opening_balances, write_genesis};
    use nilvara_storage::StoreOptions;
    use nilvara_types::Hash;

    use super::*;
    use crate::upgrade::{open_store, tests::extract_archive};

    #[test]
    fn a_founder_of_a_successor_that_only_c5a38ba_has_run_is_retired_in_an_empty_directory() {
        for (is_founder, has_run) in [(true, true), (false, true), (true, false)] {
            let directory = extract_archive("9b2e6f3-boundary");
            let mut config = NodeConfig::read(&directory.path().join("devnet/nodes/0/node.toml")).unwrap();
            config.data_directory.set_file_name("empty");
            let genesis = read_genesis(&config.genesis_file).unwrap();
            let key = read_key_file(&config.key_file).unwrap().public_key();
            let mut successor = Genesis { name: genesis.format_successor_name(&Hash::ZERO), ..genesis.clone() };
            successor.founders.retain(|founder| is_founder || founder.key != key);
            let path = config.key_file.with_file_name("successor");
            fs::create_dir_all(path.join("data")).unwrap();
            let balances = read_opening_balances(&config.genesis_file, &genesis).unwrap();
            write_genesis(&path.join("genesis.json"), &successor, &balances).unwrap();
            if has_run {
                fs::write(path.join("data/format"), "nilvara-storage 2\n").unwrap();
            }
            let recovered = open_store(&config, &genesis, &key, StoreOptions::default()).unwrap().1;
            assert_eq!(recovered.is_retired, is_founder && has_run);
        }
    }
}
