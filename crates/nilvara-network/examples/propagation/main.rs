//! Simulates the network's state machines under load, and reports the time until an item reaches 99% of honest nodes.

#[path = "../../tests/support/fixtures.rs"]
mod fixtures;
mod recorder;
#[path = "../../tests/support/simulation.rs"]
mod simulation;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use clap::{Parser, ValueEnum};
use fixtures::{create_attestation, create_block, create_transaction, create_vote};
use foldhash::{HashMap, HashSet};
use nilvara_network::{Action, Command, ControlFrame, Event, Frame, POLL_INTERVAL, PayloadFrame};
use nilvara_types::{BlockBody, Certificate, ConsensusMessage, Hash, Transaction};
use rand::{RngExt, seq::IndexedRandom};
use recorder::{Kind, Recorder, find_message_key};
use simulation::Simulation;

const DISCOVERY_TIME: Duration = Duration::from_secs(20);
const WARM_UP_TIME: Duration = Duration::from_secs(4);
const DRAIN_TIME: Duration = Duration::from_secs(4);
const BLOCK_INTERVAL: Duration = Duration::from_secs(2);
const BROKER_COUNT: u64 = 300;

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    /// Relays nothing.
    Silent,
    /// Announces, but sends no vote, transaction or chunk.
    Withhold,
}

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 800)]
    nodes: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The measured time, in block intervals of 2 s.
    #[arg(long, default_value_t = 4)]
    blocks: u32,
    #[arg(long, default_value_t = 4000.0)]
    transaction_rate: f64,
    /// Attestations have twice this rate.
    #[arg(long, default_value_t = 512.0)]
    vote_rate: f64,
    #[arg(long, default_value_t = 3333)]
    lanes_per_broker: u64,
    /// The share of transactions that have a conflicting one, submitted at another node.
    #[arg(long, default_value_t = 0.001)]
    conflict_share: f64,
    /// Adds this many unpublished transactions to the last block.
    #[arg(long, default_value_t = 0)]
    cold_transactions: u64,
    /// The share of nodes that turn faulty when the measurement starts.
    #[arg(long, default_value_t = 0.0)]
    faulty_share: f64,
    #[arg(long, value_enum, default_value_t = Fault::Silent)]
    fault: Fault,
    /// A line of the `[network]` table, such as `vote_gossip = "tree"`.
    #[arg(long)]
    set: Vec<String>,
}

/// What a future leader has received.
#[derive(Default)]
struct Leader {
    node_index: usize,
    transactions: Vec<Transaction>,
    messages: Vec<ConsensusMessage>,
}

struct Workload {
    options: Options,
    simulation: Simulation,
    recorder: Recorder,
    honest_nodes: Vec<usize>,
    leaders: VecDeque<Leader>,
    sequences: HashMap<u64, u64>,
    included_hashes: HashSet<Hash>,
    message_count: u64,
    height: u64,
}

impl Workload {
    fn choose_honest_node(&mut self) -> usize {
        *self.honest_nodes.choose(&mut self.simulation.rng).unwrap()
    }

    fn draw_count(&mut self, rate: f64) -> usize {
        (rate * POLL_INTERVAL.as_secs_f64() + self.simulation.rng.random::<f64>()) as usize
    }

    fn broadcast_message(&mut self, node_index: usize, message: ConsensusMessage) {
        if let Some(key) = find_message_key(&message) {
            self.recorder.record_creation(self.simulation.now, key);
        }
        self.simulation.nodes[node_index].protocol.handle_command(Command::Broadcast { message, source: None });
    }

    fn submit_message(&mut self) {
        self.message_count += 1;
        let message = match self.message_count % 3 {
            0 => ConsensusMessage::Vote(create_vote(self.message_count)),
            _ => ConsensusMessage::Attestation(create_attestation(
                self.message_count / 800,
                (self.message_count % 800) as u16,
            )),
        };
        let node_index = self.choose_honest_node();
        self.broadcast_message(node_index, message);
    }

    /// Brokers follow Zipf's law, and each submits through two nodes.
    fn submit_transaction(&mut self) {
        let rng = &mut self.simulation.rng;
        let broker = ((BROKER_COUNT + 1) as f64).powf(rng.random()) as u64 - 1;
        let lane = broker + BROKER_COUNT * rng.random_range(0..self.options.lanes_per_broker);
        let sequence = *self.sequences.entry(lane).and_modify(|sequence| *sequence += 1).or_default();
        let first_offset = rng.random_range(0..2);
        for variant in 0..1 + usize::from(rng.random_bool(self.options.conflict_share)) {
            let offset = 2 * broker as usize + (first_offset ^ variant);
            let node_index = self.honest_nodes[offset % self.honest_nodes.len()];
            let transaction = create_transaction(lane, sequence, 1 + variant);
            let key = (Kind::Transaction, transaction.witness_hash().get_prefix());
            self.recorder.record_creation(self.simulation.now, key);
            for leader in self.leaders.iter_mut().filter(|leader| leader.node_index == node_index) {
                leader.transactions.push(transaction.clone());
            }
            let command = Command::PublishTransactions { transactions: vec![transaction], source: None };
            self.simulation.nodes[node_index].protocol.handle_command(command);
        }
    }

    /// The block has every transaction that its leader has received, grouped by lane, and its newest votes.
    fn propose_block(&mut self) {
        let Leader { node_index, mut transactions, messages } = self.leaders.pop_front().unwrap();
        transactions.retain(|transaction| self.included_hashes.insert(transaction.witness_hash()));
        if self.leaders.is_empty() {
            transactions.extend((0..self.options.cold_transactions).map(|index| create_transaction(!index, 0, 1)));
        }
        transactions.sort_by_key(|transaction| *transaction.id());
        transactions.dedup_by_key(|transaction| (transaction.id().lane_key, transaction.id().sequence));
        let mut body = BlockBody::default();
        let mut signatures = std::collections::BTreeMap::<_, Vec<_>>::new();
        for message in messages.into_iter().rev() {
            match message {
                ConsensusMessage::Vote(vote) if body.votes.len() < 700 => body.votes.push(vote),
                ConsensusMessage::Attestation(signed) => {
                    signatures.entry(signed.statement).or_default().push((signed.signer_index, signed.signature));
                }
                _ => {}
            }
        }
        for (&statement, signatures) in signatures.iter_mut().rev().skip(1).take(2) {
            signatures.sort();
            body.certificates.push(Certificate { statement, signatures: Arc::new(mem::take(signatures)) });
        }
        self.height += 1;
        let block = create_block(self.height, body, &transactions);
        self.recorder.record_creation(self.simulation.now, (Kind::Payload, block.hash().get_prefix()));
        let command = Command::PublishPayload { block: block.clone(), payload: Arc::new(transactions) };
        self.simulation.nodes[node_index].protocol.handle_command(command);
        self.broadcast_message(node_index, ConsensusMessage::Block(block));
    }

    fn run_for(&mut self, duration: Duration) {
        self.simulation.run_for(duration, |now, node_index, action| {
            self.recorder.record_action(now, node_index, action);
            let Action::Deliver(event, _) = action else { return };
            for leader in self.leaders.iter_mut().filter(|leader| leader.node_index == node_index) {
                match event {
                    Event::Transactions { transactions, .. } => leader.transactions.extend_from_slice(transactions),
                    Event::Messages(messages) => leader.messages.extend(messages.iter().map(|pair| pair.1.clone())),
                    _ => {}
                }
            }
        });
    }

    /// The block is proposed early in the interval, so that it spreads under load.
    fn run_block_interval(&mut self) {
        for step in 0..BLOCK_INTERVAL.div_duration_f64(POLL_INTERVAL) as usize {
            (0..self.draw_count(3.0 * self.options.vote_rate)).for_each(|_| self.submit_message());
            (0..self.draw_count(self.options.transaction_rate)).for_each(|_| self.submit_transaction());
            if step == 0 {
                self.propose_block();
            }
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Returns the received and the distinct count of transactions, and then those of messages.
    fn count_copies(&self) -> [u64; 4] {
        let mut totals = [0; 4];
        for &index in &self.honest_nodes {
            let statistics = self.simulation.nodes[index].protocol.get_statistics();
            totals[0] += statistics.received_transaction_count;
            totals[1] += statistics.distinct_transaction_count;
            totals[2] += statistics.received_message_count;
            totals[3] += statistics.distinct_message_count;
        }
        totals
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let config = toml::from_str(&options.set.join("\n"))?;
    nilvara_network::check_config(&config)?;
    let mut simulation = Simulation::new(config, options.nodes, options.seed);
    let is_honest: Vec<_> = (0..options.nodes).map(|_| !simulation.rng.random_bool(options.faulty_share)).collect();
    let honest_nodes = (0..options.nodes).filter(|&index| is_honest[index]).collect();
    let recorder = Recorder::new(is_honest);
    let (leaders, sequences, included_hashes, message_count, height) = Default::default();
    let Options { blocks, fault, .. } = options;
    let mut workload = Workload {
        options,
        simulation,
        recorder,
        honest_nodes,
        leaders,
        sequences,
        included_hashes,
        message_count,
        height,
    };
    let warm_up_blocks = WARM_UP_TIME.div_duration_f64(BLOCK_INTERVAL) as u32;
    for _ in 0..warm_up_blocks + blocks {
        let node_index = workload.choose_honest_node();
        workload.leaders.push_back(Leader { node_index, ..Leader::default() });
    }
    workload.run_for(DISCOVERY_TIME);
    (0..warm_up_blocks).for_each(|_| workload.run_block_interval());

    for (node, _) in workload.simulation.nodes.iter_mut().zip(&workload.recorder.is_honest).filter(|pair| !pair.1) {
        match fault {
            Fault::Silent => node.is_silent = true,
            Fault::Withhold => node.filter_frame = remove_bodies,
        }
    }
    let start_counts = workload.count_copies();
    workload.recorder.is_measuring = true;
    (0..blocks).for_each(|_| workload.run_block_interval());
    workload.recorder.is_measuring = false;
    workload.run_for(DRAIN_TIME);

    workload.recorder.print_report(BLOCK_INTERVAL * blocks);
    let end_counts = workload.count_copies();
    let get_count = |index: usize| (end_counts[index] - start_counts[index]) as f64;
    let [transactions, messages] = [0, 2].map(|index| get_count(index) / get_count(index + 1).max(1.0));
    println!("Copies received: {transactions:.3} per transaction, {messages:.2} per vote or attestation");
    Ok(())
}

fn remove_bodies(frame: &mut Frame) -> bool {
    match frame {
        Frame::Control(ControlFrame::Gossip(batch)) => batch.items.clear(),
        Frame::Transactions(batch) => batch.items.clear(),
        _ => {}
    }
    !matches!(frame, Frame::Payload(_, PayloadFrame::Chunk { .. }))
}
