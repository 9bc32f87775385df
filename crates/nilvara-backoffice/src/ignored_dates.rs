//! Finds the cells of unread columns that may forbid paying a row today. See `journal/ignored-columns.md`.
//!
//! Only a date after the ledger's time can. A column's name decides how certain that reading must be.

use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_config::TableRow;
use nilvara_spreadsheet::{DateReadings, list_words, parse_date_readings};

/// Parts of normalized names that refer to the execution of a payment.
const EXECUTION_STEMS: &str = "val exec exctn esecuz ejecuc ausf durchf wertstell uitvoer pay pmt pymt paie pago pagam zahl \
                               betaal betaling settl sttlm sched effectiv release send transfer notbefore earliest reglem";
/// Patterns of [`has_word`] for something else that can lie in the future. The first can outweigh an execution.
const DEADLINE_WORDS: &str =
    "due* fallig* faellig* echeanc* scadenz* vencim* verval* *ziel bis expir* period* id number code";
const UNRELATED_WORDS: &str = "invoice* rechnung* factur* fattur* end matur* deliver* arriv* ship* approv* contract* note* \
                               comment* descr*";
const UNRELATED_NAMES: [&str; 3] = ["validuntil", "validto", "validthru"];
const DATE_STEMS: &str = "date datum dato fecha";
/// These may also name a quantity, such as a duration.
const AMBIGUOUS_DATE_STEMS: &str = "dt data day tag termin time payon notbefore earliest scheduled";
/// Words that only contain a stem of an execution or a date.
const EXEMPT_WORDS: &str = "approval arrival interval valid update payee payer mandate candidate holiday overtime anzahl \
                            yeartodate monthtodate paymentstodate consolidated fulltime parttime onetime perday days \
                            metadata stage percentage";

/// What the name of a column refers to.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Execution,
    Unknown,
    Unrelated,
}

/// Whether the name of a column refers to a date.
#[derive(Clone, Copy, PartialEq)]
enum DateName {
    Certain,
    Ambiguous,
    Absent,
}

struct DateCell {
    date: Date,
    column: String,
    text: String,
    row_number: usize,
}

/// The latest cell of each class.
pub(crate) struct IgnoredDates {
    /// In the order of [`TableRow::list_ignored_cells`].
    columns: Vec<(Subject, DateName)>,
    has_value_date_column: bool,
    time_zone: TimeZone,
    current_year: i16,
    /// By its latest reading, under a name of an execution.
    execution: Option<DateCell>,
    /// By its earliest reading, under an unknown name.
    unknown: Option<DateCell>,
    /// By its latest reading, under any name.
    any: Option<DateCell>,
}

impl IgnoredDates {
    pub fn new(row: &TableRow, has_value_date_column: bool, time_zone: TimeZone) -> Self {
        let columns = row.list_ignored_cells().map(|(name, _)| classify_column(name)).collect();
        let current_year = time_zone.to_datetime(Timestamp::now()).year();
        Self { columns, has_value_date_column, time_zone, current_year, execution: None, unknown: None, any: None }
    }

    pub fn add_row(&mut self, row: &TableRow) {
        for ((column, text), &(subject, date_name)) in row.list_ignored_cells().zip(&self.columns) {
            if self.has_value_date_column && subject != Subject::Execution {
                continue;
            }
            let (earliest, latest) = find_date_range(text, date_name, self.current_year);
            for (slot, date) in [
                (&mut self.execution, latest.filter(|_| subject == Subject::Execution)),
                (&mut self.unknown, earliest.filter(|_| subject == Subject::Unknown)),
                (&mut self.any, latest),
            ] {
                if let Some(date) = date.filter(|&date| slot.as_ref().is_none_or(|cell| date > cell.date)) {
                    *slot = Some(DateCell { date, column: column.into(), text: text.into(), row_number: row.number });
                }
            }
        }
    }

    /// Fails if a cell may be a value date after `payment_time_ms`, the ledger's time. That is `None` if no row is unpaid, and
    /// only a column of execution dates counts then: a row that looks paid may be a recurring payment.
    pub fn check_dates(&self, payment_time_ms: Option<u64>, is_scheduling: bool) -> Result<()> {
        let time =
            payment_time_ms.map_or_else(|| Ok(Timestamp::now()), |time| Timestamp::from_millisecond(time as i64))?;
        let today = self.time_zone.to_datetime(time).date();
        let is_future = |cell: &&DateCell| cell.date > today;
        let execution =
            self.execution.iter().chain(self.unknown.iter().filter(|_| payment_time_ms.is_some())).find(is_future);
        if let Some(DateCell { column, .. }) = self.any.iter().find(is_future)
            && is_scheduling
            && !self.has_value_date_column
        {
            bail!("the file has no column value_date, but dates in {column:?}; rename that column, or omit --schedule");
        }
        if let Some(DateCell { column, text, row_number, .. }) = execution {
            bail!(
                "column {column:?} is not read, but may be the value_date, with {text:?} in row {row_number}; rename it to \
                 value_date if it is, and otherwise remove it or rename it to note"
            );
        }
        Ok(())
    }
}

fn classify_column(name: &str) -> (Subject, DateName) {
    // The last noun outside brackets says what the column holds: `Payment due date`, but `Period pay date`.
    let mut nouns = list_name_words(name.split(['(', '[']).next().unwrap_or_default());
    nouns.retain(|word| !["date", "datum", "start", "end"].contains(&word.as_str()));
    let is_deadline = has_word(DEADLINE_WORDS, nouns.pop().as_slice()) && !has_word("on", &nouns);
    let words = list_name_words(name);
    let name = words.concat();
    let has_stem = |stems: &str, name: &str| stems.split(' ').any(|stem| name.contains(stem));
    let remainder = EXEMPT_WORDS.split(' ').fold(name.clone(), |name, word| name.replace(word, " "));
    let subject = if is_deadline {
        Subject::Unrelated
    } else if has_stem(EXECUTION_STEMS, &remainder) {
        Subject::Execution
    } else if has_word(DEADLINE_WORDS, &words)
        || has_word(UNRELATED_WORDS, &words)
        || UNRELATED_NAMES.contains(&name.as_str())
    {
        Subject::Unrelated
    } else {
        Subject::Unknown
    };
    let date_name = match (has_stem(DATE_STEMS, &remainder), has_stem(AMBIGUOUS_DATE_STEMS, &remainder)) {
        (true, _) => DateName::Certain,
        (false, true) => DateName::Ambiguous,
        (false, false) => DateName::Absent,
    };
    (subject, date_name)
}

/// Also splits `PaymentDueDate`.
fn list_name_words(name: &str) -> Vec<String> {
    let characters = Vec::from_iter(name.chars());
    let parts = characters.chunk_by(|first, second| !(first.is_lowercase() && second.is_uppercase()));
    parts.flat_map(|part| list_words(&String::from_iter(part))).collect()
}

/// A pattern is a whole word, or its start before `*`, or its end after `*`.
fn has_word(patterns: &str, words: &[String]) -> bool {
    let is_match = |pattern: &str, word: &str| match (pattern.strip_prefix('*'), pattern.strip_suffix('*')) {
        (Some(end), _) => word.ends_with(end),
        (_, Some(start)) => word.starts_with(start),
        _ => word == pattern,
    };
    patterns.split(' ').any(|pattern| words.iter().any(|word| is_match(pattern, word)))
}

/// Returns the earliest date that `cell` certainly means, and the latest that it may mean.
fn find_date_range(cell: &str, date_name: DateName, current_year: i16) -> (Option<Date>, Option<Date>) {
    match (parse_date_readings(cell, current_year), date_name) {
        (DateReadings::Date { earliest, latest }, _) => (Some(earliest), Some(latest)),
        (DateReadings::DayOfMonth, _) => (None, Some(Date::MAX)),
        (DateReadings::Digits(range), DateName::Absent) => {
            (None, range.unzip().1.filter(|_| cell.len() == 8 && cell.starts_with("20")))
        }
        (DateReadings::Digits(range), DateName::Ambiguous) => (None, range.unzip().1),
        (DateReadings::Digits(range), DateName::Certain) => range.unzip(),
        (DateReadings::Unknown, DateName::Absent) => (None, None),
        (DateReadings::Unknown, DateName::Ambiguous) if is_quantity(cell) || is_time_of_day(cell) => (None, None),
        (DateReadings::Unknown, _) => (None, cell.contains(char::is_numeric).then_some(Date::MAX)),
    }
}

fn is_time_of_day(cell: &str) -> bool {
    cell.contains(':') && cell.chars().all(|character| character == ':' || character.is_ascii_digit())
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
