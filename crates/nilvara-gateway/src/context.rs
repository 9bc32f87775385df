//! What all requests share.

use std::{sync::Arc, time::Duration};

use nilvara_api::{PaymentList, PaymentState};
use nilvara_client::{AccountKey, Client, RequestError, Wallet};
use nilvara_types::{Hash, PaymentId};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    error::{ErrorCode, Result},
    jobs::JobTable,
    metrics::Metrics,
    tokens::TokenTable,
};

const MAX_BUFFERED_BODY_BYTES: usize = 64 << 20;
const MAX_READ_COUNT: usize = 4_096;
/// Further reads wait, so that they leave the nodes' connections to payments.
const MAX_ACTIVE_READ_COUNT: usize = 64;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TRADE_COUNT: usize = 1_024;
const LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
const MONITOR_INTERVAL: Duration = Duration::from_secs(1);

/// Refuses work at once instead of queueing it.
pub struct Limit {
    semaphore: Arc<Semaphore>,
    capacity: usize,
    unit: &'static str,
}

impl Limit {
    pub fn new(capacity: usize, unit: &'static str) -> Self {
        Self { semaphore: Semaphore::new(capacity).into(), capacity, unit }
    }

    pub fn acquire_permit(&self, amount: usize) -> Result<OwnedSemaphorePermit> {
        self.semaphore.clone().try_acquire_many_owned(amount as u32).map_err(|_| {
            ErrorCode::Overloaded
                .with_message(format!("the gateway is at its limit of {} {}", self.capacity, self.unit))
        })
    }
}

pub struct Context {
    pub wallet: Wallet,
    pub tokens: TokenTable,
    pub jobs: JobTable,
    pub metrics: Metrics,
    pub body_bytes: Limit,
    pub reads: Limit,
    pub trades: Limit,
    pub shutdown: CancellationToken,
    active_reads: Semaphore,
}

impl Context {
    pub fn new(wallet: Wallet, tokens: TokenTable, max_payment_count: usize) -> Self {
        Self {
            wallet,
            tokens,
            jobs: JobTable::new(max_payment_count),
            metrics: Metrics::new(),
            body_bytes: Limit::new(MAX_BUFFERED_BODY_BYTES, "bytes of request bodies"),
            reads: Limit::new(MAX_READ_COUNT, "concurrent reads"),
            trades: Limit::new(MAX_TRADE_COUNT, "concurrent offers and acceptances"),
            shutdown: CancellationToken::new(),
            active_reads: Semaphore::new(MAX_ACTIVE_READ_COUNT),
        }
    }

    pub fn client(&self) -> &Client {
        self.wallet.client()
    }

    /// The caller holds a permit of `reads` or `trades`.
    pub async fn query_nodes<T>(&self, query: impl Future<Output = std::result::Result<T, RequestError>>) -> Result<T> {
        let run_query = Box::pin(async {
            let _permit = self.active_reads.acquire().await;
            query.await
        });
        let create_error =
            |_| ErrorCode::Unavailable.with_message(format!("no node has answered within {READ_TIMEOUT:?}"));
        Ok(timeout(READ_TIMEOUT, run_query).await.map_err(create_error)??)
    }

    /// Returns the statuses of `ids` at `min_height` or later, or their earlier settlements and cancellations.
    pub async fn look_up_payments(
        &self,
        ids: &[PaymentId],
        from_height: Option<u64>,
        min_height: u64,
    ) -> Result<PaymentList> {
        self.query_nodes(async {
            loop {
                let list = self.client().look_up_payments(&self.wallet.address(), ids, from_height).await?;
                if list.checked_height >= min_height
                    || list
                        .results
                        .iter()
                        .all(|result| matches!(result.status, PaymentState::Final | PaymentState::Cancelled))
                {
                    return Ok(list);
                }
                sleep(LOOKUP_INTERVAL).await;
            }
        })
        .await
    }

    /// Returns whether the last signature of a key has failed. Until one succeeds, no payment can be made.
    pub fn has_failed_key(&self) -> bool {
        self.wallet.list_keys().any(AccountKey::has_failed)
    }

    /// Retries a key that has failed, because a load balancer sends no request to a gateway that is not ready.
    pub async fn monitor_keys(self: Arc<Self>) {
        loop {
            for key in self.wallet.list_keys().filter(|key| key.has_failed()) {
                // No known input has this hash, so the signature authorizes nothing.
                let _ = key.create_approval(Hash::ZERO).await;
            }
            sleep(MONITOR_INTERVAL).await;
        }
    }

    /// Also moves the client away from a silent node, before a payment has to wait for it.
    pub async fn monitor_nodes(self: Arc<Self>) {
        loop {
            let result = timeout(3 * MONITOR_INTERVAL, self.client().list_node_statuses()).await;
            let statuses = result.ok().and_then(std::result::Result::ok).unwrap_or_default();
            let ready_count = statuses.iter().filter(|status| status.withheld_reason.is_none()).count() as i64;
            if self.metrics.ready_nodes.set(ready_count) != ready_count {
                tracing::info!(ready_count, "the number of nodes whose finality advances has changed");
            }
            if let Some(height) = statuses.iter().map(|status| status.final_height).max() {
                self.metrics.final_height.set(height as i64);
            }
            sleep(MONITOR_INTERVAL).await;
        }
    }
}
