//! An account's history as rows whose changes add up to its balances.

use std::{
    collections::BTreeMap,
    io::Write,
    ops::RangeInclusive,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use nilvara_api::{Cursor, Event, Freshness, Reason, Status, TransferKind};
use nilvara_client::{Client, NodeClient};
use nilvara_types::{Amount, Genesis, NATIVE_ASSET, OpeningBalance, PublicKey};
use serde::Serialize;

use crate::{ReferenceFormat, payment_file::create_csv_writer};

const MAX_STATEMENT_ROW_COUNT: usize = 5_000_000;
/// The end of the year 9999, the last that RFC 3339 can express.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_000;
/// A node derives a past balance from every later block.
const PAST_BALANCE_TIMEOUT: Duration = Duration::from_secs(900);

/// All vectors of amounts are indexed by asset.
pub struct Statement {
    genesis: Genesis,
    address: PublicKey,
    heights: RangeInclusive<u64>,
    events: Vec<Event>,
    opening_balances: Vec<i128>,
    vote_rewards: i128,
    /// Whether every requested height is final, so that the statement never changes.
    pub is_closed: bool,
    pub freshness: Freshness,
}

/// One fee, or one side of a transfer.
struct Entry<'a> {
    kind: &'static str,
    asset: usize,
    amount: Amount,
    /// The effect on the balance, which is 0 for a rejected transfer.
    change: i128,
    counterparty: Option<PublicKey>,
    reference: &'a str,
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
}

impl Statement {
    /// The first bytes of every statement file, after any byte order mark.
    pub const PREFIX: &str = r#""height","time","kind","#;

    /// Reads the part of `heights` that is final. The history does not list vote rewards, so they are the native
    /// balance's change less that of the rows.
    pub async fn read(client: &Client, address: PublicKey, heights: RangeInclusive<u64>) -> Result<Self> {
        let (genesis, account) = (client.genesis().clone(), client.get_account(&address).await?);
        let (from_height, to_height) = (1.max(*heights.start()), account.height.min(*heights.end()));
        ensure!(from_height <= to_height + 1, "from_height is {from_height}, but the statement ends at {to_height}");
        let read_balances = async |height| {
            let read_node = |node: NodeClient| async move {
                node.with_request_timeout(PAST_BALANCE_TIMEOUT).get_balances(&address, height).await
            };
            let view = client.call_with_retries(read_node).await.context("cannot read the account's history")?;
            anyhow::Ok(index_balances(&genesis, &view.balances))
        };
        let opening_balances = read_balances(from_height - 1).await?;
        let mut remainders: Vec<_> = read_balances(to_height)
            .await?
            .iter()
            .zip(&opening_balances)
            .map(|(closing, opening)| closing - opening)
            .collect();
        let (mut events, mut row_count) = (Vec::new(), 0);
        let scan = client.scan_history(&address, Cursor::from_height(from_height), to_height, |event| {
            let entries = list_entries(&genesis, address, &event)?;
            entries.iter().for_each(|entry| remainders[entry.asset] -= entry.change);
            row_count += entries.len();
            ensure!(
                row_count <= MAX_STATEMENT_ROW_COUNT,
                "the statement exceeds {MAX_STATEMENT_ROW_COUNT} rows at height {}; choose fewer heights",
                event.position.height
            );
            events.push(event);
            Ok(())
        });
        scan.await.context("cannot read the account's history")?;
        let vote_rewards = remainders[usize::from(NATIVE_ASSET)].max(0);
        remainders[usize::from(NATIVE_ASSET)] -= vote_rewards;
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
            events,
            opening_balances,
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
            differences[usize::from(balance.asset)] -= i128::from(balance.amount);
        }
        check_differences(&self.genesis, &differences, "the balance differs from the genesis balance plus the history")
    }

    pub fn write_csv(&self, output: impl Write, format: ReferenceFormat) -> Result<()> {
        let (mut writer, mut balances) = (create_csv_writer(output, format)?, self.opening_balances.clone());
        let mut write_row = |asset: usize, change: i128, row: StatementRow| {
            let currency = &self.genesis.currencies[asset];
            balances[asset] += change;
            let (change, balance) = (&currency.format_total(change), &currency.format_total(balances[asset]));
            writer.serialize(StatementRow { asset: &currency.code, change, balance, ..row })
        };
        let create_row = |kind, height| StatementRow { kind, height, ..StatementRow::default() };
        for asset in 0..self.opening_balances.len() {
            write_row(asset, 0, create_row("opening_balance", self.heights.start() - 1))?;
        }
        for event in &self.events {
            let (time, transaction_id) = (&format_timestamp(event.timestamp_ms), &event.id.to_string());
            for entry in list_entries(&self.genesis, self.address, event)? {
                let row = StatementRow {
                    height: event.position.height,
                    time,
                    kind: entry.kind,
                    status: Some(event.status),
                    reason: event.reason,
                    amount: &self.genesis.currencies[entry.asset].format_amount(entry.amount),
                    counterparty: entry.counterparty,
                    reference: &format.format_reference(entry.reference),
                    // A node's own figure keeps falling below the network's bound, and would change the statement.
                    risk: Some(event.risk.risk.max(self.genesis.parameters.risk_bound)),
                    transaction_id,
                    ..StatementRow::default()
                };
                write_row(entry.asset, entry.change, row)?;
            }
        }
        if self.vote_rewards > 0 {
            write_row(NATIVE_ASSET.into(), self.vote_rewards, create_row("vote_rewards", *self.heights.end()))?;
        }
        let reason = self.freshness.withheld_reason.filter(|_| !self.is_closed);
        for asset in 0..self.opening_balances.len() {
            write_row(asset, 0, StatementRow { reason, ..create_row("closing_balance", *self.heights.end()) })?;
        }
        Ok(writer.flush()?)
    }
}

pub fn format_timestamp(timestamp_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(timestamp_ms.min(MAX_TIMESTAMP_MS)))
        .to_string()
}

fn index_balances(genesis: &Genesis, balances: &BTreeMap<String, Amount>) -> Vec<i128> {
    genesis.currencies.iter().map(|currency| balances.get(&currency.code).copied().unwrap_or_default().into()).collect()
}

fn check_differences(genesis: &Genesis, differences: &[i128], subject: &str) -> Result<()> {
    for (currency, &difference) in genesis.currencies.iter().zip(differences) {
        ensure!(difference == 0, "{subject} by {} {}", currency.format_total(difference), currency.code);
    }
    Ok(())
}

fn list_entries<'a>(genesis: &Genesis, address: PublicKey, event: &'a Event) -> Result<Vec<Entry<'a>>> {
    let mut entries = Vec::new();
    for transfer in &event.transfers {
        let (asset, amount) = (genesis.parse_asset(&transfer.asset)?.into(), transfer.amount);
        let credit = if event.status == Status::Final { i128::from(amount) } else { 0 };
        let (debit_kind, credit_kind) = match transfer.kind {
            TransferKind::Transfer => ("outgoing", "incoming"),
            TransferKind::Exchange => ("exchange_outgoing", "exchange_incoming"),
        };
        let sides = [
            (transfer.sender, debit_kind, -credit, Some(transfer.recipient)),
            (transfer.recipient, credit_kind, credit, Some(transfer.sender)),
        ];
        for (_, kind, change, counterparty) in sides.into_iter().filter(|side| side.0 == address) {
            entries.push(Entry { kind, asset, amount, change, counterparty, reference: &transfer.reference });
        }
    }
    if event.sender == address {
        let (asset, change) = (NATIVE_ASSET.into(), -i128::from(event.fee));
        entries.push(Entry { kind: "fee", asset, amount: event.fee, change, counterparty: None, reference: "" });
    }
    Ok(entries)
}
