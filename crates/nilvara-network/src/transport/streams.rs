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
use bytes::{Buf, Bytes, BytesMut};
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
/// The limit on the bytes of one peer's incomplete frames.
const MAX_INCOMPLETE_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Queue {
    encodings: VecDeque<Bytes>,
    byte_count: usize,
    open_stream: Option<StreamId>,
}

/// Holds the frames that QUIC's flow control has not admitted yet.
#[derive(Default)]
pub struct FrameWriter {
    /// By stream index: the unordered frames and the ordered ones.
    queues: [[Queue; 2]; STREAMS.len()],
}

fn encode_frame(frame: &Frame) -> Bytes {
    let mut bytes = Vec::with_capacity(1024);
    bytes.extend([0; LENGTH_BYTES]);
    frame.serialize(&mut bytes).expect("encoding into memory cannot fail");
    let mut flags = 0;
    if !frame.is_ordered() && (MIN_COMPRESSED_BYTES..=frame.get_stream().max_frame_bytes).contains(&bytes.len()) {
        let compressed = lz4_flex::block::compress_prepend_size(&bytes[LENGTH_BYTES + 1..]);
        if LENGTH_BYTES + 1 + compressed.len() < bytes.len() {
            bytes.truncate(LENGTH_BYTES + 1);
            bytes.extend(compressed);
            flags = COMPRESSION_FLAG;
        }
    }
    let length = (bytes.len() - LENGTH_BYTES) as u32 | flags;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes.into()
}

impl FrameWriter {
    /// Returns `false` if the frame is too large or its queue is full.
    pub fn push_frame(&mut self, frame: &Frame) -> bool {
        let (stream, encoding) = (frame.get_stream(), encode_frame(frame));
        // A compact block must follow the votes and signatures to which it refers.
        let index = if stream.channel == Channel::Consensus { 0 } else { stream.index };
        let queue = &mut self.queues[index][usize::from(frame.is_ordered())];
        let fits = queue.byte_count < stream.max_queue_bytes && encoding.len() - LENGTH_BYTES <= stream.max_frame_bytes;
        if fits {
            queue.byte_count += encoding.len();
            queue.encodings.push_back(encoding);
        }
        fits
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queues.as_flattened().iter().map(|queue| queue.byte_count).sum()
    }

    pub fn write_frames(&mut self, connection: &mut Connection) -> io::Result<()> {
        for (index, queue) in self.queues.as_flattened_mut().iter_mut().enumerate() {
            let is_ordered = index % 2 == 1;
            // Within a stream index, the ordered frames are the small ones, and go first.
            let priority = -((index ^ 1) as i32);
            while let Some(encoding) = queue.encodings.front_mut() {
                let Some(id) = queue.open_stream.or_else(|| connection.streams().open(Dir::Uni)) else { break };
                queue.open_stream = Some(id);
                let mut stream = connection.send_stream(id);
                stream.set_priority(priority)?;
                let written = match stream.write_chunks(std::slice::from_mut(encoding)) {
                    Err(WriteError::Blocked) => break,
                    result => result.map_err(io::Error::other)?,
                };
                queue.byte_count -= written.bytes;
                if written.chunks == 1 {
                    queue.encodings.pop_front();
                    if !is_ordered {
                        stream.finish().map_err(io::Error::other)?;
                        queue.open_stream = None;
                    }
                }
            }
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct FrameReader {
    pub readable_streams: BTreeSet<StreamId>,
    incomplete_frames: HashMap<StreamId, BytesMut>,
    incomplete_bytes: usize,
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
    pub fn read_frames(&mut self, now: Duration, connection: &mut Connection) -> io::Result<Vec<io::Result<Frame>>> {
        let mut frames = Vec::new();
        while !self.is_throttled(now)
            && let Some(id) = self.readable_streams.pop_first()
        {
            let mut stream = connection.recv_stream(id);
            // An earlier call has read the stream to its end.
            let Ok(mut chunks) = stream.read(true) else { continue };
            let mut buffer = self.incomplete_frames.remove(&id).unwrap_or_default();
            self.incomplete_bytes -= buffer.len();
            let result = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => buffer.extend_from_slice(&chunk.bytes),
                    Ok(None) => break Ok(true),
                    Err(ReadError::Blocked) => break Ok(false),
                    Err(error) => break Err(create_data_error(error)),
                }
            };
            // Every iteration of the event loop transmits.
            let _ = chunks.finalize();
            let is_finished = result?;
            while let Some((stream, encoding, is_compressed)) = split_frame(&mut buffer)? {
                // This bounds what one read can expand to.
                if is_compressed && !buffer.is_empty() {
                    return Err(create_data_error("a compressed frame is not the last of its stream"));
                }
                let rate = get_byte_rate(stream.channel);
                self.byte_budgets[stream.channel as usize].charge_tokens(now, rate, LENGTH_BYTES + encoding.len());
                frames.push(borsh::from_slice(&encoding));
            }
            if !buffer.is_empty() {
                self.incomplete_bytes += buffer.len();
                self.incomplete_frames.insert(id, buffer);
                if is_finished {
                    return Err(create_data_error("a stream ends inside a frame"));
                } else if self.incomplete_bytes > MAX_INCOMPLETE_BYTES {
                    return Err(create_data_error(format!("incomplete frames exceed {MAX_INCOMPLETE_BYTES} bytes")));
                }
            }
        }
        Ok(frames)
    }
}

/// Removes the first frame from `buffer`. Returns its encoding and whether it was compressed, or `None` if it is
/// incomplete.
fn split_frame(buffer: &mut BytesMut) -> io::Result<Option<(&'static Stream, BytesMut, bool)>> {
    let Some(&[length @ .., index]) = buffer.first_chunk::<{ LENGTH_BYTES + 1 }>() else { return Ok(None) };
    let stream = STREAMS.get(usize::from(index));
    let stream = stream.ok_or_else(|| create_data_error(format!("stream index {index} is undefined")))?;
    let is_compressed = u32::from_le_bytes(length) & COMPRESSION_FLAG != 0;
    let (length, max_length) = ((u32::from_le_bytes(length) & !COMPRESSION_FLAG) as usize, stream.max_frame_bytes);
    if !(1..=max_length).contains(&length) {
        return Err(create_data_error(format!("a frame has {length} bytes, expected 1 to {max_length}")));
    }
    if buffer.len() < LENGTH_BYTES + length {
        return Ok(None);
    }
    buffer.advance(LENGTH_BYTES);
    let bytes = buffer.split_to(length);
    Ok(Some((stream, if is_compressed { decompress_frame(&bytes, max_length)? } else { bytes }, is_compressed)))
}

fn decompress_frame(bytes: &[u8], max_length: usize) -> io::Result<BytesMut> {
    let (rest_length, block) = lz4_flex::block::uncompressed_size(&bytes[1..]).map_err(create_data_error)?;
    if rest_length >= max_length {
        return Err(create_data_error(format!(
            "a frame expands to {} bytes, the limit is {max_length}",
            rest_length + 1
        )));
    }
    let mut encoding = BytesMut::zeroed(1 + rest_length);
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
        assert!(!writer.push_frame(&create_response(9 << 20)));
        assert_eq!(writer.count_queued_bytes(), 0);
        assert_eq!((0..10).filter(|_| writer.push_frame(&create_response(4 << 20))).count(), 8);
        assert!(writer.push_frame(&Frame::Control(ControlFrame::Ping(0))));
    }

    fn create_compressible_frame() -> Frame {
        Frame::Transactions(Batch { requests: vec![7; 200], ..Batch::default() })
    }

    #[test]
    fn a_compressed_frame_is_restored_up_to_the_frame_limit() {
        let bytes = BytesMut::from(encode_frame(&create_compressible_frame()));
        assert!(bytes.len() < 100);
        let (_, encoding, _) = split_frame(&mut bytes.clone()).unwrap().unwrap();
        assert_eq!(encoding, nilvara_types::encode(&create_compressible_frame()));
        let error = decompress_frame(&bytes[LENGTH_BYTES..], 1000).unwrap_err();
        assert!(error.to_string().contains("the limit is 1000"), "{error}");
    }

    #[test]
    fn mutated_streams_cause_no_panic() {
        let samples = [create_response(9), create_compressible_frame()].map(|frame| encode_frame(&frame));
        nilvara_fuzz::fuzz_decoder("stream", nilvara_fuzz::Format::Binary, &samples, |bytes| {
            split_frame(&mut bytes.into()).is_ok()
        });
    }

    #[test]
    fn invalid_framing_is_refused_before_the_frame_is_complete() {
        for (bytes, expected) in [
            ([9, 0, 0, 0, 9], "stream index 9 is undefined"),
            ([255, 255, 255, 255, 0], "expected 1 to 524288"),
            ([0; 5], "a frame has 0 bytes"),
        ] {
            assert!(split_frame(&mut bytes[..].into()).unwrap_err().to_string().contains(expected), "{expected}");
        }
    }
}
