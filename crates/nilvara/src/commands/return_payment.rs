//! `nilvara return`.

use anyhow::Result;
use nilvara_backoffice::{ReturnReason, return_payment};
use nilvara_client::Wallet;
use nilvara_types::{PaymentId, PublicKey};

use crate::{
    client_arguments::{NodeArguments, WaitArguments},
    key_source::KeySource,
    outcome::{mark_request_failure, report_outcome},
    output::Output,
};

#[derive(clap::Args)]
#[command(after_help = "Repeating the command never returns the payment twice.\n\
    Exit codes: 0 it is returned, 1 this call has not returned it, 3 outcome unknown.")]
pub struct Arguments {
    /// The key file or PKCS#11 URI of the account that has received the payment.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    /// The payment's sender, which a statement lists as counterparty.
    #[arg(long, value_name = "ADDRESS")]
    sender: PublicKey,
    /// The payment's id, which a statement lists as payment_id or ClrSysRef.
    #[arg(long, value_name = "ID")]
    payment_id: PaymentId,
    /// An ISO 20022 return reason, such as AC04 (closed account) or AM05 (duplicate). The default means unspecified.
    #[arg(long, value_name = "CODE", default_value = "MS02")]
    reason: ReturnReason,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { sender, payment_id, reason, .. } = &arguments;
    let key = arguments.key_source.load_key()?;
    let wallet = Wallet::new(arguments.nodes.connect_client().await.map_err(mark_request_failure)?, key);
    let result = return_payment(&wallet, sender, *payment_id, reason, arguments.wait.to_options()).await;
    report_outcome(arguments.output, result.map_err(mark_request_failure)?.map_err(Into::into))
}
