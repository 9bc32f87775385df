//! The request for an account's batches, on the network's request channel. The wire version of the link covers it.
//!
//! A request is [`REQUEST_TAG`] and a [`Request`], and a response an `Option<Page>`, in Borsh. A peer sends what it has, and only
//! the account's outcome chain shows whether that is everything. `None` means that it cannot answer now.

use std::{
    io,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_storage::StoreReader;
use nilvara_types::{PeerId, PublicKey, encode};

use crate::{
    IndexDatabase, IndexError, Location, Result,
    record::{Record, StoredRecord, borrow_record},
};

/// No request of the sync protocol or of the upgrade starts with this byte.
const REQUEST_TAG: u8 = 254;
const PAGE_BYTES: usize = 256 << 10;
/// A page ends early if the reads take this long, as they do from an archive.
const PAGE_TIME: Duration = Duration::from_millis(200);
/// A page and its last batch.
const MAX_RESPONSE_BYTES: usize = 2 * PAGE_BYTES;
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The largest response takes half of this at 256 kbit/s.
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(32);

/// Follows the node's links. Each expiry raises it by half, and only a verified transfer lowers it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ResponseTimeout(Duration);

impl ResponseTimeout {
    pub fn from_response_time(duration: Duration) -> Self {
        Self(2 * duration)
    }

    pub fn get_duration(self) -> Duration {
        self.0.clamp(MIN_RESPONSE_TIMEOUT, MAX_RESPONSE_TIMEOUT)
    }

    pub fn record_expiry(&mut self, expired_timeout: Duration) {
        self.0 = self.0.max(expired_timeout * 3 / 2);
    }
}

pub trait Peers: Send + Sync {
    fn list_peers(&self) -> Vec<PeerId>;

    /// Blocks. Returns `None` if `peer` does not respond within `timeout`.
    fn send_request(&self, peer: PeerId, body: Vec<u8>, timeout: Duration) -> Option<Vec<u8>>;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Request {
    account: PublicKey,
    first: Location,
    last_height: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Page {
    /// Each batch's location and encoded [`StoredRecord`], ascending.
    records: Vec<(Location, Vec<u8>)>,
    /// The `first` of the next request.
    next: Option<Location>,
}

/// Returns `None` if `body` is of another protocol, and an error if it is malformed.
pub(crate) fn answer_request(
    database: Option<&IndexDatabase>,
    store: &StoreReader,
    body: &[u8],
) -> Option<io::Result<Vec<u8>>> {
    let read_page = |Request { account, first, last_height }| {
        let view = database?.create_view(account);
        (view.height() >= last_height).then_some(())?;
        let (mut page, mut byte_count, start_time) = (Page::default(), 0, Instant::now());
        let add_batch = |record: Record| {
            if byte_count >= PAGE_BYTES || (byte_count > 0 && start_time.elapsed() >= PAGE_TIME) {
                page.next = Some(record.location);
                return Ok(false);
            }
            let value = encode(&borrow_record(record.get_result()));
            byte_count += size_of::<Location>() + value.len();
            page.records.push((record.location, value));
            Ok(true)
        };
        match view.create_reader(Some(store), last_height).scan_batches(first, add_batch) {
            // A repetition would end at the same batch.
            Ok(()) | Err(IndexError::MissingBlock(_)) => Some(page),
            Err(_) => None,
        }
    };
    Some(borsh::from_slice(body.strip_prefix(&[REQUEST_TAG])?).map(|request| encode(&read_page(request))))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TransferEnd {
    LastPage,
    /// The peer has not answered, or cannot answer now.
    NoAnswer,
    /// A response was invalid, or `visit_batch` has returned `false`.
    Aborted,
}

/// Calls `visit_batch` with what `sources` send as the batches of `account` at `heights`, until it returns `false`. Those of several
/// sources are merged. Raises `max_response_time` to the duration of each request.
pub(crate) fn request_batches(
    (peers, sources): (&dyn Peers, &[PeerId]),
    (timeout, max_response_time): (Duration, &mut Duration),
    account: PublicKey,
    heights: RangeInclusive<u64>,
    mut visit_batch: impl FnMut(Record) -> Result<bool>,
) -> Result<TransferEnd> {
    let (mut next, last_height) = (Some(Location::first_at(*heights.start())), *heights.end());
    while let Some(first) = next {
        let mut page = Page::default();
        for &peer in sources {
            let request = encode(&(REQUEST_TAG, Request { account, first, last_height }));
            let start_time = Instant::now();
            let response = peers.send_request(peer, request, timeout);
            *max_response_time = start_time.elapsed().max(*max_response_time);
            let Some(response) = response else { return Ok(TransferEnd::NoAnswer) };
            match (response.len() <= MAX_RESPONSE_BYTES).then(|| borsh::from_slice::<Option<Page>>(&response)) {
                Some(Ok(None)) => return Ok(TransferEnd::NoAnswer),
                Some(Ok(Some(Page { records, next }))) => {
                    page.records.extend(records);
                    page.next = page.next.into_iter().chain(next).min();
                }
                _ => return Ok(TransferEnd::Aborted),
            }
        }
        if sources.len() > 1 {
            page.records.retain(|(location, _)| page.next.is_none_or(|next| *location < next));
            page.records.sort_by_key(|(location, _)| *location);
            page.records.dedup_by_key(|(location, _)| *location);
        }
        if page.next.is_some() && page.records.is_empty() {
            return Ok(TransferEnd::Aborted);
        }
        for (location, value) in page.records {
            let record =
                borsh::from_slice::<StoredRecord>(&value).ok().and_then(|stored| Record::from_stored(location, stored));
            let is_requested = |record: &Record| {
                record.transaction.as_batch().is_some_and(|batch| batch.sender == account)
                    && heights.contains(&location.height)
            };
            if !record.filter(is_requested).map_or(Ok(false), &mut visit_batch)? {
                return Ok(TransferEnd::Aborted);
            }
        }
        next = page.next;
    }
    Ok(TransferEnd::LastPage)
}
