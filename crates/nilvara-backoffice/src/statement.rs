//! An account's history as entries whose changes add up to its balances.

use std::{
    collections::BTreeMap,
    io::{self, BufReader, Seek, Write},
    ops::RangeInclusive,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use nilvara_api::{Event, Freshness};
use nilvara_client::{Client, NodeClient};
use nilvara_types::{Amount, Asset, Genesis, ISSUED_ASSET_TAG, OpeningBalance, PublicKey};
use tempfile::SpooledTempFile;

use crate::{
    history_scan::scan_history,
    returns::verify_returns,
    statement_entry::{Entry, list_entries},
};

/// Further rows wait in a temporary file.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
/// The end of the year 9999, the last that RFC 3339 can express.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_000;
/// A node derives a past balance from every later block.
const PAST_BALANCE_TIMEOUT: Duration = Duration::from_secs(900);

pub(crate) type Totals = BTreeMap<Asset, i128>;

/// A file format. Entries follow balances that are known only after them, and are shown only if they add up, so it spools them.
pub trait EntryWriter {
    fn write_entries(&mut self, genesis: &Genesis, event: &Event, entries: &[Entry]) -> Result<()>;

    fn write_document(self, summary: &StatementSummary, output: &mut dyn Write) -> Result<()>;
}

pub struct StatementSummary {
    pub(crate) genesis: Genesis,
    pub(crate) address: PublicKey,
    pub heights: RangeInclusive<u64>,
    /// Has an entry for every asset of the statement, as `closing_balances` has.
    pub(crate) opening_balances: Totals,
    pub(crate) closing_balances: Totals,
    pub(crate) vote_rewards: i128,
    /// Whether every requested height is final and every return is verified, so that the statement never changes.
    pub is_closed: bool,
    /// Whether a transfer claims to be a return, and the nodes lack what may be its original.
    pub has_unverified_return: bool,
    pub freshness: Freshness,
}

pub struct Statement<W> {
    pub summary: StatementSummary,
    pub writer: W,
}

impl<W: EntryWriter> Statement<W> {
    /// Reads the part of `heights` that is final. The history does not list vote rewards, so they are the native
    /// balance's change less that of the rows.
    pub async fn read(
        client: &Client,
        address: PublicKey,
        heights: RangeInclusive<u64>,
        mut writer: W,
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
        let mut closing_balances = opening_balances.clone();
        let mut has_unverified_return = false;
        let write_page = async |events: &[Event]| {
            let (returns, is_unverified) = verify_returns(client, events).await?;
            has_unverified_return |= is_unverified;
            events.iter().try_for_each(|event| {
                let entries = list_entries(&genesis, address, event, &returns, &mut closing_balances)?;
                writer.write_entries(&genesis, event, &entries).context("cannot write the rows to a file in TMPDIR")
            })
        };
        scan_history(client, address, from_height..=to_height, write_page)
            .await
            .context("cannot read the account's history")?;
        closing_balances.iter().for_each(|(asset, amount)| add_amount(&mut remainders, asset, -amount));
        let vote_rewards = remainders.get(&Asset::NATIVE).map_or(0, |&remainder| remainder.max(0));
        add_amount(&mut remainders, &Asset::NATIVE, -vote_rewards);
        add_amount(&mut closing_balances, &Asset::NATIVE, vote_rewards);
        closing_balances.keys().for_each(|asset| add_amount(&mut opening_balances, asset, 0));
        check_differences(
            &genesis,
            &remainders,
            "the closing balance differs from the opening balance plus the history",
        )?;
        let is_closed = to_height == *heights.end() && !has_unverified_return;
        let (heights, freshness) = (from_height..=to_height, account.freshness);
        let summary = StatementSummary {
            genesis,
            address,
            heights,
            opening_balances,
            closing_balances,
            vote_rewards,
            is_closed,
            has_unverified_return,
            freshness,
        };
        Ok(Self { summary, writer })
    }

    pub fn write_document(self, mut output: impl Write) -> Result<()> {
        self.writer.write_document(&self.summary, &mut output)
    }
}

impl StatementSummary {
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
}

pub(crate) fn create_spool() -> SpooledTempFile {
    SpooledTempFile::new(MAX_BUFFERED_BYTES)
}

pub(crate) fn read_spool(mut spool: SpooledTempFile) -> io::Result<BufReader<SpooledTempFile>> {
    spool.rewind().map(|()| BufReader::with_capacity(1 << 16, spool))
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
