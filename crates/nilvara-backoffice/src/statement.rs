//! An account's history as rows whose changes add up to its balances.

use std::{
    collections::BTreeMap,
    io::{self, Seek, Write},
    ops::RangeInclusive,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use nilvara_api::{Event, Freshness, Reason, Status, TransferKind};
use nilvara_client::{Client, NodeClient};
use nilvara_types::{Amount, Asset, Genesis, ISSUED_ASSET_TAG, OpeningBalance, PaymentId, PublicKey};
use serde::Serialize;
use tempfile::SpooledTempFile;

use crate::{
    ReferenceFormat,
    history_scan::scan_history,
    payment_results::{configure_csv_writer, create_csv_writer},
};

/// Further rows wait in a temporary file.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
/// The end of the year 9999, the last that RFC 3339 can express.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_000;
/// A node derives a past balance from every later block.
const PAST_BALANCE_TIMEOUT: Duration = Duration::from_secs(900);

type Totals = BTreeMap<Asset, i128>;

pub struct Statement {
    genesis: Genesis,
    address: PublicKey,
    heights: RangeInclusive<u64>,
    format: ReferenceFormat,
    /// The rows of the events. They follow the opening balance of each of their assets, and are shown only if they add up.
    event_rows: SpooledTempFile,
    /// Has an entry for the asset of every row.
    opening_balances: Totals,
    /// Without `vote_rewards`.
    closing_balances: Totals,
    vote_rewards: i128,
    /// Whether every requested height is final, so that the statement never changes.
    pub is_closed: bool,
    pub freshness: Freshness,
}

/// One fee, or one side of a transfer.
struct Entry<'a> {
    kind: &'static str,
    reason: Option<Reason>,
    asset: Asset,
    amount: Amount,
    /// The effect on the balance, which is 0 for a rejected transfer, and for an issuer in its own currency.
    change: i128,
    counterparty: Option<PublicKey>,
    reference: &'a str,
    payment_id: Option<PaymentId>,
}

#[derive(Default, Serialize)]
struct StatementRow<'a> {
    height: u64,
    time: &'a str,
    kind: &'a str,
    status: Option<Status>,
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
}

impl Statement {
    /// The first bytes of every statement file, after any byte order mark.
    pub const PREFIX: &str = r#""height","time","kind","#;

    /// Reads the part of `heights` that is final. The history does not list vote rewards, so they are the native
    /// balance's change less that of the rows.
    pub async fn read(
        client: &Client,
        address: PublicKey,
        heights: RangeInclusive<u64>,
        format: ReferenceFormat,
    ) -> Result<Self> {
        let (genesis, account) = (client.genesis().clone(), client.get_account(&address).await?);
        let (from_height, to_height) = (1.max(*heights.start()), account.height.min(*heights.end()));
        ensure!(from_height <= to_height + 1, "from_height is {from_height}, but the statement ends at {to_height}");
        let read_balances = async |height| {
            let read_node = |node: NodeClient| async move {
                node.with_request_timeout(PAST_BALANCE_TIMEOUT).get_balances(&address, height).await
            };
            let view = client.call_with_retries(read_node).await.context("cannot read the account's history")?;
            parse_balances(&genesis, &view.balances)
        };
        let mut opening_balances = read_balances(from_height - 1).await?;
        let mut remainders = read_balances(to_height).await?;
        let writer = configure_csv_writer().has_headers(false).from_writer(SpooledTempFile::new(MAX_BUFFERED_BYTES));
        let mut rows = RowWriter { genesis: &genesis, writer, balances: opening_balances.clone() };
        let write_event = |event: &Event| rows.write_event(address, event, format);
        scan_history(client, address, from_height..=to_height, write_event)
            .await
            .context("cannot read the account's history")?;
        let (event_rows, closing_balances) =
            (rows.writer.into_inner().map_err(|error| error.into_error())?, rows.balances);
        closing_balances.iter().for_each(|(asset, amount)| add_amount(&mut remainders, asset, -amount));
        let vote_rewards = remainders.get(&Asset::NATIVE).map_or(0, |&remainder| remainder.max(0));
        add_amount(&mut remainders, &Asset::NATIVE, -vote_rewards);
        remainders.keys().for_each(|asset| add_amount(&mut opening_balances, asset, 0));
        check_differences(
            &genesis,
            &remainders,
            "the closing balance differs from the opening balance plus the history",
        )?;
        Ok(Self {
            genesis,
            address,
            is_closed: to_height == *heights.end(),
            heights: from_height..=to_height,
            format,
            event_rows,
            opening_balances,
            closing_balances,
            vote_rewards,
            freshness: account.freshness,
        })
    }

    pub fn heights(&self) -> &RangeInclusive<u64> {
        &self.heights
    }

    /// Checks that the history leads from the genesis balances to the current ones.
    pub fn reconcile_with_genesis(&self, balances: &[OpeningBalance]) -> Result<()> {
        ensure!(*self.heights.start() == 1, "the statement starts at height {}, expected 1", self.heights.start());
        let mut differences = self.opening_balances.clone();
        for balance in balances.iter().filter(|balance| balance.account == self.address) {
            add_amount(&mut differences, &balance.asset.into(), -i128::from(balance.amount));
        }
        // Only the ledger decodes the issued balances that a successor network inherits.
        differences.retain(|asset, _| matches!(asset, Asset::Genesis(id) if *id != ISSUED_ASSET_TAG));
        check_differences(&self.genesis, &differences, "the balance differs from the genesis balance plus the history")
    }

    pub fn write_csv(&mut self, mut output: impl Write) -> Result<()> {
        let (genesis, create_row) =
            (&self.genesis, |kind, height| StatementRow { kind, height, ..StatementRow::default() });
        let writer = create_csv_writer(&mut output, self.format)?;
        let mut rows = RowWriter { genesis, writer, balances: self.opening_balances.clone() };
        for asset in self.opening_balances.keys() {
            rows.write_row(asset, 0, create_row("opening_balance", self.heights.start() - 1))?;
        }
        rows.writer.flush()?;
        drop(rows);
        self.event_rows.rewind()?;
        io::copy(&mut io::BufReader::with_capacity(1 << 16, &mut self.event_rows), &mut output)?;

        let writer = configure_csv_writer().has_headers(false).from_writer(output);
        let mut rows = RowWriter { genesis, writer, balances: self.closing_balances.clone() };
        if self.vote_rewards > 0 {
            rows.write_row(&Asset::NATIVE, self.vote_rewards, create_row("vote_rewards", *self.heights.end()))?;
        }
        let reason = self.freshness.withheld_reason.filter(|_| !self.is_closed);
        for asset in self.opening_balances.keys() {
            rows.write_row(asset, 0, StatementRow { reason, ..create_row("closing_balance", *self.heights.end()) })?;
        }
        Ok(rows.writer.flush()?)
    }
}

/// Adds the running balance to each row.
struct RowWriter<'a, W: Write> {
    genesis: &'a Genesis,
    writer: csv::Writer<W>,
    balances: Totals,
}

impl<W: Write> RowWriter<'_, W> {
    fn write_row(&mut self, asset: &Asset, change: i128, row: StatementRow) -> Result<()> {
        let currency = self.genesis.get_currency(asset);
        add_amount(&mut self.balances, asset, change);
        let (change, balance) = (&currency.format_total(change), &currency.format_total(self.balances[asset]));
        Ok(self.writer.serialize(StatementRow { asset: &currency.code, change, balance, ..row })?)
    }

    fn write_event(&mut self, address: PublicKey, event: &Event, format: ReferenceFormat) -> Result<()> {
        let (time, transaction_id) = (&format_timestamp(event.timestamp_ms), &event.id.to_string());
        for entry in list_entries(self.genesis, address, event)? {
            let row = StatementRow {
                height: event.position.height,
                time,
                kind: entry.kind,
                status: Some(event.status),
                reason: entry.reason,
                amount: &self.genesis.get_currency(&entry.asset).format_amount(entry.amount),
                counterparty: entry.counterparty,
                reference: &format.format_reference(entry.reference),
                // A node's own figure keeps falling below the network's bound, and would change the statement.
                risk: Some(event.risk.risk.max(self.genesis.parameters.risk_bound)),
                transaction_id,
                payment_id: entry.payment_id,
                ..StatementRow::default()
            };
            self.write_row(&entry.asset, entry.change, row).context("cannot write the rows to a file in TMPDIR")?;
        }
        Ok(())
    }
}

pub fn format_timestamp(timestamp_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS)))
        .to_string()
}

fn parse_balances(genesis: &Genesis, balances: &BTreeMap<String, Amount>) -> Result<Totals> {
    balances.iter().map(|(name, &amount)| Ok((genesis.parse_asset(name)?, amount.into()))).collect()
}

fn add_amount(totals: &mut Totals, asset: &Asset, amount: i128) {
    *totals.entry(asset.clone()).or_default() += amount;
}

fn check_differences(genesis: &Genesis, differences: &Totals, subject: &str) -> Result<()> {
    for (asset, &difference) in differences {
        let currency = genesis.get_currency(asset);
        ensure!(difference == 0, "{subject} by {} {}", currency.format_total(difference), currency.code);
    }
    Ok(())
}

fn list_entries<'a>(genesis: &Genesis, address: PublicKey, event: &'a Event) -> Result<Vec<Entry<'a>>> {
    let mut entries = Vec::new();
    for transfer in &event.transfers {
        let (asset, amount) = (genesis.parse_asset(&transfer.asset)?, transfer.amount);
        let is_issuer = asset.is_issued_by(&address);
        let credit = if event.status == Status::Final && !is_issuer { i128::from(amount) } else { 0 };
        let (debit_kind, credit_kind) = match transfer.kind {
            _ if is_issuer => ("issue", "redemption"),
            TransferKind::Transfer => ("outgoing", "incoming"),
            TransferKind::Exchange => ("exchange_outgoing", "exchange_incoming"),
        };
        // The payments of a rejected batch can differ in their reasons.
        let payment = event
            .payments
            .iter()
            .find(|payment| event.reason.is_some() && Some(payment.payment_id) == transfer.payment_id);
        let sides = [
            (transfer.sender, debit_kind, -credit, Some(transfer.recipient)),
            (transfer.recipient, credit_kind, credit, Some(transfer.sender)),
        ];
        for (_, kind, change, counterparty) in sides.into_iter().filter(|side| side.0 == address) {
            entries.push(Entry {
                kind,
                reason: payment.map_or(event.reason, |payment| payment.reason),
                payment_id: transfer.payment_id,
                asset: asset.clone(),
                amount,
                change,
                counterparty,
                reference: &transfer.reference,
            });
        }
    }
    if event.fee_payer.unwrap_or(event.sender) == address {
        let (asset, change) = (Asset::NATIVE, -i128::from(event.fee));
        let counterparty = event.fee_payer.and(Some(event.sender));
        entries.push(Entry {
            kind: "fee",
            reason: event.reason,
            asset,
            amount: event.fee,
            change,
            counterparty,
            reference: "",
            payment_id: None,
        });
    }
    Ok(entries)
}
