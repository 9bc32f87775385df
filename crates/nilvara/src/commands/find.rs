//! `nilvara find`.

use anyhow::{Result, ensure};
use nilvara_backoffice::format_timestamp;

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    output::{Output, format_amount, format_fields, list_freshness_fields},
};

#[derive(clap::Args)]
#[command(after_help = "Lists final and rejected transfers, but no pending ones. Exits with 1 if there is none.")]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The payment reference. Letter case, spacing and invisible characters make no difference.
    #[arg(long)]
    reference: String,
    /// Ignores the history below this height.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let (address, reference) = (arguments.account.read_address()?, &arguments.reference);
    let client = arguments.nodes.connect_client().await?;
    let matches = client.find_transfers(&address, reference, arguments.from_height).await?;
    let mut fields = list_freshness_fields(&matches.freshness);
    for event in &matches.events {
        let reason = event.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
        let (height, time) = (event.position.height, format_timestamp(event.timestamp_ms));
        fields.push(("Transaction", event.id.to_string()));
        fields.push(("  Status", format!("{}{reason} at height {height}, {time}", event.status)));
        for transfer in &event.transfers {
            fields.extend([
                ("  Amount", format_amount(client.genesis(), &transfer.asset, transfer.amount)?),
                ("  From", transfer.sender.to_string()),
                ("  To", transfer.recipient.to_string()),
                ("  Reference", format!("{:?}", transfer.reference)),
            ]);
        }
    }
    arguments.output.print_result(&matches, &format_fields(&fields))?;
    ensure!(!matches.events.is_empty(), "no transfer with reference {reference:?} has an outcome; one may be pending");
    Ok(())
}
