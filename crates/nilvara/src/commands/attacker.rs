//! `nilvara attacker`, the misbehaving node that `nilvara devnet --attack` starts.

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use nilvara_config::{NodeConfig, read_genesis};
use nilvara_sim::{
    Attacker,
    attack::{
        AttackEngine, AttackKind, AttackOptions, AttackerAccount, ChunkDelays, check_key_count, derive_extra_keys,
    },
};
use nilvara_testbed::AccountSet;

use super::node;

/// The SDKs start at lane 0, and `nilvara load` at lane 1,024.
const MIN_LANE: u16 = 256;

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    node: node::Arguments,
    /// The strategy.
    #[arg(long)]
    attack: AttackKind,
    /// Divides the hash rate equally among this many keys.
    #[arg(long = "attacker-keys", value_name = "N", default_value_t = 1)]
    key_count: usize,
}

/// Returns the last funded account of the devnet that `genesis_file` belongs to. `nilvara load` sends from the first.
fn open_account(genesis_file: &Path) -> anyhow::Result<AttackerAccount> {
    let genesis = read_genesis(genesis_file)?;
    let accounts = AccountSet::read(&genesis_file.with_file_name(""))?;
    ensure!(accounts.matches_genesis(&genesis), "its opening balances are not those of the devnet's accounts");
    let [recipient, sender] = accounts.accounts.last_chunk().context("it has fewer than 2 accounts")?;
    // A restarted process probably starts at lanes that it has not used.
    let first_lane = MIN_LANE + (std::process::id() % u32::from(MIN_LANE)) as u16;
    Ok(AttackerAccount::new(&genesis, accounts.derive_key(sender.index), recipient.address, first_lane))
}

/// Fills the peer table, so that timed messages reach many nodes in one hop.
fn add_peers(mut config: NodeConfig) -> NodeConfig {
    (config.network.outbound_peer_count, config.network.max_inbound_peer_count) = (48, 16);
    config
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    check_key_count(arguments.key_count)?;
    let genesis_file = NodeConfig::read(&arguments.node.config)?.genesis_file;
    let account = open_account(&genesis_file).with_context(|| {
        format!("an attacker runs only in a devnet, and {} is not usable as one", genesis_file.display())
    })?;
    let chunk_delays = ChunkDelays::default();
    let options = AttackOptions { attack: arguments.attack, account: Some(Arc::new(account)), chunk_delays };
    let action_hook = Some(options.create_action_hook());
    node::run(
        arguments.node,
        add_peers,
        Box::new(move |setup, now| {
            let extra_keys = derive_extra_keys(setup.keyring.public_key(), arguments.key_count);
            let mut engine = AttackEngine::new(setup, now, options.clone())?;
            extra_keys.for_each(|key| engine.add_keyring(Arc::new(key)));
            Ok(Box::new(engine))
        }),
        action_hook,
    )
}
