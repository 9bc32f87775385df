//! The options of a devnet.

use std::{num::NonZeroU32, ops::Range, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, ensure};
use nilvara_sim::attack::{AttackKind, DEFAULT_KEY_COUNT, check_key_count};
use nilvara_types::{Parameters, Profile};
use serde::{Serialize, de::DeserializeOwned};

use crate::proxy::MAX_REGION_COUNT;

const MAX_NODE_COUNT: usize = 5_000;
const DEFAULT_ACCOUNT_COUNT: usize = 3_000;
const DEFAULT_BASE_PORT: u16 = 10_000;
/// The parameters on which the best thetas depend.
const THETA_INPUT_NAMES: [&str; 5] =
    ["votes_per_block", "block_interval_ms", "delay_bound_ms", "attacker_share", "risk_bound"];

#[derive(Clone, Debug, clap::Args)]
pub struct DevnetOptions {
    /// The number of nodes, including the attacker.
    #[arg(long = "nodes", value_name = "N")]
    pub node_count: usize,
    /// Holds the genesis, keys, configuration, logs and data. An existing devnet in it is resumed.
    #[arg(long = "data-directory", value_name = "DIR")]
    pub directory: PathBuf,
    /// fast, one-block or k51.
    #[arg(long, default_value_t)]
    pub profile: Profile,
    /// Overrides a genesis parameter, such as `epoch_length=20` or `votes_per_block=256`. Repeatable.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    pub parameter_overrides: Vec<Assignment>,
    /// Overrides a setting of every node, such as `network.outbound_peer_count=8`. Repeatable.
    #[arg(long = "set", value_name = "NAME=VALUE")]
    pub config_overrides: Vec<Assignment>,
    /// A CSV file with the columns account_index, broker_index, asset and balance (in minor units).
    #[arg(long = "accounts", value_name = "FILE")]
    pub accounts_file: Option<PathBuf>,
    /// The number of generated accounts, spread over 300 brokers.
    #[arg(long, default_value_t = DEFAULT_ACCOUNT_COUNT, conflicts_with = "accounts_file")]
    pub account_count: usize,
    /// The `account_capacity` of the genesis, which limits only the nodes of earlier releases.
    #[arg(long)]
    pub account_capacity: Option<NonZeroU32>,
    /// The payments per second above which the base fee rises. Default 20000. A saturation test needs a higher one.
    #[arg(long)]
    pub target_rate: Option<NonZeroU32>,
    /// Determines all node and account keys.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The share of the hash rate and founding weight of the last node, which runs --attack.
    #[arg(long, requires = "attack")]
    pub attacker_share: Option<f64>,
    /// The attacker's strategy, such as silent, withhold or equivocate.
    #[arg(long, requires = "attacker_share")]
    pub attack: Option<AttackKind>,
    /// Divides the attacker's share equally among this many keys.
    #[arg(long = "attacker-keys", value_name = "N", default_value_t = DEFAULT_KEY_COUNT, requires = "attack")]
    pub attacker_key_count: usize,
    /// Splits the nodes into 2 to 6 consecutive ranges, with round trips of 30 to 250 ms between them.
    #[arg(long = "regions", value_name = "N", num_args = 0..=1, default_missing_value = "4")]
    pub region_count: Option<usize>,
    /// Connects the nodes directly. `fault` and --regions then do not work.
    // Saves the proxy's CPU time and sockets. Off because faults need the proxy. Turn it on to measure throughput on
    // one machine. See `journal/testbed.md`.
    #[arg(long)]
    pub no_proxy: bool,
    /// Spreads the nodes over these comma-separated machines, listening on all interfaces. Without --host-index, only
    /// writes the files that `load` needs.
    #[arg(long, value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// Runs the nodes of this entry of --hosts, counted from 0.
    #[arg(long, requires = "hosts")]
    pub host_index: Option<usize>,
    /// With --hosts, node i accepts peers on this port plus 2i, and HTTP on the next port.
    #[arg(long, default_value_t = DEFAULT_BASE_PORT, requires = "hosts")]
    pub base_port: u16,
}

impl DevnetOptions {
    /// Returns the defaults of the command line.
    pub fn new(directory: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            node_count,
            directory: directory.into(),
            profile: Profile::default(),
            parameter_overrides: Vec::new(),
            config_overrides: Vec::new(),
            accounts_file: None,
            account_count: DEFAULT_ACCOUNT_COUNT,
            account_capacity: None,
            target_rate: None,
            seed: 0,
            attacker_share: None,
            attack: None,
            attacker_key_count: DEFAULT_KEY_COUNT,
            region_count: None,
            no_proxy: false,
            hosts: Vec::new(),
            host_index: None,
            base_port: DEFAULT_BASE_PORT,
        }
    }

    pub(super) fn check_ranges(&self) -> Result<()> {
        let (node_count, host_count) = (self.node_count, self.hosts.len());
        ensure!((1..=MAX_NODE_COUNT).contains(&node_count), "--nodes is {node_count}, expected 1 to {MAX_NODE_COUNT}");
        ensure!(
            self.attack.is_some() == self.attacker_share.is_some(),
            "--attack and --attacker-share need each other"
        );
        if let Some(share) = self.attacker_share {
            ensure!(share > 0.0 && share < 1.0, "--attacker-share is {share}, expected more than 0 and less than 1");
            ensure!(node_count > 1, "--nodes is 1, which leaves no honest node beside the attacker");
            check_key_count(self.attacker_key_count)?;
        }
        if let Some(count) = self.region_count {
            ensure!((2..=MAX_REGION_COUNT).contains(&count), "--regions is {count}, expected 2 to {MAX_REGION_COUNT}");
            ensure!(self.has_proxy(), "--regions needs the proxy, which --hosts and --no-proxy turn off");
        }
        if host_count > 0 {
            ensure!(host_count <= node_count, "--hosts has {host_count} entries, more than the {node_count} nodes");
            ensure!(self.hosts.iter().all(|host| !host.is_empty()), "--hosts has an empty entry");
            ensure!(
                self.base_port > 0 && usize::from(self.base_port) + 2 * node_count <= 1 << 16,
                "--base-port {} puts the ports of {node_count} nodes outside 1 to 65535",
                self.base_port
            );
        }
        if let Some(index) = self.host_index {
            ensure!(index < host_count, "--host-index is {index}, but --hosts has {host_count} entries");
        }
        Ok(())
    }

    pub(super) fn build_parameters(&self) -> Result<Parameters> {
        override_parameters(self.profile.to_parameters(), &self.parameter_overrides)
    }

    pub(super) fn has_proxy(&self) -> bool {
        self.hosts.is_empty() && !self.no_proxy
    }

    pub(super) fn count_honest_nodes(&self) -> usize {
        self.node_count - usize::from(self.attack.is_some())
    }

    pub(super) fn get_weight_share(&self, index: usize) -> f64 {
        let (attacker_share, honest_count) = (self.attacker_share.unwrap_or(0.0), self.count_honest_nodes());
        if index < honest_count { (1.0 - attacker_share) / honest_count as f64 } else { attacker_share }
    }

    pub(super) fn get_host(&self, index: usize) -> &str {
        &self.hosts[index * self.hosts.len() / self.node_count]
    }

    /// Returns the indexes of the nodes that run on this machine.
    pub fn list_local_nodes(&self) -> Range<usize> {
        let get_first_node = |host_index: usize| (host_index * self.node_count).div_ceil(self.hosts.len());
        match self.host_index {
            Some(host_index) => get_first_node(host_index)..get_first_node(host_index + 1),
            None if self.hosts.is_empty() => 0..self.node_count,
            None => 0..0,
        }
    }
}

/// Retunes `vote_theta` if an override affects it, unless it is overridden itself.
pub fn override_parameters(parameters: Parameters, overrides: &[Assignment]) -> Result<Parameters> {
    let mut parameters = apply_assignments(parameters, overrides)?;
    if overrides.iter().any(|assignment| THETA_INPUT_NAMES.contains(&assignment.name.as_str())) {
        nilvara_risk::check_parameter_ranges(&parameters)?;
        nilvara_risk::tune_theta(&mut parameters);
    }
    apply_assignments(parameters, overrides)
}

/// `NAME=VALUE`, where `NAME` is a dotted path, and `VALUE` is a TOML value or else a string.
#[derive(Clone, Debug)]
pub struct Assignment {
    name: String,
    value: toml::Value,
}

impl FromStr for Assignment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
        Ok(Self { name: name.replace('-', "_"), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}

impl std::fmt::Display for Assignment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}={}", self.name, self.value)
    }
}

pub fn apply_assignments<T: Serialize + DeserializeOwned>(mut target: T, assignments: &[Assignment]) -> Result<T> {
    for Assignment { name, value } in assignments {
        let describe_failure = || format!("cannot set {name} to {value}");
        let mut root = toml::Value::try_from(&target)?;
        let mut field = &mut root;
        for key in name.split('.') {
            let table = field.as_table_mut().context("its parent is not a section").with_context(describe_failure)?;
            field = table.entry(key).or_insert_with(|| toml::Table::new().into());
        }
        *field = value.clone();
        target = root.try_into().with_context(describe_failure)?;
    }
    Ok(target)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nilvara_config::NodeConfig;

    use super::*;

    #[test]
    fn assignments_set_nested_fields_and_refuse_unknown_ones() {
        let assign = |text: &str| apply_assignments(NodeConfig::default(), &[text.parse().unwrap()]);
        assert_eq!(assign("network.outbound_peer_count=9").unwrap().network.outbound_peer_count, 9);
        assert_eq!(assign("ledger.verification_delay=3s").unwrap().ledger.verification_delay, Duration::from_secs(3));
        assert!(format!("{:#}", assign("network.degree=9").unwrap_err()).contains("unknown field `degree`"));
    }

    #[test]
    fn every_node_runs_on_the_host_that_it_advertises() {
        let hosts: Vec<_> = (0..7).map(|index| format!("host{index}")).collect();
        let mut options = DevnetOptions { hosts: hosts.clone(), ..DevnetOptions::new("", 100) };
        let mut started_nodes = Vec::new();
        for (host_index, host) in hosts.iter().enumerate() {
            options.host_index = Some(host_index);
            assert!(options.list_local_nodes().all(|index| options.get_host(index) == host));
            started_nodes.extend(options.list_local_nodes());
        }
        assert!(started_nodes.into_iter().eq(0..100));
    }
}
