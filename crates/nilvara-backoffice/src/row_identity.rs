//! The ids of a row. The ledger stores them, so their derivations never change.

pub use nilvara_client::compute_row_id;
pub(crate) use nilvara_client::list_retired_lanes;
use nilvara_types::{Amount, Domain, Hash, PaymentId};

/// Yields the secondary ids of the payments with `amount` and the [`compute_row_id`] `row_id`. Every run takes the
/// first ones that no settled transfer has, so concurrent runs with other keys conflict.
pub(crate) fn list_secondary_ids(row_id: PaymentId, amount: Amount) -> impl Iterator<Item = PaymentId> {
    (0_u32..).map(move |ordinal| Hash::compute(Domain::SecondaryRowId, &(row_id, amount, ordinal)).into())
}
