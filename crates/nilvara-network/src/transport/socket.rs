//! The UDP sockets.

use std::{
    collections::BTreeMap,
    io::{self, IoSliceMut},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytes::BytesMut;
use mio::{Events, Interest, Poll, Token, net::UdpSocket};
use nilvara_types::PeerId;
use quinn_udp::{RecvMeta, UdpSocketState};

/// The kernel lowers this to `net.core.rmem_max` or `net.core.wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The kernel may join the datagrams of one sender up to this size.
const MESSAGE_BYTES: usize = 64 << 10;
const MESSAGES_PER_READ: usize = 16;
/// The bytes that one iteration reads, which bounds the time for which decoding delays the timers.
const MAX_READ_BYTES: u64 = 512 << 10;
/// Together, the datagrams of one write stay below the 64 KiB limit of segmentation offload.
const MAX_DATAGRAMS_PER_WRITE: usize = 32;
pub const MAX_WRITE_BYTES: u64 = 1500 * MAX_DATAGRAMS_PER_WRITE as u64;
/// The kernel's timestamps are wall times, so a longer wait may be a step of that clock.
const MAX_BUFFER_TIME: Duration = Duration::from_secs(1);
const MAX_PROBE_SOCKETS: usize = 4;

pub struct Datagram {
    pub source: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub bytes: BytesMut,
    /// When it entered the socket's buffer or, if the kernel does not tell, left it.
    pub arrival_time: Instant,
}

struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
}

impl Socket {
    fn bind(address: SocketAddr, poll: &Poll) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self { address: socket.local_addr()?, socket, state })
    }
}

fn can_reach(source: SocketAddr, destination: SocketAddr) -> bool {
    source.is_ipv4() == destination.is_ipv4() && (!source.ip().is_loopback() || destination.ip().is_loopback())
}

pub struct Sockets {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub write_count: u64,
    /// Whether the last read stopped at [`MAX_READ_BYTES`].
    pub has_unread_datagrams: bool,
    /// The bytes that may arrive between two reads. The kernel's buffer also holds its metadata, and a rise of the rate.
    pub max_unread_bytes: u64,
    /// The listen socket, and then at most one socket per IP version for the destinations that it cannot reach.
    sockets: Vec<Socket>,
    /// The socket of each connection that probes a bootstrap address.
    probe_sockets: BTreeMap<PeerId, Socket>,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
}

impl Sockets {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let poll = Poll::new()?;
        let socket = Socket::bind(address, &poll)?;
        let buffer_bytes = socket.state.recv_buffer_size((&socket.socket).into())? as u64;
        Ok(Self {
            sent_bytes: 0,
            received_bytes: 0,
            write_count: 0,
            has_unread_datagrams: false,
            max_unread_bytes: (buffer_bytes / 8).min(MAX_READ_BYTES / 2),
            sockets: vec![socket],
            probe_sockets: BTreeMap::new(),
            poll,
            events: Events::with_capacity(4),
            buffer: vec![0; MESSAGES_PER_READ * MESSAGE_BYTES],
        })
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.sockets[0].address
    }

    pub fn may_fragment(&self) -> bool {
        self.sockets[0].state.may_fragment()
    }

    pub fn get_max_datagrams_per_write(&self) -> usize {
        self.sockets.iter().map(|socket| socket.state.max_gso_segments()).fold(MAX_DATAGRAMS_PER_WRITE, usize::min)
    }

    pub fn wait_for_datagram(&mut self, timeout: Duration) {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => result.expect("polling valid sockets cannot fail"),
        }
    }

    pub fn read_datagrams(&mut self) -> Vec<Datagram> {
        let (mut datagrams, max_received_bytes) = (Vec::new(), self.received_bytes + MAX_READ_BYTES);
        let mut buffers: Vec<_> = self.buffer.chunks_mut(MESSAGE_BYTES).map(IoSliceMut::new).collect();
        let mut headers = [RecvMeta::default(); MESSAGES_PER_READ];
        for Socket { socket, state, .. } in self.sockets.iter().chain(self.probe_sockets.values()) {
            while let Ok(message_count) = state.recv(socket.into(), &mut buffers, &mut headers) {
                let (wall_time, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
                for (header, buffer) in headers.iter().zip(&buffers).take(message_count) {
                    self.received_bytes += header.len.max(1) as u64;
                    let (source, local_ip) = (header.addr, header.dst_ip);
                    let buffer_time = header.timestamp.and_then(|timestamp| wall_time.checked_sub(timestamp));
                    let buffer_time = buffer_time.filter(|time| *time < MAX_BUFFER_TIME).unwrap_or_default();
                    let arrival_time = now.checked_sub(buffer_time).unwrap_or(now);
                    let chunks = buffer[..header.len].chunks(header.stride.max(1));
                    datagrams.extend(chunks.map(|bytes| Datagram {
                        source,
                        local_ip,
                        bytes: bytes.into(),
                        arrival_time,
                    }));
                }
                let is_drained = message_count < MESSAGES_PER_READ.min(quinn_udp::BATCH_SIZE);
                if is_drained || self.received_bytes >= max_received_bytes {
                    break;
                }
            }
        }
        self.has_unread_datagrams = self.received_bytes >= max_received_bytes;
        datagrams
    }

    /// Gives the connection of `peer` a source port of its own.
    pub fn bind_probe_socket(&mut self, peer: PeerId, destination: SocketAddr) -> io::Result<()> {
        if self.probe_sockets.len() >= MAX_PROBE_SOCKETS {
            return Err(io::Error::other(format!("{MAX_PROBE_SOCKETS} probes are open")));
        }
        let mut address = self.select_socket(destination)?.address;
        address.set_port(0);
        self.probe_sockets.insert(peer, Socket::bind(address, &self.poll)?);
        Ok(())
    }

    pub fn close_probe_socket(&mut self, peer: PeerId) {
        self.probe_sockets.remove(&peer);
    }

    /// Sends the datagrams at the start of `buffer`, and clears it. QUIC treats a failed write as packet loss.
    pub fn send_datagrams(&mut self, peer: Option<PeerId>, transmit: &quinn_proto::Transmit, buffer: &mut Vec<u8>) {
        let quinn_proto::Transmit { destination, size, segment_size, src_ip, .. } = *transmit;
        // Without segmentation offload, a parity datagram needs a write of its own.
        let write_bytes = segment_size.filter(|_| self.get_max_datagrams_per_write() == 1).unwrap_or(size);
        for contents in buffer[..size].chunks(write_bytes) {
            self.write_datagrams(peer, &quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip });
        }
        buffer.clear();
    }

    fn write_datagrams(&mut self, peer: Option<PeerId>, transmit: &quinn_udp::Transmit) {
        let (destination, size) = (transmit.destination, transmit.contents.len());
        let socket = match peer.and_then(|peer| self.probe_sockets.get(&peer)) {
            Some(socket) => Ok(socket),
            None => self.select_socket(destination),
        };
        match socket.and_then(|Socket { socket, state, .. }| state.try_send(socket.into(), transmit)) {
            Ok(()) => (self.sent_bytes, self.write_count) = (self.sent_bytes + size as u64, self.write_count + 1),
            Err(error) => tracing::debug!(%destination, %error, "write failed"),
        }
    }

    fn select_socket(&mut self, destination: SocketAddr) -> io::Result<&Socket> {
        if let Some(index) = self.sockets.iter().position(|socket| can_reach(socket.address, destination)) {
            return Ok(&self.sockets[index]);
        }
        let ip: IpAddr =
            if destination.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        self.sockets.push(Socket::bind((ip, 0).into(), &self.poll)?);
        Ok(self.sockets.last().expect("a socket was just added"))
    }
}
