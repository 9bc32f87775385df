//! The QUIC endpoint. A link is one connection, in which consensus frames have priority.

mod congestion;
mod connection;
mod identity;
mod parity;
#[cfg(test)]
mod path_tests;
mod socket;
mod streams;

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

pub use congestion::DelayControllerFactory;
use connection::{Connection, HELLO_WINDOW_BYTES, Phase, RECEIVE_WINDOW_BYTES, create_transport_config};
use foldhash::HashMap;
pub use identity::Identity;
use nilvara_types::PeerId;
use parity::{ParityDecoder, is_parity_datagram};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Endpoint, EndpointConfig, Incoming, ServerConfig, Transmit,
};
use rand::seq::IteratorRandom;
use socket::{Datagram, Sockets};
use streams::ReadBuffers;

use crate::{AddressScope, Channel, ControlFrame, Frame, Protocol, Statistics, is_valid_address};

/// A link that receives no valid packet for this long is closed. It outlasts a sudden delay of 5 s.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
/// Outlasts the three messages of a handshake at a delay of 5 s.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(18);
/// The limit on the connections of each direction that belong to no link yet.
const MAX_HANDSHAKES: usize = 256;
/// The limit on all connections at which a further one is accepted. It bounds those that are closed and not drained.
const MAX_CONNECTIONS: usize = 1024;
/// With more inbound handshakes, a dialer must first prove its source address, which takes one round trip.
const MAX_UNVALIDATED_HANDSHAKES: usize = 64;
/// A handshake costs about 300 µs, so a few per iteration keep a connection storm from delaying votes.
const MAX_ACCEPTS_PER_ITERATION: usize = 16;
/// The timeout of an inbound handshake while the limit is reached.
const CONTENDED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const RECENT_HANDSHAKE_AGE: Duration = Duration::from_millis(100);
const MAX_LOOKUPS: usize = 32;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// Above this total of queued bytes, the connection with the longest queue is closed.
const MAX_QUEUED_BYTES: usize = 192 << 20;
/// The same for the bytes of incomplete received frames.
const MAX_TOTAL_INCOMPLETE_BYTES: usize = 128 << 20;

pub struct Transport {
    pub sockets: Sockets,
    endpoint: Endpoint,
    client_config: ClientConfig,
    advertised_address: Option<String>,
    connections: BTreeMap<ConnectionHandle, Box<Connection>>,
    /// By the remote address of a link.
    parity_decoders: HashMap<SocketAddr, ParityDecoder>,
    lookups: Vec<(String, JoinHandle<io::Result<SocketAddr>>)>,
    /// Holds the datagrams of one write, or the encoding of one frame.
    buffer: Vec<u8>,
    read_buffers: ReadBuffers,
    /// The instant at which `now` was zero.
    pub start_time: Instant,
    last_peer: PeerId,
    maintenance_time: Duration,
    queue_drop_count: u64,
}

/// Returns a random address of the host within `scope`, of version 4 if it has one.
fn resolve_address(address: &str, scope: AddressScope) -> io::Result<SocketAddr> {
    let candidates: Vec<_> = address
        .to_socket_addrs()?
        .filter(|found| scope.contains_ip(found.ip()) && is_valid_address(&found.to_string()))
        .collect();
    let has_ipv4 = candidates.iter().any(SocketAddr::is_ipv4);
    let chosen = candidates.into_iter().filter(|found| found.is_ipv4() == has_ipv4).choose(&mut rand::rng());
    chosen.ok_or_else(|| io::Error::other("the host has no usable IP address"))
}

impl Transport {
    pub fn bind(address: SocketAddr, identity: Identity, advertised_address: Option<String>) -> io::Result<Self> {
        let sockets = Sockets::bind(address)?;
        let mut server_config = ServerConfig::with_crypto(identity.server_config);
        server_config.transport_config(create_transport_config(HELLO_WINDOW_BYTES));
        let mut client_config = ClientConfig::new(identity.client_config);
        client_config.transport_config(create_transport_config(RECEIVE_WINDOW_BYTES));
        let mut endpoint_config = EndpointConfig::default();
        // Peers then always set the fixed bit, which tells their packets from parity datagrams.
        endpoint_config.grease_quic_bit(false);
        Ok(Self {
            endpoint: Endpoint::new(
                Arc::new(endpoint_config),
                Some(Arc::new(server_config)),
                !sockets.may_fragment(),
                None,
            ),
            sockets,
            client_config,
            advertised_address,
            connections: BTreeMap::new(),
            parity_decoders: HashMap::default(),
            lookups: Vec::new(),
            buffer: Vec::new(),
            read_buffers: ReadBuffers::default(),
            start_time: Instant::now(),
            last_peer: PeerId(0),
            maintenance_time: Duration::ZERO,
            queue_drop_count: 0,
        })
    }

    /// Returns the counters of bytes, writes and dropped frames.
    pub fn get_statistics(&self) -> Statistics {
        let Sockets { sent_bytes, received_bytes, write_count: socket_write_count, .. } = self.sockets;
        let queue_drop_count = self.queue_drop_count;
        Statistics { sent_bytes, received_bytes, socket_write_count, queue_drop_count, ..Statistics::default() }
    }

    /// Returns whether a recent handshake waits for its next message.
    pub fn has_recent_handshake(&self, now: Duration) -> bool {
        let mut handshakes = self.connections.values().filter(|connection| connection.phase == Phase::Handshake);
        handshakes.any(|connection| now < connection.creation_time + RECENT_HANDSHAKE_AGE)
    }

    /// Returns when a pacer next releases datagrams.
    pub fn get_pacing_time(&self) -> Option<Duration> {
        let earliest = self.connections.values().filter_map(|connection| connection.pacing_time).min()?;
        Some(earliest - self.start_time)
    }

    /// Passes new links, frames and failures to `protocol`.
    pub fn read_sockets(&mut self, now: Duration, protocol: &mut Protocol) {
        let finished_lookups: Vec<_> = self.lookups.extract_if(.., |(_, lookup)| lookup.is_finished()).collect();
        for (address, lookup) in finished_lookups {
            self.connect_link(now, protocol, address, lookup.join().expect("a lookup does not panic"));
        }
        let (instant, mut incoming_count) = (self.start_time + now, 0);
        for Datagram { source, local_ip, mut bytes, arrival_time } in self.sockets.read_datagrams() {
            let (decoder, is_restored) = (self.parity_decoders.get_mut(&source), is_parity_datagram(&bytes));
            if is_restored {
                let Some(restored) = decoder.and_then(|decoder| decoder.restore_datagram(&bytes)) else { continue };
                bytes = restored;
            } else if let Some(decoder) = decoder {
                decoder.record_datagram(&bytes);
            }
            let response = match self.endpoint.handle(instant, source, local_ip, None, bytes, &mut self.buffer) {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    if let Some(connection) = self.connections.get_mut(&handle) {
                        (connection.is_active, connection.arrival_time) = (true, arrival_time - self.start_time);
                        connection.quic.handle_event(event);
                    }
                    None
                }
                Some(DatagramEvent::NewConnection(incoming)) => {
                    incoming_count += 1;
                    self.accept_connection(now, incoming, incoming_count <= MAX_ACCEPTS_PER_ITERATION)
                }
                Some(DatagramEvent::Response(transmit)) => Some(transmit),
                None => None,
            };
            if let Some(transmit) = response.filter(|_| !is_restored) {
                self.sockets.send_datagrams(None, &transmit, &mut self.buffer);
            }
            self.buffer.clear();
        }
        for connection in self.connections.values_mut() {
            if let Err(error) = connection.read_frames(now, protocol, &mut self.read_buffers) {
                connection.report_failure(instant, protocol, error);
            }
        }
        if now >= self.maintenance_time {
            self.maintenance_time = now + MAINTENANCE_INTERVAL;
            self.check_timeouts(now, protocol);
            self.update_parity_decoders();
        }
    }

    /// Keeps one decoder per link, so that other sources take no memory.
    fn update_parity_decoders(&mut self) {
        let mut previous = std::mem::take(&mut self.parity_decoders);
        for connection in self.connections.values().filter(|connection| connection.phase == Phase::Linked) {
            let address = connection.quic.remote_address();
            self.parity_decoders.entry(address).or_insert_with(|| previous.remove(&address).unwrap_or_default());
        }
    }

    fn list_handshakes(&mut self, is_outbound: bool) -> impl Iterator<Item = &mut Box<Connection>> {
        let handshakes = self.connections.values_mut().filter(|connection| connection.phase == Phase::Handshake);
        handshakes.filter(move |connection| connection.dialed_address.is_some() == is_outbound)
    }

    /// Returns the response to send. A dialer that is ignored repeats its first packet.
    fn accept_connection(&mut self, now: Duration, incoming: Incoming, has_cpu_budget: bool) -> Option<Transmit> {
        let handshake_count = self.list_handshakes(false).count();
        if handshake_count >= MAX_UNVALIDATED_HANDSHAKES && !incoming.remote_address_validated() {
            return self.endpoint.retry(incoming, &mut self.buffer).ok();
        }
        if !has_cpu_budget || handshake_count >= MAX_HANDSHAKES || self.connections.len() >= MAX_CONNECTIONS {
            self.endpoint.ignore(incoming);
            return None;
        }
        match self.endpoint.accept(incoming, self.start_time + now, &mut self.buffer, None) {
            Ok((handle, quic)) => {
                self.add_connection(now, handle, quic, None);
                None
            }
            Err(error) => error.response,
        }
    }

    fn add_connection(
        &mut self,
        now: Duration,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        dialed_address: Option<String>,
    ) {
        self.last_peer.0 += 1;
        let mut connection = Box::new(Connection::new(now, quic, self.last_peer, dialed_address));
        if connection.dialed_address.is_some() {
            connection
                .writer
                .push_frame(&Frame::Control(ControlFrame::Hello(self.advertised_address.clone())), &mut self.buffer);
        }
        self.connections.insert(handle, connection);
    }

    pub fn dial_address(&mut self, now: Duration, protocol: &mut Protocol, address: String, scope: AddressScope) {
        let instant = self.start_time + now;
        if self.list_handshakes(true).count() >= MAX_HANDSHAKES {
            let oldest = self.list_handshakes(true).min_by_key(|connection| connection.creation_time);
            oldest.expect("the count is positive").report_failure(instant, protocol, "too many handshakes");
        }
        if let Ok(socket_address) = address.parse() {
            return self.connect_link(now, protocol, address, Ok(socket_address));
        }
        if self.lookups.len() >= MAX_LOOKUPS {
            return protocol.handle_dial_failure(&address);
        }
        let host = address.clone();
        match thread::Builder::new().name("lookup".into()).spawn(move || resolve_address(&host, scope)) {
            Ok(lookup) => self.lookups.push((address, lookup)),
            Err(error) => self.connect_link(now, protocol, address, Err(error)),
        }
    }

    /// Exchanges addresses with the node that `address` leads to from a new source port.
    pub fn probe_address(&mut self, now: Duration, protocol: &mut Protocol, address: SocketAddr) {
        let (instant, config) = (self.start_time + now, self.client_config.clone());
        let Ok((handle, quic)) = self.endpoint.connect(instant, config, address, "nilvara") else { return };
        self.add_connection(now, handle, quic, Some(address.to_string()));
        let connection = self.connections.get_mut(&handle).expect("the connection was just added");
        connection.is_probe = true;
        if let Err(error) = self.sockets.bind_probe_socket(connection.peer, address) {
            connection.report_failure(instant, protocol, error);
        }
    }

    fn connect_link(
        &mut self,
        now: Duration,
        protocol: &mut Protocol,
        address: String,
        target: io::Result<SocketAddr>,
    ) {
        let (instant, config) = (self.start_time + now, self.client_config.clone());
        match target
            .and_then(|target| self.endpoint.connect(instant, config, target, "nilvara").map_err(io::Error::other))
        {
            Ok((handle, quic)) => self.add_connection(now, handle, quic, Some(address)),
            Err(error) => {
                tracing::debug!(address, %error, "dial failed");
                protocol.handle_dial_failure(&address);
            }
        }
    }

    /// Drops a bulk frame at a full queue. A consensus frame ends the link instead, because later ones refer to it.
    pub fn queue_frame(&mut self, now: Duration, protocol: &mut Protocol, peer: PeerId, frame: &Frame) {
        let Some(connection) = find_link(&mut self.connections, peer) else { return };
        connection.is_active = true;
        if !connection.writer.push_frame(frame, &mut self.buffer) {
            self.queue_drop_count += 1;
            if frame.get_stream().channel == Channel::Consensus {
                connection.report_failure(self.start_time + now, protocol, "a consensus frame exceeds the send queue");
            }
        }
    }

    pub fn write_sockets(&mut self, now: Duration, protocol: &mut Protocol) {
        let instant = self.start_time + now;
        self.connections.retain(|&handle, connection| {
            if !connection.is_active && !connection.has_expired_timer(instant) {
                return true;
            }
            if matches!(connection.phase, Phase::Linked | Phase::Probing)
                && let Err(error) = connection.writer.write_frames(&mut connection.quic)
            {
                connection.report_failure(instant, protocol, error);
            }
            connection.send_datagrams(instant, &mut self.sockets, &mut self.buffer, protocol.is_bandwidth_limited());
            while let Some(event) = connection.quic.poll_endpoint_events() {
                if let Some(event) = self.endpoint.handle_event(handle, event) {
                    connection.is_active = true;
                    connection.quic.handle_event(event);
                }
            }
            if connection.quic.is_drained() {
                connection.report_failure(instant, protocol, "the connection was reset");
                self.sockets.close_probe_socket(connection.peer);
            }
            !connection.quic.is_drained()
        });
    }

    pub fn find_round_trip(&mut self, peer: PeerId) -> Option<Duration> {
        find_link(&mut self.connections, peer).map(|connection| connection.quic.rtt())
    }

    pub fn close_link(&mut self, now: Duration, peer: PeerId) {
        let Some(connection) = find_link(&mut self.connections, peer) else { return };
        // The link ends whether or not its last frames leave.
        connection.writer.write_frames(&mut connection.quic).ok();
        connection.send_datagrams(self.start_time + now, &mut self.sockets, &mut self.buffer, true);
        connection.close(self.start_time + now);
    }

    fn check_timeouts(&mut self, now: Duration, protocol: &mut Protocol) {
        let (instant, is_contended) = (self.start_time + now, self.list_handshakes(false).count() >= MAX_HANDSHAKES);
        for connection in self.connections.values_mut() {
            connection.update_read_time(now);
            let is_shortened = is_contended && connection.dialed_address.is_none();
            let timeout = if is_shortened { CONTENDED_HANDSHAKE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
            if matches!(connection.phase, Phase::Handshake | Phase::Probing)
                && now >= connection.creation_time + timeout
            {
                connection.report_failure(instant, protocol, "handshake timeout");
            } else if connection.phase == Phase::Linked && now >= connection.last_read_time + IDLE_TIMEOUT {
                connection.report_failure(instant, protocol, "idle timeout");
            }
        }
        self.limit_total_bytes(instant, protocol, MAX_QUEUED_BYTES, |connection| {
            connection.writer.count_queued_bytes()
        });
        self.limit_total_bytes(instant, protocol, MAX_TOTAL_INCOMPLETE_BYTES, Connection::count_incomplete_bytes);
    }

    /// Closes the connections with the most bytes until the rest have at most `max_bytes`.
    fn limit_total_bytes(
        &mut self,
        instant: Instant,
        protocol: &mut Protocol,
        max_bytes: usize,
        count_bytes: impl Fn(&Connection) -> usize,
    ) {
        let mut connections = Vec::from_iter(self.connections.values_mut());
        connections.sort_by_key(|connection| count_bytes(connection));
        let mut byte_count = 0;
        for connection in connections {
            byte_count += count_bytes(connection);
            if byte_count > max_bytes {
                connection.report_failure(instant, protocol, format!("all connections buffer over {max_bytes} bytes"));
            }
        }
    }
}

fn find_link(
    connections: &mut BTreeMap<ConnectionHandle, Box<Connection>>,
    peer: PeerId,
) -> Option<&mut Box<Connection>> {
    connections.values_mut().find(|connection| connection.peer == peer && connection.phase == Phase::Linked)
}

impl Drop for Transport {
    /// Tells the peers, which would otherwise wait for [`IDLE_TIMEOUT`].
    fn drop(&mut self) {
        for connection in self.connections.values_mut() {
            connection.close(Instant::now());
            connection.send_datagrams(Instant::now(), &mut self.sockets, &mut self.buffer, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_config::NetworkConfig;
    use nilvara_types::Hash;

    use super::*;

    /// Returns the acceptor and the dialer.
    fn dial_loopback_node() -> [(Transport, Protocol); 2] {
        let mut nodes = [0, 1].map(|seed| {
            let identity = Identity::generate(Hash::ZERO).unwrap();
            let protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, identity.node_key, seed);
            (Transport::bind(([127, 0, 0, 1], 0).into(), identity, None).unwrap(), protocol)
        });
        let [(receiver, _), (sender, protocol)] = &mut nodes;
        let address = receiver.sockets.get_listen_address().to_string();
        sender.dial_address(Duration::ZERO, protocol, address, AddressScope::Any);
        nodes
    }

    #[test]
    fn a_second_dial_of_a_peer_leaves_its_link_open() {
        let (mut nodes, mut now) = (dial_loopback_node(), Duration::ZERO);
        let address = nodes[0].0.sockets.get_listen_address().to_string();
        for dial_count in [1, 2] {
            let is_complete = |(transport, protocol): &(Transport, Protocol)| {
                transport.last_peer.0 == dial_count
                    && transport.connections.values().all(|connection| connection.phase != Phase::Handshake)
                    && !protocol.list_peers().is_empty()
            };
            while !nodes.iter().all(is_complete) {
                now += Duration::from_millis(1);
                assert!(now < Duration::from_secs(60), "dial {dial_count} has not ended");
                for (transport, protocol) in &mut nodes {
                    transport.read_sockets(now, protocol);
                    for action in protocol.take_actions() {
                        if let crate::Action::Send(peer, frame) = action {
                            transport.queue_frame(now, protocol, peer, &frame);
                        }
                    }
                    transport.write_sockets(now, protocol);
                }
            }
            assert!(nodes.iter().all(|(_, protocol)| protocol.list_peers()[0].id == PeerId(1)));
            let (transport, protocol) = &mut nodes[1];
            transport.dial_address(now, protocol, address.clone(), AddressScope::Any);
        }
    }

    #[test]
    fn flow_control_holds_a_peer_to_its_byte_rate() {
        let mut nodes = dial_loopback_node();
        let frame = Frame::Control(ControlFrame::Addresses(vec!["?".repeat(60_000)]));
        // The sender offers 60 MB per simulated second.
        let mut now = Duration::ZERO;
        while nodes[0].0.get_statistics().received_bytes < 72 << 20 {
            now += Duration::from_millis(1);
            assert!(now < Duration::from_secs(60), "the transfer has stalled");
            for connection in nodes[1].0.connections.values_mut() {
                connection.is_active = true;
                assert!(
                    connection.writer.count_queued_bytes() > 0 || connection.writer.push_frame(&frame, &mut Vec::new())
                );
            }
            for (transport, protocol) in &mut nodes {
                transport.read_sockets(now, protocol);
                transport.write_sockets(now, protocol);
            }
        }
        // The burst of 32 MiB and two stream windows are free, and the rest takes 8 MB/s.
        assert!(now > Duration::from_secs(4), "72 MiB arrived within {now:?}");
    }

    #[test]
    fn a_long_first_frame_ends_the_connection_before_it_is_complete() {
        let mut nodes = dial_loopback_node();
        let dialer = nodes[1].0.connections.values_mut().next().unwrap();
        dialer.writer = Default::default();
        let frame = Frame::Sync(crate::wire::frame::SyncFrame::Response(1, vec![0; 4 << 20]));
        assert!(dialer.writer.push_frame(&frame, &mut Vec::new()));
        let mut now = Duration::ZERO;
        while nodes[1].0.connections.values().any(|connection| connection.phase != Phase::Closed) {
            now += Duration::from_millis(1);
            assert!(now < Duration::from_secs(600), "the connection is still open");
            for (transport, protocol) in &mut nodes {
                transport.read_sockets(now, protocol);
                transport.write_sockets(now, protocol);
            }
        }
        let received_bytes = nodes[0].0.get_statistics().received_bytes;
        assert!(received_bytes < 2 << 20, "received_bytes is {received_bytes}");
    }

    /// Runs both nodes for a second of their clock, and returns its end.
    fn exchange_datagrams(nodes: &mut [(Transport, Protocol); 2], mut now: Duration) -> Duration {
        for _ in 0..1000 {
            now += Duration::from_millis(1);
            for (transport, protocol) in nodes.iter_mut() {
                transport.read_sockets(now, protocol);
                transport.write_sockets(now, protocol);
            }
        }
        now
    }

    #[test]
    fn a_dialer_gets_a_small_receive_window_until_its_hello() {
        for (sends_hello, expected) in [(false, HELLO_WINDOW_BYTES as usize), (true, 100_000)] {
            let mut nodes = dial_loopback_node();
            if !sends_hello {
                nodes[1].0.connections.values_mut().for_each(|dialer| dialer.writer = Default::default());
            }
            exchange_datagrams(&mut nodes, Duration::ZERO);
            let quic = &mut nodes[1].0.connections.values_mut().next().unwrap().quic;
            let id = quic.streams().open(quinn_proto::Dir::Uni).unwrap();
            assert_eq!(quic.send_stream(id).write(&[0; 100_000]), Ok(expected));
        }
    }

    #[test]
    fn incomplete_frames_above_the_total_limit_end_a_link() {
        let mut nodes = dial_loopback_node();
        let now = exchange_datagrams(&mut nodes, Duration::ZERO);
        let dialer = nodes[1].0.connections.values_mut().next().unwrap();
        let id = dialer.quic.streams().open(quinn_proto::Dir::Uni).unwrap();
        dialer.quic.send_stream(id).write(&[200, 0, 0, 0, 2, 0]).unwrap();
        dialer.is_active = true;
        exchange_datagrams(&mut nodes, now);
        let (acceptor, protocol) = &mut nodes[0];
        for (max_bytes, expected_count) in [(6, 1), (5, 0)] {
            acceptor.limit_total_bytes(Instant::now(), protocol, max_bytes, Connection::count_incomplete_bytes);
            assert_eq!(protocol.list_peers().len(), expected_count);
        }
    }

    #[test]
    fn one_read_decodes_a_bounded_number_of_operations() {
        use nilvara_types::{Operation, PublicKey, Signature, Transaction, TransactionBody};
        let mut nodes = dial_loopback_node();
        let mut now = exchange_datagrams(&mut nodes, Duration::ZERO);
        let (sender, operations) = (PublicKey([1; 32]), vec![Operation::Noop; 256]);
        let body = TransactionBody { sender, lane: 0, sequence: 0, expiry_height: 1, fee: 1, operations, nonce: None };
        let items = vec![(0, Transaction::new(body, Signature([0; 64])).unwrap()); 500];
        let frame = Frame::Transactions(crate::wire::batch::Batch { items, ..Default::default() });
        // Each frame is compressed to about 1 kB, and takes 7 MB in memory.
        let dialer = nodes[1].0.connections.values_mut().next().unwrap();
        dialer.is_active = (0..8).all(|_| dialer.writer.push_frame(&frame, &mut Vec::new()));
        let mut counts = vec![0];
        while counts.last() != Some(&4000) {
            now += Duration::from_millis(1);
            assert!(now < Duration::from_secs(60), "the counts are {counts:?}");
            for (transport, protocol) in &mut nodes {
                transport.read_sockets(now, protocol);
                transport.write_sockets(now, protocol);
            }
            counts.push(nodes[0].1.get_statistics().received_transaction_count);
        }
        assert!(counts.windows(2).all(|pair| pair[1] - pair[0] <= 500), "the counts are {counts:?}");
    }

    #[test]
    fn resolution_keeps_only_addresses_within_the_scope() {
        let results =
            [AddressScope::Any, AddressScope::Public].map(|scope| resolve_address("127.0.0.1:1", scope).is_ok());
        assert_eq!(results, [true, false]);
    }
}
