//! `devnet.json`, and the names of the other files in a devnet directory.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::system::write_atomically;

pub(crate) const MANIFEST_VERSION: u32 = 1;
pub(crate) const MANIFEST_FILE: &str = "devnet.json";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const ACCOUNTS_FILE: &str = "accounts.bin";
pub(crate) const FAULT_LOG_FILE: &str = "faults.jsonl";
/// A running devnet holds an exclusive lock on this file.
pub(crate) const LOCK_FILE: &str = "devnet.lock";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    pub genesis_file: PathBuf,
    /// Where the devnet process accepts faults. `None` if it runs no proxy.
    pub control_address: Option<SocketAddr>,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub index: usize,
    pub api_url: String,
    /// The `host:port` that peers dial, which a joining node can use as its bootstrap address.
    pub peer_address: String,
    /// `None` for a node on another machine.
    pub pid: Option<u32>,
    /// The argument list that starts the node.
    pub command: Vec<String>,
    pub data_directory: PathBuf,
    pub config_file: PathBuf,
    pub log_file: PathBuf,
    pub honest: bool,
    /// The node's share of the hash rate and of the founding weight.
    pub weight_share: f64,
}

impl Manifest {
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let bytes = fs::read(&path).with_context(|| {
            format!("cannot read {}, which `nilvara devnet` writes once all nodes answer", path.display())
        })?;
        let parse = || {
            let manifest: Self = serde_json::from_slice(&bytes)?;
            ensure!(
                manifest.version == MANIFEST_VERSION,
                "version is {}, expected {MANIFEST_VERSION}",
                manifest.version
            );
            ensure!(manifest.nodes.iter().any(|node| node.honest), "nodes contains no honest node");
            Ok(manifest)
        };
        parse().with_context(|| format!("invalid {}", path.display()))
    }

    pub(crate) fn write(&self, directory: &Path) -> Result<()> {
        write_atomically(&directory.join(MANIFEST_FILE), serde_json::to_string_pretty(self)? + "\n")
    }
}
