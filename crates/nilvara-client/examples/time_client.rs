//! Times the SDK against a running node. Arguments: NODE_URL KEY_FILE OTHER_KEY_FILE [RATE SECONDS]
//!
//! With a rate, sends keyed payments open-loop. Otherwise times single calls.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use nilvara_client::{
    Client, OfferRequest, Receipt, TrustAnchor, VersionedFile, WaitOptions, Wallet,
    api::Status,
    types::{SecretKey, Transfer},
};
use tokio::task::JoinSet;

const RECIPIENT_COUNT: usize = 100;
const PLAIN_RATE: u32 = 10;

async fn time_future<T>(name: &str, future: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let value = future.await;
    println!("rust {name}: {:.4} s", start_time.elapsed().as_secs_f64());
    value
}

/// Offers `rate` keyed payments per second for `duration`, and beside them 10 plain transactions per second from the second wallet.
/// Each latency runs from the scheduled time, and is infinite unless the payment becomes final.
async fn time_keyed_payments(
    client: &Client,
    wallets: [Wallet; 2],
    rate: u32,
    duration: Duration,
) -> Result<(), Box<dyn Error>> {
    let ([wallet, plain_wallet], run_id) = (wallets.map(Arc::new), rand::random::<u64>());
    let recipients = Vec::from_iter((0..RECIPIENT_COUNT).map(|_| SecretKey::generate().public_key()));
    let template = client.create_transfer(recipients[0], "USD", "0.01", "")?;
    let create_transfer = |index: u32| {
        let recipient = recipients[index as usize % RECIPIENT_COUNT];
        Transfer { recipient, reference: format!("invoice {index}"), ..template.clone() }
    };
    let send_keyed = |index| {
        let (wallet, transfer, key) = (wallet.clone(), create_transfer(index), format!("{run_id}-{index}"));
        async move {
            let result = wallet.send_transfer_once(transfer, &key, WaitOptions::default()).await;
            result.is_ok_and(|outcome| outcome.status == Status::Final)
        }
    };
    let send_plain = |index| {
        let (wallet, transfer) = (plain_wallet.clone(), create_transfer(index));
        async move {
            let Ok(transactions) = wallet.sign_transfers(&[transfer], 1).await else { return false };
            let result = wallet.settle_transactions(&transactions, WaitOptions::default(), |_| {}).await;
            result.is_ok_and(|statuses| statuses[0].status == Status::Final)
        }
    };
    tokio::join!(
        run_open_loop("keyed", rate, duration, send_keyed),
        run_open_loop("plain", PLAIN_RATE, duration, send_plain)
    );
    Ok(())
}

async fn run_open_loop<F>(name: &str, rate: u32, duration: Duration, send_payment: impl Fn(u32) -> F)
where
    F: Future<Output = bool> + Send + 'static,
{
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for index in 0..(duration.as_secs_f64() * f64::from(rate)) as u32 {
        let scheduled_time = start_time + Duration::from_secs(index.into()) / rate;
        if scheduled_time > Instant::now() {
            tokio::time::sleep_until(scheduled_time.into()).await;
        }
        let payment = send_payment(index);
        tasks.spawn(async move { if payment.await { scheduled_time.elapsed().as_secs_f64() } else { f64::INFINITY } });
    }
    let mut latencies = tasks.join_all().await;
    latencies.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let final_count = latencies.iter().filter(|latency| latency.is_finite()).count();
    println!("rust {name} at {rate}/s: {final_count} of {} final, p50 {p50:.3} s, p99 {p99:.3} s", latencies.len());
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, key_file, taker_key_file, load_arguments @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected the arguments NODE_URL KEY_FILE OTHER_KEY_FILE [RATE SECONDS]".into());
    };
    let client = time_future("connect", Client::connect([url])).await?;
    let wallet = Wallet::open(client.clone(), nilvara_config::read_key_file(key_file.as_ref())?, 0).await?;
    let anchor = TrustAnchor::from_genesis(client.genesis().clone());
    let maker_key = nilvara_config::read_key_file(key_file.as_ref())?;
    let taker_key = nilvara_config::read_key_file(taker_key_file.as_ref())?;
    if let [rate, seconds] = load_arguments {
        let wallets = [wallet, Wallet::new(client.clone(), taker_key)];
        return time_keyed_payments(&client, wallets, rate.parse()?, Duration::from_secs(seconds.parse()?)).await;
    }
    for _ in 0..3 {
        let request = OfferRequest {
            taker: taker_key.public_key(),
            maker_pays: client.genesis().parse_amount("USD", "1")?,
            taker_pays: client.genesis().parse_amount("EUR", "1")?,
            reference: String::new(),
            validity: Duration::from_secs(600),
        };
        let offer = time_future("sign offer", client.sign_offer(&maker_key, request)).await?;
        let transactions = [time_future("sign acceptance", client.sign_acceptance(&taker_key, &offer)).await?];
        let settlement = client.settle_transactions(&transactions, WaitOptions::default(), |_| {});
        assert_eq!(time_future("settle exchange", settlement).await?[0].status, Status::Final);
    }
    for (transfer_count, batch_length) in [(1, 1), (100_000, 256), (100_000, 1)] {
        let (recipient, cursor) = (SecretKey::generate().public_key(), client.get_latest_cursor().await?);
        let transfers = vec![client.create_transfer(recipient, "USD", "0.01", "invoice 7")?; transfer_count];
        let name = |step| format!("{step} {transfer_count} by {batch_length}");
        let transactions = time_future(&name("sign"), wallet.sign_transfers(&transfers, batch_length)).await?;
        time_future(&name("settle"), wallet.settle_transactions(&transactions, WaitOptions::default(), |_| {})).await?;
        let receive_payments = async {
            let mut follower = client.follow_events(&[recipient], cursor);
            for _ in &transactions {
                follower.receive_payment().await?;
            }
            Ok::<_, Box<dyn Error>>(())
        };
        time_future(&name("follow"), receive_payments).await?;
        let text =
            time_future(&name("get receipt"), client.get_receipt(transactions[0].id(), &anchor)).await?.to_json();
        let verify_receipt = async { Receipt::from_json(text.as_bytes()).map(|file| file.verify(&anchor).map(drop)) };
        time_future(&name("verify receipt"), verify_receipt).await??;
    }
    Ok(())
}
