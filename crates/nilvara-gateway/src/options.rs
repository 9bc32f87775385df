//! The command-line options of a gateway.

use std::{net::SocketAddr, path::PathBuf};

use nilvara_api::{Cursor, parse_max_risk};

#[derive(Clone, Debug, clap::Parser)]
pub struct GatewayOptions {
    /// An address other than loopback needs --tls-certificate or --allow-plaintext.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7430")]
    pub(crate) listen: SocketAddr,
    /// One bearer token per line, each followed by its restrictions, if any.
    #[arg(long, value_name = "FILE")]
    pub(crate) token_file: PathBuf,
    /// Serves HTTPS with this certificate chain (PEM).
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub(crate) tls_certificate: Option<PathBuf>,
    /// The certificate's private key (PEM).
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub(crate) tls_key: Option<PathBuf>,
    /// Permits HTTP beyond loopback, for the listener and for webhooks. Use it only if the network or a proxy encrypts.
    #[arg(long)]
    pub(crate) allow_plaintext: bool,
    /// Further payments get HTTP 429 until some have an outcome.
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub(crate) max_pending_payments: u32,
    /// Further connections get HTTP 429.
    #[arg(long, value_name = "N", default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub(crate) max_connections: u32,
    /// Posts the account's events to this URL, in order and at least once.
    #[arg(long, value_name = "URL", requires_all = ["webhook_secret_file", "webhook_cursor_file"])]
    pub(crate) webhook_url: Option<String>,
    /// One secret per line: whsec_ and the Base64 of 24 to 64 random bytes. Each signs every message.
    #[arg(long, value_name = "FILE", requires = "webhook_url")]
    pub(crate) webhook_secret_file: Option<PathBuf>,
    /// Stores where delivery resumes.
    #[arg(long, value_name = "FILE", requires = "webhook_url")]
    pub(crate) webhook_cursor_file: Option<PathBuf>,
    /// Where delivery starts if the cursor file does not exist, such as the cursor of /v1/balances.
    #[arg(long, value_name = "CURSOR", default_value = "1-0", requires = "webhook_url")]
    pub(crate) webhook_start: Cursor,
    /// The most events in one message, each of about 500 bytes. Raise it if the receiver's round trips limit the rate.
    #[arg(long, value_name = "N", default_value_t = 100, requires = "webhook_url", value_parser = clap::value_parser!(u16).range(1..=10_000))]
    pub(crate) webhook_max_events: u16,
    /// Delivers an event only once its risk is at most this, from 1e-30 to 1.
    #[arg(long, value_name = "RISK", default_value = "1", requires = "webhook_url", value_parser = parse_max_risk)]
    pub(crate) webhook_max_risk: f64,
}

impl GatewayOptions {
    pub(crate) fn is_public(&self) -> bool {
        !self.listen.ip().is_loopback()
    }
}
