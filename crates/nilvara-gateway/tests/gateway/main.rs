//! The gateway, against nodes whose blocks and faults each test controls.

mod events;
mod instructions;
mod listener;
mod payments;
mod signer;
mod tokens;
mod trades;
mod webhooks;

use std::{fs, sync::Arc, time::Duration};

use clap::Parser;
use nilvara_client::{Client, Wallet, create_http_client};
use nilvara_gateway::{Gateway, GatewayOptions};
use nilvara_http::test_node::*;
use nilvara_types::{Action, Payment, PaymentId, Transfer};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep};

const TOKEN: &str = "unrestricted";

/// A node answers look-ups only once a block is final.
fn start_node() -> TestNode {
    let node = TestNode::start();
    node.finalize_mempool();
    node
}

fn create_wallet(node: &TestNode, account_index: u64) -> Wallet {
    Wallet::new(Client::new([node.url()], node.genesis().clone()).unwrap(), derive_account_key(account_index))
}

async fn bind_gateway(wallet: Wallet, tokens: &str, arguments: &[&str]) -> anyhow::Result<Gateway> {
    let token_file = tempfile::NamedTempFile::new()?;
    fs::write(&token_file, tokens)?;
    let mut all_arguments = vec!["gateway", "--token-file", token_file.path().to_str().unwrap()];
    if !arguments.contains(&"--listen") {
        all_arguments.extend(["--listen", "127.0.0.1:0"]);
    }
    Gateway::bind(wallet, GatewayOptions::try_parse_from(all_arguments.iter().chain(arguments))?).await
}

async fn get_startup_error(node: &TestNode, tokens: &str, arguments: &[&str]) -> String {
    format!(
        "{:#}",
        bind_gateway(create_wallet(node, 0), tokens, arguments).await.err().expect("the gateway must not start")
    )
}

/// Stops once its last clone is dropped.
#[derive(Clone)]
struct TestGateway {
    http: reqwest::Client,
    url: Arc<str>,
    token: &'static str,
    _task: Arc<JoinSet<()>>,
}

impl TestGateway {
    async fn start(node: &TestNode) -> Self {
        Self::start_with(node, TOKEN, &[]).await
    }

    /// Serves account 0.
    async fn start_with(node: &TestNode, tokens: &str, arguments: &[&str]) -> Self {
        Self::from_gateway(bind_gateway(create_wallet(node, 0), tokens, arguments).await.unwrap())
    }

    fn from_gateway(gateway: Gateway) -> Self {
        let (http, url) = create_http_client(&format!("http://{}", gateway.get_local_address())).unwrap();
        Self { http, url, token: TOKEN, _task: JoinSet::from_iter([gateway.run(std::future::pending())]).into() }
    }

    fn with_token(&self, token: &'static str) -> Self {
        Self { token, ..self.clone() }
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(self.token)
    }

    async fn get_json(&self, path: &str) -> (u16, Value) {
        send_request(self.build_request(Method::GET, path)).await
    }

    async fn post_payment(&self, key: &str, body: &Value, wait: &str) -> (u16, Value) {
        let request = self.build_request(Method::POST, &format!("/v1/payments?wait={wait}"));
        send_request(request.header("Idempotency-Key", key).json(body)).await
    }

    async fn settle_payment(&self, node: &TestNode, key: &str, body: &Value) -> (u16, Value) {
        node.finalize_until(self.post_payment(key, body, "120s")).await
    }

    async fn cancel_payment(&self, node: &TestNode, key: &str) -> (u16, Value) {
        let request = self.build_request(Method::POST, &format!("/v1/payments/{key}/cancel?wait=120s"));
        node.finalize_until(send_request(request)).await
    }

    async fn wait_until_pending(&self, key: &str, body: &Value) {
        wait_until(async || describe_response(self.post_payment(key, body, "0s").await) == "202 pending").await;
    }

    async fn get_usd_change(&self) -> i64 {
        parse_amount(&self.get_json("/v1/balances").await.1["balances"]["USD"]) - OPENING_BALANCE as i64
    }
}

async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap_or_default())
}

/// Returns the HTTP status with the payment's status or the error's code, such as `409 key_reuse`.
fn describe_response((http_status, body): (u16, Value)) -> String {
    format!("{http_status} {}", body["status"].as_str().or(body["error"]["code"].as_str()).unwrap_or_default())
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll_condition).await.expect("the condition must become true");
}

fn parse_amount(value: &Value) -> i64 {
    value.as_str().unwrap().parse().unwrap()
}

/// Pays account 1.
fn create_body(amount: u64) -> Value {
    json!({"recipient": derive_address(1), "asset": "USD", "amount": amount.to_string(), "reference": "invoice 7"})
}

/// Finalizes a block with one batch of `transfers` from the account `sender_index`.
fn finalize_transfers(node: &TestNode, sender_index: u64, transfers: impl IntoIterator<Item = Transfer>) {
    let height = node.finalize_mempool().block.height();
    let payments = (0..).zip(transfers).map(|(index, transfer)| {
        let id = PaymentId::from_idempotency_key(&format!("{height}-{index}")).unwrap();
        Payment::new(id, None, Action::Transfer(transfer))
    });
    node.finalize_transactions(&[node.sign_batch(sender_index, height, payments.collect())]);
}
