//! `nilvara balance`.

use anyhow::Result;

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    output::{Output, format_amount, format_fields, list_freshness_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let address = arguments.account.read_address()?;
    let client = arguments.nodes.connect_client().await?;
    let account = client.get_account(&address).await?;
    let mut fields = vec![("Account", address.to_string())];
    fields.extend(list_freshness_fields(&account.freshness));
    for (code, &amount) in &account.balances {
        fields.push(("Balance", format_amount(client.genesis(), code, amount)?));
    }
    arguments.output.print_result(&account, &format_fields(&fields))
}
