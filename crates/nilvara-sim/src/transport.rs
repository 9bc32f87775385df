//! The transport of `--network links`: reliable connections over access links with a rate and a loss probability.
//!
//! Congestion control is ideal: a connection sends while the queues of both access links are short, a lost packet is
//! sent again, and no loss lowers the rate.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use borsh::BorshSerialize;
use nilvara_network::{Frame, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, Link, NodeKey, Protocol};
use nilvara_types::PeerId;
use rand::{Rng, RngExt};

use crate::topology::get_one_way_delay;

const PACKET_PAYLOAD_BYTES: usize = 1_400;
/// The IP, UDP and QUIC headers, and a share of an acknowledgement.
const PACKET_OVERHEAD_BYTES: usize = 80;
/// What a connection sends before the next one has its turn.
const BURST_BYTES: usize = 4 * PACKET_PAYLOAD_BYTES;
/// The standing queue of a full access link.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// Returns the node at the other end of a connection, in either network model.
pub(crate) fn get_node_index(peer: PeerId) -> usize {
    peer.0 as u32 as usize
}

pub fn format_address(index: usize) -> String {
    format!("simulated.invalid:{}", index + 1)
}

fn parse_address(address: &str) -> usize {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<usize>().ok());
    port.expect("every address comes from format_address") - 1
}

enum TransportEvent<M> {
    Connected(Link),
    DialFailed(String),
    Frame(PeerId, M),
    Disconnected(PeerId),
}

pub struct Host<M = Frame> {
    /// Each way, in Mbit/s.
    pub bandwidth: u32,
    /// The probability that a packet from or to this host is lost.
    pub loss: f64,
    /// `None` while the node is down.
    key: Option<NodeKey>,
    uplink_idle_at: Duration,
    downlink_idle_at: Duration,
    events: BTreeMap<Duration, Vec<TransportEvent<M>>>,
}

impl<M> Host<M> {
    fn new(bandwidth: u32) -> Self {
        let (loss, key, uplink_idle_at, downlink_idle_at, events) = Default::default();
        Self { bandwidth, loss, key, uplink_idle_at, downlink_idle_at, events }
    }

    fn schedule_event(&mut self, time: Duration, event: TransportEvent<M>) {
        self.events.entry(time).or_default().push(event);
    }

    fn compute_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(8_000 * byte_count as u64 / u64::from(self.bandwidth))
    }
}

struct QueuedFrame<M> {
    frame: M,
    unsent_bytes: usize,
    /// Of the packets sent so far.
    arrives_at: Duration,
}

struct StreamQueue<M> {
    frames: VecDeque<QueuedFrame<M>>,
    unsent_bytes: usize,
}

/// One node's end of a connection.
struct Endpoint<M> {
    index: usize,
    key: NodeKey,
    /// How this node names the other end.
    peer: PeerId,
    /// By stream index, which is the priority.
    queues: BTreeMap<usize, StreamQueue<M>>,
    /// By stream index. The first two streams share one order.
    last_ordered_arrivals: [Duration; 5],
}

struct Connection<M> {
    endpoints: [Endpoint<M>; 2],
    unreachable_since: Option<Duration>,
}

/// `M` is a frame, to which a benchmark may attach further bytes.
pub struct Transport<M = Frame> {
    pub hosts: Vec<Host<M>>,
    /// Added to the one-way delay of every packet.
    pub extra_delay: Duration,
    /// Including packet headers and retransmissions.
    pub sent_bytes: u64,
    /// By the upper half of a peer id.
    connections: BTreeMap<u64, Connection<M>>,
    connection_count: u64,
    /// The node and peer of each endpoint with queued frames, in round-robin order.
    senders: VecDeque<(usize, PeerId)>,
}

impl<M: Borrow<Frame> + BorshSerialize> Transport<M> {
    pub fn new(node_count: usize, bandwidth: u32) -> Self {
        let hosts = (0..node_count).map(|_| Host::new(bandwidth)).collect();
        Self {
            hosts,
            extra_delay: Duration::ZERO,
            sent_bytes: 0,
            connections: BTreeMap::new(),
            connection_count: 0,
            senders: VecDeque::new(),
        }
    }

    /// Records the start of a process with `key`, or a crash. Its peers notice the latter after the idle timeout.
    pub fn set_key(&mut self, index: usize, key: Option<NodeKey>) {
        self.hosts[index].key = key;
        self.hosts[index].events.clear();
    }

    pub fn dial_address(&mut self, now: Duration, index: usize, address: String, is_reachable: impl Fn(usize) -> bool) {
        let target = parse_address(&address);
        if self.hosts[target].key.is_none() || target == index || !is_reachable(target) {
            return self.hosts[index].schedule_event(now + HANDSHAKE_TIMEOUT, TransportEvent::DialFailed(address));
        }
        self.connection_count += 1;
        let endpoints = [(index, target, 2), (target, index, 3)].map(|(local, remote, trip_count)| {
            let [key, node_key] = [local, remote].map(|index| self.hosts[index].key.expect("both nodes are running"));
            let peer = PeerId(self.connection_count << 32 | remote as u64);
            let (ip_address, address) = ([127, 0, 0, 1].into(), Some(format_address(remote)));
            let link = Link { peer, node_key, ip_address, address, is_outbound: local == index };
            let time = now + trip_count * get_one_way_delay(local, remote);
            self.hosts[local].schedule_event(time, TransportEvent::Connected(link));
            Endpoint { index: local, key, peer, queues: BTreeMap::new(), last_ordered_arrivals: [now; 5] }
        });
        self.connections.insert(self.connection_count, Connection { endpoints, unreachable_since: None });
    }

    /// Delivers the queued control frames, which may hold a refusal, and then the end of the connection.
    pub fn close_connection(&mut self, now: Duration, index: usize, peer: PeerId) {
        let Some(Connection { mut endpoints, unreachable_since }) = self.connections.remove(&(peer.0 >> 32)) else {
            return;
        };
        endpoints.sort_by_key(|endpoint| endpoint.index != index);
        let [mut local, remote] = endpoints;
        let host = &mut self.hosts[remote.index];
        if host.key != Some(remote.key) {
            return;
        }
        if let Some(time) = unreachable_since {
            return host.schedule_event(time + IDLE_TIMEOUT, TransportEvent::Disconnected(remote.peer));
        }
        let time = local.last_ordered_arrivals[1].max(now + get_one_way_delay(index, remote.index));
        for queued in local.queues.remove(&0).into_iter().flat_map(|queue| queue.frames) {
            host.schedule_event(time, TransportEvent::Frame(remote.peer, queued.frame));
        }
        host.schedule_event(time, TransportEvent::Disconnected(remote.peer));
    }

    /// Drops the frame if it is too large or its queue is full, as the real transport does.
    pub fn queue_frame(&mut self, index: usize, peer: PeerId, frame: M) {
        let Some(connection) = self.connections.get_mut(&(peer.0 >> 32)) else { return };
        let endpoint = &mut connection.endpoints[usize::from(connection.endpoints[1].index == index)];
        let (stream, unsent_bytes) =
            (frame.borrow().get_stream(), 4 + borsh::object_length(&frame).expect("a frame encodes"));
        let is_full =
            endpoint.queues.get(&stream.index).is_some_and(|queue| queue.unsent_bytes >= stream.max_queue_bytes);
        if is_full || unsent_bytes > stream.max_frame_bytes {
            return;
        }
        if endpoint.queues.is_empty() {
            self.senders.push_back((index, peer));
        }
        let queue =
            endpoint.queues.entry(stream.index).or_insert(StreamQueue { frames: VecDeque::new(), unsent_bytes: 0 });
        queue.unsent_bytes += unsent_bytes;
        queue.frames.push_back(QueuedFrame { frame, unsent_bytes, arrives_at: Duration::ZERO });
    }

    /// Returns the bytes for `peer` that have not entered the access link of node `index`.
    pub fn count_queued_bytes(&self, index: usize, peer: PeerId) -> usize {
        let endpoints = self.connections.get(&(peer.0 >> 32)).into_iter().flat_map(|connection| &connection.endpoints);
        let queues = endpoints.filter(|endpoint| endpoint.index == index).flat_map(|endpoint| endpoint.queues.values());
        queues.map(|queue| queue.unsent_bytes).sum()
    }

    /// Suspends the connections that a partition or a crash has cut, and ends them after the idle timeout.
    pub fn update_connections(&mut self, now: Duration, is_reachable: impl Fn(usize, usize) -> bool) {
        self.connections.retain(|_, Connection { endpoints, unreachable_since }| {
            let is_running = endpoints.each_ref().map(|endpoint| self.hosts[endpoint.index].key == Some(endpoint.key));
            let is_cut = is_running != [true; 2] || !is_reachable(endpoints[0].index, endpoints[1].index);
            *unreachable_since = is_cut.then(|| unreachable_since.unwrap_or(now));
            let has_expired = unreachable_since.is_some_and(|time| time + IDLE_TIMEOUT <= now);
            for (endpoint, _) in endpoints.iter().zip(is_running).filter(|(_, is_running)| has_expired && *is_running) {
                self.hosts[endpoint.index].schedule_event(now, TransportEvent::Disconnected(endpoint.peer));
            }
            !has_expired
        });
    }

    /// Sends bursts in turn, until every connection has an empty queue or a full access link.
    pub fn send_packets(&mut self, now: Duration, random: &mut impl Rng) {
        let mut blocked_senders = VecDeque::new();
        while let Some((index, peer)) = self.senders.pop_front() {
            let Some(connection) = self.connections.get_mut(&(peer.0 >> 32)) else { continue };
            let remote_index = get_node_index(peer);
            let [host, remote_host] = self.hosts.get_disjoint_mut([index, remote_index]).expect("the nodes differ");
            if connection.unreachable_since.is_some()
                || host.uplink_idle_at.max(remote_host.downlink_idle_at) > now + MAX_QUEUE_DELAY
            {
                blocked_senders.push_back((index, peer));
                continue;
            }
            let side = usize::from(connection.endpoints[1].index == index);
            let (source, endpoint) = (connection.endpoints[1 - side].peer, &mut connection.endpoints[side]);
            let (delay, loss) =
                (get_one_way_delay(index, remote_index) + self.extra_delay, host.loss.max(remote_host.loss));
            let unsent_bytes: usize = endpoint.queues.values().map(|queue| queue.unsent_bytes).sum();
            for offset in (0..unsent_bytes.min(BURST_BYTES)).step_by(PACKET_PAYLOAD_BYTES) {
                let packet_bytes = PACKET_PAYLOAD_BYTES.min(unsent_bytes - offset);
                let loss_count = (0..).take_while(|_| loss > 0.0 && random.random_bool(loss)).count();
                let wire_bytes = (packet_bytes + PACKET_OVERHEAD_BYTES) * (1 + loss_count);
                self.sent_bytes += wire_bytes as u64;
                host.uplink_idle_at = host.uplink_idle_at.max(now) + host.compute_transmission_time(wire_bytes);
                remote_host.downlink_idle_at =
                    remote_host.downlink_idle_at.max(now) + remote_host.compute_transmission_time(wire_bytes);
                // The sender detects each loss after about 1.2 round trips.
                let arrives_at =
                    host.uplink_idle_at.max(remote_host.downlink_idle_at) + delay + delay * loss_count as u32 * 12 / 5;
                endpoint.send_packet(packet_bytes, arrives_at, |time, frame| {
                    remote_host.schedule_event(time, TransportEvent::Frame(source, frame));
                });
            }
            if !endpoint.queues.is_empty() {
                self.senders.push_back((index, peer));
            }
        }
        self.senders = blocked_senders;
    }

    /// `protocol` gets no frame for which `decode_frame` returns `None`.
    pub fn deliver_events(
        &mut self,
        now: Duration,
        index: usize,
        protocol: &mut Protocol,
        mut decode_frame: impl FnMut(PeerId, M) -> Option<Frame>,
    ) {
        while let Some(entry) = self.hosts[index].events.first_entry().filter(|entry| *entry.key() <= now) {
            for event in entry.remove() {
                match event {
                    TransportEvent::Connected(link) => protocol.handle_link(link),
                    TransportEvent::DialFailed(address) => protocol.handle_dial_failure(&address),
                    TransportEvent::Frame(peer, frame) => {
                        if let Some(frame) = decode_frame(peer, frame) {
                            protocol.handle_frame(peer, frame);
                        }
                    }
                    TransportEvent::Disconnected(peer) => protocol.handle_disconnect(peer),
                }
            }
        }
    }
}

impl<M: Borrow<Frame>> Endpoint<M> {
    /// Takes `byte_count` bytes from the queues, and passes each completed frame with its arrival time to `deliver_frame`.
    fn send_packet(&mut self, mut byte_count: usize, arrives_at: Duration, mut deliver_frame: impl FnMut(Duration, M)) {
        while let Some(mut entry) = self.queues.first_entry().filter(|_| byte_count > 0) {
            let queue = entry.get_mut();
            let queued = queue.frames.front_mut().expect("an empty queue is removed");
            let sent_bytes = byte_count.min(queued.unsent_bytes);
            (queued.unsent_bytes, queued.arrives_at) =
                (queued.unsent_bytes - sent_bytes, queued.arrives_at.max(arrives_at));
            (queue.unsent_bytes, byte_count) = (queue.unsent_bytes - sent_bytes, byte_count - sent_bytes);
            if let Some(QueuedFrame { frame, mut arrives_at, .. }) =
                queue.frames.pop_front_if(|queued| queued.unsent_bytes == 0)
            {
                if frame.borrow().is_ordered() {
                    let last_arrival = &mut self.last_ordered_arrivals[frame.borrow().get_stream().index.max(1)];
                    arrives_at = arrives_at.max(*last_arrival);
                    *last_arrival = arrives_at;
                }
                deliver_frame(arrives_at, frame);
            }
            if queue.frames.is_empty() {
                entry.remove();
            }
        }
    }
}
