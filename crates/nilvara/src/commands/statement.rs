//! `nilvara statement`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_api::HeightView;
use nilvara_backoffice::{CamtStatement, CamtVersion, CsvStatement, EntryWriter, Statement, parse_date};
use nilvara_client::Client;
use nilvara_config::read_opening_balances;

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    iso_arguments::IsoArguments,
    output::{format_fields, list_freshness_fields},
    report_file::{ReferenceArguments, ReportFile},
};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Csv,
    /// Version 8.
    #[value(name = "camt.053", alias = "camt.053.001.08")]
    Camt08,
    #[value(name = "camt.053.001.02")]
    Camt02,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The file to write. Default: standard output.
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// Default: camt.053 if --output ends in .xml, and otherwise csv.
    #[arg(long)]
    format: Option<Format>,
    /// For camt.053, pain.001 files whose EndToEndIds the entries show. The ledger has only their hashes.
    #[arg(long = "payments", value_name = "FILE", num_args = 1..)]
    payments_files: Vec<PathBuf>,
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
    /// The time zone of both dates and of booking dates, such as Europe/Zurich.
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get, default_value = "UTC")]
    time_zone: TimeZone,
    /// Checks the statement against the opening balances beside this genesis file.
    #[arg(long = "genesis", value_name = "FILE", conflicts_with_all = ["from_height", "from_date"])]
    genesis_file: Option<PathBuf>,
    #[command(flatten)]
    iso: IsoArguments,
    #[command(flatten)]
    references: ReferenceArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[tokio::main(worker_threads = 3)]
pub async fn run(arguments: Arguments) -> Result<()> {
    let extension = arguments.output_file.as_ref().and_then(|path| path.extension()).unwrap_or_default();
    let version = match arguments.format {
        None => extension.eq_ignore_ascii_case("xml").then_some(CamtVersion::V08),
        Some(Format::Csv) => None,
        Some(Format::Camt08) => Some(CamtVersion::V08),
        Some(Format::Camt02) => Some(CamtVersion::V02),
    };
    ensure!(version.is_some() || arguments.payments_files.is_empty(), "--payments needs --format camt.053");
    let prefix = if version.is_some() { CamtStatement::PREFIX } else { CsvStatement::PREFIX };
    let check_output_file = |path| ReportFile::check_path(path, prefix);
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
    let (heights, names) = (from_height..=to_height, arguments.iso.read_names(client.genesis(), version.is_some())?);
    let Some(version) = version else {
        let mut statement =
            Statement::read(&client, address, heights, CsvStatement::new(arguments.references.to_format())).await?;
        statement.summary.is_closed &= is_period_over;
        return write_statement(&arguments, &client, statement, output_file);
    };
    let mut writer = CamtStatement::new(version, arguments.time_zone.clone(), names);
    arguments.payments_files.iter().try_for_each(|path| writer.read_end_to_end_ids(path))?;
    let mut statement = Statement::read(&client, address, heights, writer).await?;
    statement.summary.is_closed &= is_period_over;
    statement.read_period(&client, arguments.from_date, arguments.to_date).await?;
    for asset in statement.list_omitted_assets() {
        eprintln!("warning: the statement omits {asset}; to include it, pass --currency CODE={asset}");
    }
    write_statement(&arguments, &client, statement, output_file)
}

fn write_statement(
    arguments: &Arguments,
    client: &Client,
    statement: Statement<impl EntryWriter>,
    output_file: Option<ReportFile>,
) -> Result<()> {
    let summary = &statement.summary;
    if let Some(path) = &arguments.genesis_file {
        summary.reconcile_with_genesis(&read_opening_balances(path, client.genesis())?)?;
    }
    let state = match (summary.is_closed, summary.has_unverified_return) {
        (true, _) => "closed",
        (_, true) => "open: a transfer with the reference RETURN may be a return; add a node that stores its original",
        _ => "open: later blocks can add rows",
    };
    let heights = &summary.heights;
    let range = if heights.is_empty() { "none".into() } else { format!("{} to {}", heights.start(), heights.end()) };
    let mut fields = vec![("Heights", format!("{range} ({state})"))];
    fields.extend(list_freshness_fields(&summary.freshness));
    eprintln!("{}", format_fields(&fields));
    match output_file {
        Some(file) => file.replace_content(|output| statement.write_document(output)),
        None => statement.write_document(std::io::stdout().lock()),
    }
}

async fn find_height_before(client: &Client, time: Timestamp) -> Result<HeightView> {
    Ok(client.find_height(time.as_millisecond().try_into().unwrap_or_default()).await?)
}
