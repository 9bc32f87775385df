//! Sends an open-loop load from one account, through a gateway or the SDK, and prints the latency from each scheduled time.
//! `scripts/measure_gateway.py` runs it.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use nilvara_client::{Client, WaitOptions, Wallet, api::PaymentState, get_clock_ms};
use nilvara_types::SecretKey;
use serde::Deserialize;
use serde_json::json;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

const RECIPIENT_COUNT: u8 = 250;
const LIST_LENGTH: u32 = 100;
const HTTP2_CONNECTION_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Mode {
    Sdk,
    Http1,
    Http2,
    List,
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    /// The gateway, or the nodes for `sdk`.
    #[arg(long = "url", value_delimiter = ',', required = true)]
    urls: Vec<String>,
    #[arg(long, required_if_eq("mode", "sdk"))]
    key_file: Option<PathBuf>,
    #[arg(long, default_value = "")]
    token: String,
    #[arg(long)]
    rate: u32,
    #[arg(long)]
    seconds: u32,
    /// The start in milliseconds since the Unix epoch, so that two loads see the same blocks.
    #[arg(long)]
    start_ms: u64,
}

#[derive(Deserialize)]
struct Answer {
    status: Option<PaymentState>,
    #[serde(default)]
    results: Vec<Answer>,
}

struct Load {
    arguments: Arguments,
    wallet: Option<Wallet>,
    http_clients: Vec<reqwest::Client>,
    recipients: Vec<(nilvara_types::PublicKey, String)>,
}

impl Load {
    /// Returns whether all of `indexes` are final.
    async fn send_payments(&self, indexes: std::ops::Range<u32>) -> Result<bool> {
        let (Arguments { mode, urls, token, start_ms, .. }, index) = (&self.arguments, indexes.start);
        let create_key = |index| format!("{start_ms}-{index}");
        let get_recipient = |index| &self.recipients[index as usize % self.recipients.len()];
        if let Some(wallet) = &self.wallet {
            let transfer =
                wallet.client().create_transfer(get_recipient(index).0, "USD", "1.00", &create_key(index))?;
            let outcome = wallet.send_transfer_once(transfer, &create_key(index), WaitOptions::default()).await?;
            return Ok(outcome.status == PaymentState::Final);
        }
        let create_body = |index| json!({"recipient": get_recipient(index).1, "asset": "USD", "amount": "100", "reference": create_key(index)});
        let http = &self.http_clients[index as usize % self.http_clients.len()];
        let request = if *mode == Mode::List {
            let payments =
                indexes.map(|index| json!({"idempotency_key": create_key(index), "payment": create_body(index)}));
            http.post(format!("{}/v1/payment-lists", urls[0])).json(&json!({"payments": Vec::from_iter(payments)}))
        } else {
            let request = http.post(format!("{}/v1/payments", urls[0]));
            request.header("Idempotency-Key", create_key(index)).json(&create_body(index))
        };
        let answer: Answer = request.bearer_auth(token).send().await?.error_for_status()?.json().await?;
        let answers = if *mode == Mode::List { answer.results } else { vec![answer] };
        Ok(answers.iter().all(|answer| answer.status == Some(PaymentState::Final)))
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let Arguments { mode, rate, seconds, start_ms, .. } = arguments;
    let wallet = match &arguments.key_file {
        Some(path) => Some(Wallet::new(Client::connect(&arguments.urls).await?, nilvara_config::read_key_file(path)?)),
        None => None,
    };
    #[expect(deprecated, reason = "the load uses no TLS, but the HTTP library needs a provider")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let create_http_client = |_| {
        let builder = reqwest::Client::builder().no_proxy();
        if mode == Mode::Http2 { builder.http2_prior_knowledge() } else { builder }.build()
    };
    let client_count = if mode == Mode::Http2 { HTTP2_CONNECTION_COUNT } else { 1 };
    let http_clients = (0..client_count).map(create_http_client).collect::<Result<_, _>>()?;
    let addresses = (0..RECIPIENT_COUNT).map(|index| SecretKey::from_seed([index; 32]).address());
    let recipients = addresses.map(|address| (address, address.to_string())).collect();
    let (load, mut tasks) = (Arc::new(Load { arguments, wallet, http_clients, recipients }), JoinSet::new());
    let start_time = Instant::now() + Duration::from_millis(start_ms.saturating_sub(get_clock_ms()));
    let step = if mode == Mode::List { LIST_LENGTH } else { 1 };
    for index in (0..rate * seconds).step_by(step as usize) {
        let (load, scheduled_time) = (load.clone(), start_time + Duration::from_secs(index.into()) / rate);
        if scheduled_time > Instant::now() {
            sleep_until(scheduled_time).await;
        }
        tasks.spawn(async move {
            let result =
                Box::pin(load.send_payments(index..index + step)).await.inspect_err(|error| eprintln!("{error:#}"));
            if result.unwrap_or(false) { scheduled_time.elapsed().as_secs_f64() } else { f64::INFINITY }
        });
    }
    let mut latencies = tasks.join_all().await;
    latencies.sort_by(f64::total_cmp);
    let get_percentile_ms = |percent: usize| (latencies[(latencies.len() - 1) * percent / 100] * 1e3).round();
    let failure_count = latencies.iter().filter(|latency| latency.is_infinite()).count();
    println!(
        "{}",
        json!({"p50_ms": get_percentile_ms(50), "p99_ms": get_percentile_ms(99), "failure_count": failure_count})
    );
    Ok(())
}
