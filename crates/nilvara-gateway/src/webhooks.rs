//! Delivers the account's events in order and at least once, signed by the Standard Webhooks scheme.

use std::{fs, mem, net::IpAddr, path::Path, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::Timestamp;
use nilvara_api::{Cursor, Event, Risk};
use nilvara_client::{StreamMessage, WaitOptions, create_http_client};
use reqwest::{Url, header::CONTENT_TYPE};
use ring::hmac;
use serde::Serialize;
use tokio::{sync::watch, task::spawn_blocking, time::sleep};
use utoipa::ToSchema;

use crate::{
    GatewayOptions,
    context::Context,
    events::{AccountEvent, list_account_events},
    webhook_cursor::CursorFile,
};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(15);
/// A crash repeats the messages of about this duration.
const STORE_INTERVAL: Duration = Duration::from_secs(1);

/// The body of a webhook.
#[derive(Serialize, ToSchema)]
pub struct WebhookMessage<'a> {
    /// Always `account.events`.
    #[serde(rename = "type")]
    message_type: &'static str,
    /// The block's timestamp, in RFC 3339.
    timestamp: String,
    data: WebhookData<'a>,
}

#[derive(Serialize, ToSchema)]
struct WebhookData<'a> {
    account: String,
    /// Consecutive events of one block.
    events: &'a [AccountEvent],
}

pub struct WebhookSender {
    context: Arc<Context>,
    http: reqwest::Client,
    url: Url,
    keys: Vec<hmac::Key>,
    file: CursorFile,
    start_cursor: Cursor,
    max_event_count: usize,
    max_risk: f64,
}

impl WebhookSender {
    /// Returns `None` without `--webhook-url`.
    pub fn open(context: Arc<Context>, options: &GatewayOptions) -> Result<Option<Self>> {
        let (Some(url), Some(secret_path), Some(cursor_path)) =
            (&options.webhook_url, &options.webhook_secret_file, &options.webhook_cursor_file)
        else {
            return Ok(None);
        };
        let (http, url) = create_receiver_client(url, options.allow_plaintext).context("cannot use --webhook-url")?;
        let keys = read_secrets(secret_path)
            .with_context(|| format!("cannot use --webhook-secret-file {}", secret_path.display()))?;
        let file = CursorFile { path: cursor_path.clone(), account: context.wallet.address() };
        let load_cursor = || {
            let cursor = file.read_cursor()?.unwrap_or(options.webhook_start);
            let tagged_cursor = cursor.with_network(context.client().network_id());
            ensure!(
                cursor.network_tag.is_none() || cursor == tagged_cursor,
                "the cursor {cursor} is of another network"
            );
            file.write_cursor(tagged_cursor)?;
            Ok(tagged_cursor)
        };
        let start_cursor =
            load_cursor().with_context(|| format!("cannot use --webhook-cursor-file {}", cursor_path.display()))?;
        let (max_event_count, max_risk) = (options.webhook_max_events.into(), options.webhook_max_risk);
        Ok(Some(Self { context, http, url, keys, file, start_cursor, max_event_count, max_risk }))
    }

    pub async fn run(self) {
        let (sender, receiver) = watch::channel(self.start_cursor);
        tokio::join!(self.deliver_events(sender), self.store_cursors(receiver));
    }

    /// Collects transactions until their block ends or they fill a message, and resumes only at such a boundary. So messages
    /// and their ids are equal after a restart, and on every gateway.
    async fn deliver_events(&self, acknowledged_cursor: watch::Sender<Cursor>) {
        let (client, account) = (self.context.client(), self.file.account);
        let (mut follower, mut events) =
            (client.follow_events(&[account], self.start_cursor), Vec::<AccountEvent>::new());
        let mut block_risk = None;
        loop {
            let message = match follower.receive_message().await {
                Ok(message) => message,
                Err(error) => {
                    self.record_failure("cannot read the events for webhooks", error.into());
                    sleep(MAX_BACKOFF).await;
                    continue;
                }
            };
            let cursor = message.get_cursor();
            if events.first().is_some_and(|event| event.height < cursor.height) {
                self.deliver_messages(mem::take(&mut events)).await;
                acknowledged_cursor.send_replace(Cursor { index: 0, ..cursor });
            }
            if let StreamMessage::Outcome(mut transaction) = message {
                self.wait_for_risk(&mut transaction, &mut block_risk).await;
                events.extend(loop {
                    match list_account_events(&self.context, std::slice::from_ref(&transaction)).await {
                        Ok(events) => break events,
                        Err(response) => {
                            self.record_failure("cannot look up a payment", anyhow::anyhow!(response.error.message))
                        }
                    }
                    sleep(MAX_BACKOFF).await;
                });
            }
            if events.len() >= self.max_event_count {
                self.deliver_messages(mem::take(&mut events)).await;
            }
            if events.is_empty() {
                acknowledged_cursor.send_replace(cursor);
            }
            self.context.metrics.webhook_height.set(acknowledged_cursor.borrow().height.saturating_sub(1) as i64);
        }
    }

    /// Returns once the risk of `transaction` meets `max_risk`. `block_risk` caches the last awaited height and its risk.
    async fn wait_for_risk(&self, transaction: &mut Event, block_risk: &mut Option<(u64, Risk)>) {
        let (height, options) =
            (transaction.position.height, WaitOptions { max_risk: Some(self.max_risk), ..Default::default() });
        while !transaction.risk.is_within(self.max_risk) {
            if let Some((_, risk)) = block_risk.as_ref().filter(|entry| entry.0 == height) {
                transaction.risk = risk.clone();
                return;
            }
            match self.context.client().wait_for_outcomes(&[transaction.id], options).await {
                Ok(mut statuses) => *block_risk = statuses.remove(0).risk.map(|risk| (height, risk)),
                Err(error) => {
                    self.record_failure("an event does not meet --webhook-max-risk", error.into());
                    sleep(MAX_BACKOFF).await;
                }
            }
        }
    }

    /// Returns once the receiver has acknowledged all of `events`.
    async fn deliver_messages(&self, events: Vec<AccountEvent>) {
        for events in events.chunks(self.max_event_count) {
            let mut backoff = MIN_BACKOFF;
            while let Err(error) = self.post_message(events).await {
                self.record_failure("cannot deliver a webhook", error);
                sleep(backoff).await;
                backoff = MAX_BACKOFF.min(backoff * 2);
            }
            self.context.metrics.webhook_deliveries.inc();
        }
    }

    async fn post_message(&self, events: &[AccountEvent]) -> Result<()> {
        let (account, network_id) = (self.file.account.to_string(), self.context.client().network_id().to_string());
        // One receiver may serve several accounts and networks.
        let id = format!(
            "msg_{network_id:.8}_{}_{}_{}",
            &account[account.len() - 16..],
            events[0].id,
            events[events.len() - 1].id
        );
        let timestamp =
            Timestamp::from_millisecond(events[0].timestamp_ms as i64).unwrap_or(Timestamp::MAX).to_string();
        let message =
            WebhookMessage { message_type: "account.events", timestamp, data: WebhookData { account, events } };
        let (body, send_time) = (serde_json::to_string(&message)?, Timestamp::now().as_second());
        let signed_content = format!("{id}.{send_time}.{body}");
        let sign_content = |key| format!("v1,{}", BASE64_STANDARD.encode(hmac::sign(key, signed_content.as_bytes())));
        let request = (self.http.post(self.url.clone()).timeout(DELIVERY_TIMEOUT))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", send_time)
            .header("webhook-signature", Vec::from_iter(self.keys.iter().map(sign_content)).join(" "));
        // The URL may contain a secret.
        let mut response = request.body(body).send().await.map_err(reqwest::Error::without_url)?;
        ensure!(response.status().is_success(), "the receiver has answered with HTTP status {}", response.status());
        // Only a complete response lets the next message reuse the connection.
        while let Ok(Some(_)) = response.chunk().await {}
        Ok(())
    }

    async fn store_cursors(&self, mut cursors: watch::Receiver<Cursor>) {
        while cursors.changed().await.is_ok() {
            let (file, cursor) = (self.file.clone(), *cursors.borrow_and_update());
            if let Ok(Err(error)) = spawn_blocking(move || file.write_cursor(cursor)).await {
                self.record_failure("cannot write --webhook-cursor-file", error.into());
            }
            sleep(STORE_INTERVAL).await;
        }
    }

    fn record_failure(&self, description: &str, error: anyhow::Error) {
        self.context.metrics.webhook_failures.inc();
        tracing::warn!("{description}: {error:#}");
    }
}

/// Returns a client that sends the credentials in `url_text` and follows no redirect, and the URL without the credentials.
fn create_receiver_client(url_text: &str, allows_plaintext: bool) -> Result<(reqwest::Client, Url)> {
    let url = Url::parse(url_text)?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && (is_loopback || allows_plaintext)),
        "expected https, or http with a loopback address or --allow-plaintext"
    );
    let (http, origin) = create_http_client(url.join("/")?.as_str())?;
    let mut target = Url::parse(&origin)?;
    target.set_path(url.path());
    target.set_query(url.query());
    Ok((http, target))
}

fn read_secrets(path: &Path) -> Result<Vec<hmac::Key>> {
    let parse_secret = |text: &str| {
        let bytes = BASE64_STANDARD.decode(text.strip_prefix("whsec_")?).ok()?;
        (24..=64).contains(&bytes.len()).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
    };
    let keys: Option<Vec<_>> = fs::read_to_string(path)?.split_whitespace().map(parse_secret).collect();
    keys.filter(|keys| !keys.is_empty()).context("expected lines with whsec_ and the Base64 of 24 to 64 random bytes")
}
