//! A transaction with its results, and its forms in a table and in a peer's response.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_api::{Leg, TransactionResult, strip_non_ascii};
use nilvara_types::{
    Amount, Approval, ApprovalList, Batch, Operation, PublicKey, RETIRED_LANES, Rejection, RejectionReason, Signature,
    SignedBatch, Transaction, Transfer,
};

use crate::{Location, TransferKey, has_reference_key, keys::Item};

/// The rejections of one transaction, by payment index.
type Reasons = Vec<(u8, RejectionReason)>;

/// A batch that comes from the index or from a peer has placeholders for its signatures, which its id does not cover.
#[derive(Clone)]
pub(crate) struct Record {
    pub location: Location,
    pub transaction: Transaction,
    pub rejections: Vec<Rejection>,
}

/// The value of a record's entry.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum StoredRecord<B = Batch, T = Transaction> {
    /// The store has the batch.
    BatchPointer = 0,
    /// The store has the transaction, or no other entry refers to it. With the key, the number has 64 bits of the sender's hash.
    PlainPointer(u32) = 1,
    Batch(B, Reasons) = 2,
    Plain(T, Reasons) = 3,
}

impl StoredRecord {
    pub fn is_plain(value: &[u8]) -> bool {
        matches!(value.first(), Some(1 | 3))
    }

    /// Returns whether `value` is the outline of a resolution. Release 1e56fed8 stored those when a peer forged them.
    pub fn is_outline(value: &[u8]) -> bool {
        // The tag and the batch's fields up to its payment count exclude nearly all other records without an allocation.
        type Head = (u8, PublicKey, Option<PublicKey>, u64, Amount, u64, [bool; 2], u32);
        let is_outline = |batch: Batch| Transaction::from_batch(batch.into()).is_ok_and(|batch| batch.is_outline());
        value.len() > size_of::<PublicKey>()
            && value[0] == 2
            && matches!(Head::deserialize(&mut &*value), Ok((_, _, None, _, 0, 0, _, 1)))
            && Batch::deserialize(&mut &value[1..]).is_ok_and(is_outline)
    }

    /// Of two values with one key, that with the higher rank has the transaction if either has.
    pub fn rank_value(value: &[u8]) -> usize {
        if Self::is_outline(value) { 0 } else { value.len() }
    }
}

impl Record {
    /// Returns `None` if `stored` is a pointer, or malformed. The id of a returned transaction is the hash of its content.
    pub fn from_stored(location: Location, stored: StoredRecord) -> Option<Self> {
        let (transaction, reasons) = match stored {
            StoredRecord::BatchPointer | StoredRecord::PlainPointer(_) => return None,
            StoredRecord::Plain(transaction, reasons) => {
                (transaction.as_plain().is_some().then_some(transaction)?, reasons)
            }
            StoredRecord::Batch(batch, reasons) if batch.is_resolution() => {
                (Transaction::from_batch(batch.into()).ok().filter(|full| !full.is_outline())?, reasons)
            }
            StoredRecord::Batch(batch, reasons) => {
                let approve = |key: PublicKey| ApprovalList(vec![Approval { key, signature: Signature::ZERO }]);
                let (sender_approvals, fee_payer_approvals) = (approve(batch.sender), batch.fee_payer.map(approve));
                let signed = SignedBatch {
                    batch,
                    sender_approvals,
                    fee_payer_approvals: fee_payer_approvals.unwrap_or_default(),
                };
                (Transaction::from_batch(signed).ok()?, reasons)
            }
        };
        // This bounds the size of a peer's record by its payments.
        let is_ascending = reasons.is_sorted_by(|left, right| left.0 < right.0);
        let payment_count = transaction.count_operations().max(1);
        (is_ascending && reasons.last().is_none_or(|last| usize::from(last.0) < payment_count)).then_some(())?;
        let transaction_index = location.transaction_index;
        let rejections =
            reasons.into_iter().map(|(payment_index, reason)| Rejection { transaction_index, payment_index, reason });
        Some(Self { location, transaction, rejections: rejections.collect() })
    }

    pub fn get_result(&self) -> TransactionResult<'_> {
        TransactionResult { transaction: &self.transaction, rejections: &self.rejections }
    }
}

/// Returns the form that contains the transaction.
pub(crate) fn borrow_record(result: TransactionResult<'_>) -> StoredRecord<&Batch, &Transaction> {
    let reasons = result.rejections.iter().map(|rejection| (rejection.payment_index, rejection.reason)).collect();
    match result.transaction.as_batch() {
        Some(batch) => StoredRecord::Batch(batch, reasons),
        None => StoredRecord::Plain(result.transaction, reasons),
    }
}

/// Returns what finds a settled transaction in a retired lane, and its payment. Other results do not count, because those
/// releases allowed a new attempt after any of them.
pub(crate) fn find_legacy_item(result: TransactionResult<'_>) -> Option<(Item<'static>, Option<&Transfer>)> {
    let body = &result.transaction.as_plain()?.body;
    (RETIRED_LANES.contains(&body.lane) && result.find_rejection().is_none()).then_some(())?;
    // A transfer that pads the transaction precedes the payment.
    let transfer = body.operations.iter().rev().find_map(|operation| match operation {
        Operation::Transfer(transfer) => Some(transfer),
        _ => None,
    });
    let item = match transfer {
        Some(_) => Item::LegacyPayment { lane: body.lane, nonce: body.nonce? },
        None => Item::LegacyCancellation,
    };
    Some((item, transfer))
}

/// Yields each settled transfer with each key that finds it, and whether that key lacks the reference's non-ASCII characters.
pub(crate) fn list_transfer_keys(
    result: TransactionResult<'_>,
    is_legacy: bool,
    includes_recipient: impl Fn(&PublicKey) -> bool,
) -> impl Iterator<Item = (TransferKey, Leg<'_>, bool)> {
    let is_selected = move |leg: &Leg| includes_recipient(&leg.recipient) && has_reference_key(result.transaction, leg);
    let legs = result.list_settled_legs().filter(is_selected);
    legs.flat_map(move |leg| {
        let Leg { recipient, asset, amount, reference, .. } = leg;
        let exact_key = TransferKey::from_reference(recipient, asset, reference);
        let lossy_key = strip_non_ascii(reference).map(|text| TransferKey::from_reference(recipient, asset, &text));
        let lossy_key = lossy_key.filter(|key| *key != exact_key);
        let is_unstable =
            is_legacy && !reference.is_empty() && nilvara_spreadsheet::check_stability(reference).is_err();
        let amount_key = is_unstable.then(|| TransferKey::Amount { recipient, asset: asset.clone(), amount });
        let keys = [(Some(exact_key), false), (lossy_key, true), (amount_key, false)];
        keys.into_iter().filter_map(move |(key, is_lossy)| Some((key?, leg, is_lossy)))
    })
}
