//! Times both batch verifiers by batch size and by the number of distinct senders, and compares them with a
//! hash-chained lane, in which one signature covers all earlier transactions. See `journal/hash-chained-lanes.md`.

use std::{collections::HashMap, hint::black_box, time::Instant};

use nilvara_types::*;

const TRANSACTION_COUNT: u64 = 4096;
const REPEAT_COUNT: usize = 5;

fn create_transaction(sender_index: u64, sequence: u64) -> Transaction {
    let key = SecretKey::derive_insecure("benchmark", sender_index);
    let transfer =
        Transfer { recipient: PublicKey([1; 32]), asset: 1.into(), amount: 1, reference: "INVOICE-00000001".into() };
    let operations = vec![Operation::Transfer(transfer)];
    let body = TransactionBody {
        sender: key.public_key(),
        lane: 0,
        sequence,
        expiry_height: 1,
        fee: 10,
        operations,
        nonce: None,
    };
    body.sign(&Hash::ZERO, &key).unwrap()
}

/// A transaction whose signed message is the hash of its `digest` and of its predecessor's message.
struct ChainedClaim {
    claim: SignatureClaim,
    digest: Hash,
    predecessor: Hash,
}

fn compute_chained_message(predecessor: Hash, digest: Hash) -> Hash {
    Hash::compute(Domain::TransactionSignature, &(predecessor, digest))
}

fn sign_chains(choose_sender: fn(u64) -> u64) -> Vec<ChainedClaim> {
    let mut last_messages = HashMap::new();
    let sign_next = |index| {
        let key = SecretKey::derive_insecure("benchmark", choose_sender(index));
        let (digest, message) = (Hash(rand::random()), last_messages.entry(key.public_key()).or_default());
        let predecessor = std::mem::replace(message, compute_chained_message(*message, digest));
        let claim = SignatureClaim { key: key.public_key(), message: *message, signature: key.sign(message) };
        ChainedClaim { claim, digest, predecessor }
    };
    (0..TRANSACTION_COUNT).map(sign_next).collect()
}

/// Checks every link, and only the last signature of each lane.
fn verify_chains(batch: &[ChainedClaim], verify_claims: fn(&[SignatureClaim]) -> bool) -> bool {
    let mut last_claims = HashMap::with_capacity(batch.len());
    let is_linked = batch.iter().all(|entry| {
        let claim = SignatureClaim { message: compute_chained_message(entry.predecessor, entry.digest), ..entry.claim };
        last_claims.insert(claim.key, claim).is_none_or(|previous| previous.message == entry.predecessor)
    });
    is_linked && verify_claims(&last_claims.into_values().collect::<Vec<_>>())
}

/// Returns the median duration of `action`, in microseconds per transaction.
fn measure_cost(action: impl Fn()) -> f64 {
    let mut durations = [(); REPEAT_COUNT].map(|()| {
        let start = Instant::now();
        action();
        start.elapsed()
    });
    durations.sort_unstable();
    durations[REPEAT_COUNT / 2].as_secs_f64() * 1e6 / TRANSACTION_COUNT as f64
}

/// Five of 300 senders send half of the transactions.
fn choose_skewed_sender(_: u64) -> u64 {
    rand::random_range(if rand::random() { 0..5 } else { 5..300 })
}

fn main() {
    println!("microseconds per transaction, median of {REPEAT_COUNT}");
    let bytes = encode(&(0..TRANSACTION_COUNT).map(|index| create_transaction(index % 300, index)).collect::<Vec<_>>());
    let decoding_cost = measure_cost(|| drop(black_box(borsh::from_slice::<Vec<Transaction>>(&bytes).unwrap())));
    println!("decoding and hashing: {decoding_cost:.2}");
    println!(" senders  batch  portable  default  chained portable  chained default");
    for (name, choose_sender) in [("skewed", choose_skewed_sender as fn(u64) -> u64), ("distinct", |index| index)] {
        let mut chains = sign_chains(choose_sender);
        let claims: Vec<_> = chains.iter().map(|entry| entry.claim).collect();
        for batch_size in [4, 16, 128, 1024] {
            let [(portable, chained_portable), (default, chained_default)] =
                [verify_batch_portably, verify_batch].map(|verify_claims| {
                    let verify_chained = |batch| verify_chains(batch, verify_claims);
                    let separate_cost = measure_cost(|| assert!(claims.chunks(batch_size).all(verify_claims)));
                    (separate_cost, measure_cost(|| assert!(chains.chunks(batch_size).all(verify_chained))))
                });
            println!(
                "{name:>8} {batch_size:6} {portable:9.1} {default:8.1} {chained_portable:17.1} {chained_default:16.1}"
            );
        }
        chains[0].digest = Hash::ZERO;
        assert!(!verify_chains(&chains, verify_batch), "an altered transaction must break its chain");
    }
}
