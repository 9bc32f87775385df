//! Measures the index's CPU time and bytes per payment, and its look-up rates. See `journal/payment-index.md`.

use std::{fs, path::PathBuf, time::Duration};

use clap::Parser;
use nilvara_api::TransactionResult;
use nilvara_index::{IndexDatabase, IndexOptions, Location, Result, TransferKey};
use nilvara_storage::{BlockSummary, StoreOptions};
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
    /// Copies the transactions, as a node that prunes does. The look-ups need that.
    #[arg(long)]
    stores_bodies: bool,
    /// Adds the ids to the index of this stopped test node, to time a client with a long history. They point to the transaction
    /// at `--height` and index 0, so they read `not_found`.
    #[arg(long, requires_all = ["sender", "height"])]
    data_directory: Option<PathBuf>,
    #[arg(long)]
    sender: Option<PublicKey>,
    #[arg(long)]
    height: Option<u64>,
}

fn derive_hash(number: u64) -> Hash {
    Hash::compute(Domain::KeyDerivation, &number)
}

/// Adds the CPU time of `work` to `total`.
fn measure_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let read_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("a CPU time is not negative");
    let (start_time, result) = (read_time(), work());
    *total += read_time() - start_time;
    result
}

impl Options {
    fn derive_sender(&self, number: u64) -> PublicKey {
        let index = derive_hash(number / self.batch_length.max(1)).get_prefix() % self.sender_count;
        self.sender.unwrap_or_else(|| PublicKey(derive_hash(index).0))
    }

    fn build_transfer(&self, number: u64) -> Transfer {
        let recipient = PublicKey(derive_hash(number % 100_000).0);
        let reference = if self.without_references { String::new() } else { format!("INV-{number}") };
        Transfer { recipient, asset: Asset::NATIVE, amount: number + 1, reference }
    }

    /// The index verifies no signature.
    fn build_transaction(&self, first_number: u64) -> Transaction {
        let (sender, signature) = (self.derive_sender(first_number), Signature::ZERO);
        if self.batch_length == 0 {
            let (operations, sequence) = (vec![Operation::Transfer(self.build_transfer(first_number))], first_number);
            let body =
                TransactionBody { sender, lane: 0, sequence, expiry_height: 0, fee: 10, operations, nonce: None };
            return Transaction::new(body, signature).unwrap();
        }
        let build_payment =
            |number| Payment::new(derive_hash(number).into(), None, Action::Transfer(self.build_transfer(number)));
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
        let sender_approvals = ApprovalList(vec![Approval { key: sender, signature }]);
        Transaction::from_batch(SignedBatch { sender_approvals, ..batch.into() }).unwrap()
    }

    fn write_blocks(&self, database: &IndexDatabase) -> Result<()> {
        let (mut index_time, mut merge_time) = Default::default();
        for number in 0..self.payment_count.div_ceil(PAYMENTS_PER_BLOCK) {
            let numbers = number * PAYMENTS_PER_BLOCK..(number + 1) * PAYMENTS_PER_BLOCK;
            let first_numbers = numbers.step_by(self.batch_length.max(1) as usize);
            let transactions = Vec::from_iter(first_numbers.map(|number| self.build_transaction(number)));
            let height = self.height.unwrap_or(number + 1);
            let block = BlockSummary {
                height,
                hash: derive_hash(height),
                timestamp_ms: height,
                transaction_count: self.height.map_or(transactions.len() as u32, |_| 0),
                encoded_length: None,
                risk: BlockRisk { vote_risk: None, signer_risk: 0.0 },
                ends_finalization: true,
            };
            measure_time(&mut index_time, || {
                let mut builder = database.create_builder();
                for (index, transaction) in (0..).zip(&transactions) {
                    let location = Location { height, transaction_index: self.height.map_or(index, |_| 0) };
                    builder.add_transaction(
                        location,
                        TransactionResult { transaction, rejections: &[] },
                        false,
                        self.stores_bodies,
                    );
                }
                database.add_block(&block, Some(builder))
            })?;
            if database.is_flush_due() {
                measure_time(&mut merge_time, || database.flush_tables(0..0).and_then(|()| database.merge_tables()))?;
            }
        }
        let [index_time, merge_time] = [index_time, merge_time].map(|time| time / self.payment_count as u32);
        println!("CPU per payment: {index_time:?} in the index thread, {merge_time:?} in flushes and merges");
        database.flush_tables(0..0)
    }

    /// `is_found` looks one payment up by its number.
    fn measure_lookups(&self, name: &str, is_found: impl Fn(u64) -> bool) {
        for (kind, first_number) in [("present", 0), ("absent", 2 * self.payment_count + PAYMENTS_PER_BLOCK)] {
            let numbers =
                (0..LOOKUP_COUNT).map(|index| first_number + derive_hash(index).get_prefix() % self.payment_count);
            let mut time = Duration::ZERO;
            let found_count = measure_time(&mut time, || numbers.filter(|&number| is_found(number)).count() as u64);
            assert_eq!(found_count, if first_number == 0 { LOOKUP_COUNT } else { 0 });
            println!("CPU per look-up of a random {kind} {name}: {:?}", time / LOOKUP_COUNT as u32);
        }
    }
}

fn main() -> Result<()> {
    let (options, directory) = (Options::parse(), tempfile::tempdir()?);
    let index_options =
        IndexOptions::new(options.data_directory.as_deref().unwrap_or(directory.path()), &StoreOptions::default());
    let database = IndexDatabase::open(index_options.clone())?;
    options.write_blocks(&database)?;
    let sizes =
        fs::read_dir(index_options.directory)?.map(|entry| Ok(entry?.metadata()?.len())).collect::<Result<Vec<_>>>()?;
    println!("{} tables, {} bytes per payment", sizes.len() - 1, sizes.iter().sum::<u64>() / options.payment_count);
    if options.stores_bodies && options.batch_length > 0 {
        options.measure_lookups("id", |number| {
            let view = database.create_view(options.derive_sender(number));
            view.create_reader(None, u64::MAX).find_outcomes(&[derive_hash(number).into()]).unwrap()[0].is_some()
        });
    }
    if options.stores_bodies && !options.without_references {
        options.measure_lookups("reference", |number| {
            let Transfer { recipient, asset, reference, .. } = options.build_transfer(number);
            let (view, keys) = (
                database.create_view(options.derive_sender(number)),
                [TransferKey::from_reference(recipient, &asset, &reference)],
            );
            let mut reader = view.create_reader(None, u64::MAX);
            let mut search = nilvara_index::TransferSearch::start(&reader, &keys, 0, usize::MAX).unwrap().unwrap();
            while !search.is_finished() {
                search.read_transactions(&mut reader, &keys, std::time::Instant::now()).unwrap();
            }
            search.entry_count > 0
        });
    }
    Ok(())
}
