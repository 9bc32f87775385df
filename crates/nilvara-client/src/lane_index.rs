//! What a wallet remembers of the shared lanes that it has read.

use std::collections::HashMap;

use nilvara_api::{Event, Reason, Status};
use nilvara_types::{Domain, Hash, Transfer};

use crate::{PaymentKey, RequestError, Wallet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum IndexKey {
    Nonce(u64),
    /// The hash of a row without an idempotency key.
    Row(u64),
    /// The nonce of a transaction that its guard has rejected.
    GuardConflict(u64),
}

impl IndexKey {
    pub fn from_row(transfer: &Transfer) -> Self {
        let identity = (PaymentKey::from_transfer(transfer), &transfer.asset);
        Self::Row(Hash::compute(Domain::BulkPaymentLane, &identity).get_prefix())
    }
}

/// The sequence numbers of one lane's settled payments below `next_sequence`.
#[derive(Debug, Default)]
pub(crate) struct LaneIndex {
    next_sequence: u64,
    sequences: HashMap<IndexKey, u64>,
}

impl Wallet {
    /// Returns the settled transaction with `key`, after reading `lane` up to `end_sequence`.
    pub(crate) async fn find_settled_event(
        &self,
        lane: u16,
        key: IndexKey,
        end_sequence: u64,
    ) -> Result<Option<Event>, RequestError> {
        let first_sequence = self.lane_indexes.lock().entry(lane).or_default().next_sequence;
        let (client, sender, mut entries) = (&self.client, self.address(), Vec::new());
        let add_entries = |event: Event| match (event.status, event.nonce) {
            (Status::Final, Some(nonce)) => entries.push((IndexKey::Nonce(nonce), event.sequence)),
            (Status::Final, None) => {
                entries.extend(client.list_transfers(&event).map(|row| (IndexKey::from_row(&row), event.sequence)))
            }
            (_, Some(nonce)) if event.reason == Some(Reason::GuardConflict) => {
                entries.push((IndexKey::GuardConflict(nonce), event.sequence))
            }
            _ => {}
        };
        client
            .scan_lane(&sender, lane, first_sequence..end_sequence, self.from_height.unwrap_or(1), add_entries)
            .await?;
        let sequences = {
            let mut indexes = self.lane_indexes.lock();
            let index = indexes.entry(lane).or_default();
            index.sequences.extend(entries);
            index.next_sequence = index.next_sequence.max(end_sequence);
            index.sequences.get(&key).map_or(0..0, |&sequence| sequence..sequence + 1)
        };
        let mut found = None;
        client.scan_lane(&sender, lane, sequences, 0, |event| found = Some(event)).await?;
        Ok(found)
    }
}
