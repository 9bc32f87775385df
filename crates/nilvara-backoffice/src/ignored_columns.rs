//! Finds the columns of a CSV file that are not read, but may state when or whether a row is to be paid.

use nilvara_config::{TableRow, normalize_column_name};
use nilvara_types::PaymentId;
use serde::{Deserialize, de::value};

use crate::{RowStatus, csv_file::KEY_COLUMN};

/// Parts of normalized names. A column with one of these holds value dates if it holds dates.
const EXECUTION_STEMS: &str = "val exec exctn esecuz ejecuc ausf durchf wertstell uitvoer pay pmt pymt paie pago pagam zahl \
                               betaal betaling settl sttlm sched effectiv release send transfer notbefore earliest";
const DATE_STEMS: &str = "date dt datum dato fecha data day tag termin time";
const KEY_STEMS: &str = "dempot idempo idemkey idempkey dedup endtoendid e2eid";
/// Whole names, because `Bank key` and `Posting key` are no idempotency keys.
const KEY_NAMES: &str = "key paymentkey rowkey uniquekey requestkey transactionkey transferkey";

#[derive(Clone, Copy, PartialEq)]
enum ColumnKind {
    /// The name refers to the execution of a payment.
    Execution {
        names_date: bool,
    },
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
    /// Why the whole file must be refused.
    pub error: Option<String>,
    /// The name of the first column with a date.
    pub date_column: Option<String>,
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
        for ((name, cell), &kind) in row.list_ignored_cells().zip(&self.kinds) {
            let is_date = has_date_form(cell);
            if is_date && self.date_column.is_none() {
                self.date_column = Some(name.into());
            }
            let expected_name = match kind {
                ColumnKind::Execution { names_date } if is_date || (names_date && cell.contains(char::is_numeric)) => {
                    "value_date"
                }
                ColumnKind::Key if !cell.is_empty() => KEY_COLUMN,
                _ => {
                    has_status |= kind == ColumnKind::Status && is_row_status(cell);
                    has_payment_id |= kind == ColumnKind::PaymentId && cell.parse::<PaymentId>().is_ok();
                    continue;
                }
            };
            self.error = Some(format!(
                "column {name:?} is not read, but may be the {expected_name}, with {cell:?} in row {}; rename it to \
                 {expected_name} if it is, and otherwise remove it or rename it to note",
                row.number
            ));
        }
        if has_status && (has_payment_id || self.kinds.contains(&ColumnKind::Reason)) {
            let cause = "the column status shows that this is a results file, whose rows lack their idempotency keys and value \
                         dates; pay the original file again instead";
            self.error = Some(cause.into());
        }
    }
}

fn classify_column(name: &str, has_key_column: bool) -> ColumnKind {
    let unbracketed = String::from_iter(normalize_column_name(name.split(['(', '[']).next().unwrap_or_default()));
    let name = String::from_iter(normalize_column_name(name));
    let has_stem = |stems: &str, name: &str| stems.split(' ').any(|stem| name.contains(stem));
    // These words only contain a stem.
    let words = ["approval", "arrival", "interval", "valid", "update", "payee", "payer"];
    let remainder = words.iter().fold(name.clone(), |name, word| name.replace(word, " "));
    match name.as_str() {
        "status" => ColumnKind::Status,
        "reason" => ColumnKind::Reason,
        "paymentid" => ColumnKind::PaymentId,
        _ if !has_key_column && (has_stem(KEY_STEMS, &name) || KEY_NAMES.split(' ').any(|key| key == unbracketed)) => {
            ColumnKind::Key
        }
        _ if has_stem(EXECUTION_STEMS, &remainder) => {
            ColumnKind::Execution { names_date: has_stem(DATE_STEMS, &remainder) }
        }
        _ => ColumnKind::Other,
    }
}

fn is_row_status(cell: &str) -> bool {
    RowStatus::deserialize(value::StrDeserializer::<value::Error>::new(cell)).is_ok()
}

/// Returns whether `cell` starts like `2027-01-31`, `31.1.27`, `2027年1月31日` or `20270131`.
fn has_date_form(cell: &str) -> bool {
    let mut numbers = cell.split(|character: char| !character.is_ascii_digit());
    let lengths = [(); 3].map(|()| numbers.next().map_or(0, str::len));
    matches!(lengths, [4, 1..=2, 1..=2] | [1..=2, 1..=2, 2 | 4])
        || (lengths[0] == cell.len() && cell.starts_with("20") && cell.parse::<jiff::civil::Date>().is_ok())
}
