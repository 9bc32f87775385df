//! A few transfers on a temporary devnet, shown as they settle.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use nilvara_api::{Status, TransactionStatus, WaitQuery};
use nilvara_config::read_genesis;
use nilvara_types::{Amount, AssetId, Genesis, Operation, Transaction, TransactionBody, Transfer};
use tokio::time::{sleep, timeout};

use crate::{AccountSet, Devnet, DevnetOptions};

const MINER_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const DEMO_TIMEOUT: Duration = Duration::from_secs(240);

/// Broker `i` owns account `i` and node `i`.
struct Payment {
    reference: &'static str,
    sender_index: usize,
    recipient_index: usize,
    node_index: usize,
    asset: AssetId,
    amount: Amount,
}

/// Each is the first transaction of its sender, so the last two are a double spend.
const PAYMENTS: [Payment; 4] = [
    Payment { reference: "invoice-1", sender_index: 0, recipient_index: 1, node_index: 0, asset: 1, amount: 2_500_000 },
    Payment { reference: "invoice-2", sender_index: 1, recipient_index: 2, node_index: 1, asset: 2, amount: 980_050 },
    Payment { reference: "double-a", sender_index: 3, recipient_index: 0, node_index: 3, asset: 3, amount: 700_000 },
    Payment { reference: "double-b", sender_index: 3, recipient_index: 2, node_index: 2, asset: 3, amount: 700_000 },
];

/// Runs the demo with nodes of `binary`, prints its progress, and returns the outcomes.
pub async fn run_demo(binary: &Path) -> Result<Vec<TransactionStatus>> {
    let directory = tempfile::Builder::new().prefix("nilvara-demo-").tempdir()?;
    println!("Starting {MINER_COUNT} mining nodes in {}", directory.path().display());
    let options = DevnetOptions { account_count: MINER_COUNT, ..DevnetOptions::new(directory.path(), MINER_COUNT) };
    let devnet = Devnet::start(binary, &options).await?;
    let outcomes = timeout(DEMO_TIMEOUT, settle_payments(&devnet)).await;
    devnet.stop();
    outcomes.with_context(|| format!("the transfers have no outcome after {DEMO_TIMEOUT:?}"))?
}

async fn settle_payments(devnet: &Devnet) -> Result<Vec<TransactionStatus>> {
    let (genesis, accounts) = (read_genesis(&devnet.manifest().genesis_file)?, AccountSet::read(devnet.directory())?);
    println!("Waiting for the network's first final block\n");
    let client = devnet.create_client(0)?;
    while client.get_status().await?.final_height == 0 {
        sleep(POLL_INTERVAL).await;
    }

    let mut transactions = Vec::new();
    for payment @ Payment { reference, sender_index, recipient_index, node_index, asset, amount } in &PAYMENTS {
        let currency = &genesis.currencies[usize::from(*asset)];
        let amount = format!("{} {}", currency.format_amount(*amount), currency.code);
        println!(
            "{reference:<10} broker {sender_index} pays broker {recipient_index} {amount} through node {node_index}"
        );
        transactions.push(sign_payment(payment, &genesis, &accounts)?);
    }
    println!("double-a and double-b share a sequence number, so only one can settle.\n");
    let payments = PAYMENTS.iter().zip(transactions);
    let outcomes =
        try_join_all(payments.map(|(payment, transaction)| follow_payment(devnet, payment, transaction))).await?;
    let is_final: Vec<_> = outcomes.iter().map(|outcome| outcome.status == Status::Final).collect();
    ensure!(is_final[0] && is_final[1] && is_final[2] != is_final[3], "unexpected outcomes: {outcomes:?}");

    let query = WaitQuery { wait: Some(nilvara_api::MAX_WAIT), ..WaitQuery::default() };
    for node_index in 0..MINER_COUNT {
        let client = devnet.create_client(node_index)?.with_network_id(genesis.compute_network_id());
        for outcome in &outcomes {
            let answer = client.get_transactions(&[outcome.id], query).await?.remove(0);
            let is_same = (answer.status, answer.position) == (outcome.status, outcome.position);
            ensure!(is_same, "node {node_index} answers {answer:?}, expected {outcome:?}");
        }
    }
    println!("\nAll {MINER_COUNT} nodes report the same outcomes at the same positions.");
    println!(
        "The risk bounds the probability of a reversal, given an attacker with at most {}% of the hash rate and a \
         network delay of at most {:?}.",
        genesis.parameters.attacker_share * 100.0,
        Duration::from_millis(genesis.parameters.delay_bound_ms)
    );
    Ok(outcomes)
}

fn sign_payment(payment: &Payment, genesis: &Genesis, accounts: &AccountSet) -> Result<Transaction> {
    let (key, recipient) =
        (accounts.derive_key(payment.sender_index as u64), accounts.accounts[payment.recipient_index].address);
    let transfer = Transfer {
        recipient,
        asset: payment.asset.into(),
        amount: payment.amount,
        reference: payment.reference.into(),
    };
    let body = TransactionBody {
        sender: key.public_key(),
        lane: 0,
        sequence: 0,
        expiry_height: u64::MAX,
        fee: genesis.operation_fee,
        operations: vec![Operation::Transfer(transfer)],
        nonce: None,
    };
    Ok(body.sign(&genesis.compute_network_id(), &key)?)
}

/// Submits the transaction, and prints each status that it has not had before.
async fn follow_payment(devnet: &Devnet, payment: &Payment, transaction: Transaction) -> Result<TransactionStatus> {
    let (client, start_time, mut shown_reasons) =
        (devnet.create_client(payment.node_index)?, Instant::now(), Vec::new());
    let mut answer = client.submit_transactions(&[transaction]).await?.remove(0);
    if let Some(error) = answer.error {
        return Err(error).with_context(|| format!("node {} refused {}", payment.node_index, payment.reference));
    }
    loop {
        if !shown_reasons.contains(&answer.reason) {
            shown_reasons.push(answer.reason);
            let reason = answer.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
            let outcome = answer.position.zip(answer.risk.as_ref());
            let outcome =
                outcome.map(|(position, risk)| format!(" at height {}, risk {:.1e}", position.height, risk.risk));
            let (seconds, outcome) = (start_time.elapsed().as_secs_f64(), outcome.unwrap_or_default());
            println!("{seconds:>5.1} s  {:<10} {}{reason}{outcome}", payment.reference, answer.status);
        }
        if answer.status.is_outcome() {
            return Ok(answer);
        }
        answer =
            client.get_transaction(&answer.id, WaitQuery { wait: Some(POLL_INTERVAL), ..WaitQuery::default() }).await?;
    }
}
