//! Simulates the network's state machines under the traffic of consensus, and reports latencies and bytes.

mod chain;
#[path = "../../tests/support/fixtures.rs"]
mod fixtures;
mod processor;
mod recorder;
#[path = "../../tests/support/simulation.rs"]
mod simulation;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use chain::Chain;
use clap::{Parser, ValueEnum};
use fixtures::{create_transaction, create_vote};
use nilvara_network::{BlockFrame, Command, ControlFrame, Frame, POLL_INTERVAL, PayloadFrame, Priority};
use nilvara_types::{BlockBody, ConsensusMessage, Hash, Heartbeat, Signature, Vote};
use processor::Processor;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use recorder::{Kind, Recorder, format_latencies, get_transaction_key};
use simulation::{Simulation, create_signer_table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Those of `scripts/measure_latency.py`.
const ROUND_TRIP_MS: [[u64; 4]; 4] = [[30, 58, 104, 198], [58, 30, 132, 208], [104, 132, 30, 278], [198, 208, 278, 30]];
/// Only this many nodes lead, because a mempool per node would take most of the simulation's time.
const LEADER_COUNT: usize = 24;
const DISCOVERY_TIME: Duration = Duration::from_secs(20);
const BROKER_COUNT: u64 = 300;
const VOTE_RATE: f64 = 512.0;
/// Per node.
const HEARTBEAT_RATE: f64 = 0.25;
/// A leader has received the votes of this age.
const MIN_VOTE_AGE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    /// Sends nothing but pings.
    Silent,
    /// Announces, but sends no vote, signature, certificate, transaction, key or chunk.
    Withhold,
    /// The first region loses power, whatever `faulty_share` is.
    Region,
}

#[derive(Parser)]
#[command(args_override_self = true)]
struct Options {
    #[arg(long, default_value_t = 800)]
    nodes: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The measured time.
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long, default_value_t = 6)]
    warm_up_seconds: u64,
    /// The time for which the load continues unmeasured.
    #[arg(long, default_value_t = 4)]
    drain_seconds: u64,
    #[arg(long, default_value_t = 4000.0)]
    transaction_rate: f64,
    /// The share of the transactions that enter at one node, beside those of its brokers.
    #[arg(long, default_value_t = 0.0)]
    busiest_share: f64,
    /// Gives all transactions the priority of excess ones.
    #[arg(long)]
    excess: bool,
    /// Multiplies the times of the model in `processor.rs`. At 1, it resembles four nodes per VM of 8 cores.
    #[arg(long, default_value_t = 0.0)]
    cpu_factor: f64,
    /// The share of nodes whose processor is 2.5 times slower.
    #[arg(long, default_value_t = 0.1)]
    slow_cpu_share: f64,
    /// How often a node's uplink pauses, like a VM's tunnel that waits for a core, relative to its network thread.
    #[arg(long, default_value_t = 0.0)]
    uplink_pause_factor: f64,
    /// Makes the busiest origin's processor this many times slower.
    #[arg(long, default_value_t = 1.0)]
    busiest_cpu_factor: f64,
    /// Whether admissions wait for the execution of blocks.
    #[arg(long)]
    blocking_execution: bool,
    /// The time from a leader's prepare certificate to the start of its build.
    #[arg(long, default_value_t = 0)]
    proposal_delay_ms: u64,
    /// The time at the start of the measurement in which the `burst` options apply.
    #[arg(long, default_value_t = 0)]
    burst_seconds: u64,
    #[arg(long, default_value_t = 12_000.0)]
    burst_rate: f64,
    #[arg(long)]
    burst_megabits: Option<f64>,
    #[arg(long)]
    burst_loss_share: Option<f64>,
    /// The limit of each node in each direction.
    #[arg(long, default_value_t = 1000.0)]
    megabits: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_share: f64,
    /// The share of nodes that have `slow_megabits`.
    #[arg(long, default_value_t = 0.0)]
    slow_share: f64,
    #[arg(long, default_value_t = 15.0)]
    slow_megabits: f64,
    #[arg(long, default_value_t = 100_000)]
    max_block_transactions: usize,
    /// A leader proposes the transactions that it has held for this long.
    #[arg(long, default_value_t = 0)]
    min_transaction_age_ms: u64,
    /// Adds this many unpublished transactions to the first measured block.
    #[arg(long, default_value_t = 0)]
    cold_transactions: u64,
    /// The share of nodes that turn faulty `fault_second` seconds into the measurement.
    #[arg(long, default_value_t = 0.0)]
    faulty_share: f64,
    #[arg(long, value_enum, default_value_t = Fault::Silent)]
    fault: Fault,
    #[arg(long, default_value_t = 0)]
    fault_second: u64,
    /// A line of the `[network]` table, such as `vote_gossip = "tree"`.
    #[arg(long)]
    set: Vec<String>,
}

struct Workload {
    options: Options,
    simulation: Simulation,
    chain: Chain,
    honest_nodes: Vec<usize>,
    leaders: Vec<usize>,
    leader: usize,
    /// The votes that no block contains, with their creation times.
    votes: VecDeque<(Duration, Vote)>,
    /// The time, the origin and the witness hash of each measured transaction.
    submissions: Vec<(Duration, usize, Hash)>,
    item_count: u64,
}

impl Workload {
    fn choose_honest_node(&mut self) -> usize {
        *self.honest_nodes.choose(&mut self.simulation.rng).unwrap()
    }

    fn draw_count(&mut self, rate: f64) -> usize {
        (rate * POLL_INTERVAL.as_secs_f64() + self.simulation.rng.random::<f64>()) as usize
    }

    fn submit_vote(&mut self) {
        let (now, node_index) = (self.simulation.now, self.choose_honest_node());
        self.item_count += 1;
        let (parent, miner) = (Hash([self.chain.height as u8; 32]), create_vote(node_index as u64).miner());
        let vote = Vote::new(parent, miner, now.as_millis() as u64, self.item_count);
        self.votes.push_back((now, vote));
        self.chain.recorder.record_creation(now, (Kind::Vote, self.item_count));
        self.chain.broadcast_message(now, node_index, ConsensusMessage::Vote(vote));
    }

    fn submit_heartbeat(&mut self) {
        let (now, node_index) = (self.simulation.now, self.choose_honest_node());
        let (key, signature) = (create_vote(node_index as u64).miner(), Signature(self.simulation.rng.random()));
        let (instance, sequence, timestamp_ms, epoch, height, is_trusted, is_signing, nonces) = Default::default();
        let heartbeat = Heartbeat {
            key,
            instance,
            sequence,
            timestamp_ms,
            epoch,
            height,
            is_trusted,
            is_signing,
            is_lagging: false,
            has_waiver: false,
            nonces,
            operation_parts: None,
            signature,
        };
        self.chain.broadcast_message(now, node_index, ConsensusMessage::Heartbeat(Arc::new(heartbeat)));
    }

    /// Brokers follow Zipf's law, and each submits through two nodes.
    fn submit_transaction(&mut self) {
        let (now, rng) = (self.simulation.now, &mut self.simulation.rng);
        let broker = ((BROKER_COUNT + 1) as f64).powf(rng.random()) as usize - 1;
        let rank = if rng.random_bool(self.options.busiest_share) { 0 } else { 2 * broker + rng.random_range(0..2) };
        let node_index = self.honest_nodes[rank % self.honest_nodes.len()];
        self.item_count += 1;
        let transaction = create_transaction(self.item_count, self.item_count, 1);
        if let Some(key) = get_transaction_key(&transaction) {
            self.chain.recorder.record_creation(now, key);
        }
        if self.chain.recorder.is_measuring {
            self.submissions.push((now, node_index, transaction.witness_hash()));
        }
        self.chain.signers[node_index].local_hashes.insert(transaction.witness_hash());
        self.chain.submit_transactions(now, node_index, None, vec![transaction]);
    }

    fn propose_block_if_due(&mut self) {
        let (now, chain) = (self.simulation.now, &mut self.chain);
        let prepare_time = chain.signers[self.leader].prepare_times.get(&chain.height);
        if chain.height > 0
            && prepare_time.is_none_or(|&time| now < time + Duration::from_millis(self.options.proposal_delay_ms))
        {
            return;
        }
        let cold_count =
            if chain.recorder.is_measuring { std::mem::take(&mut self.options.cold_transactions) } else { 0 };
        for index in 0..cold_count {
            chain.signers[self.leader].mempool.push_front((Duration::ZERO, create_transaction(!index, 0, 1)));
        }
        let votes = std::iter::from_fn(|| Some(self.votes.pop_front_if(|(time, _)| *time + MIN_VOTE_AGE <= now)?.1));
        let body = BlockBody { votes: votes.collect(), ..BlockBody::default() };
        chain.signers[self.leader].backlog = self.simulation.nodes[self.leader].protocol.get_backlog();
        let min_age = Duration::from_millis(self.options.min_transaction_age_ms);
        chain.propose_block(now, self.leader, body, min_age, self.options.max_block_transactions + cold_count as usize);
        self.leader = self.leaders[self.chain.height as usize % self.leaders.len()];
    }

    fn run_load(&mut self, seconds: u64, is_burst: bool) {
        let Options { burst_megabits, burst_loss_share, megabits, slow_megabits, loss_share, .. } = self.options;
        self.simulation.loss_share = burst_loss_share.filter(|_| is_burst).unwrap_or(loss_share);
        for (index, node) in self.simulation.nodes.iter_mut().enumerate() {
            let is_slow = !self.chain.recorder.is_measured[index] && self.honest_nodes.contains(&index);
            node.megabits =
                burst_megabits.filter(|_| is_burst).unwrap_or(if is_slow { slow_megabits } else { megabits });
        }
        let transaction_rate = if is_burst { self.options.burst_rate } else { self.options.transaction_rate };
        for _ in 0..Duration::from_secs(seconds).div_duration_f64(POLL_INTERVAL) as usize {
            (0..self.draw_count(VOTE_RATE)).for_each(|_| self.submit_vote());
            (0..self.draw_count(HEARTBEAT_RATE * self.honest_nodes.len() as f64)).for_each(|_| self.submit_heartbeat());
            (0..self.draw_count(transaction_rate)).for_each(|_| self.submit_transaction());
            self.propose_block_if_due();
            let now = self.simulation.now;
            self.chain.finish_tasks(now + POLL_INTERVAL);
            for (node, signer) in self.simulation.nodes.iter_mut().zip(&mut self.chain.signers) {
                if node.resume_time <= now {
                    node.resume_time = now + signer.processor.draw_preemption_time(transaction_rate);
                }
                if node.uplink_time <= now + POLL_INTERVAL {
                    let pause =
                        signer.processor.draw_preemption_time(transaction_rate * self.options.uplink_pause_factor);
                    node.uplink_time = node.uplink_time.max(now + pause);
                }
            }
            for (node_index, command) in self.chain.commands.drain(..) {
                self.simulation.nodes[node_index].protocol.handle_command(command);
            }
            self.simulation.run_for(POLL_INTERVAL, |now, node_index, action| {
                self.chain.recorder.record_action(node_index, action);
                if let nilvara_network::Action::Deliver(event, _) = action {
                    self.chain.handle_event(now, node_index, event);
                }
            });
        }
    }

    /// Returns, for each measured node, the sent bytes and the received and distinct transactions and messages.
    fn list_counters(&self) -> Vec<[u64; 5]> {
        let nodes = self.simulation.nodes.iter().zip(&self.chain.recorder.is_measured).filter(|pair| *pair.1);
        let read_counters = |(node, _): (&simulation::Node, _)| {
            let statistics = node.protocol.get_statistics();
            [
                node.sent_bytes as u64,
                statistics.received_transaction_count,
                statistics.distinct_transaction_count,
                statistics.received_message_count,
                statistics.distinct_message_count,
            ]
        };
        nodes.map(read_counters).collect()
    }

    /// Reports the time from each submission until its origin holds the prepare certificate of its block.
    fn print_submissions(&self, start_time: Duration) {
        let compute_latency = |(time, origin, hash): &(Duration, usize, Hash)| {
            let height = self.chain.inclusion_heights.get(hash)?;
            Some(*self.chain.signers[*origin].prepare_times.get(height)? - *time)
        };
        for (name, is_measured) in [("Submit to prepared", true), ("The same at slow nodes", false)] {
            let submissions =
                self.submissions.iter().filter(|entry| self.chain.recorder.is_measured[entry.1] == is_measured);
            println!("{name}: {}", format_latencies(submissions.map(compute_latency)));
        }
        let mut intervals = vec![(0, 0.0); self.options.seconds.div_ceil(10) as usize];
        for submission in &self.submissions {
            let (offset, latency) = (submission.0 - start_time, compute_latency(submission));
            let max_latency = &mut intervals[offset.as_secs() as usize / 10].1;
            *max_latency = latency.map_or(f64::INFINITY, |latency| latency.as_secs_f64()).max(*max_latency);
            if let Some(interval) =
                latency.and_then(|latency| intervals.get_mut((offset + latency).as_secs() as usize / 10))
            {
                interval.0 += 1;
            }
        }
        let intervals = intervals.iter().map(|(count, max_latency)| format!("{}/s {max_latency:.1} s", count / 10));
        println!("Per 10 s, prepared and longest latency: {}", Vec::from_iter(intervals).join(", "));
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let config = toml::from_str(&options.set.join("\n"))?;
    nilvara_network::check_config(&config)?;
    let mut simulation = Simulation::new(config, options.nodes, options.seed);
    let mut faulty_nodes = Vec::from_iter(0..options.nodes);
    faulty_nodes.shuffle(&mut simulation.rng);
    let honest_nodes: Vec<_> = if options.fault == Fault::Region {
        faulty_nodes.extract_if(.., |index| *index % 4 != 0).collect()
    } else {
        faulty_nodes.split_off((options.faulty_share * options.nodes as f64) as usize)
    };
    let slow_count = (options.slow_share * options.nodes as f64) as usize;
    let slow_nodes: Vec<_> = honest_nodes.sample(&mut simulation.rng, slow_count).copied().collect();
    let is_measured = (0..options.nodes).map(|index| !faulty_nodes.contains(&index) && !slow_nodes.contains(&index));
    let priority = if options.excess { Priority::Excess } else { Priority::Normal };
    let mut chain = Chain::new(Recorder::new(is_measured.collect()), priority);
    let leaders: Vec<_> = honest_nodes.sample(&mut simulation.rng, LEADER_COUNT).copied().collect();
    let table = create_signer_table(options.nodes);
    for (index, signer) in chain.signers.iter_mut().enumerate() {
        let factor = options.cpu_factor * if simulation.rng.random_bool(options.slow_cpu_share) { 2.5 } else { 1.0 };
        let factor = if index == honest_nodes[0] { options.cpu_factor * options.busiest_cpu_factor } else { factor };
        signer.processor = Processor::new(factor, options.blocking_execution, simulation.rng.random());
        signer.is_leader = leaders.contains(&index);
        chain.commands.push((index, Command::SetSigners { epoch: 0, table: table.clone() }));
        // The chain relays instead.
        simulation.nodes[index].is_silent = true;
    }
    simulation.round_trips_ms = ROUND_TRIP_MS;
    simulation.run_for(DISCOVERY_TIME, |_, _, _| {});

    let Options { seconds, burst_seconds, drain_seconds, warm_up_seconds, fault, fault_second, .. } = options;
    let (leader, (votes, submissions, item_count)) = (leaders[0], Default::default());
    let mut workload =
        Workload { options, simulation, chain, honest_nodes, leaders, leader, votes, submissions, item_count };
    workload.run_load(warm_up_seconds, false);
    let (start_time, start_counters) = (workload.simulation.now, workload.list_counters());
    workload.chain.recorder.is_measuring = true;
    for second in 0..seconds {
        for &index in faulty_nodes.iter().filter(|_| second == fault_second) {
            start_fault(&mut workload.simulation.nodes[index], fault);
        }
        workload.run_load(1, second < burst_seconds);
    }
    workload.chain.recorder.is_measuring = false;
    let end_counters = workload.list_counters();
    workload.run_load(drain_seconds, false);

    workload.chain.recorder.print_report(Duration::from_secs(seconds));
    workload.print_submissions(start_time);
    let list_increases = |index: usize| {
        start_counters.iter().zip(&end_counters).map(move |(start, end)| (end[index] - start[index]) as f64)
    };
    let [transactions, messages] =
        [1, 3].map(|index| list_increases(index).sum::<f64>() / list_increases(index + 1).sum::<f64>());
    println!("Copies received: {transactions:.3} per transaction, {messages:.2} per vote, heartbeat or signature");
    let rates = list_increases(0).map(|byte_count| byte_count * 8e-6 / seconds as f64);
    let mean_rate = rates.clone().sum::<f64>() / end_counters.len() as f64;
    println!("Sent with headers: mean {mean_rate:.1} Mbit/s, max {:.1}", rates.fold(0.0, f64::max));
    Ok(())
}

fn start_fault(node: &mut simulation::Node, fault: Fault) {
    match fault {
        Fault::Silent => {
            node.filter_frame = |frame| matches!(frame, Frame::Control(ControlFrame::Ping(_) | ControlFrame::Pong(_)))
        }
        Fault::Withhold => node.filter_frame = remove_bodies,
        Fault::Region => (node.side, node.resume_time) = (1, Duration::MAX),
    }
}

fn remove_bodies(frame: &mut Frame) -> bool {
    match frame {
        Frame::Control(ControlFrame::Gossip(batch)) => batch.items.clear(),
        Frame::Transactions(batch) => batch.items.clear(),
        Frame::Control(ControlFrame::Signatures(batch)) => {
            batch.announcements.0.extend(batch.signatures.drain(..).map(|(signer, _)| signer));
            batch.announcements.0.sort_unstable();
            batch.announcements.0.dedup();
        }
        Frame::Control(ControlFrame::Votes(_))
        | Frame::Block(BlockFrame::CompactCertificate(_) | BlockFrame::Message(_))
        | Frame::Payload(_, PayloadFrame::Chunk { .. } | PayloadFrame::Keys { .. }) => return false,
        _ => {}
    }
    true
}
