//! The keys of the database. Each starts with a [`Tag`], and its numbers are big-endian, so keys sort by them.

use nilvara_api::{Leg, TransferKind, unquote_reference};
use nilvara_types::{Asset, PaymentId, PublicKey, RETIRED_LANES, Transaction, encode};
use sha2::{Digest, Sha256};

use crate::Location;

#[derive(Clone, Copy)]
enum Tag {
    Coverage = 0,
    Block = 1,
    Transaction = 2,
    Account = 3,
    Lane = 4,
    LegacyPayment = 5,
    Payment = 6,
    Reference = 7,
    Commit = 8,
}

pub const COVERAGE_KEY: [u8; 1] = [Tag::Coverage as u8];

fn build_key(tag: Tag, parts: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(64);
    key.push(tag as u8);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

pub const COMMIT_PREFIX: [u8; 1] = [Tag::Commit as u8];

pub fn build_commit_key(slot: u64) -> Vec<u8> {
    build_key(Tag::Commit, &[&slot.to_be_bytes()])
}

pub fn build_block_key(height: u64) -> Vec<u8> {
    build_key(Tag::Block, &[&height.to_be_bytes()])
}

pub fn build_transaction_key(location: Location) -> Vec<u8> {
    build_key(Tag::Transaction, &[&location.height.to_be_bytes(), &location.transaction_index.to_be_bytes()])
}

pub fn build_account_key(account: &PublicKey) -> Vec<u8> {
    build_key(Tag::Account, &[&account.0])
}

pub fn build_lane_prefix(account: &PublicKey) -> Vec<u8> {
    build_key(Tag::Lane, &[&account.0])
}

pub fn build_lane_key(account: &PublicKey, lane: u16) -> Vec<u8> {
    build_key(Tag::Lane, &[&account.0, &lane.to_be_bytes()])
}

/// Returns the lane in which the releases before block version 4 signed the idempotency key behind `id`.
pub fn select_retired_lane(id: &PaymentId) -> u16 {
    RETIRED_LANES.start + u16::from_be_bytes([id.0[14], id.0[15]]) % RETIRED_LANES.len() as u16
}

pub fn build_legacy_payment_key(account: &PublicKey, lane: u16, nonce: u64) -> Vec<u8> {
    build_key(Tag::LegacyPayment, &[&account.0, &lane.to_be_bytes(), &nonce.to_be_bytes()])
}

pub fn build_payment_key(account: &PublicKey, id: &PaymentId) -> Vec<u8> {
    build_key(Tag::Payment, &[&account.0, &id.0])
}

/// Extends `key`, so that its entries sort by their location.
pub fn append_location(mut key: Vec<u8>, location: Location) -> Vec<u8> {
    key.extend(location.height.to_be_bytes());
    key.extend(location.transaction_index.to_be_bytes());
    key.push(location.operation_index);
    key
}

pub fn parse_location(key: &[u8]) -> Option<Location> {
    let (rest, &[operation_index]) = key.split_last_chunk()?;
    let (rest, &transaction_index) = rest.split_last_chunk()?;
    let (height, transaction_index) = (u64::from_be_bytes(*rest.last_chunk()?), u32::from_be_bytes(transaction_index));
    Some(Location { height, transaction_index, operation_index })
}

/// Returns whether a look-up by reference finds `leg` of `transaction`. An empty reference identifies no payment, and its
/// entry would double the cost. The exception lets a client find the successor of a transaction that its guard has rejected.
pub fn has_reference_key(transaction: &Transaction, leg: &Leg) -> bool {
    let has_guard = || transaction.as_plain().is_some_and(|plain| plain.body.find_guard().is_some());
    leg.kind == TransferKind::Transfer && (!leg.reference.is_empty() || has_guard())
}

/// The hash of a transfer's sender, recipient, asset and normalized reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReferenceKey([u8; 16]);

impl ReferenceKey {
    pub fn new(sender: &PublicKey, recipient: &PublicKey, asset: &Asset, reference: &str) -> Self {
        let hash = Sha256::digest(encode(&(sender, recipient, asset, unquote_reference(reference))));
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn build_prefix(self) -> Vec<u8> {
        build_key(Tag::Reference, &[&self.0])
    }
}
