//! `nilvara pay`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use nilvara_backoffice::{
    ChecksummedFile, ContradictionError, HistoryScope, PaymentFile, PaymentRun, PaymentStatus, PendingTransferError,
    PredecessorHistory, Predecessors,
};
use nilvara_client::get_default_state_directory;
use nilvara_config::{TextEncoding, read_key_file};
use nilvara_types::Genesis;
use serde_json::json;

use crate::{
    client_arguments::{NodeArguments, WaitArguments},
    csv_output::{CsvFile, ReferenceArguments},
    outcome::UnresolvedOutcome,
    output::{Output, format_fields},
};

#[derive(clap::Args)]
#[command(after_help = "A recipient, an asset and a reference identify a payment. Repeating the command pays \
    only the rows that the ledger lacks.\n\
    Exit codes: 0 all rows are paid, 1 invalid input, or rejected or cancelled rows, 3 outcome unknown.")]
pub struct Arguments {
    /// A CSV file with the columns recipient, asset, amount (in major units), reference and (optional) idempotency_key.
    #[arg(value_name = "FILE")]
    payments_file: PathBuf,
    /// The sender's key file.
    #[arg(long = "key", value_name = "FILE")]
    key_file: PathBuf,
    /// The encoding of the file, such as windows-1252.
    #[arg(long, default_value = "utf-8")]
    encoding: TextEncoding,
    /// Checks the file, the history and the balances, and sends nothing.
    #[arg(long)]
    dry_run: bool,
    /// Receives the result of each row. Default: FILE with the extension results.csv, or none for a dry run.
    #[arg(long = "results", value_name = "FILE")]
    results_file: Option<PathBuf>,
    /// Ignores the history below this height, as a pruned node requires. A row that was paid below it is paid again.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    /// Neither reads, awaits nor excludes the sender's other transfers, which saves 2 s, more on a busy account, and
    /// rejects none of them. Off because `transfer` or an SDK can then pay a row too. Use it if they never pay these
    /// rows. See journal/bulk-payments.md.
    #[arg(long)]
    ignore_other_transfers: bool,
    /// Also pays the rows that were cancelled before this run. Off because a repeated run would undo a cancellation.
    #[arg(long)]
    ignore_cancellations: bool,
    /// On a successor network: the sender's file from `successor history`, once for each replaced network.
    #[arg(long = "predecessor-history", value_name = "FILE")]
    predecessor_files: Vec<PathBuf>,
    /// Runs on a successor network without every --predecessor-history. Off because a row that was paid on a replaced
    /// network is then paid again. Use it if all rows are newer. See journal/successor-network.md.
    #[arg(long)]
    allow_missing_predecessor: bool,
    #[command(flatten)]
    references: ReferenceArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(mut arguments: Arguments) -> Result<()> {
    if !arguments.dry_run {
        arguments.results_file.get_or_insert(arguments.payments_file.with_extension("results.csv"));
    }
    let check_results_file = |path| CsvFile::check_path(path, PaymentFile::RESULTS_PREFIX);
    let results_file = arguments.results_file.as_deref().map(check_results_file).transpose()?;
    let key = read_key_file(&arguments.key_file)?;
    let client = arguments.nodes.connect_client().await?;
    let file = PaymentFile::read(&arguments.payments_file, arguments.encoding, client.genesis())
        .context("nothing was sent")?
        .with_state_directory(&get_default_state_directory());
    let file = if arguments.ignore_cancellations { file.ignore_cancellations() } else { file };
    let predecessors = Predecessors {
        histories: (arguments.predecessor_files.iter().map(|path| PredecessorHistory::read_file(path)))
            .collect::<Result<_>>()?,
        allows_missing_history: arguments.allow_missing_predecessor,
    };

    let progress_bar = ProgressBar::new(file.payments().len() as u64)
        .with_style(ProgressStyle::with_template("{elapsed:>3} {wide_bar} {human_pos}/{human_len} final, {msg}")?)
        .with_message("checking earlier and pending transfers")
        .with_finish(ProgressFinish::AndClear);
    progress_bar.enable_steady_tick(Duration::from_millis(200));
    let scope = HistoryScope {
        from_height: arguments.from_height,
        includes_other_lanes: !arguments.ignore_other_transfers,
        awaits_propagation: !arguments.dry_run,
        pending_timeout: arguments.wait.to_options().timeout,
    };
    let preparation = PaymentRun::prepare(client.clone(), key, file, scope, &predecessors);
    let mut run = preparation
        .await
        .context("nothing was sent")
        .map_err(|error| if error.is::<PendingTransferError>() { UnresolvedOutcome(error).into() } else { error })?;
    let report_progress = |accepted_count, outcome_count| {
        progress_bar.set_message(format!("{accepted_count} accepted"));
        progress_bar.set_position(outcome_count as u64);
    };
    let settlement = if arguments.dry_run {
        Ok(())
    } else {
        run.settle_payments(arguments.wait.to_options(), report_progress).await
    };
    progress_bar.finish_and_clear();

    let (file, genesis) = (run.file(), client.genesis());
    let write_result = results_file.map_or(Ok(()), |results_file| {
        results_file.replace_content(|output| file.write_results(output, genesis, arguments.references.to_format()))
    });
    // The exit code must reflect the payments even if standard output is closed.
    let _ = print_summary(&arguments, file, genesis);
    if let Err(error) = settlement.and(write_result) {
        if error.is::<ContradictionError>() {
            return Err(error.context("the run has stopped"));
        }
        eprintln!("To resume, repeat this command. It pays no row twice.");
        return Err(UnresolvedOutcome(error).into());
    }
    let rejected_count = file.count_payments(PaymentStatus::Rejected);
    let cancelled_count = file.count_payments(PaymentStatus::Cancelled);
    ensure!(
        cancelled_count == 0,
        "{cancelled_count} rows were cancelled; remove them from the file, or pay them with --ignore-cancellations"
    );
    let reasons: BTreeSet<_> =
        file.payments().iter().filter_map(|payment| payment.result.reason).map(|reason| reason.to_string()).collect();
    ensure!(
        rejected_count == 0,
        "{rejected_count} rows were rejected ({}); remove the cause and repeat this command",
        Vec::from_iter(reasons).join(", ")
    );
    Ok(())
}

fn print_summary(arguments: &Arguments, file: &PaymentFile, genesis: &Genesis) -> Result<()> {
    let results_file = arguments.results_file.as_ref().map(|path| path.display().to_string());
    let mut summary = json!({ "row_count": file.payments().len(), "results_file": results_file });
    let mut fields = vec![("Rows", file.payments().len().to_string())];
    for (status, name, label) in [
        (PaymentStatus::Paid, "paid", "Paid now"),
        (PaymentStatus::AlreadyPaid, "already_paid", "Already paid"),
        (PaymentStatus::PaidOnPredecessor, "paid_on_predecessor", "Paid on predecessor"),
        (PaymentStatus::Pending, "pending", "Pending"),
        (PaymentStatus::Rejected, "rejected", "Rejected"),
        (PaymentStatus::Cancelled, "cancelled", "Cancelled"),
        (PaymentStatus::Unpaid, "unpaid", if arguments.dry_run { "Would pay" } else { "Unpaid" }),
    ] {
        let (count, totals) = (file.count_payments(status), file.sum_amounts(status));
        let totals = totals.iter().map(|(asset, &total)| (genesis.get_currency(asset), total));
        let minor_totals: BTreeMap<_, _> =
            totals.clone().map(|(currency, total)| (currency.into_owned().code, total.to_string())).collect();
        summary[format!("{name}_count")] = json!(count);
        summary[format!("{name}_totals")] = json!(minor_totals);
        let texts: Vec<_> =
            totals.map(|(currency, total)| format!("{} {}", currency.format_total(total), currency.code)).collect();
        fields.extend((count > 0).then(|| (label, format!("{count} ({})", texts.join(", ")))));
    }
    let max_risk = file.payments().iter().filter_map(|payment| payment.result.risk).reduce(f64::max);
    summary["max_risk"] = json!(max_risk);
    fields.extend(max_risk.map(|risk| ("Risk", format!("at most {risk:.1e} per block"))));
    fields.extend(results_file.map(|path| ("Results", path)));
    arguments.output.print_result(&summary, &format_fields(&fields))
}
