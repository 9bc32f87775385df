//! `nilvara pay`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::tz::TimeZone;
use nilvara_backoffice::{
    FileFormat, FileOptions, Payer, PaymentFile, PaymentRun, RowErrors, RowStatus, RunOptions, UncertainRows,
    sum_amounts,
};
use nilvara_config::TextEncoding;
use nilvara_types::{Genesis, PublicKey};
use serde_json::json;

use crate::{
    client_arguments::{NodeArguments, WaitArguments, parse_validity},
    commands::draft::warn_of_missing_retention,
    file_draft_output::{print_file_draft, read_file_draft},
    files::{create_temporary_file, create_versioned_file},
    iso_arguments::IsoArguments,
    key_source::KeySource,
    outcome::{UnresolvedOutcome, mark_request_failure},
    output::{Output, format_fields},
    report_file::{ReferenceArguments, ReportFile},
};

#[derive(clap::Args)]
#[command(
    after_help = "A row's idempotency_key identifies its payment, or else its recipient, asset and reference. Repeating \
    the command pays only the rows that the ledger lacks.\n\
    Exit codes: 0 all rows are paid, or with --schedule queued, 1 invalid input, or rejected or cancelled rows, 3 outcome unknown."
)]
#[command(group(clap::ArgGroup::new("payer").required(true)))]
pub struct Arguments {
    /// A CSV file with the columns recipient, asset, amount (in major units), reference and, optionally,
    /// idempotency_key and value_date. Or ISO 20022 pain.001, whose EndToEndId is the idempotency key.
    #[arg(value_name = "FILE")]
    payments_file: PathBuf,
    /// The sender's key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY", group = "payer")]
    key_source: Option<KeySource>,
    /// Instead of --key, the address of a sender with several keys or offline keys. Needs --prepare-draft or --dry-run.
    #[arg(long, value_name = "ADDRESS", group = "payer", requires = "unsent")]
    account: Option<PublicKey>,
    /// Pays nothing, and creates this draft of the unpaid rows. Each key approves all of them with one `nilvara draft sign`.
    #[arg(long = "prepare-draft", value_name = "FILE", group = "unsent", conflicts_with_all = ["draft_files", "results_file"])]
    new_draft_file: Option<PathBuf>,
    /// The key file or PKCS#11 URI of any funded account, which pays for keeping the draft valid beyond 256 heights: 200 fees for
    /// each row and started day.
    #[arg(long, value_name = "KEY", requires = "new_draft_file")]
    retention_payer: Option<KeySource>,
    /// How long the draft can settle.
    #[arg(long, value_parser = parse_validity, default_value = "24h", requires = "new_draft_file")]
    expires_in: Duration,
    /// Instead of --key, a signed draft of this file. Repeat it for copies with different signatures.
    #[arg(long = "draft", value_name = "FILE", group = "payer")]
    draft_files: Vec<PathBuf>,
    /// The encoding of a CSV file, such as windows-1252.
    #[arg(long, default_value = "utf-8")]
    encoding: TextEncoding,
    /// Refuses the file unless its rows in each asset add up to this, as in USD=1250.50. Repeat it for each asset.
    #[arg(long = "total", value_name = "ASSET=AMOUNT")]
    totals: Vec<String>,
    /// The time zone of value dates, such as Europe/Zurich.
    #[arg(long, value_name = "NAME", value_parser = TimeZone::get, default_value = "UTC")]
    time_zone: TimeZone,
    /// Queues each row with a future value date on the ledger, which settles it then. It waits for funds for DURATION after
    /// that date starts. Off because exit code 0 then no longer means that every row is paid. See journal/scheduled-rows.md.
    #[arg(long, value_name = "DURATION", value_parser = parse_validity, num_args = 0..=1, require_equals = true, default_missing_value = "24h")]
    schedule: Option<Duration>,
    /// Checks the file, the history and the balances, and sends nothing.
    #[arg(long, group = "unsent")]
    dry_run: bool,
    /// Receives the result of each row. Default: FILE with the extension results.csv, or pain002.xml for pain.001, or
    /// none for a dry run.
    #[arg(long = "results", value_name = "FILE")]
    results_file: Option<PathBuf>,
    /// Accepts nodes that lack the history below this height, or that of a replaced network. A row that was paid there can
    /// be paid again.
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// Pays a row with an idempotency_key although its recipient, asset and reference were paid without that key. Off
    /// because a row whose key has changed is then paid again. Use it if references recur. See journal/row-identity.md.
    #[arg(long)]
    allow_repeated_references: bool,
    /// Does not wait for the sender's other transfers to reach the nodes, which saves 4 s. Off because `transfer` or an SDK
    /// may just have sent a row. Use it if they never pay these rows. See journal/row-identity.md.
    #[arg(long)]
    ignore_other_transfers: bool,
    /// Pays the rows that an earlier release may have cancelled. Off because it can undo such a cancellation. Use it once
    /// the file lacks those rows. A cancelled payment id is never paid. See journal/row-identity.md.
    #[arg(long)]
    ignore_cancellations: bool,
    #[command(flatten)]
    iso: IsoArguments,
    #[command(flatten)]
    references: ReferenceArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(arguments: Arguments) -> Result<()> {
    pay_file(arguments).await.map_err(mark_request_failure)
}

async fn pay_file(mut arguments: Arguments) -> Result<()> {
    let start_time = Some(tokio::time::Instant::now());
    let is_iso = FileFormat::detect_format(&arguments.payments_file) == FileFormat::Pain001;
    let (extension, prefix) = if is_iso {
        ("pain002.xml", PaymentFile::STATUS_REPORT_PREFIX)
    } else {
        ("results.csv", PaymentFile::RESULTS_PREFIX)
    };
    if let Some(path) = &arguments.new_draft_file {
        // The retention has a price, so a path that cannot be written is refused first.
        ensure!(!path.try_exists()?, "{} exists; move it or choose another path", path.display());
        create_temporary_file(path).with_context(|| format!("cannot create {}", path.display()))?;
    } else if !arguments.dry_run {
        arguments.results_file.get_or_insert(arguments.payments_file.with_extension(extension));
    }
    let check_results_file = |path| ReportFile::check_path(path, prefix);
    let results_file = arguments.results_file.as_deref().map(check_results_file).transpose()?;
    let payer = match (&arguments.key_source, arguments.account) {
        (Some(source), _) if arguments.new_draft_file.is_some() => Payer::Account(source.read_address()?),
        (Some(source), _) => Payer::Key(source.load_key()?),
        (_, Some(address)) => Payer::Account(address),
        _ => Payer::Draft(read_file_draft(&arguments.draft_files)?.into()),
    };
    let retention_payer = arguments.retention_payer.as_ref().map(KeySource::load_key).transpose()?;
    let client = arguments.nodes.connect_client().await?;
    let file_options = FileOptions {
        encoding: arguments.encoding,
        time_zone: arguments.time_zone.clone(),
        totals: arguments.totals.clone(),
        iso_names: arguments.iso.read_names(client.genesis(), is_iso)?,
    };
    let file =
        PaymentFile::read(&arguments.payments_file, &file_options, client.genesis()).context("nothing was sent")?;

    let progress_bar = ProgressBar::new(file.rows().len() as u64)
        .with_style(ProgressStyle::with_template("{elapsed:>3} {wide_bar} {human_pos}/{human_len} {msg}")?)
        .with_message("checking earlier and pending transfers")
        .with_finish(ProgressFinish::AndClear);
    progress_bar.enable_steady_tick(Duration::from_millis(200));
    let options = RunOptions {
        wait: arguments.wait.to_options(),
        start_time,
        from_height: arguments.from_height,
        allows_repeated_references: arguments.allow_repeated_references,
        skips_propagation: arguments.dry_run || arguments.ignore_other_transfers,
        reports_unpaid_rows: arguments.dry_run,
        ignores_cancellations: arguments.ignore_cancellations,
        queue_duration: arguments.schedule,
    };
    let mut run = (PaymentRun::prepare(client.clone(), payer, file, options).await.context("nothing was sent"))
        .map_err(|error| if error.is::<UncertainRows>() { UnresolvedOutcome(error).into() } else { error })?;
    let report_progress = |outcome_count| progress_bar.set_position(outcome_count as u64);
    if let Some(path) = &arguments.new_draft_file {
        progress_bar.set_message("retained");
        let draft = run
            .create_draft(retention_payer, arguments.expires_in, report_progress)
            .await
            .context("no row was sent")?;
        progress_bar.finish_and_clear();
        if arguments.retention_payer.is_none() && client.needs_retention(arguments.expires_in) {
            warn_of_missing_retention(&client);
        }
        create_versioned_file(path, &draft)?;
        return print_file_draft(arguments.output, &draft, false);
    }
    if arguments.dry_run { run.check_expiry() } else { run.check_signatures() }.context("nothing was sent")?;
    progress_bar.set_message("final");
    let settlement = if arguments.dry_run { Ok(()) } else { run.settle_rows(report_progress).await };
    progress_bar.finish_and_clear();

    let (file, genesis) = (run.file(), client.genesis());
    let write_result = results_file.map_or(Ok(()), |results_file| {
        results_file.replace_content(|output| {
            if is_iso {
                file.write_status_report(output, arguments.dry_run)
            } else {
                file.write_results(output, genesis, arguments.references.to_format())
            }
        })
    });
    // The exit code must reflect the payments even if standard output is closed.
    let _ = print_summary(&arguments, file, genesis);
    if let Err(error) = settlement.and(write_result) {
        if error.is::<RowErrors>() || error.is::<nilvara_client::SignerError>() {
            return Err(error.context("the run has stopped"));
        }
        eprintln!("To resume, repeat this command. It pays no row twice.");
        return Err(UnresolvedOutcome(error).into());
    }
    let (rejected_count, cancelled_count) =
        (file.count_rows(RowStatus::Rejected), file.count_rows(RowStatus::Cancelled));
    let format_reasons = |status| {
        let reasons = file.list_rows(status).filter_map(|row| row.result.reason).map(|reason| reason.to_string());
        let text = Vec::from_iter(BTreeSet::from_iter(reasons)).join(", ");
        if text.is_empty() { text } else { format!(" ({text})") }
    };
    ensure!(
        cancelled_count == 0,
        "{cancelled_count} rows were cancelled{}; remove them from the file, or give each a new {} to pay it",
        format_reasons(RowStatus::Cancelled),
        if is_iso { "EndToEndId" } else { "idempotency_key" }
    );
    let has_conflict =
        file.list_rows(RowStatus::Rejected).any(|row| row.result.reason == Some(nilvara_api::Reason::Conflict));
    let conflict_cause =
        ", because another payment has paid their invoice, or `pay` of another release has run meanwhile";
    ensure!(
        rejected_count == 0,
        "{rejected_count} rows were rejected{}{}; remove the cause and {}",
        format_reasons(RowStatus::Rejected),
        if has_conflict { conflict_cause } else { "" },
        if arguments.draft_files.is_empty() { "repeat this command" } else { "prepare a new draft" }
    );
    let queued_count = file.count_rows(RowStatus::Queued);
    ensure!(
        queued_count == 0 || arguments.schedule.is_some(),
        UnresolvedOutcome(anyhow!("{queued_count} rows are queued; repeat this command after their value dates"))
    );
    Ok(())
}

fn print_summary(arguments: &Arguments, file: &PaymentFile, genesis: &Genesis) -> Result<()> {
    let results_file = arguments.results_file.as_ref().map(|path| path.display().to_string());
    let mut summary = json!({ "row_count": file.rows().len(), "results_file": results_file });
    let mut fields = vec![("Rows", file.rows().len().to_string())];
    for (status, name, label) in [
        (RowStatus::Paid, "paid", "Paid now"),
        (RowStatus::AlreadyPaid, "already_paid", "Already paid"),
        (RowStatus::Queued, "queued", "Queued"),
        (RowStatus::Pending, "pending", "Pending"),
        (RowStatus::Rejected, "rejected", "Rejected"),
        (RowStatus::Cancelled, "cancelled", "Cancelled"),
        (RowStatus::Unpaid, "unpaid", if arguments.dry_run { "Would pay" } else { "Unpaid" }),
    ] {
        let (count, totals) = (file.count_rows(status), sum_amounts(file.list_rows(status)));
        let totals = totals.iter().map(|(asset, &total)| (genesis.get_currency(asset), total));
        let minor_totals: BTreeMap<_, _> =
            totals.clone().map(|(currency, total)| (currency.into_owned().code, total.to_string())).collect();
        summary[format!("{name}_count")] = json!(count);
        summary[format!("{name}_totals")] = json!(minor_totals);
        let texts: Vec<_> =
            totals.map(|(currency, total)| format!("{} {}", currency.format_total(total), currency.code)).collect();
        fields.extend((count > 0).then(|| (label, format!("{count} ({})", texts.join(", ")))));
    }
    let max_risk = file.rows().iter().filter_map(|row| row.result.risk).reduce(f64::max);
    summary["max_risk"] = json!(max_risk);
    fields.extend(max_risk.map(|risk| ("Risk", format!("at most {risk:.1e} per block"))));
    fields.extend(results_file.map(|path| ("Results", path)));
    arguments.output.print_result(&summary, &format_fields(&fields))
}
