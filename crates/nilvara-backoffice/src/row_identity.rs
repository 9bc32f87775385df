//! The payment id of a row. The ledger stores it, so its derivation never changes.

use nilvara_api::{is_number, normalize_reference, unquote_reference};
use nilvara_types::{Amount, Domain, Hash, PaymentId, RETIRED_LANES, Transfer};

/// Earlier releases replaced the later digits of a number with zeros before they selected its lane.
const LANE_DIGIT_COUNT: usize = 15;

/// Returns the id of a row that has no idempotency key. References that a look-up treats as equal give one id.
pub fn compute_row_id(transfer: &Transfer) -> PaymentId {
    let Transfer { recipient, asset, reference, .. } = transfer;
    Hash::compute(Domain::PaymentRow, &(recipient, asset, unquote_reference(reference))).into()
}

/// Yields the secondary ids of the payments with `amount` and the [`compute_row_id`] `row_id`. Every run takes the
/// first ones that no settled transfer has, so concurrent runs with other keys conflict.
pub(crate) fn list_secondary_ids(row_id: PaymentId, amount: Amount) -> impl Iterator<Item = PaymentId> {
    (0_u32..).map(move |ordinal| Hash::compute(Domain::SecondaryRowId, &(row_id, amount, ordinal)).into())
}

/// Yields the lanes in which the releases `c5a38ba` and `9d47542` signed the row, with or without the key of `key_id`. Their
/// cancellations name only a lane.
pub(crate) fn list_retired_lanes(transfer: &Transfer, key_id: Option<PaymentId>) -> impl Iterator<Item = u16> {
    let reference_prefixes = [unquote_reference, normalize_reference].map(|normalize| {
        let mut text = normalize(&transfer.reference);
        if is_number(&text) {
            text = format!("{:0<width$.LANE_DIGIT_COUNT$}", text, width = text.len()).trim_start_matches('0').into();
        }
        Hash::compute(Domain::BulkPaymentLane, &(transfer.recipient, text)).get_prefix()
    });
    let key_prefix = key_id.map(|id| u128::from_be_bytes(id.0) as u64);
    let select_lane = |prefix: u64| RETIRED_LANES.start + (prefix % RETIRED_LANES.len() as u64) as u16;
    reference_prefixes.into_iter().chain(key_prefix).map(select_lane)
}
