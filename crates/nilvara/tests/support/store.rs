//! Opens the data directory of a stopped node.

use std::path::Path;

use nilvara_config::{NodeConfig, read_genesis, read_key_file};
use nilvara_storage::{Recovered, Store, StoreOptions};

pub fn open_store(config_file: &Path, options: StoreOptions) -> (Store, Recovered) {
    let config = NodeConfig::read(config_file).unwrap();
    let (genesis, key) = (read_genesis(&config.genesis_file).unwrap(), read_key_file(&config.key_file).unwrap());
    let directories = nilvara_node::list_key_state_directories(&config).unwrap();
    Store::open_with_key_state(&directories, &config.data_directory, &genesis, &key.public_key(), options).unwrap()
}
