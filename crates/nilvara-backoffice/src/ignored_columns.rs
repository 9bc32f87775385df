//! Finds the columns of a CSV file that are not read, but may state whether a row is to be paid.

use nilvara_api::Reason;
use nilvara_config::{TableRow, normalize_column_name};
use nilvara_types::PaymentId;
use serde::de::{DeserializeOwned, value};

use crate::{RowStatus, csv_file::KEY_COLUMN};

/// Parts of normalized names.
const KEY_STEMS: &str = "dempot idempo idemkey idempkey dedup endtoendid e2eid";
/// Whole names, because `Bank key` and `Posting key` are no idempotency keys.
const KEY_NAMES: &str = "key paymentkey rowkey uniquekey requestkey transactionkey transferkey";

#[derive(Clone, Copy, PartialEq)]
enum ColumnKind {
    Key,
    Status,
    /// A further column of a results file.
    Reason,
    PaymentId,
    Other,
}

#[derive(Default)]
pub(crate) struct IgnoredColumns {
    /// In the order of [`TableRow::list_ignored_cells`].
    kinds: Vec<ColumnKind>,
    error: Option<String>,
    /// A row has a status of `pay` beside a payment id.
    has_result_with_id: bool,
    /// A row has a status of `pay` beside a column of reasons.
    has_result_with_reason: bool,
    /// A row has a reason that `pay` never writes.
    has_foreign_reason: bool,
}

impl IgnoredColumns {
    pub fn new(row: &TableRow) -> Self {
        let kinds = row.list_ignored_cells().map(|(name, _)| classify_column(name, row.has_column(KEY_COLUMN)));
        Self { kinds: kinds.collect(), ..Self::default() }
    }

    pub fn check_row(&mut self, row: &TableRow) {
        if self.kinds.is_empty() || self.error.is_some() {
            return;
        }
        let (mut has_status, mut has_payment_id) = (false, false);
        for ((name, cell), kind) in row.list_ignored_cells().zip(&self.kinds) {
            match kind {
                ColumnKind::Key if !cell.is_empty() => {
                    self.error = Some(format!(
                        "column {name:?} is not read, but may be the {KEY_COLUMN}, with {cell:?} in row {}; rename it to \
                         {KEY_COLUMN} if it is, and otherwise remove it or rename it to note",
                        row.number
                    ));
                }
                ColumnKind::Status => has_status |= is_variant::<RowStatus>(cell),
                ColumnKind::Reason => self.has_foreign_reason |= !cell.is_empty() && !is_variant::<Reason>(cell),
                ColumnKind::PaymentId => has_payment_id |= cell.parse::<PaymentId>().is_ok(),
                ColumnKind::Key | ColumnKind::Other => {}
            }
        }
        self.has_result_with_id |= has_status && has_payment_id;
        self.has_result_with_reason |= has_status && self.kinds.contains(&ColumnKind::Reason);
    }

    /// Returns why the whole file must be refused, after all rows have been checked.
    pub fn find_error(&self) -> Option<&str> {
        let is_results_file = self.has_result_with_id || (self.has_result_with_reason && !self.has_foreign_reason);
        let cause = "the column status shows that this is a results file, whose rows lack their idempotency keys and value \
                     dates; pay the original file again instead";
        self.error.as_deref().or(is_results_file.then_some(cause))
    }
}

fn classify_column(name: &str, has_key_column: bool) -> ColumnKind {
    let unbracketed = String::from_iter(normalize_column_name(name.split(['(', '[']).next().unwrap_or_default()));
    let name = String::from_iter(normalize_column_name(name));
    let is_key =
        KEY_STEMS.split(' ').any(|stem| name.contains(stem)) || KEY_NAMES.split(' ').any(|key| key == unbracketed);
    match name.as_str() {
        "status" => ColumnKind::Status,
        "reason" => ColumnKind::Reason,
        "paymentid" => ColumnKind::PaymentId,
        _ if is_key && !has_key_column => ColumnKind::Key,
        _ => ColumnKind::Other,
    }
}

fn is_variant<Enum: DeserializeOwned>(cell: &str) -> bool {
    Enum::deserialize(value::StrDeserializer::<value::Error>::new(cell)).is_ok()
}
