//! `nilvara successor`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use nilvara_backoffice::{AdoptedBlocks, ChecksummedFile, format_outcomes};
use nilvara_config::{NodeConfig, read_genesis, write_genesis};
use nilvara_node::{RetirementReport, StoppedNode, Successor};
use nilvara_storage::initialize_signing_state;
use serde_json::json;

use crate::{
    files::create_file,
    output::{Output, format_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Permanently ends a stopped node's signing on the old network, and writes its report for the other survivors.
    Retire {
        /// The node's configuration file.
        #[arg(long)]
        config: PathBuf,
        /// The report file to create.
        #[arg(long = "output", value_name = "FILE")]
        report_file: PathBuf,
    },
    /// Derives the successor network from a stopped node's state and the survivors' reports.
    Create(CreateArguments),
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The node's configuration file.
    #[arg(long)]
    config: PathBuf,
    /// The directory to create, with the new genesis, configuration and data directory.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Accepts reports with under a third of the weight, and a halted network. Off because final transfers may then be
    /// missing. Use it only if no further report can be had. See journal/successor-network.md.
    #[arg(long)]
    allow_lost_finality: bool,
    /// Accepts a network on whose successor this key has already run. Off because the new network lacks every transfer of
    /// that successor. Use it only if all operators abandon that one. See journal/bugs/successor-repeated-create.md.
    #[arg(long)]
    abandon_successor: bool,
    /// The genesis of the successor that these reports have already founded. Completes the old node, writes only
    /// outcomes.csv and adopted.blocks, and creates no network.
    #[arg(long = "existing-genesis", value_name = "FILE", conflicts_with = "abandon_successor")]
    existing_genesis_file: Option<PathBuf>,
    /// The report of every survivor. Their keys become the founders.
    #[arg(required = true, value_name = "REPORT")]
    report_files: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Retire { config, report_file } => retire_node(&config, &report_file, arguments.output),
        Command::Create(create_arguments) => create_successor(&create_arguments, arguments.output),
    }
}

fn retire_node(config_file: &Path, report_file: &Path, output: Output) -> Result<()> {
    let mut node = StoppedNode::open(NodeConfig::read(config_file)?)?;
    let report = node.retire_key()?;
    create_file(report_file, &report.encode_signed([&node.key].into_iter().chain(&node.previous_key)))?;
    let RetirementReport { network_id, signer, final_height, .. } = report;
    let certified_height = report.get_certified_height();
    output.print_result(
        &json!({ "network_id": network_id, "signer": signer, "final_height": final_height, "certified_height": certified_height }),
        &format_fields(&[
            ("Old network", format!("{} ({network_id})", node.genesis.name)),
            ("Retired signer", signer.to_string()),
            ("Final height", final_height.to_string()),
            ("Certified height", certified_height.to_string()),
        ]),
    )
}

fn create_successor(arguments: &CreateArguments, output: Output) -> Result<()> {
    let read_report = |path: &PathBuf| RetirementReport::decode_signed(&fs::read(path)?);
    let reports: Vec<_> = (arguments.report_files.iter())
        .map(|path| read_report(path).with_context(|| path.display().to_string()))
        .collect::<Result<_>>()?;
    let node = StoppedNode::open(NodeConfig::read(&arguments.config)?)?;
    if let Some(path) = &arguments.existing_genesis_file {
        let successor = node.derive_existing_successor(&reports, &read_genesis(path)?)?;
        check_finality_risks(&successor, arguments)?;
        return complete_old_node(&arguments.output_directory, node, &successor, &reports, output);
    }
    let successor = node.derive_successor(&reports)?;
    if let Some(name) = successor.started_successor_name.as_ref().filter(|_| !arguments.abandon_successor) {
        bail!(
            "this key has run on the successor {name:?}, but --config names its predecessor {:?}; to replace the \
             successor, retire and create with its node.toml; to complete the old node, pass its genesis.json as \
             --existing-genesis; to discard its transfers, see --abandon-successor",
            node.genesis.name
        );
    }
    node.check_new_network(&successor)?;
    check_finality_risks(&successor, arguments)?;
    let Successor { genesis, last_header, weight_share, weightless_reporters, .. } = &successor;
    let share_text = format!("{:.1}% of the signer weight", weight_share * 100.0);
    let directory = &arguments.output_directory;
    let config = write_successor(directory, &node, &successor, &reports)
        .with_context(|| format!("cannot create {}", directory.display()))?;

    let (network_id, last_hash) = (genesis.compute_network_id(), last_header.compute_hash());
    let outcome_count = count_outcomes(&successor);
    let result = json!({
        "network_id": network_id,
        "last_height": last_header.height,
        "last_hash": last_hash,
        "founder_count": genesis.founders.len(),
        "weight_share": weight_share,
        "weightless_reporters": weightless_reporters,
        "outcome_count": outcome_count,
    });
    let mut fields = vec![
        ("Old network", format!("{} ({})", node.genesis.name, node.genesis.compute_network_id())),
        ("New network id", network_id.to_string()),
        ("Last old block", format!("height {} ({last_hash})", last_header.height)),
        ("Founders", format!("{}, with {share_text}", genesis.founders.len())),
        ("Transactions in outcomes.csv", outcome_count.to_string()),
    ];
    fields.extend(weightless_reporters.iter().map(|key| ("Reporter without weight", key.to_string())));
    node.finalize_adopted_blocks(&successor, &reports)?;
    // Last, so that no successor can start whose predecessor is not recorded.
    config.write(&directory.join("node.toml"))?;
    output.print_result(&result, &format_fields(&fields))
}

fn check_finality_risks(successor: &Successor, arguments: &CreateArguments) -> Result<()> {
    ensure!(
        successor.finality_risks.is_empty() || arguments.allow_lost_finality,
        "final transfers may be missing from the successor: {}; see --allow-lost-finality",
        successor.finality_risks.join("; ")
    );
    Ok(())
}

fn count_outcomes(successor: &Successor) -> usize {
    successor.adopted_blocks.iter().map(|executed| executed.payload.len()).sum()
}

/// Writes no genesis, configuration or data directory, with which the key could start a second history of `successor`.
fn complete_old_node(
    directory: &Path,
    node: StoppedNode,
    successor: &Successor,
    reports: &[RetirementReport],
    output: Output,
) -> Result<()> {
    write_adopted_blocks(directory, &node, successor)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    node.finalize_adopted_blocks(successor, reports)?;
    let (last_height, last_hash) = (successor.last_header.height, successor.last_header.compute_hash());
    let outcome_count = count_outcomes(successor);
    output.print_result(
        &json!({ "last_height": last_height, "last_hash": last_hash, "outcome_count": outcome_count }),
        &format_fields(&[
            ("Last old block", format!("height {last_height} ({last_hash})")),
            ("Transactions in outcomes.csv", outcome_count.to_string()),
            ("Written", "the old node's last blocks, outcomes.csv and adopted.blocks".into()),
        ]),
    )
}

/// Writes every file except the configuration, which it returns.
fn write_successor(
    directory: &Path,
    node: &StoppedNode,
    successor: &Successor,
    reports: &[RetirementReport],
) -> Result<NodeConfig> {
    let config = node.build_successor_config(reports)?;
    write_adopted_blocks(directory, node, successor)?;
    write_genesis(&directory.join(&config.genesis_file), &successor.genesis, &successor.balances)?;
    initialize_signing_state(&directory.join(&config.data_directory), &node.key.public_key())?;
    Ok(config)
}

/// Creates `directory` with `outcomes.csv` and `adopted.blocks`.
fn write_adopted_blocks(directory: &Path, node: &StoppedNode, successor: &Successor) -> Result<()> {
    fs::create_dir(directory)?;
    create_file(&directory.join("outcomes.csv"), &format_outcomes(&node.genesis, &successor.adopted_blocks)?)?;
    let adopted = AdoptedBlocks {
        network_id: node.genesis.compute_network_id(),
        last_header: successor.last_header.clone(),
        blocks: successor.adopted_blocks.clone(),
    };
    create_file(&directory.join("adopted.blocks"), &adopted.encode_file())
}
