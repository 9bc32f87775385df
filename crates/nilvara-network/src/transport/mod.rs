//! The sockets. A link is two TCP connections, so that votes never wait behind bulk data in a kernel buffer.

mod connection;
mod multiplexer;

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    time::Duration,
};

pub use connection::Identity;
use connection::{Connection, Hello, Workspace};
use foldhash::HashMap;
use mio::{
    Events, Interest, Poll, Token,
    net::{TcpListener, TcpStream},
};
use nilvara_types::PeerId;
use rand::seq::IteratorRandom;
use socket2::{Domain, Socket, Type};

use crate::{
    AddressScope, Channel, Frame, Link, Protocol, Statistics,
    interface::Command,
    is_valid_address,
    rate_limit::{TokenBucket, get_byte_rate},
};

const LISTENER: Token = Token(0);
const LISTEN_BACKLOG: i32 = 4096;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that receives nothing for this long is closed. It outlasts a sudden delay of 5 s.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
/// A connection whose other end accepts no bytes for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// Outlasts the three messages of a handshake at a delay of 5 s.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(18);
/// The limit on the connections of each direction that belong to no link yet.
const MAX_HANDSHAKES: usize = 256;
/// The timeout of an inbound handshake while the limit is reached.
const CONTENDED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const RECENT_HANDSHAKE_AGE: Duration = Duration::from_millis(250);
const MAX_LOOKUPS: usize = 32;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The bulk bytes that one iteration reads, which bounds the time for which decoding delays votes.
const BULK_READ_BYTES: u64 = 256 << 10;
/// Above this total of queued bytes, the connection with the longest queue is closed.
const MAX_QUEUED_BYTES: usize = 192 << 20;

struct Endpoint {
    connection: Connection,
    ip_address: IpAddr,
    creation_time: Duration,
    /// Present for an outbound connection.
    dialed_address: Option<String>,
    /// The other connection of the link. An inbound connection has none until both are established.
    sibling: Option<Token>,
    /// Present once both connections are established.
    peer: Option<PeerId>,
    byte_budget: TokenBucket,
    /// Set while `byte_budget` is exhausted. The bytes stay in the socket, so TCP slows the sender.
    is_throttled: bool,
}

impl Endpoint {
    fn is_bulk(&self) -> bool {
        self.connection.hello.is_none_or(|hello| hello.channel == Channel::Bulk)
    }

    /// Frames stay in the socket until the link is complete.
    fn can_read(&self) -> bool {
        self.connection.is_readable
            && !self.is_throttled
            && (self.peer.is_some() || self.connection.get_remote_key().is_none())
    }

    fn can_write(&self) -> bool {
        self.connection.is_writable && self.connection.has_output()
    }
}

pub struct Transport {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    is_listener_readable: bool,
    identity: Identity,
    endpoints: BTreeMap<Token, Box<Endpoint>>,
    /// The connections of each link, indexed by channel.
    links: HashMap<PeerId, [Token; 2]>,
    lookups: Vec<(String, JoinHandle<io::Result<SocketAddr>>)>,
    workspace: Workspace,
    last_token: Token,
    last_bulk_token: Token,
    maintenance_time: Duration,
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
    pub fn bind(address: SocketAddr, identity: Identity) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            listener,
            is_listener_readable: false,
            identity,
            endpoints: BTreeMap::new(),
            links: HashMap::default(),
            lookups: Vec::new(),
            workspace: Workspace::default(),
            last_token: LISTENER,
            last_bulk_token: LISTENER,
            maintenance_time: Duration::ZERO,
        })
    }

    pub fn get_listen_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Returns the counters of bytes, writes and dropped frames.
    pub fn get_statistics(&self) -> Statistics {
        self.workspace.statistics
    }

    /// Returns whether a socket can make progress without a further readiness event.
    pub fn has_pending_work(&self) -> bool {
        self.endpoints.values().any(|endpoint| endpoint.can_read() || endpoint.can_write())
    }

    /// Returns whether a link waits for space in a socket, or a recent handshake for its next message.
    pub fn needs_readiness(&self, now: Duration) -> bool {
        self.endpoints.values().any(|endpoint| match endpoint.peer {
            Some(_) => !endpoint.connection.is_writable,
            None => now < endpoint.creation_time + RECENT_HANDSHAKE_AGE,
        })
    }

    pub fn poll_readiness(&mut self, timeout: Duration) {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return,
            result => result.expect("polling valid sockets cannot fail"),
        }
        for event in &self.events {
            self.is_listener_readable |= event.token() == LISTENER;
            if let Some(endpoint) = self.endpoints.get_mut(&event.token()) {
                let connection = &mut endpoint.connection;
                connection.is_read_closed |= event.is_read_closed() || event.is_error();
                connection.is_readable |= event.is_readable() || connection.is_read_closed;
                connection.is_writable |= event.is_writable();
            }
        }
    }

    /// Passes new links, frames and failures to `protocol`. Bulk connections take turns, after the consensus ones.
    pub fn read_sockets(&mut self, now: Duration, protocol: &mut Protocol) {
        self.accept_connections(now);
        let finished_lookups: Vec<_> = self.lookups.extract_if(.., |(_, lookup)| lookup.is_finished()).collect();
        for (address, lookup) in finished_lookups {
            self.connect_link(now, protocol, &address, lookup.join().expect("a lookup does not panic"));
        }
        for endpoint in self.endpoints.values_mut() {
            endpoint.is_throttled = endpoint.byte_budget.is_exhausted(now, get_byte_rate(endpoint.is_bulk()));
        }
        let readable = self.endpoints.iter().filter(|(_, endpoint)| endpoint.can_read());
        let mut order: Vec<_> =
            readable.map(|(&token, endpoint)| (endpoint.is_bulk(), token <= self.last_bulk_token, token)).collect();
        order.sort_unstable();
        let mut bulk_start_bytes = None;
        for (is_bulk, _, token) in order {
            if is_bulk {
                let received_bytes = self.workspace.statistics.received_bytes;
                if received_bytes >= *bulk_start_bytes.get_or_insert(received_bytes) + BULK_READ_BYTES {
                    break;
                }
                self.last_bulk_token = token;
            }
            self.read_connection(now, protocol, token);
        }
        if now >= self.maintenance_time {
            self.maintenance_time = now + MAINTENANCE_INTERVAL;
            self.check_timeouts(now, protocol);
        }
    }

    fn read_connection(&mut self, now: Duration, protocol: &mut Protocol, token: Token) {
        let Some(endpoint) = self.endpoints.get_mut(&token) else { return };
        let previous_bytes = self.workspace.statistics.received_bytes;
        let mut result = endpoint.connection.read_frames(now, &self.identity, &mut self.workspace);
        let byte_count = (self.workspace.statistics.received_bytes - previous_bytes) as usize;
        endpoint.byte_budget.charge_tokens(now, get_byte_rate(endpoint.is_bulk()), byte_count);
        for frame in self.workspace.frames.drain(..) {
            match (endpoint.peer, frame) {
                (Some(peer), Ok(frame)) => protocol.handle_frame(peer, frame),
                (Some(peer), Err(error)) => {
                    protocol.handle_command(Command::Penalize { peer, reason: format!("malformed frame: {error}") });
                }
                (None, _) => result = Err(io::Error::other("a frame arrived before the link was complete")),
            }
        }
        match result {
            Err(error) => self.fail_connection(protocol, token, &error),
            Ok(()) if endpoint.peer.is_none() => self.complete_link(now, protocol, token),
            Ok(()) => {}
        }
    }

    /// Reports a link if the connection and its sibling are both established.
    fn complete_link(&mut self, now: Duration, protocol: &mut Protocol, token: Token) {
        let describe_endpoint = |endpoint: &Endpoint| {
            let hello = endpoint.connection.hello.filter(|_| endpoint.peer.is_none())?;
            let is_outbound = endpoint.dialed_address.is_some();
            Some(((endpoint.connection.get_remote_key()?, is_outbound, hello.link_number), hello.channel))
        };
        let endpoint = &self.endpoints[&token];
        let Some((link_key, _)) = describe_endpoint(endpoint) else { return };
        let find_token = |channel| {
            let mut endpoints = self.endpoints.iter();
            endpoints.find(|(_, other)| describe_endpoint(other) == Some((link_key, channel))).map(|(&token, _)| token)
        };
        let [Some(consensus_token), Some(bulk_token)] = [Channel::Consensus, Channel::Bulk].map(find_token) else {
            return;
        };
        let (peer, (node_key, is_outbound, _)) = (PeerId(consensus_token.0 as u64), link_key);
        let address = endpoint.dialed_address.clone().or_else(|| endpoint.connection.advertised_address.clone());
        protocol.handle_link(Link { peer, node_key, ip_address: endpoint.ip_address, address, is_outbound });
        self.links.insert(peer, [consensus_token, bulk_token]);
        for (token, sibling) in [(consensus_token, bulk_token), (bulk_token, consensus_token)] {
            let endpoint = self.endpoints.get_mut(&token).expect("the token was just found");
            (endpoint.peer, endpoint.sibling) = (Some(peer), Some(sibling));
            // The first frame can take as long as the handshake did.
            endpoint.connection.last_read_time = now + (now - endpoint.creation_time);
        }
    }

    /// Returns the connections that belong to no link yet, oldest first.
    fn list_handshakes(&self, is_outbound: bool) -> impl Iterator<Item = Token> {
        let handshakes = self.endpoints.iter().filter(|(_, endpoint)| endpoint.peer.is_none());
        handshakes
            .filter(move |(_, endpoint)| endpoint.dialed_address.is_some() == is_outbound)
            .map(|(&token, _)| token)
    }

    fn accept_connections(&mut self, now: Duration) {
        // A handshake costs about 200 µs, so a few per iteration keep a connection storm from delaying votes.
        for _ in 0..16 {
            if !self.is_listener_readable || self.list_handshakes(false).count() >= MAX_HANDSHAKES {
                return;
            }
            let accepted = self.listener.accept();
            match accepted.and_then(|(socket, address)| self.add_endpoint(now, socket, address, None)) {
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_listener_readable = false,
                Err(error) => return tracing::debug!(%error, "accept failed"),
            }
        }
    }

    fn add_endpoint(
        &mut self,
        now: Duration,
        socket: TcpStream,
        remote_address: SocketAddr,
        dial: Option<(Hello, String)>,
    ) -> io::Result<Token> {
        let (hello, dialed_address) = dial.unzip();
        let mut connection = Connection::new(now, socket, &self.identity, hello)?;
        self.last_token.0 += 1;
        let (token, ip_address) = (self.last_token, remote_address.ip());
        self.poll.registry().register(&mut connection.socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let endpoint = Endpoint {
            connection,
            ip_address,
            creation_time: now,
            dialed_address,
            sibling: None,
            peer: None,
            byte_budget: TokenBucket::default(),
            is_throttled: false,
        };
        self.endpoints.insert(token, Box::new(endpoint));
        Ok(token)
    }

    pub fn dial_address(&mut self, now: Duration, protocol: &mut Protocol, address: String, scope: AddressScope) {
        if self.list_handshakes(true).count() >= MAX_HANDSHAKES {
            let oldest = self.list_handshakes(true).next().expect("the count is positive");
            self.fail_connection(protocol, oldest, &io::Error::other("too many handshakes"));
        }
        if let Ok(socket_address) = address.parse() {
            return self.connect_link(now, protocol, &address, Ok(socket_address));
        }
        if self.lookups.len() >= MAX_LOOKUPS {
            return protocol.handle_dial_failure(&address);
        }
        let host = address.clone();
        match thread::Builder::new().name("lookup".into()).spawn(move || resolve_address(&host, scope)) {
            Ok(lookup) => self.lookups.push((address, lookup)),
            Err(error) => self.connect_link(now, protocol, &address, Err(error)),
        }
    }

    fn connect_link(&mut self, now: Duration, protocol: &mut Protocol, address: &str, target: io::Result<SocketAddr>) {
        let link_number = self.last_token.0 as u64;
        let result = target.and_then(|target| {
            let mut connect_channel = |channel| {
                let dial = (Hello { link_number, channel }, address.to_owned());
                self.add_endpoint(now, TcpStream::connect(target)?, target, Some(dial))
            };
            let first = connect_channel(Channel::Consensus)?;
            let second = connect_channel(Channel::Bulk).inspect_err(|_| drop(self.endpoints.remove(&first)))?;
            for (token, sibling) in [(first, second), (second, first)] {
                self.endpoints.get_mut(&token).expect("the endpoint was just added").sibling = Some(sibling);
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::debug!(address, %error, "dial failed");
            protocol.handle_dial_failure(address);
        }
    }

    pub fn queue_frame(&mut self, peer: PeerId, frame: &Frame) {
        let Some(tokens) = self.links.get(&peer) else { return };
        let endpoint = self.endpoints.get_mut(&tokens[frame.get_stream().channel as usize]);
        if !endpoint.expect("a link has both endpoints").connection.multiplexer.push_frame(frame) {
            self.workspace.statistics.queue_drop_count += 1;
        }
    }

    /// Writes once to each socket that has output, consensus connections first.
    pub fn write_sockets(&mut self, now: Duration, protocol: &mut Protocol) {
        let mut failures = Vec::new();
        for is_bulk in [false, true] {
            for (&token, endpoint) in &mut self.endpoints {
                if endpoint.is_bulk() == is_bulk
                    && endpoint.can_write()
                    && let Err(error) = endpoint.connection.write_output(now, &mut self.workspace)
                {
                    failures.push((token, error));
                }
            }
        }
        for (token, error) in failures {
            self.fail_connection(protocol, token, &error);
        }
    }

    pub fn close_link(&mut self, now: Duration, peer: PeerId) {
        for token in self.links.remove(&peer).into_iter().flatten() {
            let mut endpoint = self.endpoints.remove(&token).expect("a link has both endpoints");
            if endpoint.can_write() {
                // The link ends whether or not its last frames leave.
                endpoint.connection.write_output(now, &mut self.workspace).ok();
            }
        }
    }

    fn fail_connection(&mut self, protocol: &mut Protocol, token: Token, error: &io::Error) {
        let Some(endpoint) = self.endpoints.remove(&token) else { return };
        tracing::debug!(ip_address = %endpoint.ip_address, address = endpoint.dialed_address, %error, "connection ended");
        if let Some(sibling) = endpoint.sibling {
            self.endpoints.remove(&sibling);
        }
        if let Some(peer) = endpoint.peer {
            self.links.remove(&peer);
            protocol.handle_disconnect(peer);
        } else if let Some(address) = &endpoint.dialed_address {
            protocol.handle_dial_failure(address);
        }
    }

    fn check_timeouts(&mut self, now: Duration, protocol: &mut Protocol) {
        let is_contended = self.list_handshakes(false).count() >= MAX_HANDSHAKES;
        let mut failures = Vec::new();
        for (&token, endpoint) in &mut self.endpoints {
            let connection = &mut endpoint.connection;
            if endpoint.peer.is_none() {
                let is_shortened = is_contended && endpoint.dialed_address.is_none();
                let timeout = if is_shortened { CONTENDED_HANDSHAKE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
                if now >= endpoint.creation_time + timeout {
                    failures.push((token, "handshake timeout"));
                }
            } else if !connection.is_readable && now >= connection.last_read_time + IDLE_TIMEOUT {
                failures.push((token, "idle timeout"));
            } else if !connection.is_writable && now >= connection.last_write_time + WRITE_TIMEOUT {
                failures.push((token, "write timeout"));
            } else if !connection.has_output() && now >= connection.last_write_time + KEEP_ALIVE_INTERVAL {
                connection.encrypt_record(&mut self.workspace);
            }
        }
        let endpoints = self.endpoints.iter();
        let queues = endpoints.map(|(&token, endpoint)| (endpoint.connection.multiplexer.count_queued_bytes(), token));
        if queues.clone().map(|(byte_count, _)| byte_count).sum::<usize>() > MAX_QUEUED_BYTES {
            failures.extend(queues.max().map(|(_, token)| (token, "the send queues are full")));
        }
        for (token, cause) in failures {
            self.fail_connection(protocol, token, &io::Error::other(cause));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use nilvara_config::NetworkConfig;
    use nilvara_types::Hash;

    use super::*;
    use crate::{ControlFrame, Preamble};

    #[test]
    fn a_connection_above_its_byte_rate_is_not_read_until_time_passes() {
        let mut nodes = [0, 1].map(|seed| {
            let identity = Identity::generate(Preamble { network_id: Hash::ZERO, advertised_address: None }).unwrap();
            let protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, identity.node_key, seed);
            (Transport::bind(([127, 0, 0, 1], 0).into(), identity).unwrap(), protocol)
        });
        let [(receiver, _), (sender, protocol)] = &mut nodes;
        let address = receiver.get_listen_address().unwrap().to_string();
        sender.dial_address(Duration::ZERO, protocol, address, AddressScope::Any);
        let frame = Frame::Control(ControlFrame::Addresses(vec!["?".repeat(60_000)]));
        let mut exchange_frames = |now| {
            if let Some(&peer) = nodes[1].0.links.keys().next() {
                nodes[1].0.queue_frame(peer, &frame);
            }
            for (transport, protocol) in &mut nodes {
                transport.poll_readiness(Duration::ZERO);
                transport.read_sockets(now, protocol);
                transport.write_sockets(now, protocol);
            }
            (nodes[0].0.get_statistics().received_bytes >> 20, nodes[0].0.has_pending_work())
        };
        let deadline = Instant::now() + Duration::from_secs(60);
        for (now, expected_mebibytes) in [(Duration::ZERO, 32), (Duration::from_secs(1), 39)] {
            while exchange_frames(now).0 < expected_mebibytes {
                assert!(Instant::now() < deadline, "received less than {expected_mebibytes} MiB");
            }
            assert_eq!((0..200).map(|_| exchange_frames(now).0).max(), Some(expected_mebibytes));
            assert!(!exchange_frames(now).1, "a throttled connection is reported as pending work");
        }
    }

    #[test]
    fn resolution_keeps_only_addresses_within_the_scope() {
        let results =
            [AddressScope::Any, AddressScope::Public].map(|scope| resolve_address("127.0.0.1:1", scope).is_ok());
        assert_eq!(results, [true, false]);
    }
}
