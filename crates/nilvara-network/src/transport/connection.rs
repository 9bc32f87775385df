//! One encrypted TCP connection: the preamble, the Noise handshake, and records.
//!
//! After the preamble, each direction is a sequence of Noise messages, each preceded by its length as a little-endian
//! `u16`.

use std::{
    io::{self, Read, Write},
    mem,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, BytesMut};
use mio::net::TcpStream;
use nilvara_types::encode;
use snow::{HandshakeState, TransportState};

use super::multiplexer::{Demultiplexer, Multiplexer};
use crate::{
    Preamble, Statistics,
    context::NodeKey,
    frame::{Channel, Frame, create_data_error},
    parse_preamble,
};

const NOISE_PATTERN: &str = "Noise_XX_25519_AESGCM_SHA256";
const BUFFER_BYTES: usize = 64 << 10;
/// The limit on unsent bytes in the kernel, where priorities no longer apply.
#[cfg(target_os = "linux")]
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 << 10;
/// The receive window that a new connection can offer: 8 MB/s at a round trip of 250 ms.
#[cfg(target_os = "linux")]
const RECEIVE_WINDOW_BYTES: libc::c_int = 2 << 20;

/// The local end of every handshake.
pub struct Identity {
    pub node_key: NodeKey,
    private_key: Vec<u8>,
    preamble: Preamble,
}

fn create_builder<'a>() -> snow::Builder<'a> {
    snow::Builder::new(NOISE_PATTERN.parse().expect("the Noise pattern is valid"))
}

impl Identity {
    pub fn generate(preamble: Preamble) -> io::Result<Self> {
        let keys = create_builder().generate_keypair().map_err(io::Error::other)?;
        let node_key = keys.public.as_slice().try_into().expect("an X25519 key has 32 bytes");
        Ok(Self { node_key, private_key: keys.private.clone(), preamble })
    }

    fn start_handshake(&self, prologue: &[u8], is_dialer: bool) -> Result<Box<HandshakeState>, snow::Error> {
        let builder = create_builder().local_private_key(&self.private_key)?.prologue(prologue)?;
        if is_dialer { builder.build_initiator() } else { builder.build_responder() }.map(Box::new)
    }
}

/// The payload of the last handshake message, by which the acceptor pairs the two connections of a link.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub link_number: u64,
    pub channel: Channel,
}

/// Working memory and counters that all connections share.
pub struct Workspace {
    ciphertext: Vec<u8>,
    plaintext: Vec<u8>,
    pub frames: Vec<io::Result<Frame>>,
    pub statistics: Statistics,
}

impl Default for Workspace {
    fn default() -> Self {
        let (frames, statistics) = Default::default();
        Self { ciphertext: vec![0; BUFFER_BYTES], plaintext: vec![0; BUFFER_BYTES], frames, statistics }
    }
}

enum Phase {
    AwaitingPreamble,
    Handshake(Box<HandshakeState>),
    Established(Box<TransportState>),
}

pub struct Connection {
    pub socket: TcpStream,
    /// Known to the dialer from the start, and to the acceptor once the connection is established.
    pub hello: Option<Hello>,
    /// The `advertised_address` in the preamble of an inbound connection.
    pub advertised_address: Option<String>,
    pub multiplexer: Multiplexer,
    pub is_readable: bool,
    pub is_writable: bool,
    /// Whether the other end has closed, so that no further readiness event will come.
    pub is_read_closed: bool,
    pub last_read_time: Duration,
    pub last_write_time: Duration,
    phase: Phase,
    demultiplexer: Demultiplexer,
    input: BytesMut,
    output: BytesMut,
}

fn append_message(output: &mut BytesMut, message: &[u8]) {
    output.put_u16_le(message.len() as u16);
    output.extend_from_slice(message);
}

/// Linux sizes a receive buffer for the past traffic, so a sudden large block would wait several round trips for it to
/// grow. Raising `SO_RCVLOWAT` grows it at once, and restoring that option does not shrink it. `SO_RCVBUF` would turn
/// autotuning off, and `net.core.rmem_max` limits it to 208 KiB on most systems. See `journal/cold-blocks.md`.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix can set SO_RCVLOWAT")]
fn configure_kernel_buffers(socket: &TcpStream) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    for byte_count in [RECEIVE_WINDOW_BYTES, 1] {
        let (value, length) = ((&raw const byte_count).cast(), size_of_val(&byte_count) as libc::socklen_t);
        // SAFETY: `socket` is open, and `value` points to `length` readable bytes.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)
}

impl Connection {
    /// `hello` is present for an outbound connection.
    pub fn new(now: Duration, socket: TcpStream, identity: &Identity, hello: Option<Hello>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        configure_kernel_buffers(&socket)?;
        let (mut phase, mut output) = (Phase::AwaitingPreamble, BytesMut::new());
        if hello.is_some() {
            output.extend_from_slice(&identity.preamble.to_bytes());
            let mut handshake = identity.start_handshake(&output, true).map_err(io::Error::other)?;
            let mut message = [0; 64];
            let length = handshake.write_message(&[], &mut message).map_err(io::Error::other)?;
            append_message(&mut output, &message[..length]);
            phase = Phase::Handshake(handshake);
        }
        Ok(Self {
            socket,
            hello,
            advertised_address: None,
            multiplexer: Multiplexer::default(),
            is_readable: false,
            is_writable: false,
            is_read_closed: false,
            last_read_time: now,
            last_write_time: now,
            phase,
            demultiplexer: Demultiplexer::default(),
            input: BytesMut::new(),
            output,
        })
    }

    /// Returns the other end's key once the handshake is complete.
    pub fn get_remote_key(&self) -> Option<NodeKey> {
        let Phase::Established(cipher) = &self.phase else { return None };
        cipher.get_remote_static()?.try_into().ok()
    }

    /// Reads from the socket once, and appends the completed frames to `workspace.frames`.
    pub fn read_frames(&mut self, now: Duration, identity: &Identity, workspace: &mut Workspace) -> io::Result<()> {
        let byte_count = match self.socket.read(&mut workspace.ciphertext) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable = false;
                self.demultiplexer.record_read(now, false);
                return Ok(());
            }
            result => result?,
        };
        // A short read has emptied the socket, which saves the call that would return `WouldBlock`.
        self.is_readable = byte_count == BUFFER_BYTES || self.is_read_closed;
        self.demultiplexer.record_read(now, self.is_readable);
        self.last_read_time = now;
        workspace.statistics.received_bytes += byte_count as u64;
        let mut input = mem::take(&mut self.input);
        input.extend_from_slice(&workspace.ciphertext[..byte_count]);
        if matches!(self.phase, Phase::AwaitingPreamble)
            && let Some((preamble, length)) = parse_preamble(&input).map_err(create_data_error)?
        {
            let (network_id, expected_id) = (preamble.network_id, identity.preamble.network_id);
            if network_id != expected_id {
                return Err(create_data_error(format!("network id is {network_id}, expected {expected_id}")));
            }
            self.advertised_address = preamble.advertised_address.filter(|address| crate::is_valid_address(address));
            self.phase = Phase::Handshake(identity.start_handshake(&input[..length], false).map_err(io::Error::other)?);
            input.advance(length);
        }
        while !matches!(self.phase, Phase::AwaitingPreamble)
            && let Some((length, rest)) = input.split_first_chunk()
            && let Some(message) = rest.get(..usize::from(u16::from_le_bytes(*length)))
        {
            self.handle_message(message, workspace)?;
            input.advance(length.len() + message.len());
        }
        self.input = input;
        workspace.statistics.queue_drop_count += mem::take(&mut self.demultiplexer.dropped_frame_count);
        Ok(())
    }

    fn handle_message(&mut self, message: &[u8], workspace: &mut Workspace) -> io::Result<()> {
        let Workspace { ciphertext, plaintext, frames, .. } = workspace;
        if let (Phase::Established(cipher), Some(hello)) = (&mut self.phase, self.hello) {
            let length = cipher.read_message(message, plaintext).map_err(create_data_error)?;
            return self.demultiplexer.push_record(hello.channel, &plaintext[..length], frames);
        }
        let Phase::Handshake(mut handshake) = mem::replace(&mut self.phase, Phase::AwaitingPreamble) else {
            unreachable!("a message follows the preamble, and an established connection has a hello");
        };
        let length = handshake.read_message(message, plaintext).map_err(create_data_error)?;
        if handshake.is_handshake_finished() {
            self.hello = Some(borsh::from_slice(&plaintext[..length])?);
        } else {
            let payload = self.hello.as_ref().map(encode).unwrap_or_default();
            let length = handshake.write_message(&payload, ciphertext).map_err(create_data_error)?;
            append_message(&mut self.output, &ciphertext[..length]);
        }
        self.phase = if handshake.is_handshake_finished() {
            Phase::Established(Box::new(handshake.into_transport_mode().map_err(create_data_error)?))
        } else {
            Phase::Handshake(handshake)
        };
        Ok(())
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || self.multiplexer.count_queued_bytes() > 0
    }

    /// Encrypts the next record, which is a keep-alive if no frame is queued.
    pub fn encrypt_record(&mut self, workspace: &mut Workspace) {
        if let Phase::Established(cipher) = &mut self.phase {
            let length = self.multiplexer.pop_record(&mut workspace.plaintext);
            let result = cipher.write_message(&workspace.plaintext[..length], &mut workspace.ciphertext);
            append_message(&mut self.output, &workspace.ciphertext[..result.expect("a record fits a Noise message")]);
        }
    }

    /// Writes to the socket once. Only an established connection has queued frames.
    pub fn write_output(&mut self, now: Duration, workspace: &mut Workspace) -> io::Result<()> {
        while self.output.len() < BUFFER_BYTES && self.multiplexer.count_queued_bytes() > 0 {
            self.encrypt_record(workspace);
        }
        match self.socket.write(&self.output) {
            Ok(byte_count) => {
                self.output.advance(byte_count);
                self.last_write_time = now;
                workspace.statistics.sent_bytes += byte_count as u64;
                workspace.statistics.socket_write_count += 1;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
