//! One QUIC connection, from its handshake to its end.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use nilvara_types::PeerId;
use quinn_proto::{AckFrequencyConfig, Dir, Event, PathStats, StreamEvent, TransportConfig, VarInt};

use super::{
    congestion::DelayControllerFactory,
    identity::{get_remote_key, supports_parity},
    parity::{LinkState, ParityEncoder},
    socket::Sockets,
    streams::{FrameReader, FrameWriter, MAX_HELLO_BYTES, MAX_INCOMPLETE_BYTES, ReadBuffers},
};
use crate::{Command, ControlFrame, Frame, Link, Protocol, is_valid_address, wire::decoding::create_data_error};

/// QUIC's pacer releases at least this much at once. After a smaller write it holds nothing back.
const MIN_PACED_BYTES: usize = 10_000;

/// The limit on the bytes that QUIC holds for one link, such as those above a missing packet.
pub const RECEIVE_WINDOW_BYTES: u32 = 8 << 20;
/// The same before the dialer's `Hello`.
pub const HELLO_WINDOW_BYTES: u32 = 16 << 10;

pub fn create_transport_config(receive_window_bytes: u32) -> Arc<TransportConfig> {
    // Most acknowledgements then share a packet with the next flush.
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency.ack_eliciting_threshold(VarInt::from_u32(31)).max_ack_delay(Some(Duration::from_millis(40)));
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(DelayControllerFactory))
        .ack_frequency_config(Some(ack_frequency))
        .initial_rtt(Duration::from_millis(100))
        // The transport applies its own timeouts, because a handshake needs a longer one than a link.
        .max_idle_timeout(None)
        .keep_alive_interval(Some(Duration::from_secs(1)))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(1024))
        .stream_receive_window(VarInt::from_u32(4 << 20))
        .receive_window(VarInt::from_u32(receive_window_bytes))
        .send_window(16 << 20)
        .send_fairness(false)
        .datagram_receive_buffer_size(None);
    Arc::new(config)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Lasts until the dialer has completed the TLS handshake, or the acceptor has received the `Hello`.
    Handshake,
    Linked,
    /// A probe has reached a node that is no peer, and waits for its addresses.
    Probing,
    /// QUIC still answers packets for a few round trips.
    Closed,
}

pub struct Connection {
    pub quic: quinn_proto::Connection,
    pub peer: PeerId,
    pub phase: Phase,
    /// Present for an outbound connection.
    pub dialed_address: Option<String>,
    /// Whether the connection only exchanges addresses, and never becomes a link.
    pub is_probe: bool,
    pub writer: FrameWriter,
    pub creation_time: Duration,
    pub last_read_time: Duration,
    /// When the latest datagram entered the socket's buffer.
    pub arrival_time: Duration,
    /// The QUIC frames that had been received at `last_read_time`.
    received_frame_count: u64,
    /// When the pacer releases further datagrams, if it may hold any.
    pub pacing_time: Option<Instant>,
    /// Whether a datagram, a frame or a call has changed the state since the last write. Otherwise an iteration of the
    /// event loop does not touch `quic`, which would cost dozens of cache misses.
    pub is_active: bool,
    /// When QUIC's next timer expires.
    timeout: Option<Instant>,
    /// Whether a timer may have produced events.
    has_unread_events: bool,
    reader: FrameReader,
    /// Present on a link whose peer decodes parity.
    parity_encoder: Option<ParityEncoder>,
}

impl Connection {
    pub fn new(now: Duration, quic: quinn_proto::Connection, peer: PeerId, dialed_address: Option<String>) -> Self {
        let (phase, (writer, reader, pacing_time, timeout, has_unread_events)) = (Phase::Handshake, Default::default());
        Self {
            quic,
            peer,
            phase,
            dialed_address,
            is_probe: false,
            writer,
            creation_time: now,
            last_read_time: now,
            arrival_time: now,
            received_frame_count: 0,
            pacing_time,
            is_active: true,
            timeout,
            has_unread_events,
            reader,
            parity_encoder: None,
        }
    }

    /// Advances `last_read_time` if QUIC has accepted a frame since the last call. A datagram alone proves nothing: QUIC
    /// discards one that is forged, replayed, or from an address to which the link cannot migrate.
    pub fn update_read_time(&mut self, now: Duration) {
        let frames = self.quic.stats().frame_rx;
        let frame_count = frames.acks + frames.ping + frames.stream;
        if std::mem::replace(&mut self.received_frame_count, frame_count) != frame_count {
            self.last_read_time = self.last_read_time.max(now);
        }
    }

    /// Passes the new link and the received frames to `protocol`.
    pub fn read_frames(&mut self, now: Duration, protocol: &mut Protocol, buffers: &mut ReadBuffers) -> io::Result<()> {
        self.is_active |= self.has_unread_events || !self.reader.readable_streams.is_empty();
        if !self.is_active {
            return Ok(());
        }
        self.has_unread_events = false;
        let mut result = Ok(());
        while let Some(event) = self.quic.poll() {
            match event {
                _ if self.phase == Phase::Closed => {}
                Event::Connected if self.is_probe => {
                    // A `Hello` would replace an existing link at the acceptor.
                    if get_remote_key(&self.quic).is_none_or(|node_key| protocol.is_linked_or_own_key(node_key)) {
                        return Err(io::Error::other("the probe has reached no new node"));
                    }
                    self.phase = Phase::Probing;
                }
                Event::Connected if self.dialed_address.is_some() => {
                    self.report_link(now, protocol, self.dialed_address.clone())?;
                }
                Event::ConnectionLost { reason } => result = Err(io::Error::other(reason)),
                Event::Stream(StreamEvent::Opened { .. }) => {
                    self.reader.readable_streams.extend(std::iter::from_fn(|| self.quic.streams().accept(Dir::Uni)));
                }
                Event::Stream(StreamEvent::Readable { id }) => drop(self.reader.readable_streams.insert(id)),
                _ => {}
            }
        }
        let awaits_hello = self.phase != Phase::Linked && self.dialed_address.is_none();
        let max_incomplete_bytes = if awaits_hello { MAX_HELLO_BYTES } else { MAX_INCOMPLETE_BYTES };
        // A `Refusal` arrives together with the end of its connection.
        for frame in self.reader.read_frames(now, &mut self.quic, buffers, max_incomplete_bytes)? {
            match (self.phase, frame) {
                (
                    Phase::Probing,
                    Ok(Frame::Control(ControlFrame::Addresses(addresses) | ControlFrame::Refusal(addresses))),
                ) => {
                    protocol.handle_probe_result(self.quic.remote_address().ip().to_canonical(), addresses);
                    return Err(io::Error::other("the probe is complete"));
                }
                (Phase::Closed | Phase::Probing, _) => {}
                (Phase::Linked, Ok(frame)) => protocol.handle_buffered_frame(self.peer, frame, self.arrival_time),
                (Phase::Linked, Err(error)) => {
                    let reason = format!("malformed frame: {error}");
                    protocol.handle_command(Command::Penalize { peer: self.peer, reason });
                }
                (Phase::Handshake, Ok(Frame::Control(ControlFrame::Hello(address)))) => {
                    self.report_link(now, protocol, address.filter(|address| is_valid_address(address)))?;
                }
                (Phase::Handshake, _) => return Err(create_data_error("the first frame is not a Hello")),
            }
        }
        result
    }

    fn report_link(&mut self, now: Duration, protocol: &mut Protocol, address: Option<String>) -> io::Result<()> {
        let node_key = get_remote_key(&self.quic).ok_or_else(|| create_data_error("the peer has no link key"))?;
        if self.dialed_address.as_ref().is_some_and(|address| protocol.end_duplicate_dial(address, node_key)) {
            return Err(io::Error::other("the node is already a peer"));
        }
        let (ip_address, is_outbound) = (self.quic.remote_address().ip().to_canonical(), self.dialed_address.is_some());
        protocol.handle_link(Link { peer: self.peer, node_key, ip_address, address, is_outbound });
        self.quic.set_receive_window(VarInt::from_u32(RECEIVE_WINDOW_BYTES));
        self.parity_encoder = supports_parity(&self.quic).then(ParityEncoder::default);
        // The first frame can take as long as the handshake did.
        (self.phase, self.last_read_time) = (Phase::Linked, now + (now - self.creation_time));
        Ok(())
    }

    /// Runs QUIC's timers, and sends all that congestion control and pacing allow.
    pub fn send_datagrams(
        &mut self,
        instant: Instant,
        sockets: &mut Sockets,
        buffer: &mut Vec<u8>,
        is_bandwidth_limited: bool,
    ) {
        self.has_unread_events |= self.has_expired_timer(instant);
        self.quic.handle_timeout(instant);
        let mut byte_count = 0;
        while let Some(mut transmit) = self.quic.poll_transmit(instant, sockets.get_max_datagrams_per_write(), buffer) {
            byte_count += transmit.size;
            if let Some(encoder) = &mut self.parity_encoder
                && transmit.destination == self.quic.remote_address()
            {
                let PathStats { rtt: round_trip, current_mtu, lost_packets: lost_packet_count, .. } =
                    self.quic.stats().path;
                let link =
                    LinkState { round_trip, mtu_bytes: current_mtu.into(), lost_packet_count, is_bandwidth_limited };
                let mut segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
                encoder.encode_write(instant, link, buffer, &mut segment_bytes);
                (transmit.size, transmit.segment_size) = (buffer.len(), Some(segment_bytes));
            }
            sockets.send_datagrams(Some(self.peer), &transmit, buffer);
        }
        let may_be_paced = byte_count >= MIN_PACED_BYTES || self.pacing_time.is_some_and(|time| time > instant);
        (self.is_active, self.timeout) = (false, self.quic.poll_timeout());
        self.pacing_time = self.timeout.filter(|_| may_be_paced);
    }

    pub fn count_incomplete_bytes(&self) -> usize {
        self.reader.incomplete_bytes
    }

    pub fn has_expired_timer(&self, instant: Instant) -> bool {
        self.timeout.is_some_and(|time| time <= instant)
    }

    pub fn close(&mut self, instant: Instant) {
        self.is_active = true;
        (self.phase, self.writer, self.reader) = (Phase::Closed, FrameWriter::default(), FrameReader::default());
        self.quic.close(instant, VarInt::from_u32(0), Bytes::new());
    }

    /// Closes the connection, and reports that to `protocol`.
    pub fn report_failure(&mut self, instant: Instant, protocol: &mut Protocol, cause: impl std::fmt::Display) {
        match (self.phase, &self.dialed_address) {
            (Phase::Closed, _) => return,
            (Phase::Linked, _) => protocol.handle_disconnect(self.peer),
            (Phase::Handshake, Some(address)) if !self.is_probe => protocol.handle_dial_failure(address),
            (Phase::Handshake | Phase::Probing, _) => {}
        }
        let remote_address = self.quic.remote_address();
        tracing::debug!(%remote_address, address = self.dialed_address, %cause, "connection ended");
        self.close(instant);
    }
}
