//! A node's configuration file (TOML).

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_types::{FinalityLevel, Hash};
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};

use crate::{ArchiveConfig, FileError, NetworkConfig, access_file};

/// Relative paths are relative to the configuration file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub genesis_file: PathBuf,
    pub key_file: PathBuf,
    /// The key that `key_file` replaces. It hands its signer weight over, and signs until then.
    pub previous_key_file: Option<PathBuf>,
    /// Records which data directory has a key's last signature. `None` is `key-state` beside each key file. Set it if that is
    /// read-only or does not survive a reboot.
    pub key_state_directory: Option<PathBuf>,
    pub data_directory: PathBuf,
    /// Puzzle attempts per second. A node with 0 follows the ledger, and earns no weight.
    pub hash_rate: f64,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub consensus: ConsensusConfig,
    #[serde(default)]
    pub ledger: LedgerConfig,
    #[serde(default)]
    pub storage: StorageConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen_address: SocketAddr,
    /// The limit on open connections. Waiting requests may use half of them, and streams a quarter.
    pub max_connection_count: u16,
    /// Host names besides `localhost` that a loopback listener accepts, such as the name of a reverse proxy.
    pub allowed_hosts: Vec<String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self { listen_address: ([127, 0, 0, 1], 7420).into(), max_connection_count: 4_096, allowed_hosts: Vec::new() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusConfig {
    /// The hash of a recent epoch boundary block, which the synchronized history must contain.
    pub checkpoint: Option<Hash>,
    /// A level below the default reports blocks up to a delay bound sooner, and gives up a guarantee against stolen keys.
    /// Choose one if the stated risks suffice. See `journal/finality-levels.md`.
    pub finality_level: FinalityLevel,
    #[serde(skip_serializing, deserialize_with = "refuse_reference_hash_rate")]
    reference_hash_rate: (),
    /// `devnet` and `successor create` of the first release wrote this and the next setting into every file, as `false`.
    #[serde(skip_serializing, deserialize_with = "require_false")]
    sign_without_margin: (),
    #[serde(skip_serializing, deserialize_with = "require_false")]
    propose_eagerly: (),
}

fn refuse_reference_hash_rate<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(D::Error::custom(
        "this setting no longer exists; delete it, and run `nilvara parameters approve` on the signers",
    ))
}

fn require_false<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    match bool::deserialize(deserializer)? {
        true => Err(D::Error::custom("this setting no longer exists; delete it")),
        false => Ok(()),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerConfig {
    /// The limit on the memory of the transactions that no validated block contains yet, about 850 bytes each.
    pub max_mempool_bytes: usize,
    /// The limit on the memory for the state on disk: recently used accounts, filters and index blocks.
    pub state_cache_bytes: usize,
    /// `None` uses one thread per core, up to 8.
    pub verifier_thread_count: Option<std::num::NonZeroUsize>,
    /// How long a client's transaction waits for others to share its verification batch. Trades latency for CPU time.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "nilvara_types::deserialize_duration")]
    pub verification_delay: Duration,
    /// A leader includes only transactions that it has held this long, so that most peers already have them.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "nilvara_types::deserialize_duration")]
    pub min_transaction_age: Duration,
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            max_mempool_bytes: 256 << 20,
            state_cache_bytes: 1 << 30,
            verifier_thread_count: None,
            verification_delay: Duration::from_millis(25),
            min_transaction_age: Duration::ZERO,
        }
    }
}

/// A segment has 8 KiB of overhead, and start-up reads the last one.
const SEGMENT_BYTES_RANGE: std::ops::RangeInclusive<u64> = 32 << 10..=1 << 30;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// One address per line. The whole history of these accounts stays on the local disk.
    pub served_accounts_file: Option<PathBuf>,
    /// `None` is a directory inside `data_directory`, or no archive if `retained_heights` or `min_free_bytes` is set.
    pub archive: Option<ArchiveConfig>,
    /// Other brokers' archives, from which the node copies missing blocks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archive_sources: Vec<ArchiveConfig>,
    /// `None` is 5 s.
    #[serde(with = "humantime_serde")]
    pub archive_timeout: Option<Duration>,
    /// The memory for decoded parts of packs. `None` is 64 MiB. The fault suite lowers it, so that a short history exceeds it.
    pub archive_cache_bytes: Option<usize>,
    /// The size of the recent blocks that stay in the log after they are archived. `None` is 8 GiB.
    pub recent_bytes: Option<u64>,
    /// Deletes blocks more than this many heights below the final block: once `archive` has them, and without that setting
    /// for good. Off because their outcomes, receipts and statements are then no longer served. Turn it on if another node
    /// keeps the history. See `journal/storage.md`.
    pub retained_heights: Option<u64>,
    /// The node deletes its oldest blocks while the disk has less free space than this. Off because equal disks would
    /// delete the same history at once. Turn it on if another node keeps the history.
    pub min_free_bytes: Option<u64>,
    /// The number of recent heights that keep all their certificates. `None` is 1,024. See `journal/compaction.md`.
    pub certificate_heights: Option<u64>,
    /// The size of a log segment, which is the unit of compaction and pruning. `None` is 64 MiB.
    pub segment_bytes: Option<u64>,
    /// An empty node executes every block instead of starting at a snapshot and fetching older blocks afterwards. Off
    /// because joining then takes time in proportion to the history. Turn it on to audit every state root. See
    /// `journal/sync.md`.
    pub replay_history: bool,
}

impl NodeConfig {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        access_file(path, || {
            let mut config: Self = toml::from_str(&fs::read_to_string(path)?)?;
            if !(config.hash_rate.is_finite() && config.hash_rate >= 0.0) {
                return Err(format!("hash_rate is {}, expected a finite number of at least 0", config.hash_rate).into());
            }
            if let Some(length) = config.storage.segment_bytes.filter(|length| !SEGMENT_BYTES_RANGE.contains(length)) {
                let (min, max) = SEGMENT_BYTES_RANGE.into_inner();
                return Err(format!("storage.segment_bytes is {length}, expected {min} to {max}").into());
            }
            let directory = path.parent().unwrap_or(Path::new(""));
            let fields = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
            let optional_fields = [
                &mut config.previous_key_file,
                &mut config.key_state_directory,
                &mut config.storage.served_accounts_file,
            ];
            for field in fields.into_iter().chain(optional_fields.into_iter().flatten()) {
                *field = directory.join(&*field);
            }
            let storage = &mut config.storage;
            storage
                .archive
                .iter_mut()
                .chain(&mut storage.archive_sources)
                .for_each(|archive| archive.resolve_directory(directory));
            Ok(config)
        })
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        access_file(path, || Ok(fs::write(path, toml::to_string(self)?)?))
    }
}
