//! `nilvara cancel`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use nilvara_client::{Cancellation, TransactionFile, Wallet};
use nilvara_types::TransactionId;
use serde_json::json;
use tokio::time::{Instant, timeout};

use crate::{
    client_arguments::{HistoryArguments, MIN_CONNECTION_TIMEOUT, NodeArguments, PaymentArguments, WaitArguments},
    files::read_versioned_file,
    key_source::KeySource,
    outcome::mark_unresolved,
    output::{Output, format_fields, list_outcome_fields},
};

pub const EXIT_CODES_HELP: &str =
    "Exit codes: 0 it never moves funds, 1 it has settled, 3 not known (repeat the command).";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES_HELP)]
#[command(group(clap::ArgGroup::new("target").required(true).args(["id", "idempotency_key", "payment_id", "transaction_file"])))]
pub struct Arguments {
    /// The id of a transaction with one payment, which a node or this machine knows.
    id: Option<TransactionId>,
    #[command(flatten)]
    payment: PaymentArguments,
    /// Selects the transaction in this file of `transfer`.
    #[arg(long, value_name = "FILE")]
    transaction_file: Option<PathBuf>,
    /// The sender's key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    /// The key file or PKCS#11 URI of another account, which pays the fee of cancelling a payment id.
    #[arg(long = "fee-payer", value_name = "KEY")]
    fee_payer: Option<KeySource>,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    report_cancellation(arguments.output, cancel_target(&arguments).await)
}

async fn cancel_target(arguments: &Arguments) -> Result<Cancellation> {
    let key = arguments.key_source.load_key()?;
    let (start_time, options) = (Instant::now(), arguments.wait.to_options());
    let connection = timeout(options.timeout.max(MIN_CONNECTION_TIMEOUT), arguments.nodes.connect_client()).await;
    let client = connection.context("no node has responded within --timeout; check --node or --devnet")??;
    let mut wallet = Wallet::new(arguments.history.configure_client(client), key);
    if let Some(source) = &arguments.fee_payer {
        wallet = wallet.with_fee_payer(source.load_key()?);
    }
    let options = options.subtract_elapsed(start_time);
    Ok(match (arguments.payment.get_id(), &arguments.transaction_file) {
        (Some(id), _) => wallet.cancel_payment(id, options).await?,
        (_, Some(path)) => {
            wallet
                .cancel_signed_transaction(&read_versioned_file::<TransactionFile>(path)?.transaction.0, options)
                .await?
        }
        _ => wallet.cancel_transaction(&arguments.id.expect("clap requires a target"), options).await?,
    })
}

/// Every failure leaves the target's outcome open.
pub fn report_cancellation(output: Output, result: Result<Cancellation>) -> Result<()> {
    let Cancellation { is_cancelled, outcome } = result.map_err(mark_unresolved)?;
    let summary = if is_cancelled { "yes, it never moves funds" } else { "no, the funds have moved" };
    let fields = [vec![("Cancelled", summary.into())], list_outcome_fields(&outcome)].concat();
    let result = json!({ "is_cancelled": is_cancelled, "status": outcome.status, "outcome": outcome });
    // The exit code must reflect the result even if standard output is closed.
    let _ = output.print_result(&result, &format_fields(&fields));
    ensure!(is_cancelled, "transaction {} settled first", outcome.id);
    Ok(())
}
