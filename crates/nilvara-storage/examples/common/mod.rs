//! The workload and the measurements that both benchmarks share. Linux only.

use std::{fs, ops::Range, path::Path, time::Instant};

use anyhow::{Context, Result};
use nilvara_types::{LaneKey, Operation, Payload, PublicKey, Signature, Transaction, TransactionBody, Transfer};

const ACCOUNT_COUNT: u64 = 1_000_000;
const BUSY_ACCOUNT_COUNT: u64 = 7;
const LOOKUP_COUNT: usize = 20_000;
const RECENT_BLOCK_COUNT: u64 = 10;

#[derive(clap::Parser)]
pub struct Workload {
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(RECENT_BLOCK_COUNT..))]
    pub block_count: u64,
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u64).range(1..=400_000))]
    pub transactions_per_block: u64,
}

pub fn select_account(seed: u64, account_count: u64) -> PublicKey {
    let number = (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % account_count;
    PublicKey(std::array::from_fn(|index| number.to_le_bytes()[index % 8]))
}

/// A few busy accounts send a quarter of the transactions.
fn select_sender(sequence: u64) -> PublicKey {
    select_account(sequence, if sequence.is_multiple_of(4) { BUSY_ACCOUNT_COUNT } else { ACCOUNT_COUNT })
}

fn create_transaction(sequence: u64) -> Result<Transaction> {
    let (sender, recipient) = (select_sender(sequence), select_account(!sequence, ACCOUNT_COUNT));
    let operations =
        vec![Operation::Transfer(Transfer { recipient, asset: 1.into(), amount: 1, reference: String::new() })];
    let body = TransactionBody { sender, lane: 0, sequence, expiry_height: u64::MAX, fee: 10, operations, nonce: None };
    Ok(Transaction::new(body, Signature([7; 64]))?)
}

fn read_thread_cpu_ns(task_directory: &Path) -> Result<u64> {
    // The kernel updates the running thread's counter when it enters the scheduler.
    std::thread::yield_now();
    Ok(fs::read_to_string(task_directory.join("schedstat"))?.split(' ').next().context("empty schedstat")?.parse()?)
}

fn read_process_field(file_name: &str, field: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    Ok(text.split_whitespace().skip_while(|word| *word != field).nth(1).context(field.to_owned())?.parse()?)
}

pub fn print_percentiles(label: &str, mut seconds: Vec<f64>) {
    seconds.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| seconds[seconds.len() * percent / 100] * 1e6);
    println!("{label}: p50 {p50:.1} us, p99 {p99:.1} us");
}

impl Workload {
    /// Times `write_block` on each height. Generating the transactions is not timed.
    pub fn measure_writes(&self, mut write_block: impl FnMut(u64, &Payload) -> Result<()>) -> Result<()> {
        let own_thread = Path::new("/proc/thread-self");
        let (mut seconds, mut writer_cpu_ns) = (Vec::new(), 0);
        for height in 1..=self.block_count {
            let sequences = (height - 1) * self.transactions_per_block..height * self.transactions_per_block;
            let payload = sequences.map(create_transaction).collect::<Result<Vec<_>>>()?.into();
            let (start_cpu_ns, start) = (read_thread_cpu_ns(own_thread)?, Instant::now());
            write_block(height, &payload)?;
            seconds.push(start.elapsed().as_secs_f64());
            writer_cpu_ns += read_thread_cpu_ns(own_thread)? - start_cpu_ns;
        }
        let own_cpu_ns = read_thread_cpu_ns(own_thread)?;
        let tasks = fs::read_dir("/proc/self/task")?;
        let background_cpu_ns = tasks.map(|task| read_thread_cpu_ns(&task?.path())).sum::<Result<u64>>()? - own_cpu_ns;
        let transaction_count = self.block_count * self.transactions_per_block;
        print_percentiles("write one block", seconds);
        println!(
            "per transaction: writer CPU {} ns, background CPU {} ns, {} bytes written",
            writer_cpu_ns / transaction_count,
            background_cpu_ns / transaction_count,
            read_process_field("io", "wchar:")? / transaction_count,
        );
        Ok(())
    }

    /// Times `find_position`, and checks each height and index that it returns.
    pub fn measure_lookups(&self, find_position: impl Fn(&LaneKey, u64) -> Result<Option<(u64, u32)>>) -> Result<()> {
        let (block_size, end) = (self.transactions_per_block, self.block_count * self.transactions_per_block);
        let measure_lookup = |sequences: &Range<u64>| {
            let sequence = rand::random_range(sequences.clone());
            let (lane_key, start) = (LaneKey::new(&select_sender(sequence), 0), Instant::now());
            let (found, elapsed) = (find_position(&lane_key, sequence)?, start.elapsed());
            assert_eq!(found, (sequence < end).then_some((sequence / block_size + 1, (sequence % block_size) as u32)));
            Ok(elapsed.as_secs_f64())
        };
        let recent = end - RECENT_BLOCK_COUNT * block_size..end;
        for (label, sequences) in [("find recent", recent), ("find any", 0..end), ("find absent", end..2 * end)] {
            print_percentiles(label, (0..LOOKUP_COUNT).map(|_| measure_lookup(&sequences)).collect::<Result<_>>()?);
        }
        println!("peak resident memory: {} MiB", read_process_field("status", "VmHWM:")? >> 10);
        Ok(())
    }
}
