//! Reads a CSV file of payments.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_config::{TableFormat, TableRow};
use nilvara_spreadsheet::check_stability;
use nilvara_types::{Amount, Asset, Genesis, PaymentId, PublicKey, TransactionFormatError, Transfer};

use crate::{
    FileOptions, PaymentFile, PaymentRow,
    ignored_columns::IgnoredColumns,
    ignored_dates::IgnoredDates,
    payment_file::{MAX_ROW_COUNT, parse_reference},
    truncation::find_truncation,
};

const COLUMN_ALIASES: [(&str, &str); 4] =
    [("recipient", "address"), ("recipient", "recipient_address"), ("asset", "currency"), ("reference", "memo")];
pub(crate) const KEY_COLUMN: &str = "idempotency_key";
/// Each names the first day on which a row may be paid. They are no aliases, because a file can have several.
pub(crate) const VALUE_DATE_COLUMNS: [&str; 16] = [
    "value_date",
    "val_date",
    "execution_date",
    "requested_execution_date",
    "payment_date",
    "pay_date",
    "settlement_date",
    "scheduled_date",
    "effective_date",
    "valuta",
    "valutadatum",
    "wertstellung",
    "ausführungsdatum",
    "date_de_valeur",
    "fecha_valor",
    "data_valuta",
];

struct RowParser<'a> {
    genesis: &'a Genesis,
    options: &'a FileOptions,
    file: PaymentFile,
    /// The index of the first row with each recipient, asset and reference.
    reference_indexes: HashMap<PaymentId, usize>,
    /// Those of [`VALUE_DATE_COLUMNS`] that the header has. Set by the first row.
    date_columns: Option<Vec<&'static str>>,
    /// Set by the first row.
    ignored_columns: Option<IgnoredColumns>,
    /// By their text. Validating an address costs more than the rest of a row.
    recipients: HashMap<String, PublicKey>,
}

/// Reads the columns `recipient`, `asset`, `amount` (in major units), `reference` and, optionally, `idempotency_key` and
/// `value_date`.
pub(crate) fn read_rows(path: &Path, options: &FileOptions, genesis: &Genesis) -> Result<PaymentFile> {
    let format = TableFormat {
        required_columns: &["recipient", "asset", "amount", "reference"],
        optional_columns: &[&[KEY_COLUMN][..], &VALUE_DATE_COLUMNS].concat(),
        aliases: &COLUMN_ALIASES,
        encoding: options.encoding,
    };
    let (file, reference_indexes, date_columns, ignored_columns, recipients) = Default::default();
    let mut parser = RowParser { genesis, options, file, reference_indexes, date_columns, ignored_columns, recipients };
    let add_row = |row: &TableRow| if parser.file.rows.len() == MAX_ROW_COUNT { Ok(()) } else { parser.add_row(row) };
    let (result, path) = (format.read_file(path, add_row), path.display());
    let ignored_columns = parser.ignored_columns.unwrap_or_default();
    if let Some(cause) = ignored_columns.find_error() {
        bail!("{path}: {cause}");
    }
    let row_count = result?.len();
    ensure!(
        (1..=MAX_ROW_COUNT).contains(&row_count),
        "{path}: the file has {row_count} payments, expected 1 to {MAX_ROW_COUNT}"
    );
    Ok(parser.file)
}

impl RowParser<'_> {
    fn add_row(&mut self, row: &TableRow) -> Result<(), String> {
        if is_joined_row_a_payment(row, self.genesis) {
            row.report_split_amount();
        }
        let (transfer, key) = (self.parse_transfer(row)?, row.get_text(KEY_COLUMN));
        self.ignored_columns.get_or_insert_with(|| IgnoredColumns::new(row)).check_row(row);
        let key_id = (!key.is_empty()).then(|| PaymentId::from_idempotency_key(key)).transpose();
        let payment_row = PaymentRow::new(row.number, KEY_COLUMN, key_id.map_err(|error| error.to_string())?, transfer);
        let PaymentRow { keyless_id, has_key, ref transfer, .. } = payment_row;
        let earlier = self.reference_indexes.get(&keyless_id).map(|&index| &self.file.rows[index]);
        if let Some(PaymentRow { number, .. }) = earlier.filter(|earlier| !(has_key && earlier.has_key)) {
            return Err(format!(
                "row {number} has the same recipient, asset and reference {:?}; if they are two payments, give each an \
                 {KEY_COLUMN}",
                transfer.reference
            ));
        }
        let list_date_columns = || VALUE_DATE_COLUMNS.into_iter().filter(|column| row.has_column(column)).collect();
        let date_columns = self.date_columns.get_or_insert_with(list_date_columns);
        let create_ignored_dates = || IgnoredDates::new(row, !date_columns.is_empty(), self.options.time_zone.clone());
        self.file.ignored_dates.get_or_insert_with(create_ignored_dates).add_row(row);
        let value_time = parse_value_time(row, date_columns, &self.options.time_zone);
        let defect = find_padded_header(row)
            .or_else(|| find_unstable_identity(key, &transfer.reference))
            .or_else(|| find_truncation(row, transfer, self.genesis, !self.options.totals.is_empty()))
            .or_else(|| value_time.clone().err());
        self.file.add_row(PaymentRow { value_time: value_time.unwrap_or_default(), defect, ..payment_row })?;
        self.reference_indexes.entry(keyless_id).or_insert(self.file.rows.len() - 1);
        Ok(())
    }

    fn parse_transfer(&mut self, row: &TableRow) -> Result<Transfer, String> {
        match (self.parse_recipient(row), parse_funds(row, self.genesis), parse_reference(row.get_text("reference"))) {
            (Ok(recipient), Ok((asset, amount)), Ok(reference)) => Ok(Transfer { recipient, asset, amount, reference }),
            (recipient, funds, reference) => {
                Err(Vec::from_iter([recipient.err(), funds.err(), reference.err()].into_iter().flatten()).join("; "))
            }
        }
    }

    fn parse_recipient(&mut self, row: &TableRow) -> Result<PublicKey, String> {
        if let Some(&recipient) = self.recipients.get(row.get_text("recipient")) {
            return Ok(recipient);
        }
        let recipient = row.parse_address("recipient")?;
        self.recipients.insert(row.get_text("recipient").into(), recipient);
        Ok(recipient)
    }
}

/// Returns whether `row` has a recipient, an asset, an amount and a reference if the comma after its amount is no separator.
/// The reference may be missing if the other reading discards the digits after the comma.
fn is_joined_row_a_payment(row: &TableRow, genesis: &Genesis) -> bool {
    (row.is_joined_cell_ignored() || !row.get_joined_text("reference").is_empty())
        && row.has_joined_amount("recipient", genesis)
}

fn parse_funds(row: &TableRow, genesis: &Genesis) -> Result<(Asset, Amount), String> {
    match row.parse_funds(genesis) {
        Ok((_, 0)) => Err(TransactionFormatError::ZeroAmount.to_string()),
        funds => funds,
    }
}

fn parse_value_time(row: &TableRow, columns: &[&str], time_zone: &TimeZone) -> Result<Option<Timestamp>, String> {
    let cells = columns.iter().map(|column| (column, row.get_text(column)));
    cells.filter(|(_, text)| !text.is_empty()).try_fold(None, |latest_time, (column, text)| {
        let start = parse_date(text).and_then(|date| Ok(date.to_zoned(time_zone.clone())?));
        let start = start
            .map_err(|error| format!("{column} is {text:?}: {error}; rename the column if it is no value date"))?;
        Ok(latest_time.max(Some(start.timestamp())))
    })
}

/// Refuses a time of day, which `Date::from_str` would drop.
pub fn parse_date(text: &str) -> Result<Date> {
    text.parse().ok().filter(|date: &Date| date.to_string() == text).context("expected a date such as 2027-01-31")
}

fn find_unstable_identity(key: &str, reference: &str) -> Option<String> {
    if key.is_empty() {
        let cause = check_stability(reference).err()?;
        Some(format!(
            "reference {reference:?} cannot identify the payment, because it {cause}; add the column {KEY_COLUMN}, with a \
             value such as order-17"
        ))
    } else {
        let cause = check_stability(key).err()?;
        Some(format!("{KEY_COLUMN} {key:?} {cause}; use a key that starts with a word, such as order-17"))
    }
}

fn find_padded_header(row: &TableRow) -> Option<String> {
    let cause = "the header ends in another separator, so a spreadsheet that splits at that one has changed the last cells; \
                 use the original file, or rename that column if this is the original";
    row.has_padded_header().then(|| cause.into())
}
