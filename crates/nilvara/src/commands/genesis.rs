//! `nilvara genesis`.

use std::{
    collections::{BTreeMap, HashSet},
    num::NonZeroU32,
    path::PathBuf,
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use nilvara_config::{TextEncoding, get_balances_path, read_balances_table, read_founders_table, write_genesis};
use nilvara_risk::check_new_genesis;
use nilvara_testbed::{Assignment, override_parameters};
use nilvara_types::{
    Amount, Currency, Genesis, NATIVE_ASSET, OpeningBalance, Profile, PublicKey, Signer, Vote,
    compute_opening_balances_hash,
};
use serde_json::json;

use crate::output::{Output, format_fields};

#[derive(clap::Args)]
pub struct Arguments {
    /// The network's name.
    #[arg(long)]
    name: String,
    /// The genesis file to create. The opening balances are written beside it, with the extension `balances`.
    #[arg(long = "output", value_name = "FILE", default_value = "genesis.json")]
    output_file: PathBuf,
    /// fast, one-block or k51.
    #[arg(long, default_value_t)]
    profile: Profile,
    /// Overrides a parameter of the profile, such as `votes_per_block=256`. Repeatable.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameter_overrides: Vec<Assignment>,
    /// A currency besides the native NIL, such as `USD:2`. Comma-separated or repeated.
    #[arg(long = "currency", value_name = "CODE:DECIMALS", value_delimiter = ',', value_parser = parse_currency)]
    currencies: Vec<Currency>,
    /// A founding mining key, with its signer weight (default 1). Comma-separated or repeated.
    #[arg(long = "founder", value_name = "ADDRESS[:WEIGHT]", value_delimiter = ',', value_parser = parse_founder)]
    #[arg(required_unless_present = "founders_file")]
    founders: Vec<Signer>,
    /// A CSV file of founding mining keys, with the columns address and (optional) weight.
    #[arg(long = "founders", value_name = "FILE")]
    founders_file: Option<PathBuf>,
    /// A CSV file with the columns address, asset and amount (in major units).
    #[arg(long = "balances", value_name = "FILE")]
    balances_file: Option<PathBuf>,
    /// The encoding of the CSV files, such as windows-1252.
    #[arg(long, default_value = "utf-8")]
    encoding: TextEncoding,
    /// The minimum fee per transfer, in minor units of NIL. Default 10.
    #[arg(long)]
    operation_fee: Option<Amount>,
    /// The payments per second above which the base fee rises. Default 20000.
    #[arg(long)]
    target_rate: Option<NonZeroU32>,
    /// The reward per included vote, in minor units of NIL. Default 1000.
    #[arg(long)]
    vote_reward: Option<Amount>,
    /// Limits the state only on nodes of earlier releases.
    #[arg(long, hide = true)]
    account_capacity: Option<NonZeroU32>,
    /// The UTC time of the genesis block, such as 2026-01-31T12:00:00Z, before which nodes sign nothing. Default: now.
    /// Equal inputs with an equal timestamp give an equal network id.
    #[arg(long, value_parser = humantime::parse_rfc3339_weak)]
    timestamp: Option<SystemTime>,
    #[command(flatten)]
    output: Output,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (genesis_path, balances_path) = (&arguments.output_file, &get_balances_path(&arguments.output_file));
    ensure!(genesis_path != balances_path, "--output must not have the extension `balances`");
    for path in [genesis_path, balances_path] {
        ensure!(!path.exists(), "{} already exists; a genesis is never overwritten", path.display());
    }
    let (genesis, balances) = build_genesis(&arguments)?;
    write_genesis(genesis_path, &genesis, &balances)?;

    let unfunded_count = count_accounts_without_fee(&balances);
    if unfunded_count > 0 && genesis.operation_fee > 0 {
        eprintln!("warning: {unfunded_count} accounts have no NIL for fees, and cannot send until they receive some");
    }
    if let Some(delay) = arguments.timestamp.and_then(|time| time.duration_since(SystemTime::now()).ok()) {
        eprintln!(
            "warning: --timestamp is UTC, and {} s in the future; the nodes will wait until then",
            delay.as_secs()
        );
    }
    let network_id = genesis.compute_network_id();
    let total_hash_rate = genesis.parameters.get_vote_rate() * genesis.parameters.initial_vote_work as f64;
    let core_hash_rate = measure_core_hash_rate();
    let outmining_core_count = total_hash_rate / core_hash_rate;
    if outmining_core_count < 1.0 {
        eprintln!(
            "warning: one CPU core outmines this network, so only a private one is safe; a public one needs a larger \
             --parameter initial_vote_work"
        );
    }
    let mut supplies = vec![0 as Amount; genesis.currencies.len()];
    balances.iter().for_each(|balance| supplies[usize::from(balance.asset)] += balance.amount);
    let supplies = genesis.currencies.iter().zip(supplies);
    let result = json!({
        "network_id": network_id,
        "genesis_file": genesis_path.to_string_lossy(),
        "balances_file": balances_path.to_string_lossy(),
        "founder_count": genesis.founders.len(),
        "founders": genesis.founders,
        "supplies": BTreeMap::from_iter(supplies.clone().map(|(currency, supply)| (&currency.code, supply.to_string()))),
        "balance_count": balances.len(),
        "total_hash_rate": total_hash_rate,
        "outmining_core_count": outmining_core_count,
    });
    let mut fields = vec![
        ("Network id", network_id.to_string()),
        ("Files for every node", format!("{} and {}", genesis_path.display(), balances_path.display())),
        ("Founders", genesis.founders.len().to_string()),
        ("Opening balances", balances.len().to_string()),
        ("Total hash rate", format!("{total_hash_rate:.0} per second; the nodes' hash_rate values should sum to this")),
        (
            "CPU cores that outmine it",
            format!("{outmining_core_count:.2}, at {core_hash_rate:.0} attempts per second each"),
        ),
    ];
    let total_weight: f64 = genesis.founders.iter().map(|founder| founder.weight as f64).sum();
    for Signer { key, weight } in &genesis.founders {
        fields.push(("Founder", format!("{key} weight {weight} ({:.2}%)", *weight as f64 * 100.0 / total_weight)));
    }
    for (currency, supply) in supplies {
        fields.push(("Supply", format!("{} {}", currency.format_amount(supply), currency.code)));
    }
    arguments.output.print_result(&result, &format_fields(&fields))
}

/// Returns the puzzle attempts per second of one core of this machine.
fn measure_core_hash_rate() -> f64 {
    const ATTEMPT_COUNT: u32 = 10_000;
    let measure_once = |_| {
        let start = Instant::now();
        for nonce in 0..ATTEMPT_COUNT {
            std::hint::black_box(Vote::new(Default::default(), Default::default(), 0, nonce.into()));
        }
        f64::from(ATTEMPT_COUNT) / start.elapsed().as_secs_f64()
    };
    (0..10).map(measure_once).fold(0.0, f64::max)
}

fn build_genesis(arguments: &Arguments) -> Result<(Genesis, Vec<OpeningBalance>)> {
    let mut founders = arguments.founders.clone();
    if let Some(path) = &arguments.founders_file {
        founders.extend(read_founders_table(path, arguments.encoding)?);
    }
    founders.sort_unstable_by_key(|founder| founder.key);
    let timestamp_ms = arguments.timestamp.unwrap_or_else(SystemTime::now).duration_since(UNIX_EPOCH)?.as_millis();
    let parameters = override_parameters(arguments.profile.to_parameters(), &arguments.parameter_overrides)?;
    let mut genesis =
        Genesis::new(&arguments.name, timestamp_ms.try_into()?, parameters, &arguments.currencies, founders, &[]);
    genesis.operation_fee = arguments.operation_fee.unwrap_or(genesis.operation_fee);
    genesis.vote_reward = arguments.vote_reward.unwrap_or(genesis.vote_reward);
    genesis.target_rate = arguments.target_rate;
    genesis.account_capacity = arguments.account_capacity;
    check_new_genesis(&genesis)?;
    let balances = arguments.balances_file.as_ref().map(|path| read_balances_table(path, arguments.encoding, &genesis));
    let balances = balances.transpose()?.unwrap_or_default();
    genesis.opening_balances_hash = compute_opening_balances_hash(&balances);
    Ok((genesis, balances))
}

fn count_accounts_without_fee(balances: &[OpeningBalance]) -> usize {
    let accounts: HashSet<_> = balances.iter().map(|balance| balance.account).collect();
    accounts.len() - balances.iter().filter(|balance| balance.asset == NATIVE_ASSET).count()
}

fn parse_currency(text: &str) -> Result<Currency> {
    let (code, decimals) = text.split_once(':').context("expected CODE:DECIMALS, such as USD:2")?;
    Ok(Currency { code: code.to_ascii_uppercase(), decimals: decimals.parse()? })
}

fn parse_founder(text: &str) -> Result<Signer> {
    let (address, weight) = text.split_once(':').unwrap_or((text, "1"));
    let key: PublicKey = address.parse()?;
    key.check_validity()?;
    Ok(Signer { key, weight: weight.parse()? })
}
