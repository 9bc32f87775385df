//! Compares the node's block relay with batch references and with erasure coding, on the simulator's links.
//!
//! Leaders take turns without consensus: each proposes all that it holds, once the previous payload has reached 99% of the
//! nodes and the votes have had their time. Every node checks the transactions that it has rebuilt against the leader's.

mod batches;
mod design;
mod erasure;
mod mesh;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand, value_parser};
use design::Design;
use foldhash::{HashMap, HashSet};
use mesh::{Arrival, Mesh};
use nilvara_network::{Command, POLL_INTERVAL};
use nilvara_types::{
    Block, BlockBody, BlockHeader, ConsensusMessage, Domain, Hash, Operation, Payload, PayloadCommitment, PublicKey,
    Signature, Transaction, TransactionBody, Transfer, Vote, compute_transactions_root,
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

const DISCOVERY_TIME: Duration = Duration::from_secs(20);
/// The trees form during these blocks, which are not measured and have no cold transactions.
const WARM_UP_BLOCK_COUNT: u64 = 4;
const VOTING_TIME: Duration = Duration::from_millis(450);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOSS_SHARE: f64 = 0.005;
const BROKER_COUNT: f64 = 300.0;
/// These votes only sample the delay of consensus messages.
const VOTE_RATE: f64 = 40.0;

#[derive(Clone, Copy, Subcommand)]
enum DesignOptions {
    /// The node's relay.
    ShortIds,
    Batches {
        /// The shortest time between two batches of one origin.
        #[arg(long, default_value = "70ms", value_parser = nilvara_types::parse_duration)]
        interval: Duration,
    },
    Erasure {
        /// The size of all shards over that of the payload.
        #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(2..))]
        expansion: u8,
        /// To how many peers a node forwards a shard before it has decoded.
        #[arg(long, default_value_t = 2)]
        fanout: usize,
    },
}

#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    design: DesignOptions,
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u16).range(4..))]
    nodes: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u64).range(1..))]
    blocks: u64,
    /// Gossiped transactions per second.
    #[arg(long, default_value_t = 4000)]
    rate: u32,
    /// Per block, the transactions that only its leader has.
    #[arg(long, default_value_t = 0)]
    cold_transactions: usize,
    /// Mbit/s per node, each way.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u32).range(1..))]
    bandwidth: u32,
    /// A quarter of the nodes send no key, chunk or shard.
    #[arg(long)]
    withhold: bool,
}

/// A time ends when 99% of the nodes that do not withhold have the payload or the vote.
#[derive(Debug, Serialize)]
struct Report {
    block_p50_ms: u128,
    block_max_ms: u128,
    /// From the submission of a gossiped transaction.
    transaction_p99_ms: u128,
    vote_p99_ms: u128,
    /// What a node sends for payloads, over their transactions.
    payload_bytes_per_transaction: f64,
    /// All that a node sends, including gossip and packet headers, over the same.
    sent_bytes_per_transaction: f64,
}

/// Returns a transaction of about 180 bytes per operation. The network verifies no signature.
fn create_transaction(sender: Hash, operation_count: usize) -> Transaction {
    let sender = PublicKey(sender.0);
    let create_operation = |index| {
        let reference = "r".repeat(if index == 0 { 8 } else { 136 });
        Operation::Transfer(Transfer { recipient: sender, asset: 1.into(), amount: 1, reference })
    };
    let operations = (0..operation_count).map(create_operation).collect();
    let body = TransactionBody { sender, lane: 0, sequence: 0, expiry_height: 1000, fee: 1, operations, nonce: None };
    Transaction::new(body, Signature([0; 64])).expect("operation_count is 1 to 256")
}

/// Returns 0 if there are no `times`.
fn compute_percentile_ms(times: &mut [Duration], percent: usize) -> u128 {
    times.sort_unstable();
    times.get((times.len() * percent).div_ceil(100).saturating_sub(1)).map_or(0, Duration::as_millis)
}

#[derive(Default)]
struct Samples {
    block_times: Vec<Duration>,
    transaction_times: Vec<Duration>,
    vote_times: Vec<Duration>,
    transaction_count: usize,
}

struct Benchmark {
    mesh: Mesh,
    rate: u32,
    honest_indexes: Vec<usize>,
    created_count: u64,
    /// By witness hash.
    submission_times: HashMap<Hash, Duration>,
    included_items: HashSet<Hash>,
    /// By block hash, the root of the leader's transactions.
    expected_roots: HashMap<Hash, Hash>,
    /// For each vote or block that is still spreading, its creation time and the count of nodes that have it.
    progress: HashMap<Hash, (Duration, usize)>,
    samples: Samples,
}

impl Benchmark {
    fn new(options: &Options) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        let create_design = |index: u16| -> Box<dyn Design> {
            match options.design {
                DesignOptions::ShortIds => Box::new(design::ShortIds),
                DesignOptions::Batches { interval } => Box::new(batches::Batches::new(interval)),
                DesignOptions::Erasure { expansion, fanout } => {
                    Box::new(erasure::Erasure::new(expansion.into(), fanout, index.into()))
                }
            }
        };
        let mut honest_indexes = Vec::from_iter(0..usize::from(options.nodes));
        honest_indexes.shuffle(&mut random);
        let mut mesh =
            Mesh::new((0..options.nodes).map(create_design).collect(), options.bandwidth, LOSS_SHARE, random);
        for index in honest_indexes.drain(..usize::from(options.withhold) * mesh.nodes.len() / 4) {
            mesh.nodes[index].is_withholding = true;
        }
        while mesh.now < DISCOVERY_TIME {
            mesh.run_tick();
        }
        let (created_count, submission_times, included_items, expected_roots, progress, samples) = Default::default();
        let rate = options.rate;
        Self {
            mesh,
            rate,
            honest_indexes,
            created_count,
            submission_times,
            included_items,
            expected_roots,
            progress,
            samples,
        }
    }

    fn create_unique_transaction(&mut self) -> Transaction {
        self.created_count += 1;
        create_transaction(Hash::compute(Domain::KeyDerivation, &self.created_count), 1)
    }

    fn choose_honest_index(&mut self) -> usize {
        *self.honest_indexes.choose(&mut self.mesh.random).expect("three quarters of the nodes are honest")
    }

    fn draw_count(&mut self, rate: f64) -> usize {
        (rate * POLL_INTERVAL.as_secs_f64() + self.mesh.random.random::<f64>()) as usize
    }

    fn broadcast_message(&mut self, index: usize, hash: Hash, message: ConsensusMessage) {
        self.progress.insert(hash, (self.mesh.now, 1));
        self.mesh.nodes[index].protocol.handle_command(Command::Broadcast { message, source: None });
    }

    /// Brokers follow Zipf's law, and each submits through two nodes.
    fn submit_transactions(&mut self) {
        let mut submissions = vec![Vec::new(); self.mesh.nodes.len()];
        for _ in 0..self.draw_count(self.rate.into()) {
            let broker_index = (BROKER_COUNT + 1.0).powf(self.mesh.random.random()) as usize - 1;
            let offset = (2 * broker_index + self.mesh.random.random_range(0..2)) % self.honest_indexes.len();
            let transaction = self.create_unique_transaction();
            self.submission_times.insert(transaction.witness_hash(), self.mesh.now);
            submissions[self.honest_indexes[offset]].push(transaction);
        }
        for (node, transactions) in self.mesh.nodes.iter_mut().zip(submissions) {
            node.submit_transactions(self.mesh.now, transactions);
        }
    }

    fn run_tick(&mut self) -> Result<()> {
        self.submit_transactions();
        for _ in 0..self.draw_count(VOTE_RATE) {
            let (index, nonce) = (self.choose_honest_index(), self.mesh.random.random());
            let vote = Vote::new(Hash::ZERO, PublicKey([1; 32]), 0, nonce);
            self.broadcast_message(index, vote.hash(), ConsensusMessage::Vote(vote));
        }
        for arrival in self.mesh.run_tick() {
            let (hash, times) = match arrival {
                Arrival::Vote(hash) => (hash, &mut self.samples.vote_times),
                Arrival::Payload(block, transactions) => {
                    let root = compute_transactions_root(&transactions);
                    ensure!(
                        root == self.expected_roots[&block],
                        "block {block} was rebuilt with the wrong root {root}"
                    );
                    (block, &mut self.samples.block_times)
                }
            };
            let Some((start_time, node_count)) = self.progress.get_mut(&hash) else { continue };
            *node_count += 1;
            if 100 * *node_count >= 99 * self.honest_indexes.len() {
                times.push(self.mesh.now - *start_time);
                self.progress.remove(&hash);
            }
        }
        Ok(())
    }

    /// Returns the block's hash and transactions.
    fn propose_block(&mut self, height: u64, cold_count: usize) -> Result<(Hash, Payload)> {
        let cold_transactions = Vec::from_iter((0..cold_count).map(|_| self.create_unique_transaction()));
        let leader_index = self.honest_indexes[height as usize % self.honest_indexes.len()];
        let leader = &mut self.mesh.nodes[leader_index];
        let mut items = leader.design.build_cold_items(cold_transactions);
        items.extend(leader.mempool.drain(..).filter(|item| self.included_items.insert(item.witness_hash())));
        let (items, body) = (Arc::new(items), BlockBody::default());
        let payload = PayloadCommitment {
            transaction_count: items.len() as u32,
            transactions_root: compute_transactions_root(&items),
            state_root: leader.design.commit_payload(&items),
            ..PayloadCommitment::default()
        };
        let header = BlockHeader { height, body_hash: body.compute_hash(), payload, ..BlockHeader::default() };
        let block = Arc::new(Block::new(header, body, Signature([0; 64]))?);
        leader.design.publish_payload(&mut leader.protocol, block.clone(), items.clone());
        let (hash, transactions) = (block.hash(), leader.design.list_transactions(items));
        self.expected_roots.insert(hash, compute_transactions_root(&transactions));
        self.broadcast_message(leader_index, hash, ConsensusMessage::Block(block));
        Ok((hash, transactions))
    }

    fn run_height(&mut self, height: u64, cold_count: usize) -> Result<()> {
        let proposal_time = self.mesh.now + VOTING_TIME;
        while self.mesh.now < proposal_time {
            self.run_tick()?;
        }
        let (hash, transactions) = self.propose_block(height, cold_count)?;
        while let Some(&(_, node_count)) = self.progress.get(&hash) {
            let is_timely = self.mesh.now < proposal_time + BLOCK_TIMEOUT;
            ensure!(is_timely, "the payload of height {height} has reached {node_count} nodes in {BLOCK_TIMEOUT:?}");
            self.run_tick()?;
        }
        let submission_times =
            transactions.iter().filter_map(|item| self.submission_times.remove(&item.witness_hash()));
        self.samples.transaction_times.extend(submission_times.map(|time| self.mesh.now - time));
        self.samples.transaction_count += transactions.len();
        Ok(())
    }
}

fn run_benchmark(options: &Options) -> Result<Report> {
    let mut benchmark = Benchmark::new(options);
    (1..=WARM_UP_BLOCK_COUNT).try_for_each(|height| benchmark.run_height(height, 0))?;
    (benchmark.samples, benchmark.mesh.payload_bytes, benchmark.mesh.transport.sent_bytes) = Default::default();
    for offset in 1..=options.blocks {
        benchmark.run_height(WARM_UP_BLOCK_COUNT + offset, options.cold_transactions)?;
    }
    let Benchmark { mesh, mut samples, .. } = benchmark;
    let divisor = (samples.transaction_count * mesh.nodes.len()) as f64;
    Ok(Report {
        block_p50_ms: compute_percentile_ms(&mut samples.block_times, 50),
        block_max_ms: compute_percentile_ms(&mut samples.block_times, 100),
        transaction_p99_ms: compute_percentile_ms(&mut samples.transaction_times, 99),
        vote_p99_ms: compute_percentile_ms(&mut samples.vote_times, 99),
        payload_bytes_per_transaction: mesh.payload_bytes as f64 / divisor,
        sent_bytes_per_transaction: mesh.transport.sent_bytes as f64 / divisor,
    })
}

fn main() -> Result<()> {
    println!("{}", serde_json::to_string(&run_benchmark(&Options::parse())?)?);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_payload_bytes(arguments: &str) -> f64 {
        let options = Options::parse_from(format!("relay_comparison --nodes 8 --blocks 2 {arguments}").split(' '));
        run_benchmark(&options).unwrap().payload_bytes_per_transaction
    }

    #[test]
    fn each_design_rebuilds_partly_cold_payloads_while_a_quarter_withholds() {
        for design in ["short-ids", "batches", "erasure --expansion 2"] {
            let byte_count = measure_payload_bytes(&format!("--rate 200 --cold-transactions 600 --withhold {design}"));
            assert!(byte_count > 100.0, "{design} sent {byte_count} bytes per transaction");
        }
    }
}
