//! Fills the state of a new test network on this machine until it refuses more. See `docs/ledger.md`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Parser;
use futures::StreamExt;
use nilvara_client::{Client, WaitOptions};
use nilvara_config::read_key_file;
use nilvara_types::{
    Action, Amount, Asset, Batch, IssuedCurrency, MAX_OPERATIONS, Operation, Payment, PaymentId, RETIRED_LANES,
    SecretKey, Transaction, TransactionBody, Transfer,
};

const CONCURRENT_REQUEST_COUNT: usize = 48;
const OPERATIONS_PER_REQUEST: usize = 1_024;
/// These settle long before their checked height leaves the window.
const BATCHES_PER_CHECKED_HEIGHT: usize = 20_000;
const ACCOUNT_FUNDS: Amount = 3_000;
/// Pays for every lane of an account at the highest price.
const LANE_FUNDS: Amount = 1 << 42;

#[derive(Parser)]
struct Arguments {
    /// The node's API port on 127.0.0.1.
    #[arg(long)]
    port: u16,
    /// An account with at least a billion NIL.
    #[arg(long = "key")]
    key_file: PathBuf,
    /// Also opens lanes in the new accounts, which gives the state its largest size.
    #[arg(long)]
    open_lanes: bool,
}

struct Filler {
    client: Client,
    key: SecretKey,
}

fn derive_key(index: u64) -> SecretKey {
    SecretKey::derive_insecure("fill-state", index)
}

impl Filler {
    fn sign_operations(&self, key: &SecretKey, lane: u16, sequence: u64, operations: Vec<Operation>) -> Transaction {
        let (sender, fee) = (key.address(), self.client.genesis().operation_fee * operations.len() as u64);
        let body = TransactionBody { sender, lane, sequence, expiry_height: u64::MAX, fee, operations, nonce: None };
        body.sign(self.client.network_id(), key).expect("the body is well formed")
    }

    /// Sends `transactions` until one fails, and prints the cause.
    async fn settle_until_failure(
        &self,
        mut transactions: impl Iterator<Item = Transaction>,
        request_length: usize,
    ) -> Result<()> {
        let (options, cause) =
            (WaitOptions { timeout: Duration::from_secs(420), max_risk: None }, std::cell::OnceCell::new());
        let requests = std::iter::repeat_with(|| Vec::from_iter(transactions.by_ref().take(request_length)))
            .take_while(|request| !request.is_empty() && cause.get().is_none());
        let settle_request = async |request: Vec<Transaction>| {
            let failure = match self.client.settle_transactions(&request, options, |_| {}).await {
                Ok(statuses) => statuses.iter().find_map(|status| status.reason).map(|reason| reason.to_string()),
                Err(error) => Some(error.to_string()),
            };
            if let Some(failure) = failure {
                cause.get_or_init(|| failure);
            }
        };
        futures::stream::iter(requests).for_each_concurrent(CONCURRENT_REQUEST_COUNT, settle_request).await;
        println!("{}: {:?}", cause.get().map_or("settled", String::as_str), self.client.get_prices().await?);
        Ok(())
    }

    /// Each payment is the index of a derived key, an asset and an amount.
    async fn send_payments(&self, payments: impl Iterator<Item = (u64, Asset, Amount)>) -> Result<()> {
        let mut transfers = payments.map(|(index, asset, amount)| {
            Operation::Transfer(Transfer {
                recipient: derive_key(index).address(),
                asset,
                amount,
                reference: String::new(),
            })
        });
        let lanes = self.client.get_account(&self.key.address()).await?.lanes;
        let transactions = (lanes.first().map_or(0, |lane| lane.next_sequence)..).map_while(|sequence| {
            let operations = Vec::from_iter(transfers.by_ref().take(MAX_OPERATIONS));
            (!operations.is_empty()).then(|| self.sign_operations(&self.key, 0, sequence, operations))
        });
        self.settle_until_failure(transactions, OPERATIONS_PER_REQUEST / MAX_OPERATIONS).await
    }

    /// Uses the cells that every account can create even in a full ledger.
    async fn pay_from_each_account(&self, account_count: u64) -> Result<()> {
        let transfer =
            Transfer { recipient: self.key.address(), asset: Asset::NATIVE, amount: 1, reference: "full".into() };
        let operations = vec![Operation::Transfer(transfer.clone())];
        let transactions =
            (0..account_count).map(|index| self.sign_operations(&derive_key(index), 0, 0, operations.clone()));
        self.settle_until_failure(transactions, OPERATIONS_PER_REQUEST).await?;
        let payments = vec![Payment::new(PaymentId([0; 16]), None, Action::Transfer(transfer))];
        for first_index in (0..account_count).step_by(BATCHES_PER_CHECKED_HEIGHT) {
            let checked_height = self.client.get_account(&self.key.address()).await?.freshness.final_height;
            let sign_batch = |key: SecretKey| {
                let (sender, fee, payments) = (key.address(), self.client.genesis().operation_fee, payments.clone());
                let batch = Batch {
                    sender,
                    fee_payer: None,
                    checked_height,
                    fee,
                    nonce: 0,
                    is_atomic: false,
                    is_long_lived: false,
                    payments,
                };
                batch.sign(self.client.network_id(), &key).expect("the batch is well formed")
            };
            let keys = (first_index..account_count).take(BATCHES_PER_CHECKED_HEIGHT).map(derive_key);
            self.settle_until_failure(keys.map(sign_batch), OPERATIONS_PER_REQUEST).await?;
        }
        Ok(())
    }

    async fn open_lanes(&self, account_count: u64, lanes: std::ops::RangeInclusive<u16>) -> Result<()> {
        let transactions = (0..account_count).map(derive_key).flat_map(|key| {
            lanes
                .clone()
                .filter(|lane| !RETIRED_LANES.contains(lane))
                .map(move |lane| self.sign_operations(&key, lane, 0, vec![Operation::Noop]))
        });
        self.settle_until_failure(transactions, OPERATIONS_PER_REQUEST).await
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::connect([format!("http://127.0.0.1:{}", arguments.port)]).await?;
    let (prices, key) = (client.get_prices().await?, read_key_file(&arguments.key_file)?);
    let filler = Filler { client, key };
    filler.send_payments((0..).map(|index| (index, Asset::NATIVE, ACCOUNT_FUNDS))).await?;
    let account_count = filler.client.get_prices().await?.accounts.count - prices.accounts.count;
    if arguments.open_lanes {
        filler.open_lanes(account_count, 1..=7).await?;
    }
    let currencies = (0..).map_while(|index| IssuedCurrency::new(&format!("C{index}"), filler.key.address()).ok());
    let issues = currencies.flat_map(|currency| (0..account_count).map(move |index| (index, currency.into(), 1)));
    filler.send_payments(issues).await?;
    if arguments.open_lanes {
        let sender_count = prices.sender_cells.capacity.div_ceil(60_000);
        filler.send_payments((0..sender_count).map(|index| (index, Asset::NATIVE, LANE_FUNDS))).await?;
        filler.open_lanes(sender_count, 8..=u16::MAX).await?;
        filler.pay_from_each_account(account_count).await?;
    }
    Ok(())
}
