//! Measures the disk use of an idle network, by writing blocks of its shape to a store in a temporary directory.
//!
//! Keys, nonces and signatures are random bytes. The blocks are written faster than real time.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nilvara_storage::{Store, StoreOptions, StoreReader};
use nilvara_types::*;

/// The heights from a block's prepare to its finalization.
const FINALITY_DELAY_HEIGHTS: usize = 3;

#[derive(Parser)]
struct Arguments {
    /// All mine at the same rate, and every certificate has a signature of each.
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u16).range(1..))]
    signer_count: u16,
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u64).range(250..))]
    height_interval_ms: u64,
    #[arg(long, default_value_t = 18_000, value_parser = clap::value_parser!(u64).range(10..))]
    height_count: u64,
    /// A value above `height_count` turns compaction off.
    #[arg(long, default_value_t = StoreOptions::default().certificate_heights)]
    certificate_heights: u64,
}

impl Arguments {
    fn create_certificate(&self, block: &Block, phase: Phase) -> Certificate {
        let statement =
            Statement { epoch: 0, boundary: Hash(rand::random()), height: block.height(), block: block.hash(), phase };
        let signatures = (0..self.signer_count).map(|index| (index, Signature(rand::random())));
        Certificate { statement, signatures: Arc::new(signatures.collect()) }
    }

    fn create_block(&self, parameters: &Parameters, miners: &[PublicKey], parent: &Block) -> Result<ExecutedBlock> {
        let timestamp_ms = parent.header().timestamp_ms + self.height_interval_ms;
        let create_vote = |parent| {
            let (miner, age_ms) =
                (miners[rand::random_range(..miners.len())], rand::random_range(..self.height_interval_ms));
            Vote::new(parent, miner, timestamp_ms - age_ms, rand::random())
        };
        let quorum_size = u64::from(parameters.votes_per_block);
        let vote_count = quorum_size * self.height_interval_ms / parameters.block_interval_ms;
        let body = BlockBody {
            votes: (0..quorum_size).map(|_| create_vote(parent.hash())).collect(),
            late_votes: (quorum_size..vote_count).map(|_| create_vote(parent.parent())).collect(),
            certificates: vec![self.create_certificate(parent, Phase::Prepare)],
            ..BlockBody::default()
        };
        let header = BlockHeader {
            version: BLOCK_VERSION,
            height: parent.height() + 1,
            parent: parent.hash(),
            timestamp_ms,
            body_hash: body.compute_hash(),
            ..BlockHeader::default()
        };
        let block = Arc::new(Block::new(header, body, Signature(rand::random()))?);
        Ok(ExecutedBlock { block, payload: Payload::default(), rejections: Rejections::default() })
    }
}

fn sum_allocated_bytes(path: &Path) -> Result<u64> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| sum_allocated_bytes(&entry?.path())).sum();
    }
    // A background thread may have deleted the file.
    Ok(path.metadata().map_or(0, |metadata| metadata.blocks() * 512))
}

/// Returns the size of `directory` once it has not changed for two seconds.
fn wait_for_stable_size(directory: &Path) -> Result<u64> {
    loop {
        let byte_count = sum_allocated_bytes(directory)?;
        thread::sleep(Duration::from_secs(2));
        if sum_allocated_bytes(directory)? == byte_count {
            return Ok(byte_count);
        }
    }
}

fn print_durations(label: &str, mut durations: Vec<Duration>) {
    durations.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}, maximum {max:.1?}");
}

fn measure_reads(reader: &StoreReader) -> Result<()> {
    let (mut block_durations, mut proof_durations, mut max_proof_bytes) = (Vec::new(), Vec::new(), 0);
    for _ in 0..1_000 {
        let (height, start) = (rand::random_range(1..reader.get_stored_height() / 2), Instant::now());
        let block = reader.read_block(height)?.into_option().context("a block is missing")?;
        block_durations.push(start.elapsed());
        let start = Instant::now();
        let proof = reader.read_finality_proof(height)?.into_option().context("a proof is missing")?;
        proof_durations.push(start.elapsed());
        ensure!(block.height() == height && proof.headers[0] == *block.header(), "wrong data at height {height}");
        max_proof_bytes = max_proof_bytes.max(encode(&proof).len());
    }
    print_durations("read an old block", block_durations);
    print_durations("read an old proof", proof_durations);
    println!("largest proof: {max_proof_bytes} bytes");
    Ok(())
}

fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let miners: Vec<_> = (0..arguments.signer_count).map(|_| PublicKey(rand::random())).collect();
    let founders = miners.iter().map(|&key| Signer { key, weight: 1 }).collect();
    let genesis = Genesis::new("benchmark", 1_800_000_000_000, Profile::Fast.to_parameters(), &[], founders, &[]);
    let options = StoreOptions { certificate_heights: arguments.certificate_heights, ..StoreOptions::default() };
    let (mut store, _) = Store::open(directory.path(), &genesis, &miners[0], options)?;
    let count_segments = || -> Result<usize> {
        let entries = fs::read_dir(directory.path().join("log"))?.flatten();
        Ok(entries.filter(|entry| entry.path().extension().is_some_and(|extension| extension == "heights")).count())
    };

    let (mut parent, table) = (Arc::new(genesis.build_block()), genesis.build_signer_table());
    let (mut tentative_blocks, mut commit_durations, mut samples) = (Vec::new(), Vec::new(), Vec::new());
    for height in 1..=arguments.height_count {
        let (executed, start) = (arguments.create_block(&genesis.parameters, &miners, &parent)?, Instant::now());
        store.append_block(&executed)?;
        store.append_signing_state(&[0; 64])?;
        store.commit()?;
        commit_durations.push(start.elapsed());
        parent = executed.block.clone();
        tentative_blocks.push((executed, BlockRisk { vote_risk: Some(1e-9), signer_risk: 0.0 }));
        if tentative_blocks.len() > FINALITY_DELAY_HEIGHTS {
            let blocks = [tentative_blocks.remove(0)];
            let block = &blocks[0].0.block;
            let (headers, certificate) =
                (vec![block.header().clone()], arguments.create_certificate(block, Phase::Commit));
            store.append_finalization(&blocks, &FinalityProof::new(headers, certificate), Some(&table))?;
            store.append_reported_block(block.height(), block.hash())?;
        }
        store.append_signing_state(&[0; 64])?;
        store.commit()?;
        // At the start of each segment, the uncompacted ones have the same size, so differences show the lasting growth.
        if count_segments()? > samples.len() {
            samples.push((height, wait_for_stable_size(directory.path())?));
        }
    }
    let [(first_height, first_bytes), .., (last_height, last_bytes)] = samples[samples.len() / 2..] else {
        anyhow::bail!("height_count fills {} segments, expected at least 3", samples.len());
    };
    let bytes_per_height = (last_bytes - first_bytes) / (last_height - first_height);
    let gigabytes_per_day = (bytes_per_height * 86_400_000 / arguments.height_interval_ms) as f64 / 1e9;
    println!("heights {first_height} to {last_height}: {bytes_per_height} bytes each, {gigabytes_per_day:.2} GB a day");
    println!("constant part: {} MB", last_bytes.saturating_sub(bytes_per_height * last_height) / 1_000_000);
    print_durations("commit a block and a signing state", commit_durations);
    measure_reads(&store.create_reader())
}
