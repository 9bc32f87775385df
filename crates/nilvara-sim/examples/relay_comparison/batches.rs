//! Origins spread transactions in batches, and a block names batches. See `journal/batch-references.md`.
//!
//! The node's gossip and relay work on a *handle* per batch: a transaction that holds the batch's hash and has about its
//! size, so that trees, send windows and repairs apply unchanged. On the links, the encoded batch replaces its handle.

use std::{mem, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_network::{Frame, PayloadFrame};
use nilvara_types::{Hash, Payload, PeerId, Transaction, compute_transactions_root};

use crate::{
    create_transaction,
    design::{Design, Message},
};

/// A handle has one operation per transaction.
const MAX_BATCH_LENGTH: usize = 256;

#[derive(Default)]
pub struct Batches {
    /// The shortest time between two batches of one origin.
    interval: Duration,
    next_batch_time: Duration,
    open_batch: Vec<Transaction>,
    /// By the witness hash of the handle.
    batches: HashMap<Hash, Vec<u8>>,
}

impl Batches {
    pub fn new(interval: Duration) -> Self {
        Self { interval, ..Self::default() }
    }

    /// Returns the batch's handle.
    fn store_batch(&mut self, batch: &[Transaction]) -> Transaction {
        let mut bytes = vec![(batch.len() - 1) as u8];
        batch.iter().for_each(|item| borsh::to_writer(&mut bytes, item).expect("a transaction has an encoding"));
        let handle = create_transaction(compute_transactions_root(batch), batch.len());
        self.batches.insert(handle.witness_hash(), bytes);
        handle
    }

    fn decode_batch(&mut self, bytes: &mut &[u8]) -> Transaction {
        let last_index: u8 = decode_value(bytes);
        self.store_batch(&Vec::from_iter((0..=last_index).map(|_| decode_value(bytes))))
    }

    fn get_bytes(&self, handle: &Transaction) -> &[u8] {
        &self.batches[&handle.witness_hash()]
    }
}

fn decode_value<T: borsh::BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect("no peer alters an attachment")
}

impl Design for Batches {
    fn build_items(&mut self, now: Duration, transactions: Vec<Transaction>) -> Vec<Transaction> {
        self.open_batch.extend(transactions);
        if self.open_batch.is_empty() || now < self.next_batch_time {
            return Vec::new();
        }
        self.next_batch_time = now + self.interval;
        let transactions = mem::take(&mut self.open_batch);
        self.build_cold_items(transactions)
    }

    fn build_cold_items(&mut self, transactions: Vec<Transaction>) -> Vec<Transaction> {
        transactions.chunks(MAX_BATCH_LENGTH).map(|batch| self.store_batch(batch)).collect()
    }

    fn list_transactions(&self, handles: Payload) -> Payload {
        let decode_transactions = |handle| {
            let mut bytes = &self.get_bytes(handle)[1..];
            std::iter::from_fn(move || (!bytes.is_empty()).then(|| decode_value(&mut bytes)))
        };
        Arc::new(handles.iter().flat_map(decode_transactions).collect())
    }

    fn encode_frame(&self, mut frame: Frame) -> Message {
        let mut bytes = Vec::new();
        match &mut frame {
            Frame::Transactions(gossip) => {
                for (tree, handle) in gossip.items.drain(..) {
                    bytes.extend(tree.to_le_bytes());
                    bytes.extend(self.get_bytes(&handle));
                }
            }
            Frame::Payload(_, PayloadFrame::Chunk { transactions: handles, .. }) => {
                handles.drain(..).for_each(|handle| bytes.extend(self.get_bytes(&handle)));
            }
            _ => {}
        }
        Message { frame, attachment: (!bytes.is_empty()).then(|| Arc::new(bytes)) }
    }

    fn decode_message(&mut self, _peer: PeerId, Message { mut frame, attachment }: Message) -> Option<Frame> {
        let attachment = attachment.unwrap_or_default();
        let bytes = &mut attachment.as_slice();
        while !bytes.is_empty() {
            match &mut frame {
                Frame::Transactions(gossip) => gossip.items.push((decode_value(bytes), self.decode_batch(bytes))),
                Frame::Payload(_, PayloadFrame::Chunk { transactions: handles, .. }) => {
                    handles.push(self.decode_batch(bytes));
                }
                _ => unreachable!("only frames with transactions have an attachment"),
            }
        }
        Some(frame)
    }
}
