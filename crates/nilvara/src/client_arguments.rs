//! Options that every command which queries nodes shares.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use nilvara_api::parse_max_risk;
use nilvara_client::{Client, WaitOptions, get_default_state_directory};
use nilvara_testbed::Manifest;
use nilvara_types::{PaymentId, PublicKey};

use crate::key_source::KeySource;

/// Connecting gets this long even if `--timeout` is shorter.
pub const MIN_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct AccountArguments {
    /// The account's address.
    #[arg(required_unless_present = "key_source", conflicts_with = "key_source")]
    address: Option<PublicKey>,
    /// Takes the address from a key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: Option<KeySource>,
}

impl AccountArguments {
    pub fn read_address(&self) -> Result<PublicKey> {
        let key_address = self.key_source.as_ref().map(KeySource::read_address).transpose()?;
        Ok(key_address.or(self.address).expect("clap requires one of the two"))
    }
}

#[derive(clap::Args)]
#[group(id = "payment", multiple = false)]
pub struct PaymentArguments {
    /// Selects the payment with this key.
    #[arg(long, value_name = "KEY", value_parser = PaymentId::from_idempotency_key)]
    idempotency_key: Option<PaymentId>,
    /// Selects the payment with this id, as `transfer` and `pay` report it.
    #[arg(long, value_name = "ID")]
    payment_id: Option<PaymentId>,
}

impl PaymentArguments {
    pub fn get_id(&self) -> Option<PaymentId> {
        self.idempotency_key.or(self.payment_id)
    }
}

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// Accepts a node that lacks the history below this height, or that of a replaced network. An idempotency key from there
    /// can pay again. At most the final height plus 1.
    #[arg(long, value_name = "HEIGHT")]
    pub from_height: Option<u64>,
}

impl HistoryArguments {
    pub fn configure_client(&self, client: Client) -> Client {
        self.from_height.into_iter().fold(client, Client::with_from_height)
    }
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The API of a node, such as https://user:password@host. With several, comma-separated or repeated, the command
    /// fails over between them.
    #[arg(
        long = "node",
        value_name = "URL",
        env = "NILVARA_NODE",
        hide_env_values = true,
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7420"
    )]
    urls: Vec<String>,
    /// Uses the honest nodes of this devnet instead of --node.
    #[arg(long, value_name = "DIR")]
    devnet: Option<PathBuf>,
}

impl NodeArguments {
    const MAX_DEVNET_NODE_COUNT: usize = 4;

    pub async fn connect_client(&self) -> Result<Client> {
        let urls = match &self.devnet {
            None => self.urls.clone(),
            Some(directory) => {
                let nodes = Manifest::read(directory)?.nodes.into_iter().filter(|node| node.honest);
                nodes.map(|node| node.api_url).take(Self::MAX_DEVNET_NODE_COUNT).collect()
            }
        };
        let client = Client::connect(urls).await.context("cannot reach a node; check --node or --devnet")?;
        Ok(client.with_last_block_directory(&get_default_state_directory())?)
    }
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// How long to wait for the outcome.
    #[arg(long, value_parser = nilvara_types::parse_duration, default_value = "5m")]
    timeout: Duration,
    /// Also waits until the risk is at most this, from 1e-30 to 1.
    #[arg(long, value_name = "RISK", value_parser = parse_max_risk)]
    max_risk: Option<f64>,
}

impl WaitArguments {
    pub fn to_options(&self) -> WaitOptions {
        WaitOptions { timeout: self.timeout, max_risk: self.max_risk }
    }
}

pub fn parse_validity(text: &str) -> Result<Duration> {
    Some(nilvara_types::parse_duration(text)?)
        .filter(|duration| !duration.is_zero())
        .context("expected a positive duration")
}

/// Returns milliseconds since the Unix epoch, at least 0.
pub fn parse_time_ms(text: &str) -> Result<u64> {
    Ok(text.parse::<jiff::Timestamp>()?.as_millisecond().try_into().unwrap_or(0))
}

#[derive(clap::Args)]
#[group(skip)]
pub struct QueueArguments {
    /// Waits this long on the ledger for funds or an offset, instead of being rejected.
    #[arg(long, value_name = "DURATION", value_parser = parse_validity)]
    pub queue: Option<Duration>,
    /// The earliest time of the settlement, such as 2027-03-01T09:00:00Z. --queue counts from it.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, requires = "queue")]
    not_before: Option<u64>,
}

impl QueueArguments {
    /// Returns `None` without `--queue`.
    pub fn get_not_before_ms(&self) -> Option<u64> {
        self.queue.map(|_| self.not_before.unwrap_or(0))
    }
}
