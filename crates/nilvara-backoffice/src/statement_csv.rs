//! Writes a statement as CSV.

use std::io::{self, Write};

use anyhow::Result;
use nilvara_api::{Event, PaymentState, Reason};
use nilvara_types::{Asset, Genesis, PaymentId, PublicKey};
use serde::Serialize;
use tempfile::SpooledTempFile;

use crate::{
    ReferenceFormat, format_timestamp,
    payment_results::{configure_csv_writer, create_csv_writer},
    statement::{EntryWriter, StatementSummary, create_spool, read_spool},
    statement_entry::{Entry, EntryKind},
};

#[derive(Default, Serialize)]
struct StatementRow<'a> {
    height: u64,
    time: &'a str,
    kind: &'a str,
    status: Option<PaymentState>,
    reason: Option<Reason>,
    asset: &'a str,
    amount: &'a str,
    change: &'a str,
    balance: &'a str,
    counterparty: Option<PublicKey>,
    reference: &'a str,
    risk: Option<f64>,
    transaction_id: &'a str,
    payment_id: Option<PaymentId>,
    returned_payment_id: Option<PaymentId>,
}

pub struct CsvStatement {
    format: ReferenceFormat,
    event_rows: csv::Writer<SpooledTempFile>,
}

impl CsvStatement {
    /// The first bytes of every such file, after any byte order mark.
    pub const PREFIX: &str = r#""height","time","kind","#;

    pub fn new(format: ReferenceFormat) -> Self {
        Self { format, event_rows: configure_csv_writer().has_headers(false).from_writer(create_spool()) }
    }
}

impl EntryWriter for CsvStatement {
    fn write_entries(&mut self, genesis: &Genesis, event: &Event, entries: &[Entry]) -> Result<()> {
        let (time, transaction_id) = (&format_timestamp(event.timestamp_ms), &event.id.to_string());
        for entry in entries {
            let row = StatementRow {
                height: event.position.height,
                time,
                kind: entry.kind.to_name(),
                status: Some(entry.status),
                reason: entry.reason,
                amount: &genesis.get_currency(&entry.asset).format_amount(entry.amount),
                counterparty: entry.counterparty,
                reference: &self.format.format_reference(entry.reference),
                // A node's own figure keeps falling below the network's bound, and would change the statement.
                risk: Some(event.risk.risk.max(genesis.parameters.risk_bound)),
                transaction_id,
                payment_id: entry.payment_id,
                returned_payment_id: entry.returned.map(|returned| returned.payment_id),
                ..StatementRow::default()
            };
            write_row(&mut self.event_rows, genesis, &entry.asset, entry.change, entry.balance, row)?;
        }
        Ok(())
    }

    fn write_document(self, summary: &StatementSummary, mut output: &mut dyn Write) -> Result<()> {
        let StatementSummary { genesis, heights, opening_balances, closing_balances, vote_rewards, .. } = summary;
        let create_row = |kind, height| StatementRow { kind, height, ..StatementRow::default() };
        let mut writer = create_csv_writer(&mut output, self.format)?;
        for (asset, &balance) in opening_balances {
            write_row(&mut writer, genesis, asset, 0, balance, create_row("opening_balance", heights.start() - 1))?;
        }
        writer.into_inner().map_err(|error| error.into_error())?;
        io::copy(&mut read_spool(self.event_rows.into_inner().map_err(|error| error.into_error())?)?, output)?;

        let mut writer = configure_csv_writer().has_headers(false).from_writer(output);
        if *vote_rewards > 0 {
            let (balance, row) =
                (closing_balances[&Asset::NATIVE], create_row(EntryKind::VoteRewards.to_name(), *heights.end()));
            write_row(&mut writer, genesis, &Asset::NATIVE, *vote_rewards, balance, row)?;
        }
        let reason = summary.freshness.withheld_reason.filter(|_| !summary.is_closed);
        for (asset, &balance) in closing_balances {
            let row = StatementRow { reason, ..create_row("closing_balance", *heights.end()) };
            write_row(&mut writer, genesis, asset, 0, balance, row)?;
        }
        Ok(writer.flush()?)
    }
}

fn write_row(
    writer: &mut csv::Writer<impl Write>,
    genesis: &Genesis,
    asset: &Asset,
    change: i128,
    balance: i128,
    row: StatementRow,
) -> Result<()> {
    let currency = genesis.get_currency(asset);
    let (change, balance) = (&currency.format_total(change), &currency.format_total(balance));
    Ok(writer.serialize(StatementRow { asset: &currency.code, change, balance, ..row })?)
}
