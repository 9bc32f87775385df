//! The two identities of a payment, which fix its lane and its locks.
//!
//! Both are a stored format, which the Python SDK shares: clients that differ in them can make one payment twice.

use std::{collections::BTreeSet, str::FromStr};

use nilvara_api::is_number;
pub use nilvara_api::{normalize_reference, unquote_reference};
use nilvara_types::{Domain, Guard, Hash, Lock, ParseError, PublicKey, Transfer};
use unicode_normalization::UnicodeNormalization;

use crate::{BULK_LANE_COUNT, FIRST_BULK_LANE};

/// A spreadsheet replaces the later digits of a number with zeros.
pub const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// The widest zero padding that [`PaymentKey::list_legacy_lanes`] covers.
const MAX_PADDED_DIGIT_COUNT: usize = 20;
const MAX_KEY_LENGTH: usize = 255;
/// These follow the buckets of references.
const AMOUNT_BUCKET_COUNT: u64 = 64;

/// The caller's name for one payment of one sender. At most one transaction with this key ever moves funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IdempotencyKey {
    pub lane: u16,
    pub nonce: u64,
}

/// Accepts only ASCII, which no editor or encoding rewrites.
impl FromStr for IdempotencyKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let is_printable = text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        if !(is_printable && text.trim() == text && (1..=MAX_KEY_LENGTH).contains(&text.len())) {
            let cause =
                format!("expected 1 to {MAX_KEY_LENGTH} printable ASCII characters, with no space at either end");
            return Err(ParseError::new("idempotency key", cause));
        }
        let hash = Hash::compute_raw(Domain::IdempotencyKey, text.as_bytes());
        let nonce = u64::from_be_bytes(*hash.0.last_chunk().expect("a hash has 32 bytes"));
        Ok(Self { lane: select_lane(&hash), nonce })
    }
}

/// A recipient and a normalized reference.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize)]
pub struct PaymentKey {
    recipient: PublicKey,
    reference: String,
}

impl PaymentKey {
    pub fn new(recipient: PublicKey, reference: &str) -> Self {
        Self { recipient, reference: normalize_reference(reference) }
    }

    /// Also removes the quotation marks of a reference such as `="00123"`.
    pub fn from_transfer(transfer: &Transfer) -> Self {
        Self { recipient: transfer.recipient, reference: unquote_reference(&transfer.reference) }
    }

    /// Returns the key of `transfer`, and then the one with quotation marks if that differs. The latter selected the lane
    /// and the lock up to release `c5a38ba`.
    pub fn list_versions(transfer: &Transfer) -> Vec<Self> {
        let mut keys = vec![Self::from_transfer(transfer), Self::new(transfer.recipient, &transfer.reference)];
        keys.dedup_by(|left, right| left.get_lane_text() == right.get_lane_text());
        keys
    }

    /// Returns the key of release `9b2e6f3`, which kept Unicode forms, and invisible and typographic characters.
    fn from_first_release(recipient: PublicKey, reference: &str) -> Self {
        let text =
            Vec::from_iter(reference.trim_start_matches(['\'', ' ']).split_whitespace()).join(" ").to_lowercase();
        Self { recipient, reference: if is_number(&text) { text.trim_start_matches('0').into() } else { text } }
    }

    /// Returns the lanes in which any release signs a row whose cell is the reference of `transfer`, plain or quoted.
    pub(crate) fn list_row_lanes(transfer: &Transfer) -> BTreeSet<u16> {
        let &Transfer { recipient, ref reference, .. } = transfer;
        let cells = [reference.clone(), format!("\"{reference}\""), format!("=\"{reference}\"")];
        let keys =
            cells.iter().flat_map(|cell| [Self::new(recipient, cell), Self::from_first_release(recipient, cell)]);
        keys.chain([Self::from_transfer(transfer)]).map(|key| key.compute_lane()).collect()
    }

    /// Returns the lanes in which the releases `9b2e6f3` and `c5a38ba` signed the common other spellings of the reference: a
    /// quoted number with any leading zeros, and a text with typographic dashes or apostrophes, or with decomposed letters.
    pub(crate) fn list_legacy_lanes(transfer: &Transfer) -> BTreeSet<u16> {
        let (text, mut cells) = (unquote_reference(&transfer.reference), Vec::new());
        if is_number(&text) {
            for width in text.len()..=text.len().max(MAX_PADDED_DIGIT_COUNT) {
                cells.extend(["", "="].map(|prefix| format!("{prefix}\"{text:0>width$}\"")));
            }
        } else {
            for cell in [text.replace(" - ", " – "), text.replace('-', "–"), text] {
                cells.extend([cell.replace('\'', "’"), cell.nfd().collect(), cell]);
            }
        }
        cells.iter().map(|cell| Self::from_first_release(transfer.recipient, cell).compute_lane()).collect()
    }

    /// Returns the key after a spreadsheet has dropped digits of the reference, if that differs from `self`.
    pub fn truncate_digits(&self) -> Option<Self> {
        let kept_digits = self.reference.get(..SPREADSHEET_DIGIT_COUNT).filter(|_| is_number(&self.reference))?;
        let reference = format!("{kept_digits:0<width$}", width = self.reference.len());
        (reference != self.reference).then_some(Self { recipient: self.recipient, reference })
    }

    /// A row of a bulk payment takes the exclusive lock, and any other transfer the shared one.
    pub fn compute_lock(&self, is_exclusive: bool) -> Lock {
        Lock::new(self.compute_lane() - FIRST_BULK_LANE, is_exclusive)
    }

    /// Returns the lane in which a row with this key and no idempotency key is signed.
    pub fn compute_lane(&self) -> u16 {
        let truncated = self.truncate_digits();
        let text = truncated.as_ref().unwrap_or(self).get_lane_text();
        select_lane(&Hash::compute(Domain::BulkPaymentLane, &(self.recipient, text)))
    }

    fn get_lane_text(&self) -> &str {
        if self.reference == "0" { "" } else { &self.reference }
    }
}

/// Returns the guard that keeps `transfers` and rows with their references from both settling.
pub(crate) fn create_guard<'a>(transfers: impl IntoIterator<Item = &'a Transfer>, read_height: u64) -> Option<Guard> {
    let transfers = transfers.into_iter().filter(|transfer| !transfer.reference.is_empty());
    let locks: BTreeSet<_> = transfers.flat_map(PaymentKey::list_versions).map(|key| key.compute_lock(false)).collect();
    (!locks.is_empty()).then(|| Guard { read_height, locks: locks.into_iter().collect(), ..Guard::default() })
}

/// Every row of a bulk payment takes this lock, also one that takes no lock on its reference.
pub fn compute_amount_lock(Transfer { recipient, asset, amount, .. }: &Transfer, is_exclusive: bool) -> Lock {
    let bucket = Hash::compute(Domain::BulkPaymentLane, &(recipient, asset, amount)).get_prefix() % AMOUNT_BUCKET_COUNT;
    Lock::new(BULK_LANE_COUNT + bucket as u16, is_exclusive)
}

fn select_lane(hash: &Hash) -> u16 {
    FIRST_BULK_LANE + (hash.get_prefix() % u64::from(BULK_LANE_COUNT)) as u16
}

/// Returns whether the transfers differ at most in the spelling of their references.
pub fn is_same_payment(left: &Transfer, right: &Transfer) -> bool {
    (&left.asset, left.amount) == (&right.asset, right.amount)
        && PaymentKey::from_transfer(left) == PaymentKey::from_transfer(right)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(reference: &str) -> PaymentKey {
        PaymentKey::new(PublicKey::default(), reference)
    }

    #[test]
    fn truncated_digits_keep_the_lane() {
        let (original, saved) = (create_key("12345678901234567890"), create_key("12345678901234500000"));
        assert_eq!(original.compute_lane(), saved.compute_lane());
        assert_eq!(original.truncate_digits(), Some(saved));
    }

    /// Another version changes the identity of some references, and must match the Python SDK's `_unicode.py`.
    #[test]
    fn unicode_versions_are_pinned() {
        assert_eq!((unicode_normalization::UNICODE_VERSION.0, char::UNICODE_VERSION.0), (18, 17));
    }

    #[test]
    fn lane_assignment_is_stable() {
        assert_eq!(create_key("Invoice 7").compute_lane(), 32_055);
    }

    #[test]
    fn identities_match_the_vectors_of_both_sdks() {
        let vectors: serde_json::Value = include_str!("../../../sdk/payment-key-vectors.json").parse().unwrap();
        for vector in vectors["references"].as_array().unwrap() {
            for spelling in vector["spellings"].as_array().unwrap() {
                let key = create_key(spelling.as_str().unwrap());
                assert_eq!(key.reference, vector["normalized"], "{spelling}");
                assert_eq!(key.compute_lane(), vector["lane"], "{spelling}");
            }
        }
        for vector in vectors["idempotency_keys"].as_array().unwrap() {
            let key: IdempotencyKey = vector["key"].as_str().unwrap().parse().unwrap();
            assert_eq!(key.lane, vector["lane"]);
            assert_eq!(key.nonce, vector["nonce"]);
        }
        for text in ["", " a", "é", "a\n", &"a".repeat(256)] {
            assert!(text.parse::<IdempotencyKey>().is_err(), "{text}");
        }
    }
}
