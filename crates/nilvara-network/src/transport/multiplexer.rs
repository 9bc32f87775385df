//! Splits the frames of several streams into records, by priority, and joins them again.
//!
//! A record is a stream index followed by the next bytes of that stream. A stream is a sequence of frames, each
//! preceded by its length as a little-endian `u32`.

use std::{io, time::Duration};

use borsh::BorshSerialize;
use bytes::{Buf, BufMut, BytesMut};

use crate::frame::{Channel, Frame, STREAMS, TRANSACTION_STREAM_INDEX, create_data_error};

/// A Noise message has at most 65,535 bytes, of which 16 are the authentication tag.
const MAX_RECORD_BYTES: usize = 65_535 - 16;
const LENGTH_BYTES: usize = 4;
/// A buffer that has held more than this is freed once it is empty.
const MAX_IDLE_BUFFER_BYTES: usize = 128 << 10;
/// Transaction gossip is dropped undecoded once the socket has had unread bytes for this long. Payloads and sync
/// responses wait behind it, so the node would otherwise fall ever further behind. See `journal/fault-suite.md`.
const MAX_READ_BACKLOG_AGE: Duration = Duration::from_secs(2);

#[derive(Default)]
struct StreamBuffer {
    bytes: BytesMut,
    is_oversized: bool,
}

impl StreamBuffer {
    fn consume_bytes(&mut self, byte_count: usize) {
        self.is_oversized |= self.bytes.len() > MAX_IDLE_BUFFER_BYTES;
        self.bytes.advance(byte_count);
        if self.is_oversized && self.bytes.is_empty() {
            *self = Self::default();
        }
    }
}

#[derive(Default)]
pub struct Multiplexer {
    queues: [StreamBuffer; STREAMS.len()],
}

impl Multiplexer {
    /// Returns `false` if the frame is too large or its queue is full.
    pub fn push_frame(&mut self, frame: &Frame) -> bool {
        let stream = frame.get_stream();
        let queue = &mut self.queues[stream.index].bytes;
        let start = queue.len();
        if start >= stream.max_queue_bytes {
            return false;
        }
        queue.put_u32_le(0);
        frame.serialize(&mut queue.writer()).expect("encoding into memory cannot fail");
        let length = queue.len() - start - LENGTH_BYTES;
        queue[start..start + LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        if length > stream.max_frame_bytes {
            queue.truncate(start);
        }
        length <= stream.max_frame_bytes
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queues.iter().map(|queue| queue.bytes.len()).sum()
    }

    /// Writes the next record to the start of `buffer`, and returns its length: 0 if no frame is queued.
    pub fn pop_record(&mut self, buffer: &mut [u8]) -> usize {
        let Some(index) = self.queues.iter().position(|queue| !queue.bytes.is_empty()) else { return 0 };
        let queue = &mut self.queues[index];
        let byte_count = queue.bytes.len().min(MAX_RECORD_BYTES - 1);
        buffer[0] = index as u8;
        buffer[1..=byte_count].copy_from_slice(&queue.bytes[..byte_count]);
        queue.consume_bytes(byte_count);
        1 + byte_count
    }
}

#[derive(Default)]
pub struct Demultiplexer {
    buffers: [StreamBuffer; STREAMS.len()],
    /// The time of the first of the consecutive reads that have not emptied the socket.
    backlog_start: Option<Duration>,
    drops_transactions: bool,
    pub dropped_frame_count: u64,
}

impl Demultiplexer {
    pub fn record_read(&mut self, now: Duration, has_unread_bytes: bool) {
        self.backlog_start = has_unread_bytes.then(|| self.backlog_start.unwrap_or(now));
        self.drops_transactions = self.backlog_start.is_some_and(|start| now >= start + MAX_READ_BACKLOG_AGE);
    }

    /// Appends the result of decoding each frame that `record` completes. An error of the call itself ends the link.
    pub fn push_record(
        &mut self,
        channel: Channel,
        record: &[u8],
        frames: &mut Vec<io::Result<Frame>>,
    ) -> io::Result<()> {
        // An empty record is a keep-alive.
        let Some((&index, bytes)) = record.split_first() else { return Ok(()) };
        let stream = STREAMS.get(usize::from(index)).filter(|stream| stream.channel == channel);
        let stream = stream.ok_or_else(|| create_data_error(format!("channel {channel:?} has no stream {index}")))?;
        let buffer = &mut self.buffers[stream.index];
        buffer.bytes.extend_from_slice(bytes);
        while let Some((length, rest)) = buffer.bytes.split_first_chunk() {
            let (length, max_length) = (u32::from_le_bytes(*length) as usize, stream.max_frame_bytes);
            if length > max_length {
                return Err(create_data_error(format!("a frame has {length} bytes, the limit is {max_length}")));
            }
            let Some(encoding) = rest.get(..length) else { break };
            if encoding.first() != Some(&index) {
                return Err(create_data_error(format!("a frame does not belong to stream {index}")));
            }
            if self.drops_transactions && stream.index == TRANSACTION_STREAM_INDEX {
                self.dropped_frame_count += 1;
            } else {
                frames.push(borsh::from_slice(encoding));
            }
            buffer.consume_bytes(LENGTH_BYTES + length);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Hash, encode};

    use super::*;
    use crate::frame::{ControlFrame, PayloadFrame, SyncFrame};

    fn create_response(byte_count: usize) -> Frame {
        Frame::Sync(SyncFrame::Response(1, vec![5; byte_count]))
    }

    #[test]
    fn a_frame_of_higher_priority_interrupts_a_long_frame() {
        let (mut multiplexer, mut demultiplexer) = (Multiplexer::default(), Demultiplexer::default());
        let (mut buffer, mut frames) = (vec![0; MAX_RECORD_BYTES], Vec::new());
        let query = Frame::Payload(Hash::ZERO, PayloadFrame::Query { needs_manifest: true });
        assert!(multiplexer.push_frame(&create_response(1 << 20)));
        for record_index in 0..20 {
            let length = multiplexer.pop_record(&mut buffer);
            demultiplexer.push_record(Channel::Bulk, &buffer[..length], &mut frames).unwrap();
            assert!(record_index != 3 || multiplexer.push_frame(&query));
        }
        let received: Vec<_> = frames.into_iter().map(|frame| encode(&frame.unwrap())).collect();
        assert!(received == [encode(&query), encode(&create_response(1 << 20))]);
    }

    #[test]
    fn an_oversized_frame_and_a_frame_at_a_full_queue_are_dropped() {
        let mut multiplexer = Multiplexer::default();
        assert!(!multiplexer.push_frame(&create_response(9 << 20)));
        assert_eq!(multiplexer.count_queued_bytes(), 0);
        assert_eq!((0..10).filter(|_| multiplexer.push_frame(&create_response(4 << 20))).count(), 8);
        assert!(multiplexer.push_frame(&Frame::Control(ControlFrame::Ping(0))));
    }

    #[test]
    fn only_transaction_gossip_is_dropped_during_a_read_backlog() {
        let (mut multiplexer, mut demultiplexer) = (Multiplexer::default(), Demultiplexer::default());
        let mut buffer = vec![0; MAX_RECORD_BYTES];
        for (seconds, has_unread_bytes, expected_streams) in
            [(10, true, &[3, 4][..]), (11, true, &[3, 4]), (12, true, &[4]), (13, false, &[3, 4]), (20, true, &[3, 4])]
        {
            assert!(multiplexer.push_frame(&Frame::Transactions(Default::default())));
            assert!(multiplexer.push_frame(&create_response(1)));
            demultiplexer.record_read(Duration::from_secs(seconds), has_unread_bytes);
            let mut frames = Vec::new();
            while let length @ 1.. = multiplexer.pop_record(&mut buffer) {
                demultiplexer.push_record(Channel::Bulk, &buffer[..length], &mut frames).unwrap();
            }
            let streams: Vec<_> = frames.into_iter().map(|frame| frame.unwrap().get_stream().index).collect();
            assert_eq!(streams, expected_streams, "at {seconds} s");
        }
    }

    #[test]
    fn mutated_records_cause_no_panic() {
        let (mut multiplexer, mut buffer) = (Multiplexer::default(), vec![0; MAX_RECORD_BYTES]);
        assert!(multiplexer.push_frame(&create_response(9)) && multiplexer.push_frame(&create_response(0)));
        let length = multiplexer.pop_record(&mut buffer);
        nilvara_fuzz::fuzz_decoder("record", nilvara_fuzz::Format::Binary, &[&buffer[..length]], |record| {
            Demultiplexer::default().push_record(Channel::Bulk, record, &mut Vec::new()).is_ok()
        });
    }

    #[test]
    fn invalid_framing_is_fatal_and_an_invalid_frame_is_not() {
        let push_record = |record: &[u8]| {
            let mut frames = Vec::new();
            Demultiplexer::default().push_record(Channel::Consensus, record, &mut frames).map(|()| frames)
        };
        for (record, expected) in [
            (&[9][..], "has no stream 9"),
            (&[2], "has no stream 2"),
            (&[0, 255, 255, 255, 255], "the limit is 524288"),
            (&[0, 1, 0, 0, 0, 3], "does not belong to stream 0"),
        ] {
            assert!(push_record(record).unwrap_err().to_string().contains(expected), "{expected}");
        }
        assert!(matches!(push_record(&[0, 2, 0, 0, 0, 0, 99]).unwrap()[..], [Err(_)]));
    }
}
