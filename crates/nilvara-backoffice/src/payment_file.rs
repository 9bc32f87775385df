//! The CSV file of payments, and the CSV file of their results.

use std::{
    collections::BTreeMap,
    io::Write,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use nilvara_api::{Reason, is_number};
use nilvara_client::{IdempotencyKey, PaymentKey, SPREADSHEET_DIGIT_COUNT};
use nilvara_config::{TableFormat, TableRow, TextEncoding, parse_written_amount};
use nilvara_types::{Amount, Asset, Genesis, PublicKey, TransactionFormatError, TransactionId, Transfer};
use serde::Serialize;

use crate::{
    encoding_damage::DamageIndex,
    payment_matching::{RowErrors, format_row_errors},
    reference::{
        ReferenceFormat, check_idempotency_key, check_reference, is_protected_key, is_timestamp, trim_separators,
    },
};

const MAX_PAYMENT_COUNT: usize = 2_000_000;
const COLUMN_ALIASES: [(&str, &str); 4] =
    [("recipient", "address"), ("recipient", "recipient_address"), ("asset", "currency"), ("reference", "memo")];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// Not in the final history, and not in an open transaction of this run.
    Unpaid,
    /// Signed by this run, without an outcome yet.
    Pending,
    /// Settled by a transaction of this run.
    Paid,
    /// Settled by another transaction.
    AlreadyPaid,
    /// Settled on a replaced network, to which the height and the transaction id refer.
    PaidOnPredecessor,
    Rejected,
    /// The sender has cancelled a slot for which the row was signed, or one of its lane during this run or since the file
    /// was saved.
    Cancelled,
}

impl PaymentStatus {
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Paid | Self::AlreadyPaid | Self::PaidOnPredecessor)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PaymentResult {
    pub status: PaymentStatus,
    pub reason: Option<Reason>,
    pub transaction_id: Option<TransactionId>,
    pub height: Option<u64>,
    pub risk: Option<f64>,
}

impl PaymentResult {
    pub(crate) const UNPAID: Self =
        Self { status: PaymentStatus::Unpaid, reason: None, transaction_id: None, height: None, risk: None };
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub row_number: usize,
    pub transfer: Transfer,
    pub result: PaymentResult,
    pub(crate) lane: u16,
    /// Of the row's idempotency key.
    pub(crate) nonce: Option<u64>,
    /// Whether the file ends in this row's reference, without a line break.
    pub(crate) is_unterminated: bool,
    /// The same for its asset.
    pub(crate) has_unterminated_asset: bool,
    /// See [`may_have_edited_reference`].
    pub(crate) has_quoted_reference: bool,
}

/// Valid payments with distinct identities, in the order of their file.
#[derive(Default)]
pub struct PaymentFile {
    pub(crate) payments: Vec<Payment>,
    /// By their matching key, one payment per asset.
    pub(crate) indexes: HashMap<PaymentKey, Vec<usize>>,
    /// By the key that a spreadsheet makes of their long number.
    pub(crate) truncated_indexes: HashMap<PaymentKey, Vec<usize>>,
    /// By the key of a reference without its [trailing separators](trim_separators), if it has any.
    pub(crate) trimmed_indexes: HashMap<PaymentKey, Vec<usize>>,
    pub(crate) key_indexes: HashMap<IdempotencyKey, usize>,
    pub(crate) damage_index: DamageIndex,
    /// The index of each payment that is valid only if it has settled, and the cause.
    ambiguities: Vec<(usize, &'static str)>,
    /// Of the latest amount with one or two decimals.
    decimal_mark: Option<char>,
    /// By their text. Validating an address costs more than the rest of a row.
    recipients: HashMap<String, PublicKey>,
    /// Indexed by asset.
    pub(crate) decimals: Vec<u8>,
    /// When the file was last saved, in milliseconds since 1970.
    pub(crate) modification_time_ms: u64,
    pub(crate) state_directory: Option<PathBuf>,
    pub(crate) ignores_cancellations: bool,
}

#[derive(Serialize)]
struct ResultRow<'a> {
    row: usize,
    status: PaymentStatus,
    reason: Option<Reason>,
    recipient: PublicKey,
    asset: &'a str,
    amount: String,
    reference: &'a str,
    height: Option<u64>,
    risk: Option<f64>,
    transaction_id: Option<TransactionId>,
}

impl PaymentFile {
    /// The first bytes of every results file, after any byte order mark.
    pub const RESULTS_PREFIX: &str = r#""row","status","reason","#;

    /// Reads the columns `recipient`, `asset`, `amount` (in major units), `reference` and, optionally, `idempotency_key`.
    pub fn read(path: &Path, encoding: TextEncoding, genesis: &Genesis) -> Result<Self> {
        let format = TableFormat {
            required_columns: &["recipient", "asset", "amount", "reference"],
            optional_columns: &["idempotency_key"],
            aliases: &COLUMN_ALIASES,
            encoding,
        };
        let decimals = genesis.currencies.iter().map(|currency| currency.decimals).collect();
        let modification_time = path.metadata().and_then(|metadata| metadata.modified()).unwrap_or(UNIX_EPOCH);
        let modification_time_ms = modification_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let mut file = Self { decimals, modification_time_ms, ..Self::default() };
        let rows = format.read_file(path, |row| {
            if file.payments.len() == MAX_PAYMENT_COUNT { Ok(()) } else { file.add_row(row, genesis) }
        })?;
        let (path, row_count) = (path.display(), rows.len());
        ensure!(
            (1..=MAX_PAYMENT_COUNT).contains(&row_count),
            "{path}: the file has {row_count} payments, expected 1 to {MAX_PAYMENT_COUNT}"
        );
        Ok(file)
    }

    /// Records signed rows in `state_directory`, so that a cancelled row stays unpaid in every file that contains it.
    pub fn with_state_directory(self, state_directory: &Path) -> Self {
        Self { state_directory: Some(state_directory.into()), ..self }
    }

    /// Lets a run pay the rows that were cancelled before its start.
    pub fn ignore_cancellations(self) -> Self {
        Self { ignores_cancellations: true, ..self }
    }

    fn add_row(&mut self, row: &TableRow, genesis: &Genesis) -> Result<(), String> {
        if is_joined_row_a_payment(row, genesis) {
            row.report_split_amount();
        }
        let reference = row.get_text("reference");
        let transfer = match (self.parse_recipient(row), parse_funds(row, genesis), check_reference(reference)) {
            (Ok(recipient), Ok((asset, amount)), Ok(())) => {
                Transfer { recipient, asset, amount, reference: reference.into() }
            }
            (recipient, funds, reference) => {
                let causes = [recipient.err(), funds.err(), reference.err()];
                return Err(causes.into_iter().flatten().collect::<Vec<_>>().join("; "));
            }
        };
        let (key, index) = (PaymentKey::from_transfer(&transfer), self.payments.len());
        let mut same_reference = self.indexes.get(&key).into_iter().flatten().map(|&index| &self.payments[index]);
        if let Some(earlier) = same_reference.find(|payment| payment.transfer.asset == transfer.asset) {
            return Err(format!(
                "row {} has the same recipient, asset and reference {reference:?}",
                earlier.row_number
            ));
        }
        if let Some(&earlier_index) = self.damage_index.find_payments(&transfer).first() {
            let row_number = self.payments[earlier_index].row_number;
            return Err(format!(
                "row {row_number} differs only in the text encoding or date format of reference {reference:?}"
            ));
        }
        let (lane, nonce) = if row.get_text("idempotency_key").is_empty() {
            (PaymentKey::from_transfer(&transfer).compute_lane(), None)
        } else {
            check_idempotency_key(row.get_text("idempotency_key"), row.is_quoted("idempotency_key"))?;
            if row.may_be_truncated("idempotency_key") {
                return Err(describe_truncation(row, "idempotency_key"));
            }
            let idempotency_key: IdempotencyKey = row.parse_cell("idempotency_key")?;
            if let Some(earlier) = self.payments.get(*self.key_indexes.entry(idempotency_key).or_insert(index)) {
                return Err(format!("row {} has the same idempotency_key", earlier.row_number));
            }
            (idempotency_key.lane, Some(idempotency_key.nonce))
        };
        self.record_ambiguities(row, index);
        if let Some(truncated) = key.truncate_digits() {
            self.truncated_indexes.entry(truncated).or_default().push(index);
        }
        if let Some(trimmed) = trim_separators(reference) {
            self.trimmed_indexes.entry(PaymentKey::new(transfer.recipient, trimmed)).or_default().push(index);
        }
        self.indexes.entry(key).or_default().push(index);
        self.damage_index.insert_payment(&transfer, index);
        let is_unterminated = row.may_be_truncated("reference");
        self.payments.push(Payment {
            row_number: row.number,
            transfer,
            result: PaymentResult::UNPAID,
            lane,
            nonce,
            is_unterminated,
            has_unterminated_asset: row.may_be_truncated("asset"),
            has_quoted_reference: may_have_edited_reference(row),
        });
        Ok(())
    }

    /// Earlier releases have paid such rows, so they are refused only while they are unpaid.
    fn record_ambiguities(&mut self, row: &TableRow, index: usize) {
        if row.has_padded_header() {
            let cause = "the header ends in another separator, so a spreadsheet that splits at that one has changed the \
                         last cells; once the transactions of earlier runs have settled or expired, copy only the rows \
                         that this error still lists from the original file; if this is the original, rename that column";
            self.ambiguities.push((index, cause));
        }
        if is_protected_key(row.get_text("idempotency_key")) {
            let cause = "idempotency_key starts with an apostrophe or a quotation mark, so another program may send this \
                         payment under the key without it; write only the key, with no space before a quoted cell";
            self.ambiguities.push((index, cause));
        }
        if is_timestamp(row.get_text("reference")) {
            let cause = "reference is a timestamp, which a spreadsheet rewrites; if `nilvara statement` lists this payment \
                         in another format, remove the row, and otherwise put an apostrophe before the reference";
            self.ambiguities.push((index, cause));
        }
        let amount = row.get_text("amount").trim_start_matches(|character: char| !character.is_ascii_digit());
        let Some(mark_index) = amount.rfind(['.', ',']) else { return };
        let (whole, mark, fraction) =
            (&amount[..mark_index], amount[mark_index..].chars().next(), &amount[mark_index + 1..]);
        if fraction.bytes().take_while(u8::is_ascii_digit).count() >= 3 {
            return;
        }
        // An export with decimal commas has another separator.
        let may_be_group =
            !row.is_comma_separated() && whole.len() <= 3 && !whole.starts_with('0') && is_number(fraction);
        if may_be_group && mark != self.decimal_mark && row.may_be_truncated("amount") {
            let cause = "the file ends in the amount, which may be truncated inside a thousands group; if it is complete, \
                         add a line break";
            self.ambiguities.push((index, cause));
        }
        self.decimal_mark = mark;
    }

    /// Refuses the unpaid rows with a cell that has two readings.
    pub(crate) fn check_ambiguities(&self) -> Result<()> {
        let rows = self.ambiguities.iter().map(|&(index, cause)| (&self.payments[index], cause));
        let errors: RowErrors = rows
            .filter(|(row, _)| row.result.status == PaymentStatus::Unpaid)
            .map(|(row, cause)| (row.row_number, cause.into()))
            .collect();
        ensure!(errors.is_empty(), "{} unpaid rows are ambiguous:{}", errors.len(), format_row_errors(&errors));
        Ok(())
    }

    fn parse_recipient(&mut self, row: &TableRow) -> Result<PublicKey, String> {
        if let Some(&recipient) = self.recipients.get(row.get_text("recipient")) {
            return Ok(recipient);
        }
        let recipient = row.parse_address("recipient")?;
        self.recipients.insert(row.get_text("recipient").into(), recipient);
        Ok(recipient)
    }

    pub fn payments(&self) -> &[Payment] {
        &self.payments
    }

    pub fn count_payments(&self, status: PaymentStatus) -> usize {
        self.payments.iter().filter(|payment| payment.result.status == status).count()
    }

    /// Returns the total of the payments with `status`, by asset.
    pub fn sum_amounts(&self, status: PaymentStatus) -> BTreeMap<Asset, i128> {
        let mut totals = BTreeMap::new();
        for Payment { transfer, .. } in self.payments.iter().filter(|payment| payment.result.status == status) {
            *totals.entry(transfer.asset.clone()).or_default() += i128::from(transfer.amount);
        }
        totals
    }

    pub fn write_results(&self, output: impl Write, genesis: &Genesis, format: ReferenceFormat) -> Result<()> {
        let mut writer = create_csv_writer(output, format)?;
        for Payment { row_number, transfer, result, .. } in &self.payments {
            let currency = genesis.get_currency(&transfer.asset);
            writer.serialize(ResultRow {
                row: *row_number,
                status: result.status,
                reason: result.reason,
                recipient: transfer.recipient,
                asset: &currency.code,
                amount: currency.format_amount(transfer.amount),
                reference: &format.format_reference(&transfer.reference),
                height: result.height,
                risk: result.risk,
                transaction_id: result.transaction_id,
            })?;
        }
        Ok(writer.flush()?)
    }
}

/// Returns whether `row` has a recipient, an asset, an amount and a reference if the comma after its amount is no separator.
/// The reference may be missing if the other reading discards the digits after the comma.
fn is_joined_row_a_payment(row: &TableRow, genesis: &Genesis) -> bool {
    (row.is_joined_cell_ignored() || !row.get_joined_text("reference").is_empty())
        && row.has_joined_amount("recipient", genesis)
}

/// Returns whether the reference's quotation marks may remain from an edit of `="00123"`: a spreadsheet would
/// rewrite the number, or no exporter explains them. An exporter quotes all text, or cells with a delimiter.
fn may_have_edited_reference(row: &TableRow) -> bool {
    let text = row.get_text("reference");
    let needs_formula = is_number(text) && (text.starts_with('0') || text.len() > SPREADSHEET_DIGIT_COUNT);
    row.is_quoted("reference") && (needs_formula || !(row.is_quoted("recipient") || text.contains([',', ';'])))
}

fn describe_truncation(row: &TableRow, column: &str) -> String {
    let text = row.get_text(column);
    format!("the file ends inside the {column} {text:?}, so it may be truncated; if it is complete, add a line break")
}

fn parse_funds(row: &TableRow, genesis: &Genesis) -> Result<(Asset, Amount), String> {
    let text = row.get_text("amount");
    let (asset, amount) =
        parse_written_amount(genesis, row.get_text("asset"), text).map_err(|error| error.to_string())?;
    let decimals = usize::from(genesis.get_currency(&asset).decimals);
    let has_all_decimals =
        text.rsplit_once(['.', ',']).is_some_and(|(_, fraction)| decimals > 0 && fraction.len() >= decimals);
    if row.may_be_truncated("amount") && !has_all_decimals {
        return Err(describe_truncation(row, "amount"));
    }
    if amount == 0 { Err(TransactionFormatError::ZeroAmount.to_string()) } else { Ok((asset, amount)) }
}

/// Quotes all text, so that a spreadsheet that also splits at semicolons or tabs keeps a reference in one cell.
pub(crate) fn create_csv_writer<W: Write>(mut output: W, format: ReferenceFormat) -> Result<csv::Writer<W>> {
    if matches!(format, ReferenceFormat::Spreadsheet) {
        // Without a byte order mark, Excel decodes the file with a legacy code page.
        write!(output, "\u{feff}")?;
    }
    Ok(csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).buffer_capacity(1 << 16).from_writer(output))
}
