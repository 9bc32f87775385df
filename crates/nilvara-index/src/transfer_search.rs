//! Finds an account's settled transfers by their keys, in steps that let other requests run between them.

use std::time::Instant;

use foldhash::HashSet;
use nilvara_storage::BlockSummary;
use nilvara_types::{Amount, MAX_REFERENCE_BYTES, Operation, PaymentId, RETIRED_LANES, Transaction, TransactionId};

use crate::{AccountReader, Location, Result, TransferKey, keys::Item, record::list_transfer_keys};

/// A settled transfer.
#[derive(Clone, Debug)]
pub struct TransferEntry {
    pub location: Location,
    /// `None` if a peer has supplied the transaction, and the store lacks its block.
    pub block: Option<BlockSummary>,
    pub transaction_id: TransactionId,
    pub payment_id: Option<PaymentId>,
    pub secondary_id: Option<PaymentId>,
    pub amount: Amount,
    pub reference: String,
    /// Whether the key is that of `reference` without its non-ASCII characters.
    pub is_lossy: bool,
    /// Release `9d47542` offered 1 above the minimum fee if the last transfer's reference may have been truncated. This is the
    /// operation fee under which the transfer has that mark.
    pub marking_fee: Option<Amount>,
}

pub struct TransferSearch {
    /// The transactions that are still to be read, descending, each with the index of a key that may match it.
    candidates: Vec<(Location, usize)>,
    /// The transfers of each key so far, oldest first.
    pub entries: Vec<Vec<TransferEntry>>,
    pub entry_count: usize,
}

impl TransferSearch {
    /// Reads no transaction. Returns `None` if over `max_count` pairs of a key and a transaction match from `first_height` on.
    pub fn start(
        reader: &AccountReader,
        keys: &[TransferKey],
        first_height: u64,
        max_count: usize,
    ) -> Result<Option<Self>> {
        let mut candidates = Vec::new();
        for (key_index, found) in reader.find_keys(keys.iter().map(Item::Transfer))?.into_iter().enumerate() {
            let locations = found.into_iter().map(|key| key.location());
            candidates.extend(
                locations.filter(|location| location.height >= first_height).map(|location| (location, key_index)),
            );
            if candidates.len() > max_count {
                return Ok(None);
            }
        }
        candidates.sort_unstable_by(|left, right| right.cmp(left));
        Ok(Some(Self { candidates, entries: vec![Vec::new(); keys.len()], entry_count: 0 }))
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.candidates.capacity() * size_of::<(Location, usize)>()
            + size_of_val(&self.entries[..])
            + self.entry_count * (size_of::<TransferEntry>() + MAX_REFERENCE_BYTES)
    }

    pub fn is_finished(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Reads the next transaction, once for all of `keys`, and further ones until `deadline`. An error loses no progress.
    pub fn read_transactions(
        &mut self,
        reader: &mut AccountReader,
        keys: &[TransferKey],
        deadline: Instant,
    ) -> Result<()> {
        while let Some(&(location, _)) = self.candidates.last() {
            let start = self.candidates.partition_point(|candidate| candidate.0 > location);
            if let Some(record) = reader.read_record(location)? {
                let block = reader.read_summary(location.height)?;
                let indexes = self.candidates[start..].iter().map(|&(_, index)| (&keys[index], index));
                let indexes = foldhash::HashMap::from_iter(indexes);
                let recipients = HashSet::from_iter(indexes.keys().map(|key| key.get_recipient()));
                let (result, batch) = (record.get_result(), record.transaction.as_batch());
                for (key, leg, is_lossy) in list_transfer_keys(result, batch.is_none(), |key| recipients.contains(key))
                {
                    let Some(&index) = indexes.get(&key) else { continue };
                    self.entry_count += 1;
                    self.entries[index].push(TransferEntry {
                        location,
                        block,
                        transaction_id: *record.transaction.id(),
                        payment_id: leg.payment_id,
                        secondary_id: batch.and_then(|batch| batch.payments[leg.operation_index].secondary_id),
                        amount: leg.amount,
                        reference: leg.reference.into(),
                        is_lossy,
                        marking_fee: find_marking_fee(&record.transaction, leg.operation_index),
                    });
                }
            }
            self.candidates.truncate(start);
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(())
    }
}

fn find_marking_fee(transaction: &Transaction, operation_index: usize) -> Option<Amount> {
    let body = &transaction.as_plain().filter(|plain| RETIRED_LANES.contains(&plain.body.lane))?.body;
    let is_transfer = |operation: &Operation| matches!(operation, Operation::Transfer(_));
    (body.operations.iter().rposition(is_transfer) == Some(operation_index)).then_some(())?;
    let transfer_count = body.operations.iter().filter(|operation| is_transfer(operation)).count() as u64;
    body.fee.checked_sub(1).filter(|fee| fee % transfer_count == 0).map(|fee| fee / transfer_count)
}
