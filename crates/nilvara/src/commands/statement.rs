//! `nilvara statement`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_api::HeightView;
use nilvara_backoffice::{Statement, parse_date};
use nilvara_client::Client;
use nilvara_config::read_opening_balances;

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    csv_output::{CsvFile, ReferenceArguments},
    output::{format_fields, list_freshness_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The CSV file to write. Default: standard output.
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// The first height to list.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    /// The last height to list. Default: the final height.
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
    /// The first day to list.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date, conflicts_with = "from_height")]
    from_date: Option<Date>,
    /// The last day to list.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date, conflicts_with = "to_height")]
    to_date: Option<Date>,
    /// The time zone of both dates, such as Europe/Zurich.
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get, default_value = "UTC")]
    time_zone: TimeZone,
    /// Checks the statement against the opening balances beside this genesis file.
    #[arg(long = "genesis", value_name = "FILE", conflicts_with_all = ["from_height", "from_date"])]
    genesis_file: Option<PathBuf>,
    #[command(flatten)]
    references: ReferenceArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[tokio::main(worker_threads = 3)]
pub async fn run(arguments: Arguments) -> Result<()> {
    let check_output_file = |path| CsvFile::check_path(path, Statement::PREFIX);
    let output_file = arguments.output_file.as_deref().map(check_output_file).transpose()?;
    let address = arguments.account.read_address()?;
    let client = arguments.nodes.connect_client().await?;
    let (mut from_height, mut to_height) = (arguments.from_height, arguments.to_height.unwrap_or(u64::MAX));
    let mut is_period_over = true;
    // Blocks can precede this timestamp.
    let genesis_time = Timestamp::from_millisecond(client.genesis().timestamp_ms.try_into()?)?;
    if let Some(date) = arguments.from_date {
        ensure!(arguments.to_date.is_none_or(|to_date| date <= to_date), "--from-date is after --to-date");
        let start_time = date.to_zoned(arguments.time_zone.clone())?.timestamp();
        ensure!(start_time <= Timestamp::now(), "--from-date {date} is in the future");
        let view = find_height_before(&client, start_time).await?;
        ensure!(
            view.height > 0 || start_time >= genesis_time || client.genesis().find_predecessor_hash().is_none(),
            "--from-date {date} is before {genesis_time}, when this network replaced another; omit it, and take the \
             earlier rows from a node of the replaced network"
        );
        from_height = view.height + 1;
        if !view.is_closed {
            // The blocks that a lagging node finalizes next may still precede the date.
            (to_height, is_period_over) = (to_height.min(view.freshness.final_height), false);
        }
    }
    if let Some(date) = arguments.to_date {
        let end_time = date.tomorrow()?.to_zoned(arguments.time_zone.clone())?.timestamp();
        let view = find_height_before(&client, end_time).await?;
        ensure!(
            view.height > 0 || end_time > genesis_time,
            "--to-date {date} is before this network's start at {genesis_time}"
        );
        to_height = to_height.min(view.height);
        is_period_over &= view.is_closed;
    }
    let mut statement =
        Statement::read(&client, address, from_height..=to_height, arguments.references.to_format()).await?;
    statement.is_closed &= is_period_over;
    if let Some(path) = &arguments.genesis_file {
        statement.reconcile_with_genesis(&read_opening_balances(path, client.genesis())?)?;
    }
    let state = if statement.is_closed { "closed" } else { "open: later blocks can add rows" };
    let heights = statement.heights();
    let range = if heights.is_empty() { "none".into() } else { format!("{} to {}", heights.start(), heights.end()) };
    let mut fields = vec![("Heights", format!("{range} ({state})"))];
    fields.extend(list_freshness_fields(&statement.freshness));
    eprintln!("{}", format_fields(&fields));
    match output_file {
        Some(file) => file.replace_content(|output| statement.write_csv(output)),
        None => statement.write_csv(std::io::stdout().lock()),
    }
}

async fn find_height_before(client: &Client, time: Timestamp) -> Result<HeightView> {
    Ok(client.find_height(time.as_millisecond().try_into().unwrap_or_default()).await?)
}
