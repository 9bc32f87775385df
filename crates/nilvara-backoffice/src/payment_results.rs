//! The result of each row, and the CSV file that lists them.

use std::{fmt, io::Write};

use anyhow::Result;
use nilvara_api::{Position, Reason, Risk};
use nilvara_types::{Genesis, PaymentId, PublicKey, TransactionId};
use serde::{Deserialize, Serialize};

use crate::{PaymentFile, PaymentRow, ReferenceFormat};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    /// Neither settled nor sent by this run.
    #[default]
    Unpaid,
    /// May settle, or may have settled.
    Pending,
    /// Waits on the ledger for its value date, and then for funds.
    Queued,
    /// Settled by a transaction of this run.
    Paid,
    /// Settled by another transaction.
    AlreadyPaid,
    /// This run's attempt has failed. The next run makes another.
    Rejected,
    /// The id is cancelled, or a gateway has reported its rejection, so it never settles. A run of a pain.001 cancels its rejected rows, which keep their reason.
    Cancelled,
}

impl fmt::Display for RowStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RowResult {
    pub status: RowStatus,
    pub reason: Option<Reason>,
    pub transaction_id: Option<TransactionId>,
    pub height: Option<u64>,
    pub risk: Option<f64>,
}

impl RowResult {
    pub(crate) fn new(
        status: RowStatus,
        transaction_id: Option<TransactionId>,
        position: Option<Position>,
        risk: Option<&Risk>,
    ) -> Self {
        let (height, risk) = (position.map(|position| position.height), risk.map(|risk| risk.risk));
        Self { status, reason: None, transaction_id, height, risk }
    }
}

#[derive(Serialize)]
struct ResultRecord<'a> {
    row: usize,
    status: RowStatus,
    reason: Option<Reason>,
    recipient: PublicKey,
    asset: &'a str,
    amount: String,
    reference: &'a str,
    height: Option<u64>,
    risk: Option<f64>,
    transaction_id: Option<TransactionId>,
    payment_id: Option<PaymentId>,
}

impl PaymentFile {
    /// The first bytes of every results file, after any byte order mark.
    pub const RESULTS_PREFIX: &str = r#""row","status","reason","#;

    pub fn write_results(&self, output: impl Write, genesis: &Genesis, format: ReferenceFormat) -> Result<()> {
        let mut writer = create_csv_writer(output, format)?;
        for PaymentRow { number, reported_id, transfer, result, .. } in &self.rows {
            let currency = genesis.get_currency(&transfer.asset);
            writer.serialize(ResultRecord {
                row: *number,
                status: result.status,
                reason: result.reason,
                recipient: transfer.recipient,
                asset: &currency.code,
                amount: currency.format_amount(transfer.amount),
                reference: &format.format_reference(&transfer.reference),
                height: result.height,
                risk: result.risk,
                transaction_id: result.transaction_id,
                payment_id: *reported_id,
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
    Ok(configure_csv_writer().from_writer(output))
}

pub(crate) fn configure_csv_writer() -> csv::WriterBuilder {
    let mut builder = csv::WriterBuilder::new();
    builder.quote_style(csv::QuoteStyle::NonNumeric).buffer_capacity(1 << 16);
    builder
}
