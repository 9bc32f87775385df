//! Keys that an earlier release has retired in favour of a successor network. Their nodes serve the history and never sign.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_consensus::EngineSetup;
use nilvara_storage::{Recovered, Store, get_key_state_path, read_optional_value_file, write_value_file};
use nilvara_types::{Genesis, Hash, PublicKey, SecretKey};

const SUCCESSOR_FILE: &str = "successor";
/// A successor's name is up to this many bytes of its first network's name, ` after `, and the hash of the last old block.
const MAX_BASE_NAME_BYTES: usize = 57;

/// States that a key has run on a successor. The layout is that of release 9d47542.
#[derive(BorshSerialize, BorshDeserialize)]
struct SuccessorRecord {
    timestamp_ms: u64,
    name: Option<String>,
    _founding_time_ms: u64,
    _start_index: Option<u64>,
}

fn get_base_name(name: &str) -> &str {
    let base_name = name.rsplit_once(" after ").map_or(name, |parts| parts.0);
    &base_name[..base_name.floor_char_boundary(MAX_BASE_NAME_BYTES)]
}

/// Records below `root` that `key` runs on `genesis`, if that is a successor.
pub(crate) fn record_successor(root: &Path, key: &PublicKey, genesis: &Genesis) -> Result<()> {
    let path = get_key_state_path(root, key, genesis.compute_network_id()).join(SUCCESSOR_FILE);
    if genesis.name.rsplit_once(" after ").is_some_and(|parts| parts.1.parse::<Hash>().is_ok()) && !path.exists() {
        let (timestamp_ms, name) = (genesis.timestamp_ms, Some(genesis.name.clone()));
        write_value_file(
            &path,
            &SuccessorRecord { timestamp_ms, name, _founding_time_ms: timestamp_ms, _start_index: None },
        )?;
    }
    Ok(())
}

/// Fails if `key` has run on a later successor with the base name of `genesis`. Release c5a38ba records a retirement only in
/// the log, which an untrusted directory may lack. The name does not identify the predecessor, so the operator decides.
pub(crate) fn check_successors(root: &Path, key: &PublicKey, genesis: &Genesis) -> Result<()> {
    let (own_directory, prefix) = (get_key_state_path(root, key, genesis.compute_network_id()), format!("{key}-"));
    for entry in fs::read_dir(root).with_context(|| root.display().to_string())? {
        let entry = entry?;
        let (directory, path) = (entry.path(), entry.path().join(SUCCESSOR_FILE));
        // Release 9d47542 has written that file if the network continued after the successor's founding.
        let is_refuted = own_directory.join(entry.file_name()).with_extension("refuted").exists();
        if entry.file_name().to_string_lossy().starts_with(&prefix)
            && directory.is_dir()
            && directory.file_name() != own_directory.file_name()
            && !is_refuted
            && let Some(SuccessorRecord { timestamp_ms, name: Some(name), .. }) = read_optional_value_file(&path)?
            && timestamp_ms >= genesis.timestamp_ms
            && get_base_name(&name) == get_base_name(&genesis.name)
        {
            bail!(
                "the key has run on the successor network {name:?}, and data_directory may lack its retirement; start the \
                 original directory or use another key, or delete {} if that successor has replaced another network",
                path.display()
            );
        }
    }
    Ok(())
}

/// Returns whether the key has retired, and `recovered` has a final block, and every one that its node has reported.
pub fn has_retired_log(store: &Store, recovered: &Recovered) -> bool {
    store.get_retirement_height().is_some_and(|height| height.max(1) <= recovered.final_block.0)
}

/// Lists the keys of `setup` as retired, and replaces them with a random key. A key without weight sends no heartbeat, so peers
/// count the retired keys as absent.
pub fn apply_retirement(mut setup: EngineSetup) -> EngineSetup {
    tracing::warn!("the key has retired from this network; the node serves its history and signs no block");
    let keyring = std::mem::replace(&mut setup.keyring, Arc::new(SecretKey::generate()));
    let keyrings = setup.previous_keyring.take().into_iter().chain([keyring]);
    setup.options.retired_keys = keyrings.map(|keyring| keyring.public_key()).collect();
    setup
}
