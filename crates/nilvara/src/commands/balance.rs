//! `nilvara balance`.

use std::path::PathBuf;

use anyhow::Result;
use nilvara_config::read_key_file;
use nilvara_types::PublicKey;

use crate::{
    client_arguments::NodeArguments,
    output::{Output, format_amount, format_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's address.
    #[arg(required_unless_present = "key_file", conflicts_with = "key_file")]
    address: Option<PublicKey>,
    /// Takes the address from a key file.
    #[arg(long = "key", value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let key = arguments.key_file.map(|path| read_key_file(&path)).transpose()?;
    let address = key.map(|key| key.public_key()).or(arguments.address).expect("clap requires one of the two");
    let client = arguments.nodes.connect_client().await?;
    let account = client.get_account(&address).await?;
    let mut fields = vec![("Account", address.to_string()), ("Final height", account.height.to_string())];
    for (code, &amount) in &account.balances {
        fields.push(("Balance", format_amount(client.genesis(), code, amount)?));
    }
    arguments.output.print_result(&account, &format_fields(&fields))
}
