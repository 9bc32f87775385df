//! Finds the columns of a CSV file that are not read, but may state when or whether a row is to be paid.

use std::ops::RangeInclusive;

use nilvara_api::Reason;
use nilvara_config::{TableRow, normalize_column_name};
use nilvara_spreadsheet::is_named_date;
use nilvara_types::PaymentId;
use serde::de::{DeserializeOwned, value};

use crate::{RowStatus, csv_file::KEY_COLUMN};

/// Parts of normalized names. A column with one of these holds value dates if it holds dates.
const EXECUTION_STEMS: &str = "val exec exctn esecuz ejecuc ausf durchf wertstell uitvoer pay pmt pymt paie pago pagam zahl \
                               betaal betaling settl sttlm sched effectiv release send transfer notbefore earliest";
const DATE_STEMS: &str = "date datum dato fecha";
/// These may also name a quantity, such as a duration.
const AMBIGUOUS_DATE_STEMS: &str = "dt data day tag termin time payon notbefore earliest scheduledfor";
/// Words that only contain a stem.
const EXEMPT_WORDS: &str = "approval arrival interval valid update payee payer mandate candidate holiday overtime anzahl \
                            yeartodate monthtodate paymentstodate consolidated fulltime parttime onetime perday days \
                            metadata stage percentage";
const KEY_STEMS: &str = "dempot idempo idemkey idempkey dedup endtoendid e2eid";
/// Whole names, because `Bank key` and `Posting key` are no idempotency keys.
const KEY_NAMES: &str = "key paymentkey rowkey uniquekey requestkey transactionkey transferkey";

#[derive(Clone, Copy, PartialEq)]
enum ColumnKind {
    /// The name refers to the execution of a payment.
    Execution,
    Key,
    Status,
    /// A further column of a results file.
    Reason,
    PaymentId,
    Other,
}

/// Whether the name of a column refers to a date.
#[derive(Clone, Copy)]
enum DateName {
    Certain,
    Ambiguous,
    Absent,
}

#[derive(Default)]
pub(crate) struct IgnoredColumns {
    /// In the order of [`TableRow::list_ignored_cells`].
    kinds: Vec<(ColumnKind, DateName)>,
    error: Option<String>,
    /// A row has a status of `pay` beside a payment id.
    has_result_with_id: bool,
    /// A row has a status of `pay` beside a column of reasons.
    has_result_with_reason: bool,
    /// A row has a reason that `pay` never writes.
    has_foreign_reason: bool,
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
        for ((name, cell), &(kind, date_name)) in row.list_ignored_cells().zip(&self.kinds) {
            let is_relevant = kind == ColumnKind::Execution || self.date_column.is_none();
            let is_date = is_relevant && may_be_date(cell, date_name);
            if is_date && self.date_column.is_none() {
                self.date_column = Some(name.into());
            }
            let expected_name = match kind {
                ColumnKind::Execution if is_date => "value_date",
                ColumnKind::Key if !cell.is_empty() => KEY_COLUMN,
                _ => {
                    has_status |= kind == ColumnKind::Status && is_variant::<RowStatus>(cell);
                    self.has_foreign_reason |=
                        kind == ColumnKind::Reason && !cell.is_empty() && !is_variant::<Reason>(cell);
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
        self.has_result_with_id |= has_status && has_payment_id;
        self.has_result_with_reason |= has_status && self.kinds.iter().any(|&(kind, _)| kind == ColumnKind::Reason);
    }

    /// Returns why the whole file must be refused, after all rows have been checked.
    pub fn find_error(&self) -> Option<&str> {
        let is_results_file = self.has_result_with_id || (self.has_result_with_reason && !self.has_foreign_reason);
        let cause = "the column status shows that this is a results file, whose rows lack their idempotency keys and value \
                     dates; pay the original file again instead";
        self.error.as_deref().or(is_results_file.then_some(cause))
    }
}

fn classify_column(name: &str, has_key_column: bool) -> (ColumnKind, DateName) {
    let unbracketed = String::from_iter(normalize_column_name(name.split(['(', '[']).next().unwrap_or_default()));
    let name = String::from_iter(normalize_column_name(name));
    let has_stem = |stems: &str, name: &str| stems.split(' ').any(|stem| name.contains(stem));
    let remainder = EXEMPT_WORDS.split(' ').fold(name.clone(), |name, word| name.replace(word, " "));
    let date_name = if has_stem(DATE_STEMS, &remainder) {
        DateName::Certain
    } else if has_stem(AMBIGUOUS_DATE_STEMS, &remainder) {
        DateName::Ambiguous
    } else {
        DateName::Absent
    };
    let kind = match name.as_str() {
        "status" => ColumnKind::Status,
        "reason" => ColumnKind::Reason,
        "paymentid" => ColumnKind::PaymentId,
        _ if !has_key_column && (has_stem(KEY_STEMS, &name) || KEY_NAMES.split(' ').any(|key| key == unbracketed)) => {
            ColumnKind::Key
        }
        _ if has_stem(EXECUTION_STEMS, &remainder) => ColumnKind::Execution,
        _ => ColumnKind::Other,
    };
    (kind, date_name)
}

fn is_variant<Enum: DeserializeOwned>(cell: &str) -> bool {
    Enum::deserialize(value::StrDeserializer::<value::Error>::new(cell)).is_ok()
}

fn may_be_date(cell: &str, date_name: DateName) -> bool {
    let matches_name = match date_name {
        DateName::Certain => cell.contains(char::is_numeric),
        DateName::Ambiguous => cell.contains(char::is_numeric) && !is_quantity(cell),
        DateName::Absent => false,
    };
    matches_name || has_numeric_date(cell) || is_named_date(cell)
}

/// Returns whether the digits of `cell` form a count below 1,000, or a decimal number below 10,000 that is no day and month.
fn is_quantity(cell: &str) -> bool {
    let is_in = |text: &str, range: RangeInclusive<u64>| text.parse().is_ok_and(|number| range.contains(&number));
    let number = cell.trim_matches(|character: char| !character.is_ascii_digit());
    if number.strip_prefix('0').is_some_and(|rest| rest.starts_with(|character: char| character.is_ascii_digit())) {
        return false;
    }
    match number.split_once(['.', ',']) {
        None => is_in(number, 0..=999),
        Some((whole, fraction)) => {
            let is_date = |day, month| is_in(day, 1..=31) && is_in(month, 1..=12);
            let is_day_and_month =
                (is_date(whole, fraction) || is_date(fraction, whole)) && (fraction.len() == 2 || cell.ends_with('.'));
            fraction.len() <= 2 && is_in(fraction, 0..=99) && is_in(whole, 0..=9_999) && !is_day_and_month
        }
    }
}

/// Returns whether `cell` starts like `2027-01-31`, `31. 1. 27`, `2027年1月31日` or `20270131`.
fn has_numeric_date(cell: &str) -> bool {
    let mut numbers = cell.split(". ").flat_map(|part| part.split(|character: char| !character.is_ascii_digit()));
    let lengths = [(); 3].map(|()| numbers.next().map_or(0, str::len));
    matches!(lengths, [4, 1..=2, 1..=2] | [1..=2, 1..=2, 2 | 4])
        || (lengths[0] == cell.len() && cell.starts_with("20") && cell.parse::<jiff::civil::Date>().is_ok())
}
