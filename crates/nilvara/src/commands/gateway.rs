//! `nilvara gateway`.

use std::{pin::pin, time::Duration};

use anyhow::Result;
use nilvara_client::{Client, RequestError, Wallet};
use nilvara_gateway::{Gateway, GatewayOptions};
use nilvara_types::{DEFAULT_MAX_FEE_FACTOR, MAX_BASE_FEE_FACTOR};

use crate::{
    client_arguments::NodeArguments, key_source::KeySource, logging::LogArguments, shutdown::listen_for_shutdown,
};

const CONNECTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The key file or PKCS#11 URI of the account that pays.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    /// The key of another account, which pays the fees.
    #[arg(long = "fee-payer", value_name = "KEY")]
    fee_payer_source: Option<KeySource>,
    /// Payments wait while the base fee is above this multiple of the operation fee.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_FEE_FACTOR, value_parser = clap::value_parser!(u64).range(1..=MAX_BASE_FEE_FACTOR))]
    max_fee_factor: u64,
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
    let fee_payer_key = arguments.fee_payer_source.as_ref().map(KeySource::load_key).transpose()?;
    let (account, mut shutdown) = (key.address(), pin!(listen_for_shutdown()?));
    let client = tokio::select! {
        client = wait_for_node(&arguments.nodes) => arguments.from_height.into_iter().fold(client?, Client::with_from_height),
        () = &mut shutdown => return Ok(()),
    };
    let wallet = Wallet::new(client.with_max_fee_factor(arguments.max_fee_factor), key);
    let gateway =
        Gateway::bind(fee_payer_key.into_iter().fold(wallet, Wallet::with_fee_payer), arguments.options).await?;
    println!("Serving the account {account} on {}", gateway.get_local_address());
    gateway.run(shutdown).await;
    Ok(())
}

/// The tokens and every request need the network's currencies, so the gateway listens only after this.
async fn wait_for_node(nodes: &NodeArguments) -> Result<Client> {
    loop {
        match nodes.connect_client().await {
            Err(error) if error.downcast_ref().is_some_and(RequestError::is_retryable) => {
                tracing::warn!(error = format!("{error:#}"), "waiting for a node");
                tokio::time::sleep(CONNECTION_INTERVAL).await;
            }
            result => return result,
        }
    }
}
