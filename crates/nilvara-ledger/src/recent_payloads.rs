//! Passes the latest final payloads to the payment index, which would otherwise read, decode and hash them again.

use std::collections::VecDeque;

use nilvara_types::Hash;
use parking_lot::Mutex;

use crate::{ExecutedPayload, LedgerReader};

/// Bounds the memory if the index lags.
const MAX_PAYLOAD_COUNT: usize = 3;

#[derive(Default)]
pub struct RecentPayloads(Mutex<VecDeque<(Hash, ExecutedPayload)>>);

impl RecentPayloads {
    pub fn push_payload(&self, block: Hash, payload: ExecutedPayload) {
        let mut payloads = self.0.lock();
        if payloads.len() == MAX_PAYLOAD_COUNT {
            payloads.pop_front();
        }
        payloads.push_back((block, payload));
    }
}

impl LedgerReader {
    /// Returns the payload of `block` if it is one of the last few final blocks, and no earlier call has returned it.
    pub fn take_recent_payload(&self, block: &Hash) -> Option<ExecutedPayload> {
        let mut payloads = self.recent_payloads.0.lock();
        let index = payloads.iter().position(|entry| entry.0 == *block)?;
        payloads.remove(index).map(|entry| entry.1)
    }
}
