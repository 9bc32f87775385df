//! Runs the node's own engine on a seeded clock, network and disk.

mod effects;
mod faults;
mod gossip;
mod links;
mod node;
mod payloads;
mod sync;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use foldhash::HashMap;
use gossip::DirectMessages;
use nilvara_consensus::{ConsensusStatus, Engine, Input, InsecureKeyring};
use nilvara_core::Output;
use nilvara_network::{Command, Priority};
use nilvara_types::{ConsensusMessage, Genesis, Hash, Signer};
pub(crate) use node::draw_exponential;
use node::{LocalEvent, Node, NodeEngine, Process};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{
    Conditions, ConfirmationRule, NetworkModel, Report, ScheduledFault, Share, SimulationOptions, ak::find_ak_decision,
    checker::Checker, disk::Disk, message_queue::MessageQueue, topology::Topology, transport::Transport,
    workload::Workload,
};

const TOTAL_FOUNDING_WEIGHT: f64 = 1e9;
/// The period of the sample of one node's status.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Cluster {
    options: SimulationOptions,
    genesis: Arc<Genesis>,
    honest_count: usize,
    nodes: Vec<Node>,
    now: Duration,
    random: ChaCha8Rng,
    topology: Topology,
    /// Present in the links model.
    transport: Option<Transport>,
    queue: MessageQueue,
    direct_messages: DirectMessages,
    conditions: Conditions,
    payload_delay: Duration,
    /// By ascending time.
    pending_faults: VecDeque<ScheduledFault>,
    workload: Workload,
    /// When the payload of each block became available.
    publication_times: HashMap<Hash, Duration>,
    /// The nodes that wait for each withheld payload.
    awaited_payloads: HashMap<Hash, Vec<usize>>,
    checker: Checker,
    next_sample_at: Duration,
    /// Reused buffers.
    outputs: Vec<Output>,
    deliveries: Vec<(usize, usize)>,
}

/// Runs until the block count, the duration or the stall timeout of `options` is reached.
pub fn run_simulation(options: &SimulationOptions) -> Result<Report> {
    let mut cluster = Cluster::new(options.clone())?;
    let last_fault_at = options.faults.iter().map(|fault| fault.time).max().unwrap_or_default();
    loop {
        cluster.run_tick();
        let (final_height, progress_at) = cluster.checker.get_slowest_progress();
        if final_height >= options.block_count || cluster.now >= options.max_duration {
            return Ok(cluster.build_report());
        }
        if cluster.now.saturating_sub(progress_at.max(last_fault_at)) >= options.stall_timeout {
            return Ok(Report { stalled_seeds: vec![options.seed], ..cluster.build_report() });
        }
    }
}

/// Runs `seed_count` consecutive seeds from `options.seed` on `job_count` threads, and merges their reports in order.
/// A `job_count` of 0 uses all cores.
pub fn run_seeds(options: &SimulationOptions, seed_count: u64, job_count: usize) -> Result<Report> {
    let run_seed =
        |offset| run_simulation(&SimulationOptions { seed: options.seed.wrapping_add(offset), ..options.clone() });
    let pool = rayon::ThreadPoolBuilder::new().num_threads(job_count.min(seed_count as usize)).build()?;
    let reports: Vec<_> = pool.install(|| (0..seed_count).into_par_iter().map(run_seed).collect::<Result<_>>())?;
    reports.into_iter().reduce(Report::merge_report).context("--seeds is 0, expected at least 1")
}

impl Cluster {
    /// Starts all nodes. Their puzzle rates sum to the target vote rate, and those of honest nodes are equal.
    pub fn new(options: SimulationOptions) -> Result<Self> {
        options.check_ranges()?;
        let (parameters, honest_count) = (&options.parameters, options.count_honest_nodes());
        let attacker_share = options.attacker.as_ref().map_or(0.0, |attacker| attacker.share);
        let get_share =
            |index| if index < honest_count { (1.0 - attacker_share) / honest_count as f64 } else { attacker_share };
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        let nodes = Vec::from_iter((0..options.node_count).map(|index| Node {
            key: InsecureKeyring::from_index(index).0,
            hash_rate: parameters.get_vote_rate() * parameters.initial_vote_work as f64 * get_share(index),
            mining_distance: draw_exponential(&mut random),
            clock_offset_ms: 0,
            payload_delay: Duration::ZERO,
            transfer_time: Duration::ZERO,
            disk: Disk::new(),
            backup: Disk::new(),
            extra_hash_rate: 0.0,
            process: None,
        }));
        let founders = options.non_founder_count..nodes.len();
        let founders = founders.flat_map(|index| {
            let key_count = if index < honest_count { 1 } else { options.attacker_key_count };
            let weight = (TOTAL_FOUNDING_WEIGHT * get_share(index) / key_count as f64).ceil() as u64;
            (index..index + key_count).map(move |index| Signer { key: InsecureKeyring::from_index(index).0, weight })
        });
        let name = format!("simulation {}", options.seed);
        let genesis = Genesis::new(&name, 0, parameters.clone(), &[], founders.collect(), &[]);
        nilvara_risk::check_genesis(&genesis)?;
        let mut pending_faults = options.faults.clone();
        pending_faults.sort_by_key(|fault| fault.time);
        let has_links = options.network == NetworkModel::Links;
        let mut cluster = Self {
            transport: has_links.then(|| Transport::new(nodes.len(), options.bandwidth)),
            checker: Checker::new(&genesis, nodes[..honest_count].iter().map(|node| node.key).collect()),
            topology: Topology::new(nodes.len(), options.relay_count.into(), options.bandwidth, &mut random),
            queue: MessageQueue::new(nodes.len()),
            workload: Workload::new(parameters, honest_count, options.transfer_rate, has_links),
            genesis: Arc::new(genesis),
            pending_faults: pending_faults.into(),
            now: Duration::ZERO,
            direct_messages: DirectMessages::default(),
            conditions: Conditions::default(),
            payload_delay: Duration::ZERO,
            publication_times: HashMap::default(),
            awaited_payloads: HashMap::default(),
            next_sample_at: SAMPLE_INTERVAL,
            outputs: Vec::new(),
            deliveries: Vec::new(),
            options,
            honest_count,
            nodes,
            random,
        };
        (0..cluster.nodes.len()).for_each(|index| cluster.start_process(index));
        Ok(cluster)
    }

    /// Panics unless node `index` is running.
    pub fn get_status(&self, index: usize) -> ConsensusStatus {
        let engine = self.nodes[index].process.as_ref().and_then(|process| process.core.engine());
        engine.expect("the node is running").get_status(self.nodes[index].read_clocks(self.now))
    }

    pub fn scale_hash_rate(&mut self, index: usize, factor: f64) {
        self.nodes[index].hash_rate *= factor;
    }

    pub fn build_report(&self) -> Report {
        let (seed, report) =
            (self.options.seed, self.checker.build_report(self.now, &self.workload, self.options.block_count));
        let attacker_counters = match self.nodes.last().and_then(|node| node.process.as_ref()?.core.engine()) {
            Some(NodeEngine::Attacker(attacker)) => attacker.get_counters(),
            _ => Default::default(),
        };
        let sent_bits = self.transport.as_ref().map_or(0, |transport| 8 * transport.sent_bytes);
        Report {
            run_count: 1,
            mean_sent_megabits_per_second: Share {
                part: sent_bits,
                total: self.now.as_micros() as u64 * self.nodes.len() as u64,
            },
            conflict_seeds: Vec::from_iter((report.conflict_count > 0).then_some(seed)),
            reverted_seeds: Vec::from_iter((report.reverted_confirmation_count > 0).then_some(seed)),
            longest_stall_seed: seed,
            attacker_counters,
            ..report
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_tick();
        }
    }

    fn run_tick(&mut self) {
        self.now += self.options.tick;
        self.queue.advance_tick();
        while let Some(scheduled) = self.pending_faults.pop_front_if(|fault| fault.time <= self.now) {
            self.apply_fault(&scheduled.fault);
            if let Some(period) = self.options.fault_period {
                self.pending_faults
                    .push_back(ScheduledFault { time: scheduled.time.saturating_add(period), ..scheduled });
            }
        }
        self.submit_transfers();
        for index in 0..self.nodes.len() {
            if self.nodes[index].process.is_some() {
                self.poll_sync(index);
                self.run_node(index);
            }
        }
        if let Some(transport) = &mut self.transport {
            transport.update_connections(self.now, |first, second| self.conditions.is_connected(first, second));
            transport.send_packets(self.now, &mut self.random);
        }
        if self.now >= self.next_sample_at {
            self.sample_status();
        }
    }

    fn sample_status(&mut self) {
        self.next_sample_at += SAMPLE_INTERVAL;
        let sample_index = self.now.as_secs() as usize;
        if sample_index.is_multiple_of(32) {
            self.direct_messages.remove_expired(self.now);
        }
        let index = sample_index % self.honest_count;
        if self.nodes[index].process.is_some() {
            let status = self.get_status(index);
            tracing::debug!(time = ?self.now, index, status.final_height, status.committed_height, status.tip_height, ?status.withheld_reason, status.is_in_backoff, status.vote_work);
            self.checker.record_status(status.withheld_reason, status.blocks.len());
        }
    }

    fn submit_transfers(&mut self) {
        let is_running = |index: usize| self.nodes[index].process.is_some();
        let Some(lane_index) = self.workload.submit_batch(self.now, self.options.tick, is_running) else { return };
        let lane = &self.workload.lanes[lane_index];
        let (sender, batch_count) = (lane.entry_node, lane.batches.len());
        let now = self.now;
        if self.transport.is_some() {
            let transactions = lane.batches[batch_count - 1].list_transactions(lane_index).collect();
            self.get_process(sender).mempool.record_arrival(now, lane_index, now, batch_count);
            return self.execute_command(
                sender,
                Command::PublishTransactions { transactions, source: None, priority: Priority::Excess },
            );
        }
        for index in 0..self.nodes.len() {
            if self.can_reach(sender, index) {
                let delay = match self.options.delay_mode {
                    crate::DelayMode::Maximal if index != sender => self.options.get_delay_bound(),
                    _ => self.topology.compute_transaction_delay(sender, index),
                };
                let arrives_at = self.now + delay + self.get_extra_delay(sender, index);
                self.get_process(index).mempool.record_arrival(now, lane_index, arrives_at, batch_count);
            }
        }
    }

    fn get_process(&mut self, index: usize) -> &mut Process {
        self.nodes[index].process.as_mut().expect("the node is running")
    }

    /// Does nothing if the node is down.
    fn handle_input(&mut self, index: usize, input: Input) {
        let now = self.nodes[index].read_clocks(self.now);
        if let Some(process) = &mut self.nodes[index].process {
            process.handle_input(now, input);
        }
    }

    fn schedule_event(&mut self, index: usize, delay: Duration, event: LocalEvent) {
        let time = self.now + delay;
        self.get_process(index).schedule_event(time, event);
    }

    /// Delivers the inputs of this tick, and polls the engine until it has no work left.
    fn run_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let now = node.read_clocks(self.now);
        node.mine_votes(now, self.options.tick, &mut self.random);
        let process = node.process.as_mut().expect("the node is running");
        for (source, message) in self.queue.list_arrivals(index) {
            process.handle_input(now, Input::Message { source, message: message.clone() });
        }
        // A local event occurs in the nearest tick.
        let due_by = self.now + self.options.tick / 2;
        let mut outputs = std::mem::take(&mut self.outputs);
        self.poll_protocol(index);
        let mut is_poll_due = self.get_process(index).poll_at <= now.monotonic;
        loop {
            while let Some(entry) = self.get_process(index).events.first_entry().filter(|entry| *entry.key() <= due_by)
            {
                entry.remove().into_iter().for_each(|event| self.handle_event(index, event));
                is_poll_due = true;
            }
            if !std::mem::take(&mut is_poll_due) {
                break;
            }
            let process = self.get_process(index);
            process.poll_at = process.core.poll_outputs(now, &mut outputs);
            for output in outputs.drain(..) {
                if !matches!(
                    output,
                    Output::Command(Command::Broadcast {
                        message: ConsensusMessage::Vote(_) | ConsensusMessage::Echo(..),
                        ..
                    })
                ) {
                    tracing::trace!(time = ?self.now, index, "{:.400}", format!("{output:?}"));
                }
                match output {
                    Output::Command(command) => self.execute_command(index, command),
                    Output::Effect(effect) => self.apply_effect(index, effect),
                }
            }
            if self.options.rule == ConfirmationRule::Ak
                && self.is_honest(index)
                && let Some(hash) = find_ak_decision(&self.get_status(index), &self.options.parameters)
            {
                self.checker.record_confirmation(hash);
            }
        }
        self.outputs = outputs;
    }
}
