//! Usage: `store-comparison lsm-tree|redb|lmdb DIRECTORY RECORD_COUNT ROUND_COUNT`. See `journal/state-on-disk.md`.
//!
//! A round stands for one snapshot interval at 20,000 accounts/s: it reads 640,000 records on 16 threads, and writes them as one
//! sorted batch. The store's files leave the page cache 32 times per round, as if they were far larger than the memory.

use std::{fs, os::fd::AsRawFd, path::Path, sync::Arc, time::Instant};

use lsm_tree::{AbstractTree, config::PinningPolicy};
use rayon::prelude::*;
use redb::ReadableDatabase;

const ROUND_ACCESS_COUNT: u64 = 640_000;
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("records");

type Key = [u8; 41];

enum Store {
    Lsm(lsm_tree::AnyTree),
    Redb(redb::Database),
    Lmdb(heed::Env, heed::Database<heed::types::Bytes, heed::types::Bytes>),
}

fn derive_bytes<const N: usize>(seed: u64) -> [u8; N] {
    let mut bytes = [0; N];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Keys ascend with `index`.
fn derive_key(index: u64) -> Key {
    let mut key = derive_bytes(index);
    key[..4].copy_from_slice(&(index as u32).to_be_bytes());
    key
}

impl Store {
    fn open(name: &str, directory: &Path) -> Self {
        match name {
            "lsm-tree" => Self::Lsm(
                lsm_tree::Config::new(directory, Default::default(), Default::default())
                    .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(256 << 20)))
                    .index_block_partitioning_policy(PinningPolicy::all(true))
                    .filter_block_partitioning_policy(PinningPolicy::all(true))
                    .open()
                    .unwrap(),
            ),
            "redb" => {
                Self::Redb(redb::Builder::new().set_cache_size(256 << 20).create(directory.join("data")).unwrap())
            }
            _ => {
                let mut options = heed::EnvOpenOptions::new();
                let environment =
                    unsafe { options.map_size(64 << 30).flags(heed::EnvFlags::NO_READ_AHEAD).open(directory) }.unwrap();
                let mut transaction = environment.write_txn().unwrap();
                let database = environment.create_database(&mut transaction, None).unwrap();
                transaction.commit().unwrap();
                Self::Lmdb(environment, database)
            }
        }
    }

    fn has_key(&self, key: &Key) -> bool {
        match self {
            Self::Lsm(tree) => tree.get(key, u64::MAX).unwrap().is_some(),
            Self::Redb(database) => {
                database.begin_read().unwrap().open_table(TABLE).unwrap().get(&key[..]).unwrap().is_some()
            }
            Self::Lmdb(environment, database) => database.get(&environment.read_txn().unwrap(), key).unwrap().is_some(),
        }
    }

    /// `indexes` must ascend.
    fn write_records(&self, indexes: impl Iterator<Item = u64>) {
        let records = indexes.map(|index| (derive_key(index), derive_bytes::<56>(!index)));
        match self {
            Self::Lsm(tree) => {
                let mut ingestion = tree.ingestion().unwrap();
                records.for_each(|(key, value)| ingestion.write(&key[..], &value[..]).unwrap());
                ingestion.finish().unwrap();
                let strategy = Arc::new(lsm_tree::compaction::Leveled::default());
                let mut version = None;
                while version.replace(tree.current_version().id()) != Some(tree.current_version().id()) {
                    tree.compact(strategy.clone(), u64::MAX).unwrap();
                }
            }
            Self::Redb(database) => {
                let transaction = database.begin_write().unwrap();
                let mut table = transaction.open_table(TABLE).unwrap();
                records.for_each(|(key, value)| drop(table.insert(&key[..], &value[..]).unwrap()));
                drop(table);
                transaction.commit().unwrap();
            }
            Self::Lmdb(environment, database) => {
                let mut transaction = environment.write_txn().unwrap();
                records.for_each(|(key, value)| database.put(&mut transaction, &key, &value).unwrap());
                transaction.commit().unwrap();
            }
        }
    }
}

/// Evicts the files under `path` from the page cache, and returns their length.
fn evict_files(path: &Path) -> u64 {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| evict_files(&entry.unwrap().path())).sum();
    }
    // A mapped page stays cached.
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    for line in maps.lines().filter(|line| line.ends_with("data.mdb")) {
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let [start, end] = [start, end].map(|text| usize::from_str_radix(text, 16).unwrap());
        unsafe { libc::madvise(start as _, end - start, libc::MADV_DONTNEED) };
    }
    let file = fs::File::open(path).unwrap();
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    file.metadata().unwrap().len()
}

/// Returns the CPU seconds, and the bytes read from and written to the disk.
fn read_usage() -> [f64; 3] {
    let mut usage: libc::rusage = unsafe { std::mem::zeroed() };
    unsafe { libc::getrusage(libc::RUSAGE_SELF, &mut usage) };
    let seconds = [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec as f64 + time.tv_usec as f64 / 1e6);
    [seconds[0] + seconds[1], 512.0 * usage.ru_inblock as f64, 512.0 * usage.ru_oublock as f64]
}

fn measure_phase(totals: &mut [f64; 4], run_phase: impl FnOnce()) {
    let (before, start_time) = (read_usage(), Instant::now());
    run_phase();
    (0..3).for_each(|index| totals[index] += read_usage()[index] - before[index]);
    totals[3] += start_time.elapsed().as_secs_f64();
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (directory, [record_count, round_count]) =
        (Path::new(&arguments[2]), [3, 4].map(|index| arguments[index].parse::<u64>().unwrap()));
    fs::create_dir(directory).unwrap();
    rayon::ThreadPoolBuilder::new().num_threads(16).build_global().unwrap();
    let store = Store::open(&arguments[1], directory);
    (0..record_count)
        .step_by(2_000_000)
        .for_each(|start| store.write_records(start..record_count.min(start + 2_000_000)));
    println!("{}: {} MB after loading", arguments[1], evict_files(directory) / 1_000_000);
    for is_skewed in [false, true] {
        let [mut reads, mut writes] = [[0.0; 4]; 2];
        for round in 0..round_count {
            let draw_index = |access| {
                let fraction =
                    f64::from(u32::from_le_bytes(derive_bytes(1 << 40 | round << 20 | access))) / 2f64.powi(32);
                let rank =
                    if is_skewed { (record_count as f64).powf(fraction) } else { record_count as f64 * fraction };
                rank as u64 * 2_654_435_761 % record_count
            };
            // The ledger's cache absorbs repeated accesses.
            let indexes =
                Vec::from_iter((0..ROUND_ACCESS_COUNT).map(draw_index).collect::<std::collections::BTreeSet<_>>());
            for offset in 0..32 {
                let keys = Vec::from_iter(indexes.iter().skip(offset).step_by(32).map(|&index| derive_key(index)));
                measure_phase(&mut reads, || assert!(keys.par_iter().all(|key| store.has_key(key))));
                evict_files(directory);
            }
            measure_phase(&mut writes, || store.write_records(indexes.into_iter()));
        }
        for (name, totals) in [("read", reads), ("write", writes)] {
            let [cpu, read, written, wall] = totals.map(|total| total / (round_count * ROUND_ACCESS_COUNT) as f64);
            println!(
                "skewed {is_skewed}, {name}: {:.1} µs CPU, {:.1} µs wall, {read:.0} B read, {written:.0} B written per access",
                cpu * 1e6,
                wall * 1e6
            );
        }
        println!("{} MB on disk", evict_files(directory) / 1_000_000);
    }
    drop(store);
    fs::remove_dir_all(directory).unwrap();
}
