//! Writes a statement as camt.053, with one `Stmt` for each asset that has a currency code.

use std::{
    collections::{BTreeMap, btree_map},
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use nilvara_api::Event;
use nilvara_client::{Client, NodeClient};
use nilvara_iso20022::{
    camt053::{self, Account, Amount, DocumentWriter, ReturnedTransfer, Version},
    pain001,
};
use nilvara_types::{Asset, Currency, Genesis, PaymentId};
use tempfile::SpooledTempFile;

use crate::{
    IsoNames, Statement,
    pain_file::open_document,
    statement::{EntryWriter, StatementSummary, create_spool, read_spool},
    statement_entry::{Entry, EntryKind},
    statement_rewards::{DailyRewards, read_daily_rewards},
};

const MAX_END_TO_END_ID_LENGTH: usize = 35;

pub struct CamtStatement {
    version: Version,
    time_zone: TimeZone,
    names: IsoNames,
    end_to_end_ids: HashMap<PaymentId, String>,
    /// `None` for an asset without a currency code.
    sections: BTreeMap<Asset, Option<Section>>,
    /// The dates of the opening and the closing balance.
    period: Option<(Date, Date)>,
    rewards: Vec<DailyRewards>,
}

/// The entries of one asset.
struct Section {
    currency: Currency,
    /// Has the ISO code, and at most the schema's decimals.
    iso_currency: Currency,
    entries: BufWriter<SpooledTempFile>,
}

impl Section {
    /// Converts to the minor units of `iso_currency`.
    fn truncate_balance(&self, balance: i128) -> i128 {
        balance.div_euclid(10_i128.pow((self.currency.decimals - self.iso_currency.decimals).into()))
    }
}

impl CamtStatement {
    /// The first bytes of every such file.
    pub const PREFIX: &str = camt053::PREFIX;

    pub fn new(version: Version, time_zone: TimeZone, names: IsoNames) -> Self {
        Self {
            version,
            time_zone,
            names,
            end_to_end_ids: HashMap::default(),
            sections: BTreeMap::new(),
            period: None,
            rewards: Vec::new(),
        }
    }

    /// Reads the end-to-end ids of a pain.001. The ledger has only their hashes.
    pub fn read_end_to_end_ids(&mut self, path: &Path) -> Result<()> {
        let add_id = |_: &_, pain001::CreditTransfer { end_to_end_id, .. }| {
            self.end_to_end_ids.extend(PaymentId::from_idempotency_key(&end_to_end_id).map(|id| (id, end_to_end_id)));
            Ok(())
        };
        let result = open_document(path).and_then(|file| pain001::read_message(file, &self.time_zone, add_id));
        result.map(drop).with_context(|| path.display().to_string())
    }

    fn convert_time(&self, timestamp_ms: u64) -> Result<(Date, Timestamp)> {
        let time = Timestamp::from_millisecond(timestamp_ms.try_into()?)?;
        Ok((self.time_zone.to_datetime(time).date(), time))
    }

    fn open_section(&mut self, genesis: &Genesis, asset: &Asset) {
        if let btree_map::Entry::Vacant(slot) = self.sections.entry(asset.clone()) {
            slot.insert(self.names.find_currency_code(genesis, asset).map(|code| {
                let currency = genesis.get_currency(asset).into_owned();
                let iso_currency = Currency { code, decimals: currency.decimals.min(camt053::MAX_DECIMALS) };
                Section { currency, iso_currency, entries: BufWriter::with_capacity(1 << 16, create_spool()) }
            }));
        }
    }

    fn write_entry(
        &mut self,
        genesis: &Genesis,
        id: &str,
        date: Date,
        time: Option<Timestamp>,
        entry: &Entry,
    ) -> Result<()> {
        self.open_section(genesis, &entry.asset);
        let Some(Some(section)) = self.sections.get_mut(&entry.asset) else { return Ok(()) };
        // The differences of the truncated balances add up, and are exact if the change has no further decimals.
        let change = section.truncate_balance(entry.balance) - section.truncate_balance(entry.balance - entry.change);
        let is_exact = section.truncate_balance(entry.change) == -section.truncate_balance(-entry.change);
        let exact_amount =
            (!is_exact).then(|| format!("exact_amount={}", section.currency.format_amount(entry.amount)));
        let (original_id, remittance) = entry
            .returned
            .map_or((entry.payment_id, entry.reference), |returned| (Some(returned.payment_id), &returned.reference));
        let format_id = |id: Option<PaymentId>| id.map(|id| id.to_string()).unwrap_or_default();
        let address = entry.counterparty.map(|address| (address.to_string(), self.names.find_account_id(&address)));
        let returned_id = format_id(entry.returned.map(|returned| returned.payment_id));
        let element = camt053::Entry {
            id,
            amount: Amount {
                value: &section.iso_currency.format_total(change.abs()),
                currency: &section.iso_currency.code,
            },
            is_credit: entry.change > 0,
            date,
            time,
            codes: get_bank_transaction_codes(entry.kind),
            proprietary_code: entry.kind.to_name(),
            end_to_end_id: original_id
                .and_then(|id| find_end_to_end_id(&self.end_to_end_ids, id, remittance))
                .unwrap_or_default(),
            clearing_reference: &format_id(entry.payment_id),
            counterparty: address.as_ref().map(|(address, id)| Account { id: *id, address }),
            remittance,
            original: entry
                .returned
                .map(|returned| ReturnedTransfer { reason_code: &returned.reason.0, clearing_reference: &returned_id }),
            information: &exact_amount.unwrap_or_default(),
        };
        Ok(element.write_element(&mut section.entries, self.version)?)
    }
}

/// A node that has pruned the block may still know which heights precede a time.
async fn read_timestamp_ms(client: &Client, height: u64) -> Result<u64> {
    match client.call_with_retries(|node: NodeClient| async move { node.get_block(height).await }).await {
        Err(error) if error.get_code() == Some(nilvara_api::ErrorCode::HistoryUnavailable) => {}
        block => return Ok(block?.timestamp_ms),
    }
    let mut candidates = 0..1 << 48;
    while candidates.start + 1 < candidates.end {
        let time_ms = u64::midpoint(candidates.start, candidates.end);
        let is_later = match client.find_height(time_ms).await {
            Err(error) if error.get_code() == Some(nilvara_api::ErrorCode::HistoryUnavailable) => false,
            view => view?.height >= height,
        };
        candidates = if is_later { candidates.start..time_ms } else { time_ms..candidates.end };
    }
    // This fails if the result is only the start of the stored history.
    client.find_height(candidates.start).await?;
    Ok(candidates.start)
}

impl Statement<CamtStatement> {
    /// Sets the dates of the balances, which [`Self::write_document`] needs. They default to those of the first and last block.
    pub async fn read_period(&mut self, client: &Client, from_date: Option<Date>, to_date: Option<Date>) -> Result<()> {
        let (heights, writer) = (&self.summary.heights, &self.writer);
        let read_date = async |date: Option<Date>, height: u64| match (date, height) {
            (Some(date), _) => anyhow::Ok(date),
            (None, 0) => Ok(writer.convert_time(client.genesis().timestamp_ms)?.0),
            (None, _) => {
                let timestamp_ms = read_timestamp_ms(client, height).await;
                Ok(writer.convert_time(timestamp_ms.context("cannot read the statement's dates")?)?.0)
            }
        };
        let opening_date = read_date(from_date, *heights.start().min(heights.end())).await?;
        let closing_date = read_date(to_date.filter(|_| self.summary.is_closed), *heights.end()).await?;
        self.writer.rewards = read_daily_rewards(client, &self.summary, opening_date, &writer.time_zone).await?;
        self.writer.period = Some((opening_date, closing_date.max(opening_date)));
        Ok(())
    }

    /// Returns the names of the assets that the document omits, because they have no currency code.
    pub fn list_omitted_assets(&self) -> Vec<String> {
        let StatementSummary { genesis, closing_balances, .. } = &self.summary;
        let assets =
            closing_balances.keys().filter(|asset| self.writer.names.find_currency_code(genesis, asset).is_none());
        assets.map(|asset| genesis.get_currency(asset).code.clone()).collect()
    }
}

impl EntryWriter for CamtStatement {
    fn write_entries(&mut self, genesis: &Genesis, event: &Event, entries: &[Entry]) -> Result<()> {
        let (date, time) = self.convert_time(event.timestamp_ms)?;
        for (index, entry) in entries.iter().enumerate().filter(|(_, entry)| entry.change != 0) {
            let id = format!("{}-{}-{index}", event.position.height, event.position.index);
            self.write_entry(genesis, &id, date, Some(time), entry)?;
        }
        Ok(())
    }

    fn write_document(mut self, summary: &StatementSummary, output: &mut dyn Write) -> Result<()> {
        let StatementSummary { genesis, heights, opening_balances, closing_balances, .. } = summary;
        let (opening_date, closing_date) = self.period.context("the statement's period is not read")?;
        let range = format!("{}-{}", heights.start(), heights.end());
        let mut later_amount = summary.vote_rewards;
        for DailyRewards { date, heights, amount } in std::mem::take(&mut self.rewards) {
            later_amount -= amount;
            let balance = closing_balances[&Asset::NATIVE] - later_amount;
            let (id, date) = (format!("{}-{}-R", heights.start(), heights.end()), date.min(closing_date));
            self.write_entry(
                genesis,
                &id,
                date,
                None,
                &Entry { balance, ..Entry::new(EntryKind::VoteRewards, amount) },
            )?;
        }
        closing_balances.keys().for_each(|asset| self.open_section(genesis, asset));
        ensure!(
            self.sections.values().any(Option::is_some),
            "no asset has a currency code; pass --currency CODE=ASSET"
        );
        let (now, address) = (Timestamp::now(), &summary.address.to_string());
        let output = BufWriter::with_capacity(1 << 16, output);
        let mut writer = DocumentWriter::new(output, self.version, &format!("NV{}", now.as_nanosecond()), now)?;
        for (asset, section) in self.sections {
            let Some(section) = section else { continue };
            let Section { currency: Currency { code: name, .. }, iso_currency, .. } = &section;
            let balances = [opening_balances[&asset], closing_balances[&asset]];
            let [opening, closing] =
                &balances.map(|balance| iso_currency.format_total(section.truncate_balance(balance)));
            let [exact_opening, exact_closing] = balances.map(|balance| section.currency.format_total(balance));
            let (currency, is_closed) = (&iso_currency.code.clone(), summary.is_closed);
            let statement = camt053::Statement {
                id: &format!("{currency}-{range}"),
                account: Account { id: self.names.find_account_id(&summary.address), address },
                opening_balance: (opening_date, Amount { value: opening, currency }),
                closing_balance: (closing_date, Amount { value: closing, currency }),
                information: &format!(
                    "asset={name} heights={range} is_closed={is_closed} opening_balance={exact_opening} closing_balance={exact_closing}"
                ),
            };
            writer.write_statement(
                &statement,
                read_spool(section.entries.into_inner().map_err(|error| error.into_error())?)?,
            )?;
        }
        Ok(writer.finish_document()?)
    }
}

/// Returns a known id, or the part of `reference` whose hash is `payment_id`.
fn find_end_to_end_id<'a>(
    known_ids: &'a HashMap<PaymentId, String>,
    payment_id: PaymentId,
    reference: &'a str,
) -> Option<&'a str> {
    let words = reference.split(' ').filter(|word| word.len() < reference.len());
    let is_key = |text: &&str| {
        text.len() <= MAX_END_TO_END_ID_LENGTH && PaymentId::from_idempotency_key(text).is_ok_and(|id| id == payment_id)
    };
    known_ids.get(&payment_id).map(String::as_str).or_else(|| [reference].into_iter().chain(words).find(is_key))
}

fn get_bank_transaction_codes(kind: EntryKind) -> [&'static str; 3] {
    match kind {
        EntryKind::Outgoing | EntryKind::Issue => ["PMNT", "ICDT", "BOOK"],
        EntryKind::Incoming | EntryKind::Redemption => ["PMNT", "RCDT", "BOOK"],
        // The family is that of the original.
        EntryKind::ReturnOutgoing => ["PMNT", "RCDT", "RRTN"],
        EntryKind::ReturnIncoming => ["PMNT", "ICDT", "RRTN"],
        EntryKind::ExchangeOutgoing | EntryKind::ExchangeIncoming => ["FORX", "SPOT", "OTHR"],
        EntryKind::Instruction { .. } => ["PMNT", "NTAV", "NTAV"],
        EntryKind::Fee => ["ACMT", "MDOP", "CHRG"],
        EntryKind::VoteRewards => ["ACMT", "MCOP", "OTHR"],
    }
}
