//! Times the SDK against a running node. Arguments: NODE_URL KEY_FILE TAKER_KEY_FILE

use std::{
    error::Error,
    time::{Duration, Instant},
};

use nilvara_client::{
    Client, OfferRequest, Receipt, TrustAnchor, VersionedFile, WaitOptions, Wallet, api::Status, types::SecretKey,
};

async fn time_future<T>(name: &str, future: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let value = future.await;
    println!("rust {name}: {:.4} s", start_time.elapsed().as_secs_f64());
    value
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, key_file, taker_key_file] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected the arguments NODE_URL KEY_FILE TAKER_KEY_FILE".into());
    };
    let client = time_future("connect", Client::connect([url])).await?;
    let wallet = Wallet::open(client.clone(), nilvara_config::read_key_file(key_file.as_ref())?, 0).await?;
    let anchor = TrustAnchor::from_genesis(client.genesis().clone());
    let maker_key = nilvara_config::read_key_file(key_file.as_ref())?;
    let taker_key = nilvara_config::read_key_file(taker_key_file.as_ref())?;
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
