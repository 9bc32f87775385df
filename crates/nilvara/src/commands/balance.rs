//! `nilvara balance`.

use anyhow::Result;
use nilvara_types::Asset;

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
    for (currency, &supply) in &account.supplies {
        fields.push(("Issued", format_amount(client.genesis(), &currency.to_string(), supply)?));
    }
    if account.reserve > 0 {
        let reserve =
            format_amount(client.genesis(), &client.genesis().get_currency(&Asset::NATIVE).code, account.reserve)?;
        fields.push(("Reserve", format!("{reserve} of the balance can pay only fees")));
    }
    let policy = &account.signing_policy;
    if policy.keys != [address] {
        fields.push(("Signers", format!("any {} of these keys", policy.threshold)));
        fields.extend(policy.keys.iter().map(|key| ("  Key", key.to_string())));
    }
    arguments.output.print_result(&account, &format_fields(&fields))
}
