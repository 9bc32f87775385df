//! The download of one item from one peer, so that invalid data has one sender.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use nilvara_types::PeerId;

use super::protocol::{PeerStatus, Piece};

pub struct Attempt {
    pub peer: PeerId,
    pub status: PeerStatus,
    /// The item's length according to the first piece.
    total_length: Option<u64>,
    /// The received start of the item.
    pub bytes: Vec<u8>,
    /// By offset, the pieces that have overtaken another.
    later_pieces: BTreeMap<u64, Vec<u8>>,
    requested_length: u64,
    /// By id, the range of each unanswered request, and the bytes that were unanswered once it was sent.
    open_requests: BTreeMap<u64, (Range<u64>, u64)>,
    /// According to the last piece.
    bytes_per_second: f64,
    /// The time for which it has had an unanswered request.
    pub busy_duration: Duration,
    /// The time for which it has waited for its peer since the last piece.
    pub silent_duration: Duration,
    pub has_failed: bool,
}

impl Attempt {
    pub fn new(peer: PeerId, status: PeerStatus) -> Self {
        Self {
            peer,
            status,
            total_length: None,
            bytes: Vec::new(),
            later_pieces: BTreeMap::new(),
            requested_length: 0,
            open_requests: BTreeMap::new(),
            bytes_per_second: 0.0,
            busy_duration: Duration::ZERO,
            silent_duration: Duration::ZERO,
            has_failed: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        !self.has_failed && self.total_length == Some(self.bytes.len() as u64)
    }

    pub fn has_open_request(&self) -> bool {
        !self.open_requests.is_empty()
    }

    pub fn awaits_response(&self, request_id: u64) -> bool {
        self.open_requests.contains_key(&request_id)
    }

    /// The pieces after the first are requested once it has stated the item's length.
    pub fn has_unrequested_piece(&self) -> bool {
        self.requested_length < self.total_length.unwrap_or(1)
    }

    /// Returns the seconds that the rest of the item takes at the last piece's rate. They are infinite before the first piece, and after
    /// `max_silence` without one.
    pub fn estimate_remaining_seconds(&self, max_silence: Duration) -> f64 {
        let total_length = self.total_length.filter(|_| self.silent_duration < max_silence);
        total_length.map_or(f64::INFINITY, |length| (length - self.bytes.len() as u64) as f64 / self.bytes_per_second)
    }

    /// Returns the range of the next piece, which has at most `max_length` bytes.
    pub fn add_request(&mut self, request_id: u64, max_length: u64) -> Range<u64> {
        let end = (self.requested_length + max_length).min(self.total_length.unwrap_or(u64::MAX));
        let range = std::mem::replace(&mut self.requested_length, end)..end;
        let ranges = self.open_requests.values().map(|(range, _)| range).chain([&range]);
        let open_bytes = ranges.map(|range| range.end - range.start).sum();
        self.open_requests.insert(request_id, (range.clone(), open_bytes));
        range
    }

    /// Takes the answer to an open request, which has taken `duration`.
    pub fn add_piece(&mut self, request_id: u64, piece: Piece, duration: Duration, max_length: u64) -> Result<()> {
        let (range, open_bytes) = self.open_requests.remove(&request_id).expect("the request is open");
        let Piece { total_length, bytes } = piece;
        ensure!(total_length <= max_length, "total_length is {total_length}, the limit is {max_length}");
        // An honest peer's blocks and proofs change when it compacts or repairs them.
        if *self.total_length.get_or_insert(total_length) != total_length {
            self.has_failed = true;
            return Ok(());
        }
        let has_expected_length = range.end.min(total_length) - range.start == bytes.len() as u64;
        ensure!(has_expected_length, "a piece of {} bytes does not match the requested range", bytes.len());
        (self.bytes_per_second, self.silent_duration) = (open_bytes as f64 / duration.as_secs_f64(), Duration::ZERO);
        self.later_pieces.insert(range.start, bytes);
        while let Some(bytes) = self.later_pieces.remove(&(self.bytes.len() as u64)) {
            self.bytes.extend(bytes);
        }
        Ok(())
    }
}
