//! `nilvara gateway`.

use anyhow::Result;
use nilvara_client::{Client, Wallet};
use nilvara_gateway::{Gateway, GatewayOptions};

use crate::{
    client_arguments::NodeArguments, key_source::KeySource, logging::LogArguments, shutdown::listen_for_shutdown,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The key file or PKCS#11 URI of the account that pays.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    #[command(flatten)]
    nodes: NodeArguments,
    /// Only 1, for a network that has replaced another. An idempotency key from that network can pay again.
    #[arg(long, value_name = "1", value_parser = clap::value_parser!(u64).range(1..=1))]
    from_height: Option<u64>,
    #[command(flatten)]
    options: GatewayOptions,
    #[command(flatten)]
    log: LogArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let _log = arguments.log.start_logging();
    let key = arguments.key_source.load_key()?;
    let client =
        arguments.from_height.into_iter().fold(arguments.nodes.connect_client().await?, Client::with_from_height);
    let (account, shutdown) = (key.address(), listen_for_shutdown()?);
    let gateway = Gateway::bind(Wallet::new(client, key), arguments.options).await?;
    println!("Serving the account {account} on {}", gateway.get_local_address());
    gateway.run(shutdown).await;
    Ok(())
}
