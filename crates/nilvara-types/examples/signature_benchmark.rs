//! Times decoding and `verify_transactions` by batch size and by the number of distinct senders.

use std::time::{Duration, Instant};

use nilvara_types::*;

const TRANSACTION_COUNT: u32 = 4096;
const REPEAT_COUNT: usize = 7;

fn create_transaction(sequence: u64, sender_count: u64) -> Transaction {
    let key = SecretKey::derive_insecure("benchmark", sequence % sender_count);
    let transfer =
        Transfer { recipient: PublicKey([1; 32]), asset: 1, amount: 1, reference: "INVOICE-00000001".into() };
    let operations = vec![Operation::Transfer(transfer)];
    let body = TransactionBody { sender: key.public_key(), lane: 0, sequence, expiry_height: 1, fee: 10, operations };
    body.sign(&Hash::ZERO, &key).unwrap()
}

/// Returns the median of `measure`, in microseconds per transaction.
fn compute_median(measure: impl Fn() -> Duration) -> f64 {
    let mut durations = [(); REPEAT_COUNT].map(|()| measure());
    durations.sort_unstable();
    durations[REPEAT_COUNT / 2].as_secs_f64() * 1e6 / f64::from(TRANSACTION_COUNT)
}

fn main() {
    println!("microseconds per transaction, median of {REPEAT_COUNT}");
    for sender_count in [1, 300, TRANSACTION_COUNT.into()] {
        let sequences = 0..TRANSACTION_COUNT.into();
        let bytes = encode(&sequences.map(|sequence| create_transaction(sequence, sender_count)).collect::<Vec<_>>());
        let decode_transactions = || borsh::from_slice::<Vec<Transaction>>(&bytes).unwrap();
        let decoding_cost = compute_median(|| {
            let start = Instant::now();
            decode_transactions();
            start.elapsed()
        });
        print!("{sender_count:4} senders: decode {decoding_cost:.2}");
        for batch_size in [1, 4, 16, 64, 256, 1024, 4096] {
            let cost = compute_median(|| {
                let (transactions, start) = (decode_transactions(), Instant::now());
                assert!(transactions.chunks(batch_size).all(|batch| verify_transactions(&Hash::ZERO, batch)));
                start.elapsed()
            });
            print!(", batch of {batch_size}: {cost:.1}");
        }
        println!();
    }
}
