//! Times the ledger's stages on one thread, with skewed senders and several tentative blocks, while another thread
//! queries accounts. Checks at the end that the currencies are conserved and that a snapshot restores the state.

use std::{
    collections::{BTreeMap, VecDeque},
    hint::black_box,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use hdrhistogram::Histogram;
use nilvara_ledger::{
    Admission, BlockContext, Ledger, LedgerReader, MempoolLimits, Origin, Selection, SnapshotImporter,
};
use nilvara_state::{DiskBackend, DiskOptions};
use nilvara_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OPENING_AMOUNT: Amount = 1 << 40;
const FILL_BLOCK_LENGTH: usize = 4_000;
const TENTATIVE_BLOCK_COUNT: usize = 8;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    accounts: usize,
    /// The state is in the temporary directory, behind a cache of this size.
    #[arg(long, default_value_t = 1 << 30)]
    cache_bytes: usize,
    /// Evicts the state's files from the page cache before each block.
    #[arg(long)]
    cold: bool,
    #[arg(long, default_value_t = 100)]
    blocks: u64,
    #[arg(long, default_value_t = 40_000)]
    transfers_per_block: usize,
    #[arg(long, default_value_t = 1)]
    transfers_per_transaction: usize,
    /// Sends batches of payments with ids instead of plain transactions. The window is full after 256 blocks.
    #[arg(long, conflicts_with = "fill_lanes")]
    payment_ids: bool,
    /// Gives each payment the shared lock of its invoice, as the SDKs do.
    #[arg(long, requires = "payment_ids")]
    invoice_locks: bool,
    #[arg(long, default_value_t = BLOCK_VERSION)]
    block_version: u8,
    /// Builds and binds each block, instead of checking it.
    #[arg(long, conflicts_with = "rivals")]
    leader: bool,
    /// The share of the transactions that eight accounts send.
    #[arg(long, default_value_t = 0.5)]
    busy_share: f64,
    /// The accounts that send the other transactions. Default: all.
    #[arg(long)]
    senders: Option<usize>,
    /// The lanes of each sender.
    #[arg(long, default_value_t = 3)]
    lanes: u16,
    /// The currencies of each account.
    #[arg(long, default_value_t = 4)]
    currencies: AssetId,
    /// Uses every lane of every account once before the timed blocks.
    #[arg(long)]
    fill_lanes: bool,
    /// Rival blocks per height, each with the transactions of the winning block.
    #[arg(long, default_value_t = 0)]
    rivals: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn derive_key(index: usize) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &(index as u64)).0)
}

/// `sequences` has the next sequence of each lane of each account, and `lane_index` is an index into it.
fn create_transaction(
    arguments: &Arguments,
    sequences: &mut [u32],
    lane_index: usize,
    checked_height: u64,
    rng: &mut ChaCha8Rng,
) -> Transaction {
    let transfers = (0..arguments.transfers_per_transaction).map(|_| {
        let recipient = rng.random_range(0..arguments.accounts);
        let asset = Asset::Genesis(rng.random_range(1..=arguments.currencies));
        let (amount, reference) = (rng.random_range(1..1000), "INVOICE-00000001".into());
        (PaymentId(rng.random()), Transfer { recipient: derive_key(recipient), asset, amount, reference })
    });
    let sender = derive_key(lane_index / usize::from(arguments.lanes));
    let fee = 10 * arguments.transfers_per_transaction as u64;
    if arguments.payment_ids {
        let payments = transfers.map(|(id, transfer)| Payment {
            id,
            secondary_id: arguments.invoice_locks.then(|| {
                let name = *id.0.first_chunk().unwrap();
                PaymentLock { name, mode: LockMode::Shared }.to_secondary_id(id)
            }),
            acceptance_deadline_ms: None,
            deadline_ms: Some(u64::MAX),
            action: Action::Transfer(transfer),
        });
        let (payments, fee_payer) = (payments.collect(), None);
        let batch = Batch {
            sender,
            fee_payer,
            checked_height,
            fee,
            nonce: 0,
            is_atomic: false,
            is_long_lived: false,
            payments,
        };
        let sender_approvals = ApprovalList(vec![Approval { key: sender, signature: Signature::ZERO }]);
        return Transaction::from_batch(SignedBatch { sender_approvals, ..batch.into() }).unwrap();
    }
    let body = TransactionBody {
        sender,
        lane: (lane_index % usize::from(arguments.lanes)) as u16,
        sequence: sequences[lane_index].into(),
        expiry_height: u64::MAX,
        fee,
        operations: transfers.map(|(_, transfer)| Operation::Transfer(transfer)).collect(),
        nonce: None,
    };
    sequences[lane_index] += 1;
    Transaction::new(body, Signature([0; 64])).unwrap()
}

fn read_resident_megabytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/statm").expect("the benchmark runs on Linux");
    status.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}

fn evict_files(path: &Path) {
    if let Ok(entries) = std::fs::read_dir(path) {
        entries.flatten().for_each(|entry| evict_files(&entry.path()));
    } else if let Ok(file) = std::fs::File::open(path) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Returns the CPU time of all threads but the caller's.
fn read_other_threads_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime).saturating_sub(read_clock(ClockId::ThreadCPUTime))
}

/// Queries about 20,000 accounts a second until `is_stopped`. Returns the latencies in nanoseconds, and its CPU time.
fn measure_queries(reader: &LedgerReader, account_count: usize, is_stopped: &AtomicBool) -> (Histogram<u64>, Duration) {
    let mut latencies = Histogram::new(3).unwrap();
    while !is_stopped.load(Ordering::Relaxed) {
        for _ in 0..22 {
            let (key, start) = (derive_key(rand::random_range(0..account_count)), Instant::now());
            black_box((reader.list_pending_sequences(&key), reader.get_account(&key)));
            latencies += start.elapsed().as_nanos() as u64;
        }
        thread::sleep(Duration::from_millis(1));
    }
    (latencies, read_clock(ClockId::ThreadCPUTime))
}

#[derive(Default)]
struct Timings {
    stages: BTreeMap<&'static str, Vec<Duration>>,
    /// Of the calling thread, in all stages.
    cpu_time: Duration,
}

impl Timings {
    fn measure_stage<T>(&mut self, stage: &'static str, action: impl FnOnce() -> T) -> T {
        let (start, start_cpu_time) = (Instant::now(), read_clock(ClockId::ThreadCPUTime));
        let result = action();
        self.record_duration(stage, start.elapsed());
        self.cpu_time += read_clock(ClockId::ThreadCPUTime) - start_cpu_time;
        result
    }

    fn record_duration(&mut self, stage: &'static str, duration: Duration) {
        self.stages.entry(stage).or_default().push(duration);
    }

    fn print_stages(&mut self, transfers_per_block: usize) {
        for (stage, mut durations) in std::mem::take(&mut self.stages) {
            durations.sort_unstable();
            let median = durations[durations.len() / 2];
            match durations[..] {
                [_, .., maximum] => println!(
                    "{stage}: median {median:.1?} per block, {:?} per transfer; maximum {maximum:.1?}",
                    median / transfers_per_block as u32
                ),
                _ => println!("{stage}: {median:.1?}"),
            }
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let list_balances = |index| {
        let account = derive_key(index);
        (0..=arguments.currencies).map(move |asset| OpeningBalance { account, asset, amount: OPENING_AMOUNT })
    };
    let balances: Vec<_> = (0..arguments.accounts).flat_map(list_balances).collect();
    let currency_supply = (balances.len() - arguments.accounts) as u128 * u128::from(OPENING_AMOUNT);
    let lane_count = arguments.accounts * usize::from(arguments.lanes);
    let transaction_count = arguments.transfers_per_block / arguments.transfers_per_transaction;
    let fill_block_count = if arguments.fill_lanes { lane_count.div_ceil(FILL_BLOCK_LENGTH) as u64 } else { 0 };
    let snapshot_interval = fill_block_count + arguments.blocks + 1;
    let parameters = Parameters { snapshot_interval, ..Profile::Fast.to_parameters() };
    let currencies: Vec<_> =
        (0..arguments.currencies).map(|index| Currency { code: format!("C{index}"), decimals: 2 }).collect();
    let genesis = Genesis::new("benchmark", 0, parameters, &currencies, Vec::new(), &balances);
    // The ledger time stands still here, so any lower target would raise the base fee.
    let genesis = Arc::new(Genesis { target_rate: Some(std::num::NonZeroU32::MAX), ..genesis });
    let (limits, mut timings) = (MempoolLimits::default(), Timings::default());
    let directory = tempfile::tempdir().unwrap();
    let options = DiskOptions {
        directory: directory.path().into(),
        cache_bytes: arguments.cache_bytes,
        reserved_bytes: 0,
        read_available_bytes: |_| 1 << 40,
        initialize_thread: || {},
    };
    let backend = Arc::new(DiskBackend::open(options).unwrap());
    let mut ledger = timings
        .measure_stage("genesis", || Ledger::load_genesis(genesis.clone(), Arc::new(balances), &*backend, limits))
        .unwrap();
    println!("resident at genesis: {} MB", read_resident_megabytes());

    let (mut sequences, mut rng) = (vec![0; lane_count], ChaCha8Rng::seed_from_u64(arguments.seed));
    let (mut tip, mut tentative_blocks) = (genesis.build_block(), VecDeque::new());
    let create_child = |parent: &Block, payload| {
        let header = BlockHeader {
            version: arguments.block_version,
            height: parent.height() + 1,
            parent: parent.hash(),
            payload,
            ..*parent.header()
        };
        Block::new(header, BlockBody::default(), parent.signature()).unwrap()
    };
    let create_context = |parent: &Block| BlockContext {
        version: arguments.block_version,
        ..BlockContext::new(parent.hash(), parent.height() + 1, 0)
    };
    for first_index in (0..lane_count).step_by(FILL_BLOCK_LENGTH).take(fill_block_count as usize) {
        let arguments = Arguments { transfers_per_transaction: 1, ..arguments };
        let lane_indexes = (first_index..lane_count).take(FILL_BLOCK_LENGTH);
        let transactions: Vec<_> =
            lane_indexes.map(|index| create_transaction(&arguments, &mut sequences, index, 0, &mut rng)).collect();
        let built = ledger.build_payload(create_context(&tip), &[], Selection::Given(&transactions));
        tip = create_child(&tip, built.unwrap().commitment());
        ledger.apply_final(&tip, Arc::new(transactions)).unwrap();
    }
    let (reader, is_stopped) = (ledger.reader(), AtomicBool::new(false));
    let (start_own_time, start_other_time) = (timings.cpu_time, read_other_threads_time());
    let (latencies, query_time) = thread::scope(|scope| {
        let queries = scope.spawn(|| measure_queries(&reader, arguments.accounts, &is_stopped));
        for height in 1..=arguments.blocks {
            let now = Duration::from_secs(height);
            let draw_transaction = |_| {
                let sender_count = if rng.random_bool(arguments.busy_share) {
                    8
                } else {
                    arguments.senders.unwrap_or(arguments.accounts)
                };
                let lane_index = rng.random_range(0..sender_count * usize::from(arguments.lanes));
                create_transaction(&arguments, &mut sequences, lane_index, ledger.final_height(), &mut rng)
            };
            let transactions: Vec<_> = (0..transaction_count).map(draw_transaction).collect();
            if arguments.cold {
                evict_files(directory.path());
            }
            timings.measure_stage("prefetch (verifier threads)", || reader.prefetch_records(&transactions));
            let results =
                timings.measure_stage("admit", || ledger.admit_transactions(&transactions, Origin::Peer, now));
            assert!(results.iter().all(|result| *result == Ok(Admission::Admitted)));
            if arguments.leader {
                let selection = Selection::Mempool { arrived_by: now, max_bytes: u64::MAX };
                let (start, mut report) = (Instant::now(), None);
                timings.measure_stage("build", || {
                    let report_payload = |built| report = Some((built, start.elapsed()));
                    ledger.build_and_report_payload(create_context(&tip), &[], selection, report_payload).unwrap()
                });
                let (built, duration) = report.unwrap();
                timings.record_duration("build, until the proposal", duration);
                assert_eq!(built.transactions().len(), transactions.len());
                tip = create_child(&tip, built.commitment());
                timings.measure_stage("bind", || ledger.bind_payload(built, &tip, now).unwrap());
            } else {
                let commitment = PayloadCommitment {
                    transaction_count: transactions.len() as u32,
                    transactions_root: compute_transactions_root(&transactions),
                    rejections_hash: Rejections::default().compute_hash(),
                    state_root: None,
                    base_fee: genesis.operation_fee,
                };
                tip = create_child(&tip, commitment);
                let create_rival = |timestamp_ms| {
                    Block::new(BlockHeader { timestamp_ms, ..*tip.header() }, BlockBody::default(), tip.signature())
                        .unwrap()
                };
                let (payload, start, mut duration) = (Arc::new(transactions), Instant::now(), Duration::ZERO);
                timings.measure_stage("check", || {
                    for block in (1..=arguments.rivals).map(create_rival).chain([tip.clone()]) {
                        let report_validity = |_: &_| duration = start.elapsed();
                        ledger.check_and_report_payload(&block, payload.clone(), now, report_validity).unwrap();
                    }
                });
                timings.record_duration("check, until the verdict", duration);
            }
            tentative_blocks.push_back(tip.hash());
            if tentative_blocks.len() > TENTATIVE_BLOCK_COUNT {
                let hash = tentative_blocks.pop_front().unwrap();
                timings.measure_stage("finalize", || drop(ledger.finalize_block(&hash).unwrap()));
            }
            if height.is_multiple_of(arguments.blocks.div_ceil(4)) {
                println!("resident at height {height}: {} MB", read_resident_megabytes());
            }
        }
        is_stopped.store(true, Ordering::Relaxed);
        queries.join().unwrap()
    });

    let transfer_count = arguments.blocks as u32 * (transaction_count * arguments.transfers_per_transaction) as u32;
    println!(
        "CPU time per transfer: {:?} on the ledger's thread, {:?} on others",
        (timings.cpu_time - start_own_time) / transfer_count,
        (read_other_threads_time() - start_other_time).saturating_sub(query_time) / transfer_count,
    );
    let built =
        timings.measure_stage("state root", || ledger.build_payload(create_context(&tip), &[], Selection::Given(&[])));
    tip = create_child(&tip, built.unwrap().commitment());
    for hash in tentative_blocks {
        ledger.finalize_block(&hash).unwrap();
    }
    ledger.apply_final(&tip, Payload::default()).unwrap();
    let export = timings.measure_stage("snapshot capture", || ledger.export_snapshot());
    timings.print_stages(transaction_count * arguments.transfers_per_transaction);
    println!("snapshot: {} chunks, root {:?}", export.manifest().count_chunks(), tip.header().payload.state_root);
    let mut importer = SnapshotImporter::new(tip.header(), export.manifest().clone()).unwrap();
    let restored = timings.measure_stage("snapshot encoding and import", || {
        importer.set_backend(backend);
        for index in importer.list_missing_chunks() {
            importer.add_chunk(index, &export.read_chunk(index).unwrap().unwrap()).unwrap();
        }
        Ledger::from_snapshot(genesis, importer, limits).unwrap().reader()
    });
    let balances = (0..arguments.accounts).flat_map(|index| restored.get_account(&derive_key(index)).balances);
    let currency_balances = balances.filter(|balance| balance.0 != NATIVE_ASSET);
    assert_eq!(currency_balances.map(|balance| u128::from(balance.1)).sum::<u128>(), currency_supply);

    timings.print_stages(1);
    let [p50, p99, maximum] =
        [0.5, 0.99, 1.0].map(|quantile| Duration::from_nanos(latencies.value_at_quantile(quantile)));
    println!("{} queries: p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}", latencies.len());
}
