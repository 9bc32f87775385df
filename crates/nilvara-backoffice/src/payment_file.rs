//! The CSV file of payments, and the CSV file of their results.

use std::{io::Write, path::Path};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use nilvara_api::Reason;
use nilvara_config::{parse_written_amount, read_table};
use nilvara_types::{Genesis, PublicKey, TransactionFormatError, TransactionId, Transfer};
use serde::Serialize;

use crate::reference::{PaymentKey, ReferenceFormat, check_reference};

const MAX_PAYMENT_COUNT: usize = 2_000_000;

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
}

/// Valid payments with distinct identities, in the order of their file.
pub struct PaymentFile {
    pub(crate) payments: Vec<Payment>,
    pub(crate) indexes: HashMap<PaymentKey, usize>,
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

    /// Reads the columns `recipient`, `asset`, `amount` (in major units) and `reference`.
    pub fn read(path: &Path, genesis: &Genesis) -> Result<Self> {
        let (mut payments, mut indexes) = (Vec::<Payment>::new(), HashMap::<_, usize>::default());
        let rows = read_table(path, &["recipient", "asset", "amount", "reference"], &[], |row| {
            if payments.len() == MAX_PAYMENT_COUNT {
                return Ok(());
            }
            let reference = row.get_text("reference");
            let funds = match parse_written_amount(genesis, row.get_text("asset"), row.get_text("amount")) {
                Ok((_, 0)) => Err(TransactionFormatError::ZeroAmount.to_string()),
                result => result.map_err(|error| error.to_string()),
            };
            let (recipient, (asset, amount)) = match (row.parse_cell("recipient"), funds, check_reference(reference)) {
                (Ok(recipient), Ok(funds), Ok(())) => (recipient, funds),
                (recipient, funds, reference) => {
                    let causes = [recipient.err(), funds.err(), reference.err()];
                    return Err(causes.into_iter().flatten().collect::<Vec<_>>().join("; "));
                }
            };
            let key = PaymentKey::new(recipient, reference);
            let lane = key.compute_lane();
            if let Some(earlier) = payments.get(*indexes.entry(key).or_insert(payments.len())) {
                return Err(format!("row {} has the same recipient and reference {reference:?}", earlier.row_number));
            }
            let transfer = Transfer { recipient, asset, amount, reference: reference.into() };
            payments.push(Payment { row_number: row.number, transfer, result: PaymentResult::UNPAID, lane });
            Ok(())
        })?;
        let (path, row_count) = (path.display(), rows.len());
        ensure!(
            (1..=MAX_PAYMENT_COUNT).contains(&row_count),
            "{path}: the file has {row_count} payments, expected 1 to {MAX_PAYMENT_COUNT}"
        );
        Ok(Self { payments, indexes })
    }

    pub fn payments(&self) -> &[Payment] {
        &self.payments
    }

    pub fn count_payments(&self, status: PaymentStatus) -> usize {
        self.payments.iter().filter(|payment| payment.result.status == status).count()
    }

    /// Returns the total of the payments with `status`, indexed by asset.
    pub fn sum_amounts(&self, genesis: &Genesis, status: PaymentStatus) -> Vec<i128> {
        let mut totals = vec![0; genesis.currencies.len()];
        for Payment { transfer, .. } in self.payments.iter().filter(|payment| payment.result.status == status) {
            totals[usize::from(transfer.asset)] += i128::from(transfer.amount);
        }
        totals
    }

    pub fn write_results(&self, output: impl Write, genesis: &Genesis, format: ReferenceFormat) -> Result<()> {
        let mut writer = create_csv_writer(output, format)?;
        for Payment { row_number, transfer, result, .. } in &self.payments {
            let currency = &genesis.currencies[usize::from(transfer.asset)];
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

/// Quotes all text, so that a spreadsheet that also splits at semicolons or tabs keeps a reference in one cell.
pub(crate) fn create_csv_writer<W: Write>(mut output: W, format: ReferenceFormat) -> Result<csv::Writer<W>> {
    if matches!(format, ReferenceFormat::Spreadsheet) {
        // Without a byte order mark, Excel decodes the file with a legacy code page.
        write!(output, "\u{feff}")?;
    }
    Ok(csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).buffer_capacity(1 << 16).from_writer(output))
}
