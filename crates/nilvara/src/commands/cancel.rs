//! `nilvara cancel`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use nilvara_client::{Cancellation, Client, MIN_PREPARATION_TIMEOUT};
use nilvara_config::read_key_file;
use nilvara_types::TransactionId;
use tokio::time::{Instant, timeout};

use crate::{
    client_arguments::{NodeArguments, WaitArguments},
    outcome::mark_unresolved,
    output::{Output, format_fields, list_status_fields},
};

pub const EXIT_CODES_HELP: &str =
    "Exit codes: 0 it never moves funds, 1 it has settled, 3 not known (repeat the command).";

#[derive(clap::Args)]
pub struct PredecessorArguments {
    /// On a successor network: states that the transaction was signed for this network. Off because one that no node
    /// holds may have settled on the replaced network.
    #[arg(long)]
    ignore_predecessor: bool,
}

impl PredecessorArguments {
    pub fn configure_client(&self, client: Client) -> Client {
        if self.ignore_predecessor { client.ignore_predecessor() } else { client }
    }
}

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES_HELP)]
pub struct Arguments {
    /// The id of the transaction to cancel.
    id: TransactionId,
    /// The sender's key file.
    #[arg(long = "key", value_name = "FILE")]
    key_file: PathBuf,
    #[command(flatten)]
    predecessor: PredecessorArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { id, key_file, predecessor, wait, nodes, output }: Arguments) -> Result<()> {
    let cancel_transaction = async {
        let key = read_key_file(&key_file)?;
        let (start_time, mut options) = (Instant::now(), wait.to_options());
        let connection = timeout(options.timeout.max(MIN_PREPARATION_TIMEOUT), nodes.connect_client()).await;
        let client = connection.context("no node has responded within --timeout; check --node or --devnet")??;
        options.timeout = options.timeout.saturating_sub(start_time.elapsed());
        Ok(predecessor.configure_client(client).cancel_transaction(&key, &id, options).await?)
    };
    report_cancellation(output, cancel_transaction.await)
}

/// Every failure leaves the target's outcome open.
pub fn report_cancellation(output: Output, result: Result<Cancellation>) -> Result<()> {
    let cancellation = result.map_err(mark_unresolved)?;
    let summary = if cancellation.is_cancelled { "yes, it never moves funds" } else { "no, the funds have moved" };
    let fields = [vec![("Cancelled", summary.into())], list_status_fields(&cancellation.outcome)].concat();
    // The exit code must reflect the result even if standard output is closed.
    let _ = output.print_result(&cancellation, &format_fields(&fields));
    ensure!(cancellation.is_cancelled, "transaction {} settled first", cancellation.outcome.id);
    Ok(())
}
