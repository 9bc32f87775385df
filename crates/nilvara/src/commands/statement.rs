//! `nilvara statement`.

use std::path::PathBuf;

use anyhow::Result;
use nilvara_backoffice::Statement;
use nilvara_config::read_opening_balances;

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    csv_output::{CsvFile, ReferenceArguments},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The CSV file to write. Default: standard output.
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// The first height to list.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    /// The last height to list. Default: the final height.
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
    /// Checks the statement against the opening balances beside this genesis file, and lists vote rewards separately.
    #[arg(long = "genesis", value_name = "FILE", conflicts_with_all = ["from_height", "to_height"])]
    genesis_file: Option<PathBuf>,
    #[command(flatten)]
    references: ReferenceArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let check_output_file = |path| CsvFile::check_path(path, Statement::PREFIX);
    let output_file = arguments.output_file.as_deref().map(check_output_file).transpose()?;
    let address = arguments.account.read_address()?;
    let client = arguments.nodes.connect_client().await?;
    let heights = arguments.from_height..=arguments.to_height.unwrap_or(u64::MAX);
    let mut statement = Statement::read(&client, address, heights).await?;
    if let Some(path) = &arguments.genesis_file {
        statement.reconcile_with_genesis(&read_opening_balances(path, client.genesis())?)?;
    }
    let format = arguments.references.to_format();
    match output_file {
        Some(file) => file.replace_content(|output| statement.write_csv(output, format)),
        None => {
            let mut bytes = Vec::new();
            statement.write_csv(&mut bytes, format)?;
            print!("{}", str::from_utf8(&bytes)?);
            Ok(())
        }
    }
}
