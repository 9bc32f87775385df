//! Writes the genesis, keys and node configuration of a devnet, and keeps those that exist.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use nilvara_config::{
    BalancesFile, NodeConfig, get_balances_path, read_genesis, write_genesis_document, write_key_file,
};
use nilvara_sim::attack::derive_extra_keys;
use nilvara_types::{Genesis, OpeningBalances, SecretKey, Signer};
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{DevnetOptions, options::apply_assignments, ports::NodeAddresses};
use crate::{
    AccountSet, NodeEntry,
    manifest::GENESIS_FILE,
    system::{count_cores, get_unix_time, rename_durably, write_atomically},
};

const TOTAL_FOUNDING_WEIGHT: f64 = 1e9;
const EXPORTED_KEY_COUNT: usize = 4;
const BOOTSTRAP_ADDRESS_COUNT: usize = 3;

fn derive_node_key(options: &DevnetOptions, index: usize) -> SecretKey {
    SecretKey::derive_insecure(&format!("devnet-{}-node", options.seed), index as u64)
}

/// Creates the genesis and the accounts, or checks that the existing genesis matches `options`.
pub(super) fn prepare_genesis(options: &DevnetOptions, directory: &Path) -> Result<Genesis> {
    let path = directory.join(GENESIS_FILE);
    let existing = path.exists().then(|| read_genesis(&path)).transpose()?;
    let is_version1 = existing.as_ref().is_some_and(|existing| existing.version1_parameters.is_some());
    let parameters = if is_version1 { options.profile.to_parameters() } else { options.build_parameters()? };
    let accounts = match &options.accounts_file {
        Some(path) => AccountSet::import_table(options.seed, path)?,
        None => AccountSet::generate(options.seed, options.account_count)?,
    };
    let founders = (0..options.node_count).flat_map(|index| {
        let node_key = derive_node_key(options, index).public_key();
        let key_count = if index < options.count_honest_nodes() { 1 } else { options.attacker_key_count };
        let weight = (options.get_weight_share(index) * TOTAL_FOUNDING_WEIGHT / key_count as f64).ceil() as _;
        let extra_keys = derive_extra_keys(node_key, key_count).map(|key| key.public_key());
        extra_keys.chain([node_key]).map(move |key| Signer { key, weight })
    });
    // All machines of a deployment must compute the same genesis. Local devnets get distinct network ids instead.
    let (name, timestamp_ms) = match options.hosts.is_empty() {
        true => (format!("devnet-{:08x}", rand::random::<u32>()), get_unix_time().as_millis() as u64),
        false => (format!("deployment-{}", options.seed), 0),
    };
    let genesis = Genesis::new(&name, timestamp_ms, parameters, &accounts.currencies, founders.collect(), &[]);
    let genesis = Genesis { account_capacity: options.account_capacity, target_rate: options.target_rate, ..genesis };
    nilvara_risk::check_new_genesis(&genesis)?;

    if let Some(existing) = existing {
        let genesis = Genesis { opening_balances_hash: accounts.hash_entries(&mut |_| {})?, ..genesis };
        check_same_network(options, &existing, &genesis)
            .with_context(|| format!("cannot resume {}", directory.display()))?;
        return Ok(existing);
    }
    accounts.write(directory)?;
    let key_directory = directory.join("account-keys");
    fs::create_dir_all(&key_directory)?;
    for account in accounts.accounts.iter().take(EXPORTED_KEY_COUNT) {
        let key_path = key_directory.join(format!("{}.key", account.index));
        if !key_path.exists() {
            write_key_file(&key_path, &accounts.derive_key(account.index))?;
        }
    }
    // The genesis file appears last, because its presence marks the other files as complete.
    let temporary_path = directory.join("genesis.new.json");
    let genesis =
        Genesis { opening_balances_hash: BalancesFile::new(&temporary_path).write_entries(&accounts)?, ..genesis };
    write_genesis_document(&temporary_path, &genesis)?;
    rename_durably(&get_balances_path(&temporary_path), &get_balances_path(&path))?;
    rename_durably(&temporary_path, &path)?;
    Ok(genesis)
}

fn check_same_network(options: &DevnetOptions, existing: &Genesis, requested: &Genesis) -> Result<()> {
    let has_same_parameters = match (&existing.version1_parameters, &options.parameter_overrides[..]) {
        (None, _) => existing.parameters == requested.parameters,
        (Some(_), []) => existing.parameters.votes_per_block == requested.parameters.votes_per_block,
        (Some(stored), overrides) => apply_assignments(stored.clone(), overrides)? == *stored,
    };
    let has_same_accounts = existing.opening_balances_hash == requested.opening_balances_hash
        && existing.currencies == requested.currencies;
    for (is_same, option_names) in [
        (existing.founders == requested.founders, "--nodes, --attacker-share, --attacker-keys or --seed"),
        (has_same_parameters, "--profile or --parameter"),
        (existing.account_capacity == requested.account_capacity, "--account-capacity"),
        (existing.target_rate == requested.target_rate, "--target-rate"),
        (has_same_accounts, "--accounts or --account-count"),
    ] {
        ensure!(is_same, "it was created with another {option_names}; repeat those options or use a new directory");
    }
    Ok(())
}

pub(super) fn describe_node(
    options: &DevnetOptions,
    directory: &Path,
    binary: &Path,
    index: usize,
    addresses: &NodeAddresses,
) -> NodeEntry {
    let node_directory = directory.join("nodes").join(index.to_string());
    let config_file = node_directory.join("node.toml");
    let attack = options.attack.filter(|_| index >= options.count_honest_nodes()).map(|attack| attack.to_string());
    let (binary, config_argument) = (binary.to_string_lossy(), config_file.to_string_lossy());
    let key_count = options.attacker_key_count.to_string();
    let command: &[&str] = match &attack {
        Some(attack) => {
            &[&binary, "attacker", "--config", &config_argument, "--attack", attack, "--attacker-keys", &key_count]
        }
        None => &[&binary, "node", "--config", &config_argument],
    };
    NodeEntry {
        index,
        api_url: addresses.api_url.clone(),
        peer_address: addresses.advertised.clone(),
        pid: None,
        command: command.iter().map(ToString::to_string).collect(),
        data_directory: node_directory.join("data"),
        config_file,
        log_file: node_directory.join("node.log"),
        honest: attack.is_none(),
        weight_share: options.get_weight_share(index),
    }
}

/// Writes the node's key, first signing state and configuration. An existing configuration keeps its settings, apart
/// from the addresses and `--set`.
pub(super) fn prepare_node(
    options: &DevnetOptions,
    genesis: &Genesis,
    node: &NodeEntry,
    addresses: &[NodeAddresses],
) -> Result<()> {
    let key_file = node.config_file.with_file_name("node.key");
    // Only a new key gets a first signing state. A node whose data was deleted must find its disk empty.
    if !key_file.exists() {
        let key = derive_node_key(options, node.index);
        if !node.data_directory.exists() {
            fs::create_dir_all(&node.data_directory)?;
            nilvara_storage::initialize_signing_state(&node.data_directory, &key.public_key())?;
        }
        write_key_file(&key_file, &key)?;
    }

    let mut config = if node.config_file.exists() {
        toml::from_str(&fs::read_to_string(&node.config_file)?)?
    } else {
        let total_hash_rate = genesis.parameters.get_vote_rate() * genesis.parameters.initial_vote_work as f64;
        let mut config = NodeConfig {
            genesis_file: Path::new("../..").join(GENESIS_FILE),
            key_file: "node.key".into(),
            data_directory: "data".into(),
            hash_rate: total_hash_rate * node.weight_share,
            ..NodeConfig::default()
        };
        let cores_per_node = count_cores().div_ceil(options.list_local_nodes().len());
        config.ledger.verifier_thread_count = std::num::NonZeroUsize::new(cores_per_node.min(8));
        config
    };
    let own_addresses = &addresses[node.index];
    config.api.listen_address = own_addresses.api_listener;
    config.network.listen_address = own_addresses.peer_listener;
    config.network.advertised_address = Some(own_addresses.advertised.clone());
    config.network.bootstrap_addresses =
        choose_bootstrap_nodes(options, node.index).iter().map(|&index| addresses[index].advertised.clone()).collect();
    write_atomically(&node.config_file, toml::to_string(&apply_assignments(config, &options.config_overrides)?)?)
}

/// Chooses honest nodes with lower indexes, so the bootstrap graph is connected and no node is dialed by all others.
fn choose_bootstrap_nodes(options: &DevnetOptions, index: usize) -> Vec<usize> {
    let candidate_count = index.max(BOOTSTRAP_ADDRESS_COUNT + 1).min(options.count_honest_nodes());
    let candidates = (0..candidate_count).filter(|&candidate| candidate != index);
    candidates.sample(&mut ChaCha8Rng::seed_from_u64(options.seed ^ index as u64), BOOTSTRAP_ADDRESS_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_of_a_deployment_compute_the_same_genesis() {
        let compute_network_id = |host_index, seed| {
            let directory = tempfile::tempdir().unwrap();
            let hosts = vec!["a".into(), "b".into()];
            let options = DevnetOptions { hosts, host_index, seed, ..DevnetOptions::new("", 8) };
            prepare_genesis(&options, directory.path()).unwrap().compute_network_id()
        };
        assert_eq!(compute_network_id(None, 1), compute_network_id(Some(1), 1));
        assert_ne!(compute_network_id(None, 1), compute_network_id(None, 2));
    }

    #[test]
    fn resuming_keeps_the_genesis_and_refuses_other_options() {
        let directory = tempfile::tempdir().unwrap();
        let prepare = |node_count| prepare_genesis(&DevnetOptions::new("", node_count), directory.path());
        let genesis = prepare(4).unwrap();
        assert!(format!("{:#}", prepare(5).unwrap_err()).contains("another --nodes"));
        let parameter_overrides = vec!["snapshot_interval=50".parse().unwrap()];
        let options = DevnetOptions { parameter_overrides, ..DevnetOptions::new("", 4) };
        assert!(format!("{:#}", prepare_genesis(&options, directory.path()).unwrap_err()).contains("--parameter"));
        assert_eq!(prepare(4).unwrap(), genesis);
    }
}
