//! Maps frames to the unidirectional QUIC streams of one connection.
//!
//! A QUIC stream is a sequence of frames, each preceded by its length as a little-endian `u32`. An unordered frame has
//! a QUIC stream of its own, so a lost packet delays no other frame. Those frames hold transactions, and all but
//! their first byte is compressed with LZ4.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    time::Duration,
};

use borsh::BorshSerialize;
use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use crate::{
    rate_limit::{TokenBucket, get_byte_rate},
    wire::{
        decoding::create_data_error,
        frame::{Channel, Frame, STREAMS, Stream},
    },
};

const LENGTH_BYTES: usize = 4;
/// The bit of the length that marks a compressed frame.
const COMPRESSION_FLAG: u32 = 1 << 31;
/// A shorter frame has at most one transaction.
const MIN_COMPRESSED_BYTES: usize = 300;
/// The small ordered frames of one flush share an allocation.
const MIN_ALLOCATION_BYTES: usize = 1024;
/// The limit on the bytes of one peer's incomplete frames.
pub const MAX_INCOMPLETE_BYTES: usize = 32 << 20;
/// The same before the dialer's `Hello`, which is the only frame that it sends until the link is accepted.
pub const MAX_HELLO_BYTES: usize = 1024;
/// One read of a connection ends once its frames take this much memory, so that the protocol can drop them in between.
const MAX_DECODED_BYTES: usize = 4 << 20;
/// A frame counts against the byte rate with at least its transactions' memory divided by this. Only no-ops exceed it.
const MAX_FREE_EXPANSION: usize = 4;

#[derive(Default)]
struct Queue {
    /// The rest of the first encoding.
    unwritten: Bytes,
    encodings: VecDeque<BytesMut>,
    byte_count: usize,
    open_stream: Option<StreamId>,
}

/// Holds the frames that QUIC's flow control has not admitted yet.
#[derive(Default)]
pub struct FrameWriter {
    /// By stream index: the unordered frames and the ordered ones.
    queues: [[Queue; 2]; STREAMS.len()],
    byte_count: usize,
}

/// Writes the frame with its length to the empty `buffer`. Returns `false`, and writes nothing, if the frame is too large.
fn encode_frame(frame: &Frame, buffer: &mut Vec<u8>) -> bool {
    buffer.extend([0; LENGTH_BYTES]);
    frame.serialize(buffer).expect("encoding into memory cannot fail");
    let length = buffer.len() - LENGTH_BYTES;
    if length > frame.get_stream().max_frame_bytes {
        buffer.clear();
        return false;
    }
    let mut prefix = length as u32;
    if !frame.is_ordered() && length >= MIN_COMPRESSED_BYTES {
        let compressed = lz4_flex::block::compress_prepend_size(&buffer[LENGTH_BYTES + 1..]);
        if 1 + compressed.len() < length {
            buffer.truncate(LENGTH_BYTES + 1);
            buffer.extend_from_slice(&compressed);
            prefix = (1 + compressed.len() as u32) | COMPRESSION_FLAG;
        }
    }
    buffer[..LENGTH_BYTES].copy_from_slice(&prefix.to_le_bytes());
    true
}

impl FrameWriter {
    /// Returns `false` if the frame is too large or its queue is full. `buffer` is empty before and after.
    pub fn push_frame(&mut self, frame: &Frame, buffer: &mut Vec<u8>) -> bool {
        let stream = frame.get_stream();
        // A compact block must follow the votes and signatures to which it refers.
        let index = if stream.channel == Channel::Consensus { 0 } else { stream.index };
        let queue = &mut self.queues[index][usize::from(frame.is_ordered())];
        if queue.byte_count >= stream.max_queue_bytes || !encode_frame(frame, buffer) {
            return false;
        }
        (queue.byte_count, self.byte_count) = (queue.byte_count + buffer.len(), self.byte_count + buffer.len());
        match queue
            .encodings
            .back_mut()
            .filter(|last| frame.is_ordered() && last.capacity() - last.len() >= buffer.len())
        {
            Some(last) => last.extend_from_slice(buffer),
            None => {
                let min_capacity = if frame.is_ordered() { MIN_ALLOCATION_BYTES } else { 0 };
                let mut encoding = BytesMut::with_capacity(buffer.len().max(min_capacity));
                encoding.extend_from_slice(buffer);
                queue.encodings.push_back(encoding);
            }
        }
        buffer.clear();
        true
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn write_frames(&mut self, connection: &mut Connection) -> io::Result<()> {
        for (index, queue) in self.queues.as_flattened_mut().iter_mut().enumerate() {
            let is_ordered = index % 2 == 1;
            // Within a stream index, the ordered frames are the small ones, and go first.
            let priority = -((index ^ 1) as i32);
            while queue.byte_count > 0 {
                if queue.unwritten.is_empty() {
                    queue.unwritten = queue.encodings.pop_front().expect("byte_count is positive").freeze();
                }
                let Some(id) = queue.open_stream.or_else(|| connection.streams().open(Dir::Uni)) else { break };
                queue.open_stream = Some(id);
                let mut stream = connection.send_stream(id);
                stream.set_priority(priority)?;
                let written = match stream.write_chunks(std::slice::from_mut(&mut queue.unwritten)) {
                    Err(WriteError::Blocked) => break,
                    result => result.map_err(io::Error::other)?,
                };
                queue.byte_count -= written.bytes;
                self.byte_count -= written.bytes;
                if !is_ordered && queue.unwritten.is_empty() {
                    stream.finish().map_err(io::Error::other)?;
                    queue.open_stream = None;
                }
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct FrameReader {
    pub readable_streams: BTreeSet<StreamId>,
    incomplete_frames: HashMap<StreamId, Vec<u8>>,
    pub incomplete_bytes: usize,
    /// By channel.
    byte_budgets: [TokenBucket; 2],
}

impl FrameReader {
    fn is_throttled(&self, now: Duration) -> bool {
        let is_exhausted = |channel| self.byte_budgets[channel as usize].is_exhausted(now, get_byte_rate(channel));
        is_exhausted(Channel::Consensus) || is_exhausted(Channel::Bulk)
    }

    /// Returns the result of decoding each complete frame. An error of the call itself ends the link. The bytes of a
    /// peer above its byte rate stay unread, so flow control slows it.
    pub fn read_frames(
        &mut self,
        now: Duration,
        connection: &mut Connection,
        buffers: &mut ReadBuffers,
        max_incomplete_bytes: usize,
    ) -> io::Result<Vec<io::Result<Frame>>> {
        let (mut frames, mut decoded_bytes) = (Vec::new(), 0);
        while !self.readable_streams.is_empty() && decoded_bytes < MAX_DECODED_BYTES && !self.is_throttled(now) {
            let id = self.readable_streams.pop_first().expect("the set is not empty");
            let mut incomplete = self.incomplete_frames.remove(&id);
            buffers.stream_bytes.clear();
            let buffer = incomplete.as_mut().unwrap_or(&mut buffers.stream_bytes);
            self.incomplete_bytes -= buffer.len();
            let is_finished = read_stream(connection, id, buffer)?;
            let mut rest = &buffer[..];
            while let Some(RawFrame { stream, bytes, is_compressed }) = split_frame(&mut rest)? {
                let encoding = if is_compressed {
                    decompress_frame(bytes, stream.max_frame_bytes, &mut buffers.encoding)?
                } else {
                    bytes
                };
                let frame = borsh::from_slice(encoding);
                // This bounds what one read can expand to.
                if (is_compressed || frame.as_ref().is_ok_and(|frame: &Frame| !frame.is_ordered())) && !rest.is_empty()
                {
                    return Err(create_data_error("a compressed or unordered frame is not the last of its stream"));
                }
                let memory_bytes = frame.as_ref().map_or(0, Frame::estimate_transaction_bytes);
                let charged_bytes = LENGTH_BYTES + encoding.len().max(memory_bytes / MAX_FREE_EXPANSION);
                self.byte_budgets[stream.channel as usize].charge_tokens(
                    now,
                    get_byte_rate(stream.channel),
                    charged_bytes,
                );
                decoded_bytes += memory_bytes.max(encoding.len());
                frames.push(frame);
            }
            if !rest.is_empty() {
                self.incomplete_bytes += rest.len();
                if is_finished {
                    return Err(create_data_error("a stream ends inside a frame"));
                } else if self.incomplete_bytes > max_incomplete_bytes {
                    return Err(create_data_error(format!("incomplete frames exceed {max_incomplete_bytes} bytes")));
                }
                // A long frame grows in place.
                let copy = (rest.len() < buffer.capacity() / 2 || rest.len() < buffer.len()).then(|| rest.to_vec());
                self.incomplete_frames.insert(id, copy.unwrap_or_else(|| std::mem::take(buffer)));
            }
        }
        Ok(frames)
    }
}

/// Working memory that all connections share, so that it stays in the CPU's cache.
#[derive(Default)]
pub struct ReadBuffers {
    stream_bytes: Vec<u8>,
    encoding: Vec<u8>,
}

/// Appends the available bytes to `buffer`. Returns whether the stream has ended.
fn read_stream(connection: &mut Connection, id: StreamId, buffer: &mut Vec<u8>) -> io::Result<bool> {
    let mut stream = connection.recv_stream(id);
    // An earlier call has read the stream to its end.
    let Ok(mut chunks) = stream.read(true) else { return Ok(true) };
    let result = loop {
        match chunks.next(usize::MAX) {
            Ok(Some(chunk)) => buffer.extend_from_slice(&chunk.bytes),
            Ok(None) => break Ok(true),
            Err(ReadError::Blocked) => break Ok(false),
            Err(error) => break Err(create_data_error(error)),
        }
    };
    // The connection transmits after every read.
    let _ = chunks.finalize();
    result
}

#[derive(Debug)]
struct RawFrame<'a> {
    stream: &'static Stream,
    bytes: &'a [u8],
    is_compressed: bool,
}

/// Removes the first frame from `input`. Returns `None` if it is incomplete.
fn split_frame<'a>(input: &mut &'a [u8]) -> io::Result<Option<RawFrame<'a>>> {
    let Some((prefix, rest @ [index, ..])) = input.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let stream = STREAMS.get(usize::from(*index));
    let stream = stream.ok_or_else(|| create_data_error(format!("stream index {index} is undefined")))?;
    let prefix = u32::from_le_bytes(*prefix);
    let (length, max_length) = ((prefix & !COMPRESSION_FLAG) as usize, stream.max_frame_bytes);
    if !(1..=max_length).contains(&length) {
        return Err(create_data_error(format!("a frame has {length} bytes, expected 1 to {max_length}")));
    }
    let Some((bytes, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *input = rest;
    Ok(Some(RawFrame { stream, bytes, is_compressed: prefix & COMPRESSION_FLAG != 0 }))
}

fn decompress_frame<'a>(bytes: &[u8], max_length: usize, encoding: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
    let (rest_length, block) = lz4_flex::block::uncompressed_size(&bytes[1..]).map_err(create_data_error)?;
    let length = 1 + rest_length;
    if length > max_length {
        return Err(create_data_error(format!("a frame expands to {length} bytes, the limit is {max_length}")));
    }
    encoding.resize(length, 0);
    encoding[0] = bytes[0];
    let actual_length = lz4_flex::block::decompress_into(block, &mut encoding[1..]).map_err(create_data_error)?;
    if actual_length != rest_length {
        return Err(create_data_error(format!("a block expands to {actual_length} bytes, expected {rest_length}")));
    }
    Ok(encoding)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{
        batch::Batch,
        frame::{ControlFrame, SyncFrame},
    };

    fn create_response(byte_count: usize) -> Frame {
        Frame::Sync(SyncFrame::Response(1, vec![5; byte_count]))
    }

    #[test]
    fn an_oversized_frame_and_a_frame_at_a_full_queue_are_dropped() {
        let mut writer = FrameWriter::default();
        assert!(!writer.push_frame(&create_response(9 << 20), &mut Vec::new()));
        assert_eq!(writer.count_queued_bytes(), 0);
        assert_eq!((0..10).filter(|_| writer.push_frame(&create_response(4 << 20), &mut Vec::new())).count(), 8);
        assert!(writer.push_frame(&Frame::Control(ControlFrame::Ping(0)), &mut Vec::new()));
    }

    #[test]
    fn an_unordered_frame_allocates_only_the_counted_bytes() {
        let mut writer = FrameWriter::default();
        assert!(writer.push_frame(&Frame::Transactions(Batch::default()), &mut Vec::new()));
        let encodings = writer.queues.as_flattened().iter().flat_map(|queue| &queue.encodings);
        assert_eq!(encodings.map(BytesMut::capacity).sum::<usize>(), writer.count_queued_bytes());
    }

    fn encode_to_vec(frame: &Frame) -> Vec<u8> {
        let mut buffer = Vec::new();
        assert!(encode_frame(frame, &mut buffer));
        buffer
    }

    fn create_compressible_frame() -> Frame {
        Frame::Transactions(Batch { requests: vec![7; 200], ..Batch::default() })
    }

    #[test]
    fn a_compressed_frame_is_restored_up_to_the_frame_limit() {
        let (encoding, mut buffer) = (encode_to_vec(&create_compressible_frame()), Vec::new());
        assert!(encoding.len() < 100);
        let bytes = split_frame(&mut &encoding[..]).unwrap().unwrap().bytes;
        assert_eq!(
            decompress_frame(bytes, 2000, &mut buffer).unwrap(),
            nilvara_types::encode(&create_compressible_frame())
        );
        let error = decompress_frame(bytes, 1000, &mut buffer).unwrap_err();
        assert!(error.to_string().contains("the limit is 1000"), "{error}");
    }

    #[test]
    fn mutated_streams_cause_no_panic() {
        let samples = [create_response(9), create_compressible_frame()].map(|frame| encode_to_vec(&frame));
        nilvara_fuzz::fuzz_decoder("stream", nilvara_fuzz::Format::Binary, &samples, |bytes| {
            split_frame(&mut &*bytes).is_ok()
        });
    }

    #[test]
    fn invalid_framing_is_refused_before_the_frame_is_complete() {
        for (bytes, expected) in [
            ([9, 0, 0, 0, 9], "stream index 9 is undefined"),
            ([255, 255, 255, 255, 0], "expected 1 to 524288"),
            ([0; 5], "a frame has 0 bytes"),
        ] {
            assert!(split_frame(&mut &bytes[..]).unwrap_err().to_string().contains(expected), "{expected}");
        }
    }
}
