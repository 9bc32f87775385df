//! Measures the index's CPU time and bytes per payment, and its look-up rates. See `journal/payment-index.md`.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use clap::Parser;
use nilvara_api::TransactionResult;
use nilvara_index::{BlockWriter, IndexDatabase, ReferenceKey};
use nilvara_storage::BlockSummary;
use nilvara_types::*;
use rustix::time::{ClockId, clock_gettime};

/// As in the node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYMENTS_PER_BLOCK: u64 = 4_096;
const LOOKUP_COUNT: u64 = 100_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 10_000_000)]
    payment_count: u64,
    /// Payments per batch. 0 selects plain transactions with one transfer.
    #[arg(long, default_value_t = 256)]
    batch_length: u64,
    #[arg(long, default_value_t = 1)]
    sender_count: u64,
    #[arg(long)]
    without_references: bool,
}

fn derive_hash(number: u64) -> Hash {
    Hash::compute(Domain::KeyDerivation, &number)
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("a CPU time is not negative")
}

fn measure_directory(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_directory(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}

impl Options {
    fn derive_sender(&self, number: u64) -> PublicKey {
        PublicKey(derive_hash(derive_hash(number / self.batch_length.max(1)).get_prefix() % self.sender_count).0)
    }

    fn build_transfer(&self, number: u64) -> Transfer {
        let recipient = PublicKey(derive_hash(number % 100_000).0);
        let reference = if self.without_references { String::new() } else { format!("INV-{number}") };
        Transfer { recipient, asset: Asset::NATIVE, amount: number + 1, reference }
    }

    /// The index verifies no signature, so all transactions share `approvals`.
    fn build_transaction(&self, first_number: u64, approvals: &ApprovalList) -> Transaction {
        let sender = self.derive_sender(first_number);
        if self.batch_length == 0 {
            let (operations, sequence) = (vec![Operation::Transfer(self.build_transfer(first_number))], first_number);
            let body =
                TransactionBody { sender, lane: 0, sequence, expiry_height: 0, fee: 10, operations, nonce: None };
            return Transaction::new(body, Signature([0; 64])).unwrap();
        }
        let build_payment = |number| Payment {
            id: derive_hash(number).into(),
            secondary_id: None,
            deadline_ms: None,
            action: Action::Transfer(self.build_transfer(number)),
        };
        let batch = Batch {
            sender,
            fee_payer: None,
            checked_height: first_number / PAYMENTS_PER_BLOCK,
            fee: 10,
            nonce: 0,
            is_atomic: false,
            is_long_lived: false,
            payments: (first_number..first_number + self.batch_length).map(build_payment).collect(),
        };
        Transaction::from_batch(SignedBatch { sender_approvals: approvals.clone(), ..batch.into() }).unwrap()
    }

    fn write_blocks(&self, database: &mut IndexDatabase) -> nilvara_index::Result<()> {
        let mut approvals = ApprovalList::default();
        approvals.add_signature(&SecretKey::derive_insecure("benchmark", 0), &Hash::ZERO);
        let (mut index_time, mut commit_times) = (Duration::ZERO, Vec::new());
        for height in 1..=self.payment_count.div_ceil(PAYMENTS_PER_BLOCK) {
            let numbers = (height - 1) * PAYMENTS_PER_BLOCK..height * PAYMENTS_PER_BLOCK;
            let first_numbers = numbers.step_by(self.batch_length.max(1) as usize);
            let transactions = Vec::from_iter(first_numbers.map(|number| self.build_transaction(number, &approvals)));
            let block = BlockSummary {
                height,
                hash: derive_hash(height),
                timestamp_ms: height,
                transaction_count: transactions.len() as u32,
                encoded_length: None,
                risk: BlockRisk { vote_risk: None, signer_risk: 0.0 },
                ends_finalization: true,
            };
            let (start_cpu_time, start_time) = (read_cpu_time(ClockId::ThreadCPUTime), Instant::now());
            let mut writer = BlockWriter::new(database.create_view(), block);
            for transaction in &transactions {
                writer.add_transaction(TransactionResult { transaction, rejections: &[] })?;
            }
            database.commit_block(writer)?;
            index_time += read_cpu_time(ClockId::ThreadCPUTime) - start_cpu_time;
            commit_times.push(start_time.elapsed());
        }
        let background_time = read_cpu_time(ClockId::ProcessCPUTime) - read_cpu_time(ClockId::ThreadCPUTime);
        let [index_time, background_time] = [index_time, background_time].map(|time| time / self.payment_count as u32);
        println!("CPU per payment: {index_time:?} in the index thread, {background_time:?} in flushes and compactions");
        commit_times.sort_unstable();
        let [median, p99, maximum] =
            [50, 99, 100].map(|percent| commit_times[(commit_times.len() - 1) * percent / 100]);
        println!("time per block of {PAYMENTS_PER_BLOCK}: median {median:?}, p99 {p99:?}, maximum {maximum:?}");
        Ok(())
    }

    /// `is_found` looks one payment up by its number.
    fn measure_lookups(&self, name: &str, is_found: impl Fn(u64) -> bool) {
        for (kind, first_number) in [("present", 0), ("absent", 2 * self.payment_count + PAYMENTS_PER_BLOCK)] {
            let start_time = read_cpu_time(ClockId::ThreadCPUTime);
            let numbers =
                (0..LOOKUP_COUNT).map(|index| first_number + derive_hash(index).get_prefix() % self.payment_count);
            let found_count = numbers.filter(|&number| is_found(number)).count() as u64;
            assert_eq!(found_count, if first_number == 0 { LOOKUP_COUNT } else { 0 });
            let time = (read_cpu_time(ClockId::ThreadCPUTime) - start_time) / LOOKUP_COUNT as u32;
            println!("CPU per look-up of a random {kind} {name}: {time:?}");
        }
    }
}

fn main() -> nilvara_index::Result<()> {
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let mut database = IndexDatabase::open(directory.path())?;
    options.write_blocks(&mut database)?;
    println!("bytes per payment: {}", measure_directory(&directory.path().join("keyspaces")) / options.payment_count);
    let view = database.create_view();
    if options.batch_length > 0 {
        options.measure_lookups("id", |number| {
            let entry = view.find_outcome(&options.derive_sender(number), &derive_hash(number).into()).unwrap();
            entry.is_some_and(|entry| view.read_transaction(entry.location).is_ok())
        });
    }
    if options.without_references {
        return Ok(());
    }
    options.measure_lookups("reference", |number| {
        let Transfer { recipient, asset, reference, .. } = options.build_transfer(number);
        let key = ReferenceKey::new(&options.derive_sender(number), &recipient, &asset, &reference);
        !view.list_transfers(key, 0, usize::MAX).unwrap().is_empty()
    });
    Ok(())
}
