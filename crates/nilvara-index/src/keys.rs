//! The keys of the tables. They are hashes, so a reader checks every match against its transaction.
//!
//! | Bits | Field |
//! |---|---|
//! | 32 | The hash of the sender, so that an account's entries share pages. 0 for the summary of a block |
//! | 35 | The hash of an [`Item`]. 0 for a record, whose value is or points to the transaction |
//! | 1 | Set if the entry is a rejection |
//! | 36, 24 | The transaction's height and index |
//!
//! The value of an item's entry is a [`Fingerprint`].

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_api::{Leg, TransferKind, unquote_reference};
use nilvara_types::{Amount, Asset, PaymentId, PublicKey, RETIRED_LANES, Transaction, encode};
use siphasher::sip::SipHasher13;

const INDEX_BITS: u32 = 24;
const LOCATION_BITS: u32 = 60;
const PREFIX_SHIFT: u32 = LOCATION_BITS + 1;
const ITEM_BITS: u32 = 35;
const SHORT_VALUE_BYTES: usize = 128;

/// One transaction in the final history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub height: u64,
    pub transaction_index: u32,
}

impl Location {
    const MAX_HEIGHT: u64 = (1 << (LOCATION_BITS - INDEX_BITS)) - 1;
    const MAX_INDEX: u32 = (1 << INDEX_BITS) - 1;

    pub(crate) fn first_at(height: u64) -> Self {
        Self { height, transaction_index: 0 }
    }

    pub(crate) fn last_at(height: u64) -> Self {
        Self { height, transaction_index: Self::MAX_INDEX }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub u128);

impl Key {
    pub fn prefix(self) -> Prefix {
        Prefix(self.0 >> PREFIX_SHIFT)
    }

    pub fn is_rejection(self) -> bool {
        self.0 >> LOCATION_BITS & 1 == 1
    }

    pub fn location(self) -> Location {
        let height = (self.0 >> INDEX_BITS) as u64 & Location::MAX_HEIGHT;
        Location { height, transaction_index: self.0 as u32 & Location::MAX_INDEX }
    }
}

/// The rest of an item's hash. Without it, one in 350 new ids of an account with 100 million payments would need an old block,
/// and so the archive.
pub(crate) type Fingerprint = [u8; 4];
/// Matches any item. Two items of one transaction with equal keys share an entry with this value.
pub(crate) const ANY_FINGERPRINT: Fingerprint = [0; 4];

/// The part of a key that a look-up knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Prefix(pub u128);

impl Prefix {
    pub fn account(self) -> AccountHash {
        AccountHash((self.0 >> ITEM_BITS) as u32)
    }

    pub fn is_record(self) -> bool {
        self == self.account().get_record_prefix()
    }

    /// Clamps the fields of `location`, which a peer's request may have chosen.
    pub fn build_key(self, is_rejection: bool, location: Location) -> Key {
        let height = u128::from(location.height.min(Location::MAX_HEIGHT));
        let index = u128::from(location.transaction_index.min(Location::MAX_INDEX));
        Key(self.0 << PREFIX_SHIFT | u128::from(is_rejection) << LOCATION_BITS | height << INDEX_BITS | index)
    }

    pub fn to_range(self) -> RangeInclusive<Key> {
        self.build_key(false, Location::default())..=self.build_key(true, Location::last_at(u64::MAX))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct AccountHash(u32);

impl AccountHash {
    pub const BLOCKS: Self = Self(0);

    pub fn get_record_prefix(self) -> Prefix {
        Prefix(u128::from(self.0) << ITEM_BITS)
    }
}

/// What finds a transaction of an account.
#[derive(PartialEq, BorshSerialize)]
pub(crate) enum Item<'a> {
    Payment(&'a PaymentId),
    /// The settlement of an idempotency key before block version 4.
    LegacyPayment {
        lane: u16,
        nonce: u64,
    },
    /// A settled transaction without a transfer in a retired lane, which is how those releases cancelled a payment.
    LegacyCancellation,
    Transfer(&'a TransferKey),
}

impl Item<'_> {
    pub fn from_legacy_id(id: &PaymentId) -> Self {
        let nonce = u64::from_be_bytes(*id.0.first_chunk().expect("an id has 16 bytes"));
        Self::LegacyPayment { lane: select_retired_lane(id), nonce }
    }
}

/// What finds a settled transfer of an account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub enum TransferKey {
    /// `reference` is normalized.
    Reference { recipient: PublicKey, asset: Asset, reference: String },
    /// Only for a transfer before block version 4 whose reference a spreadsheet may rewrite.
    Amount { recipient: PublicKey, asset: Asset, amount: Amount },
}

impl TransferKey {
    pub fn from_reference(recipient: PublicKey, asset: &Asset, reference: &str) -> Self {
        Self::Reference { recipient, asset: asset.clone(), reference: unquote_reference(reference) }
    }

    pub fn get_recipient(&self) -> &PublicKey {
        let (Self::Reference { recipient, .. } | Self::Amount { recipient, .. }) = self;
        recipient
    }
}

/// The hash key is random, because senders choose their ids and addresses freely.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyHasher(pub [u8; 16]);

impl KeyHasher {
    pub fn hash_value(&self, value: &impl BorshSerialize) -> u64 {
        // Hashing each field by itself takes several times as long.
        let (hasher, mut buffer) = (SipHasher13::new_with_key(&self.0), [0; SHORT_VALUE_BYTES]);
        let mut remainder = &mut buffer[..];
        match value.serialize(&mut remainder).map(|()| SHORT_VALUE_BYTES - remainder.len()) {
            Ok(length) => hasher.hash(&buffer[..length]),
            Err(_) => hasher.hash(&encode(value)),
        }
    }

    /// Returns the results of [`Self::hash_account`] and [`Self::hash_sender`].
    pub fn split_account_hash(&self, account: &PublicKey) -> (AccountHash, u32) {
        let hash = self.hash_value(account);
        (AccountHash((hash as u32).max(1)), (hash >> u32::BITS) as u32)
    }

    pub fn hash_account(&self, account: &PublicKey) -> AccountHash {
        self.split_account_hash(account).0
    }

    /// Returns the bits of the account's hash that [`Self::hash_account`] omits.
    pub fn hash_sender(&self, account: &PublicKey) -> u32 {
        self.split_account_hash(account).1
    }

    pub fn hash_item(&self, account: AccountHash, item: &Item) -> (Prefix, Fingerprint) {
        let hash = self.hash_value(item);
        let item_hash = (hash >> (u64::BITS - ITEM_BITS)).max(1);
        (Prefix(account.get_record_prefix().0 | u128::from(item_hash)), (hash as u32).to_le_bytes())
    }
}

/// Returns the lane in which the releases before block version 4 signed the idempotency key behind `id`.
pub fn select_retired_lane(id: &PaymentId) -> u16 {
    RETIRED_LANES.start + u16::from_be_bytes([id.0[14], id.0[15]]) % RETIRED_LANES.len() as u16
}

/// Returns whether a look-up by reference finds `leg` of `transaction`. An empty reference identifies no payment, and its
/// entry would double the cost. The exception lets a client find the successor of a transaction that its guard has rejected.
pub fn has_reference_key(transaction: &Transaction, leg: &Leg) -> bool {
    let has_guard = || transaction.as_plain().is_some_and(|plain| plain.body.find_guard().is_some());
    leg.kind == TransferKind::Transfer && (!leg.reference.is_empty() || has_guard())
}

#[cfg(test)]
mod tests {
    use std::hash::Hasher;

    use super::*;

    #[test]
    fn a_value_of_any_length_has_the_hash_of_its_fields_in_sequence() {
        for length in 0..2 * SHORT_VALUE_BYTES {
            let (text, mut expected) = ("a".repeat(length), SipHasher13::new_with_key(&[7; 16]));
            [&[1], &(length as u32).to_le_bytes()[..], text.as_bytes()]
                .into_iter()
                .for_each(|field| expected.write(field));
            assert_eq!(KeyHasher([7; 16]).hash_value(&(1_u8, text)), expected.finish());
        }
    }
}
