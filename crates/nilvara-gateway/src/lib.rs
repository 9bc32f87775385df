//! An HTTP service that makes the payments of one account. The ledger is its only record of them, so any number of gateways
//! can serve that account. `docs/gateway.md` states the rules.

mod context;
mod error;
mod events;
mod extract;
mod jobs;
mod metrics;
mod options;
mod payment_view;
mod routes;
mod server;
mod tokens;
mod webhook_cursor;
mod webhooks;

use std::{net::SocketAddr, sync::Arc};

use anyhow::Result;
use nilvara_client::Wallet;
pub use options::GatewayOptions;
use tokio::task::JoinSet;

use crate::{context::Context, server::Server, tokens::TokenTable, webhooks::WebhookSender};

pub struct Gateway {
    context: Arc<Context>,
    server: Server,
    webhook_sender: Option<WebhookSender>,
}

impl Gateway {
    /// Reads the files of `options`, and binds the listener.
    pub async fn bind(wallet: Wallet, options: GatewayOptions) -> Result<Self> {
        let tokens = TokenTable::read(&options.token_file, wallet.client().genesis(), options.is_public())?;
        let context = Arc::new(Context::new(wallet, tokens, options.max_pending_payments as usize));
        let webhook_sender = WebhookSender::open(context.clone(), &options)?;
        Ok(Self { server: Server::bind(&options).await?, context, webhook_sender })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.server.get_local_address()
    }

    /// Serves until `shutdown` completes. Waiting requests then get their current status.
    pub async fn run(self, shutdown: impl Future<Output = ()>) {
        let mut tasks = JoinSet::from_iter([self.context.clone().monitor_nodes()]);
        tasks.spawn(self.context.clone().monitor_keys());
        if let Some(sender) = self.webhook_sender {
            tasks.spawn(sender.run());
        }
        self.server.run(self.context, shutdown).await;
    }
}
