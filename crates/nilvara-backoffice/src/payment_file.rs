//! Reads the CSV file of payments.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_api::unquote_reference;
use nilvara_config::{TableFormat, TableRow, TextEncoding, parse_written_amount};
use nilvara_spreadsheet::check_stability;
use nilvara_types::{
    Amount, Asset, Genesis, MAX_REFERENCE_BYTES, PaymentId, PublicKey, TransactionFormatError, Transfer,
};

use crate::{RowResult, RowStatus, compute_row_id, truncation::find_truncation};

const MAX_ROW_COUNT: usize = 2_000_000;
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

#[derive(Clone, Debug)]
pub struct FileOptions {
    pub encoding: TextEncoding,
    /// The time zone of value dates. Default UTC.
    pub time_zone: TimeZone,
    /// The sum of each asset's amounts, as `ASSET=AMOUNT`. Empty if the caller states none.
    pub totals: Vec<String>,
}

impl Default for FileOptions {
    fn default() -> Self {
        Self { encoding: TextEncoding::default(), time_zone: TimeZone::UTC, totals: Vec::new() }
    }
}

#[derive(Clone, Debug)]
pub struct PaymentRow {
    /// The line on which the row starts.
    pub number: usize,
    pub id: PaymentId,
    pub transfer: Transfer,
    pub result: RowResult,
    /// `id`, or that of another transfer that has paid the row. A plain transaction has none.
    pub reported_id: Option<PaymentId>,
    pub(crate) has_key: bool,
    /// The row's `id` without a key.
    pub(crate) keyless_id: PaymentId,
    /// Set by the look-up by reference.
    pub(crate) secondary_id: Option<PaymentId>,
    /// The start of the row's latest value date.
    pub(crate) value_time: Option<Timestamp>,
    /// Why the row must not be sent. It is no error once the row has settled, as it may have under an earlier release.
    pub(crate) defect: Option<String>,
}

/// Payments with distinct ids, in the order of their file.
#[derive(Default)]
pub struct PaymentFile {
    pub(crate) rows: Vec<PaymentRow>,
    pub(crate) indexes: HashMap<PaymentId, usize>,
}

struct RowParser<'a> {
    genesis: &'a Genesis,
    options: &'a FileOptions,
    file: PaymentFile,
    /// The index of the first row with each recipient, asset and reference.
    reference_indexes: HashMap<PaymentId, usize>,
    /// Those of [`VALUE_DATE_COLUMNS`] that the header has. Set by the first row.
    date_columns: Option<Vec<&'static str>>,
    /// By their text. Validating an address costs more than the rest of a row.
    recipients: HashMap<String, PublicKey>,
}

impl PaymentFile {
    /// Reads the columns `recipient`, `asset`, `amount` (in major units), `reference` and, optionally, `idempotency_key` and
    /// `value_date`.
    pub fn read(path: &Path, options: &FileOptions, genesis: &Genesis) -> Result<Self> {
        let format = TableFormat {
            required_columns: &["recipient", "asset", "amount", "reference"],
            optional_columns: &[&[KEY_COLUMN][..], &VALUE_DATE_COLUMNS].concat(),
            aliases: &COLUMN_ALIASES,
            encoding: options.encoding,
        };
        let (file, reference_indexes, date_columns, recipients) = Default::default();
        let mut parser = RowParser { genesis, options, file, reference_indexes, date_columns, recipients };
        let add_row =
            |row: &TableRow| if parser.file.rows.len() == MAX_ROW_COUNT { Ok(()) } else { parser.add_row(row) };
        let (row_count, path) = (format.read_file(path, add_row)?.len(), path.display());
        ensure!(
            (1..=MAX_ROW_COUNT).contains(&row_count),
            "{path}: the file has {row_count} payments, expected 1 to {MAX_ROW_COUNT}"
        );
        if !options.totals.is_empty() {
            parser.file.check_totals(&options.totals, genesis).with_context(|| path.to_string())?;
        }
        Ok(parser.file)
    }

    pub fn rows(&self) -> &[PaymentRow] {
        &self.rows
    }

    pub fn list_rows(&self, status: RowStatus) -> impl Iterator<Item = &PaymentRow> + Clone {
        self.rows.iter().filter(move |row| row.result.status == status)
    }

    pub fn count_rows(&self, status: RowStatus) -> usize {
        self.list_rows(status).count()
    }

    pub(crate) fn list_indexes(&self, status: RowStatus) -> Vec<usize> {
        (0..self.rows.len()).filter(|&index| self.rows[index].result.status == status).collect()
    }

    fn check_totals(&self, texts: &[String], genesis: &Genesis) -> Result<()> {
        let mut stated_totals = BTreeMap::new();
        for text in texts {
            let (code, amount) =
                text.split_once('=').with_context(|| format!("--total is {text:?}, expected ASSET=AMOUNT"))?;
            let (asset, amount) = parse_written_amount(genesis, code, amount).context("invalid --total")?;
            ensure!(stated_totals.insert(asset, i128::from(amount)).is_none(), "--total names {code} twice");
        }
        let totals = sum_amounts(self.rows.iter());
        for asset in totals.keys().chain(stated_totals.keys()) {
            let currency = genesis.get_currency(asset);
            let [total, stated_total] = [&totals, &stated_totals]
                .map(|totals| currency.format_total(totals.get(asset).copied().unwrap_or_default()));
            ensure!(
                total == stated_total,
                "the rows add up to {total} {}, but --total states {stated_total}; the file may be truncated",
                currency.code
            );
        }
        Ok(())
    }
}

/// Returns the total of `rows` in each asset.
pub fn sum_amounts<'a>(rows: impl Iterator<Item = &'a PaymentRow>) -> BTreeMap<Asset, i128> {
    let mut totals = BTreeMap::new();
    for PaymentRow { transfer, .. } in rows {
        *totals.entry(transfer.asset.clone()).or_default() += i128::from(transfer.amount);
    }
    totals
}

impl RowParser<'_> {
    fn add_row(&mut self, row: &TableRow) -> Result<(), String> {
        if is_joined_row_a_payment(row, self.genesis) {
            row.report_split_amount();
        }
        let (transfer, key) = (self.parse_transfer(row)?, row.get_text(KEY_COLUMN));
        let (keyless_id, has_key, index) = (compute_row_id(&transfer), !key.is_empty(), self.file.rows.len());
        let id =
            if has_key { PaymentId::from_idempotency_key(key).map_err(|error| error.to_string())? } else { keyless_id };
        let earlier = self.reference_indexes.get(&keyless_id).map(|&index| &self.file.rows[index]);
        if let Some(PaymentRow { number, .. }) = earlier.filter(|earlier| !(has_key && earlier.has_key)) {
            return Err(format!(
                "row {number} has the same recipient, asset and reference {:?}; if they are two payments, give each an \
                 {KEY_COLUMN}",
                transfer.reference
            ));
        }
        if let Some(&index) = self.file.indexes.get(&id) {
            return Err(format!("row {} has the same {KEY_COLUMN}", self.file.rows[index].number));
        }
        let list_date_columns = || VALUE_DATE_COLUMNS.into_iter().filter(|column| row.has_column(column)).collect();
        let date_columns = self.date_columns.get_or_insert_with(list_date_columns);
        let value_time = parse_value_time(row, date_columns, &self.options.time_zone);
        let defect = find_padded_header(row)
            .or_else(|| find_unstable_identity(key, &transfer.reference))
            .or_else(|| find_truncation(row, &transfer, self.genesis, !self.options.totals.is_empty()))
            .or_else(|| value_time.clone().err());
        let (number, value_time, result) = (row.number, value_time.unwrap_or_default(), RowResult::default());
        self.reference_indexes.entry(keyless_id).or_insert(index);
        self.file.indexes.insert(id, index);
        self.file.rows.push(PaymentRow {
            number,
            id,
            transfer,
            result,
            reported_id: Some(id),
            has_key,
            keyless_id,
            secondary_id: None,
            value_time,
            defect,
        });
        Ok(())
    }

    fn parse_transfer(&mut self, row: &TableRow) -> Result<Transfer, String> {
        match (self.parse_recipient(row), parse_funds(row, self.genesis), parse_reference(row)) {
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
    match parse_written_amount(genesis, row.get_text("asset"), row.get_text("amount")) {
        Ok((_, 0)) => Err(TransactionFormatError::ZeroAmount.to_string()),
        funds => funds.map_err(|error| error.to_string()),
    }
}

fn parse_reference(row: &TableRow) -> Result<String, String> {
    let reference = row.get_text("reference");
    let cause = if reference.len() > MAX_REFERENCE_BYTES {
        format!("has {} bytes, the limit is {MAX_REFERENCE_BYTES}", reference.len())
    } else if reference.contains(char::is_control) {
        "contains a line break or another control character".into()
    } else if unquote_reference(reference).is_empty() {
        "is empty; each payment needs a reference".into()
    } else {
        return Ok(reference.into());
    };
    Err(format!("reference {:?} {cause}", format!("{reference:.MAX_REFERENCE_BYTES$}")))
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
