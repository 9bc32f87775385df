//! A seeded simulation of many [`Protocol`] instances, each with a minimal node that relays whatever it receives.
//!
//! It models four regions, and one unbounded FIFO queue per node and direction, without priorities. A lost packet delays
//! its frame by a retransmission. It does not model the transport's congestion control or CPU time.

use std::{
    collections::{BTreeMap, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use nilvara_config::NetworkConfig;
use nilvara_network::{
    Action, Channel, Command, Event, Frame, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, Link, NodeKey, POLL_INTERVAL, Priority,
    Protocol,
};
use nilvara_types::{ConsensusMessage, Hash, PeerId, PublicKey, Signer, SignerTable, Statement};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const ROUND_TRIP_MS: [[u64; 4]; 4] = [[30, 80, 160, 200], [80, 30, 110, 250], [160, 110, 30, 140], [200, 250, 140, 30]];
const PACKET_BYTES: usize = 1400;
/// The headers of IP, UDP and QUIC, and an acknowledgement.
const PACKET_OVERHEAD_BYTES: usize = 62;
const FRAME_OVERHEAD_BYTES: usize = 8;
const LOSS_DETECTION_TIME: Duration = Duration::from_millis(40);
/// The time in which a node verifies and admits a batch of transactions.
const VERIFICATION_INTERVAL: Duration = Duration::from_millis(10);

/// One node's end of a link. Its index is the peer id, and the other end has the index `id ^ 1`.
struct LinkEnd {
    node_index: usize,
    node_key: NodeKey,
    is_open: bool,
    /// The time of the latest write, and its bytes so far.
    write: (Duration, usize),
    /// By stream index, when the latest ordered frame arrives here.
    arrival_times: [Duration; 5],
}

enum Input {
    Link(Link),
    DialFailure(String),
    Frame(PeerId, Frame),
    Disconnect(PeerId),
}

pub struct Node {
    pub protocol: Protocol,
    /// Nodes on different sides lose each other's packets.
    pub side: usize,
    /// A silent node stays connected and relays nothing.
    pub is_silent: bool,
    /// The node's network thread does not run before this time.
    pub resume_time: Duration,
    /// Alters each frame that the node sends, or drops it by returning `false`.
    pub filter_frame: fn(&mut Frame) -> bool,
    /// The limit of each direction.
    pub megabits: f64,
    /// Includes the packet headers.
    pub sent_bytes: usize,
    /// When the uplink has sent its queue.
    pub uplink_time: Duration,
    key: NodeKey,
    start_time: Duration,
    downlink_time: Duration,
    /// The frames on their way to the downlink, with their sizes.
    travelling_frames: BTreeMap<(Duration, u64), (PeerId, Frame, usize)>,
    inbox: BTreeMap<(Duration, u64), Input>,
    certified_statements: HashSet<Statement>,
    echo_salts: std::collections::BTreeSet<u64>,
    unverified_batches: Vec<Command>,
    verification_time: Duration,
}

impl Node {
    fn new(config: &NetworkConfig, index: usize, now: Duration, rng: &mut StdRng) -> Self {
        let (advertised_address, bootstrap_addresses) = (Some(format_address(index)), vec![format_address(0)]);
        let config = NetworkConfig { advertised_address, bootstrap_addresses, ..config.clone() };
        let key = rng.random();
        Self {
            protocol: Protocol::new(&config, 64 << 20, key, rng.random()),
            side: 0,
            is_silent: false,
            resume_time: now,
            filter_frame: |_| true,
            key,
            start_time: now,
            megabits: 1000.0,
            sent_bytes: 0,
            uplink_time: now,
            downlink_time: now,
            travelling_frames: BTreeMap::new(),
            inbox: BTreeMap::new(),
            certified_statements: HashSet::new(),
            echo_salts: Default::default(),
            unverified_batches: Vec::new(),
            verification_time: now,
        }
    }

    fn compute_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.megabits)
    }

    fn poll_protocol(&mut self, now: Duration) {
        if now < self.resume_time || now - self.start_time < self.protocol.get_poll_time() {
            return;
        }
        self.protocol.set_time(now - self.start_time);
        while let Some(entry) = self.inbox.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                Input::Link(link) => self.protocol.handle_link(link),
                Input::DialFailure(address) => self.protocol.handle_dial_failure(&address),
                Input::Frame(peer, frame) => self.protocol.handle_frame(peer, frame),
                Input::Disconnect(peer) => self.protocol.handle_disconnect(peer),
            }
        }
        if now >= self.verification_time {
            mem::take(&mut self.unverified_batches).into_iter().for_each(|batch| self.protocol.handle_command(batch));
        }
        while now - self.start_time >= self.protocol.get_poll_time() {
            self.protocol.poll();
        }
    }

    fn relay_event(&mut self, now: Duration, event: Event, normal_transactions: &HashSet<Hash>) {
        match event {
            _ if self.is_silent => {}
            Event::Messages(messages) => {
                for (peer, message) in messages {
                    if matches!(&message, ConsensusMessage::Certificate(certificate) if !self.certified_statements.insert(certificate.statement))
                        || matches!(&message, ConsensusMessage::Echo(_, echo) if !self.echo_salts.insert(echo.salt))
                    {
                        continue;
                    }
                    if let ConsensusMessage::Block(block) = &message {
                        self.protocol
                            .handle_command(Command::FetchPayload { block: block.clone(), source: Some(peer) });
                    }
                    self.protocol.handle_command(Command::Broadcast { message, source: Some(peer) });
                }
            }
            Event::Transactions { source, transactions } => {
                if self.unverified_batches.is_empty() {
                    self.verification_time = now + VERIFICATION_INTERVAL;
                }
                let (normal, excess) =
                    transactions.into_iter().partition(|item| normal_transactions.contains(&item.witness_hash()));
                for (transactions, priority) in [(normal, Priority::Normal), (excess, Priority::Excess)] {
                    self.unverified_batches.push(Command::PublishTransactions {
                        transactions,
                        source: Some(source),
                        priority,
                    });
                }
            }
            _ => {}
        }
    }
}

/// The keys ascend with the node's `index`.
pub fn create_signer_key(index: usize) -> PublicKey {
    PublicKey(std::array::from_fn(|byte_index| index.to_be_bytes().get(byte_index).copied().unwrap_or(0)))
}

pub fn create_signer_table(signer_count: usize) -> Arc<SignerTable> {
    let signers = (0..signer_count).map(|index| Signer { key: create_signer_key(index), weight: 1 }).collect();
    Arc::new(SignerTable { signers, signer_risk: 0.0, bounds: None })
}

fn format_address(node_index: usize) -> String {
    format!("simulated.invalid:{}", node_index + 1)
}

pub fn parse_node_index(address: &str) -> usize {
    address.rsplit_once(':').unwrap().1.parse::<usize>().unwrap() - 1
}

pub struct Simulation {
    pub now: Duration,
    pub nodes: Vec<Node>,
    pub rng: StdRng,
    /// By region, which is a node's index modulo 4.
    pub round_trips_ms: [[u64; 4]; 4],
    /// The share of packets that are lost.
    pub loss_share: f64,
    /// Added to the travel time of every frame.
    pub extra_delay: Duration,
    /// The witness hashes of the transactions that nodes relay with [`Priority::Normal`].
    pub normal_transactions: HashSet<Hash>,
    config: NetworkConfig,
    link_ends: Vec<LinkEnd>,
    input_count: u64,
}

impl Simulation {
    /// All nodes start at once, and know only the address of node 0.
    pub fn new(config: NetworkConfig, node_count: usize, seed: u64) -> Self {
        let (now, nodes, link_ends, input_count) = Default::default();
        let mut simulation = Self {
            now,
            nodes,
            rng: StdRng::seed_from_u64(seed),
            round_trips_ms: ROUND_TRIP_MS,
            loss_share: 0.0,
            extra_delay: Duration::ZERO,
            normal_transactions: HashSet::new(),
            config,
            link_ends,
            input_count,
        };
        (0..node_count).for_each(|index| simulation.start_node(index));
        simulation
    }

    /// Starts the next node, or restarts an earlier one with its stored addresses.
    pub fn start_node(&mut self, index: usize) {
        let mut node = Node::new(&self.config, index, self.now, &mut self.rng);
        let Some(previous) = self.nodes.get_mut(index) else { return self.nodes.push(node) };
        node.protocol.add_addresses(
            previous.protocol.list_addresses().map(|(address, scope)| (address.into(), scope)).collect(),
        );
        node.side = previous.side;
        *previous = node;
    }

    /// Passes the time, the node's index and the action to `observe_action` before it executes each action.
    pub fn run_for(&mut self, duration: Duration, mut observe_action: impl FnMut(Duration, usize, &Action)) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += POLL_INTERVAL;
            for index in 0..self.nodes.len() {
                self.receive_frames(index);
                self.nodes[index].poll_protocol(self.now);
                for action in self.nodes[index].protocol.take_actions() {
                    observe_action(self.now, index, &action);
                    match action {
                        Action::Send(peer, frame) => self.send_frame(index, peer, frame),
                        Action::Dial(address, _) if self.nodes[index].protocol.has_peer_address(&address) => {}
                        Action::Dial(address, _) => self.dial_address(index, address),
                        Action::Close(peer) => self.close_link(peer),
                        Action::Deliver(event, _) => {
                            self.nodes[index].relay_event(self.now, event, &self.normal_transactions)
                        }
                        Action::Resolve(..) => {}
                    }
                }
            }
        }
    }

    fn get_round_trip(&self, first_index: usize, second_index: usize) -> Duration {
        Duration::from_millis(self.round_trips_ms[first_index % 4][second_index % 4])
    }

    fn schedule_input(&mut self, index: usize, time: Duration, input: Input) {
        self.input_count += 1;
        self.nodes[index].inbox.insert((time, self.input_count), input);
    }

    fn dial_address(&mut self, index: usize, address: String) {
        let target = parse_node_index(&address);
        if self.nodes[index].side != self.nodes[target].side {
            return self.schedule_input(index, self.now + HANDSHAKE_TIMEOUT, Input::DialFailure(address));
        }
        for (local, remote, is_outbound, trip_count) in [(index, target, true, 2), (target, index, false, 3)] {
            let (peer, node_key) = (PeerId(self.link_ends.len() as u64), self.nodes[local].key);
            self.link_ends.push(LinkEnd {
                node_index: local,
                node_key,
                is_open: true,
                write: Default::default(),
                arrival_times: Default::default(),
            });
            let (node_key, address) = (self.nodes[remote].key, Some(format_address(remote)));
            let link = Link { peer, node_key, ip_address: [127, 0, 0, 1].into(), address, is_outbound };
            self.schedule_input(
                local,
                self.now + self.get_round_trip(index, target) * trip_count / 2,
                Input::Link(link),
            );
        }
    }

    /// Returns the node at the other end of an open link. If it is unreachable, schedules the link's failure instead.
    fn find_recipient(&mut self, peer: PeerId) -> Option<usize> {
        let (local, remote) = (&self.link_ends[peer.0 as usize], &self.link_ends[peer.0 as usize ^ 1]);
        let (index, recipient) = (local.node_index, &self.nodes[remote.node_index]);
        let failure_delay = match local.is_open {
            false => return None,
            true if recipient.side != self.nodes[index].side => IDLE_TIMEOUT,
            true if recipient.key != remote.node_key || !remote.is_open => {
                self.get_round_trip(index, remote.node_index)
            }
            true => return Some(remote.node_index),
        };
        self.link_ends[peer.0 as usize].is_open = false;
        self.schedule_input(index, self.now + failure_delay, Input::Disconnect(peer));
        None
    }

    fn close_link(&mut self, peer: PeerId) {
        let Some(recipient) = self.find_recipient(peer) else { return };
        self.link_ends[peer.0 as usize].is_open = false;
        let time =
            self.now + self.get_round_trip(self.link_ends[peer.0 as usize].node_index, recipient) / 2 + POLL_INTERVAL;
        self.schedule_input(recipient, time, Input::Disconnect(PeerId(peer.0 ^ 1)));
    }

    fn send_frame(&mut self, index: usize, peer: PeerId, mut frame: Frame) {
        let Some(recipient) = self.find_recipient(peer) else { return };
        let node = &mut self.nodes[index];
        if !(node.filter_frame)(&mut frame) {
            return;
        }
        let (write_time, write_bytes) = &mut self.link_ends[peer.0 as usize].write;
        if mem::replace(write_time, self.now) != self.now {
            *write_bytes = 0;
        }
        let frame_bytes = borsh::object_length(&frame).unwrap() + FRAME_OVERHEAD_BYTES;
        let packet_count = (*write_bytes + frame_bytes).div_ceil(PACKET_BYTES) - write_bytes.div_ceil(PACKET_BYTES);
        *write_bytes += frame_bytes;
        let byte_count = frame_bytes + packet_count * PACKET_OVERHEAD_BYTES;
        node.sent_bytes += byte_count;
        node.uplink_time = node.uplink_time.max(self.now) + node.compute_transmission_time(byte_count);
        self.input_count += 1;
        let key = (
            self.nodes[index].uplink_time + self.extra_delay + self.get_round_trip(index, recipient) / 2,
            self.input_count,
        );
        self.nodes[recipient].travelling_frames.insert(key, (PeerId(peer.0 ^ 1), frame, byte_count));
    }

    /// Passes the frames that have reached the node's downlink through it.
    fn receive_frames(&mut self, index: usize) {
        while let Some(entry) =
            self.nodes[index].travelling_frames.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let ((time, _), (peer, frame, byte_count)) = entry.remove_entry();
            let node = &mut self.nodes[index];
            node.downlink_time = node.downlink_time.max(time) + node.compute_transmission_time(byte_count);
            let (mut arrival_time, mut lost_count) = (node.downlink_time, byte_count.div_ceil(PACKET_BYTES));
            let round_trip = self.get_round_trip(index, self.link_ends[peer.0 as usize ^ 1].node_index);
            while self.loss_share > 0.0 && lost_count > 0 {
                lost_count = (0..lost_count).filter(|_| self.rng.random_bool(self.loss_share)).count();
                arrival_time += (round_trip * 9 / 8 + LOSS_DETECTION_TIME) * u32::from(lost_count > 0);
            }
            if frame.is_ordered() {
                let stream = frame.get_stream();
                let stream_index = if stream.channel == Channel::Consensus { 0 } else { stream.index };
                let previous_time = &mut self.link_ends[peer.0 as usize].arrival_times[stream_index];
                arrival_time = arrival_time.max(*previous_time);
                *previous_time = arrival_time;
            }
            self.schedule_input(index, arrival_time, Input::Frame(peer, frame));
        }
    }
}
