//! The rows of a payment file, whichever format it has.

use std::{collections::BTreeMap, fs::File, io::Read, path::Path};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use jiff::{Timestamp, tz::TimeZone};
use nilvara_api::unquote_reference;
use nilvara_config::{TextEncoding, parse_written_amount};
use nilvara_types::{Action, Asset, Genesis, Instruction, MAX_REFERENCE_BYTES, Payment, PaymentId, Terms, Transfer};

use crate::{
    IsoNames, RowResult, RowStatus, compute_row_id, csv_file,
    ignored_dates::IgnoredDates,
    pain_file::{self, Initiation},
};

pub(crate) const MAX_ROW_COUNT: usize = 2_000_000;
#[derive(Clone, Debug)]
pub struct FileOptions {
    /// Of a CSV file.
    pub encoding: TextEncoding,
    /// The time zone of value dates. Default UTC.
    pub time_zone: TimeZone,
    /// The sum of each asset's amounts, as `ASSET=AMOUNT`. Empty if the caller states none.
    pub totals: Vec<String>,
    pub iso_names: IsoNames,
}

impl Default for FileOptions {
    fn default() -> Self {
        Self {
            encoding: TextEncoding::default(),
            time_zone: TimeZone::UTC,
            totals: Vec::new(),
            iso_names: IsoNames::default(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct PaymentRow {
    /// The line on which a CSV row starts, or the ordinal of a pain.001 transaction, from 1.
    pub number: usize,
    pub id: PaymentId,
    pub transfer: Transfer,
    pub result: RowResult,
    /// `id`, or that of another transfer that has paid the row. A plain transaction has none.
    pub reported_id: Option<PaymentId>,
    pub(crate) has_key: bool,
    /// What the file's format calls an idempotency key.
    pub(crate) key_name: &'static str,
    /// The row's `id` without a key.
    pub(crate) keyless_id: PaymentId,
    /// Set by the look-up by reference.
    pub(crate) secondary_id: Option<PaymentId>,
    /// Whether the run sends the row only after another has taken its lock, and another look-up.
    pub(crate) is_deferred: bool,
    /// The height at which an attempt of this run with the lock has settled or queued the row.
    pub(crate) lock_height: Option<u64>,
    /// The start of the row's latest value date.
    pub(crate) value_time: Option<Timestamp>,
    /// The time of the block that has paid the row, if a look-up has reported it.
    pub(crate) settlement_time_ms: Option<u64>,
    /// Set by the checks if the row is to be queued until `value_time`. The end of its wait for funds.
    pub(crate) queue_deadline_ms: Option<u64>,
    /// Why the row must not be sent. It is no error once the row has settled, as it may have under an earlier release.
    pub(crate) defect: Option<String>,
}

impl PaymentRow {
    pub(crate) fn new(number: usize, key_name: &'static str, key_id: Option<PaymentId>, transfer: Transfer) -> Self {
        let (keyless_id, result) = (compute_row_id(&transfer), RowResult::default());
        let (id, has_key) = (key_id.unwrap_or(keyless_id), key_id.is_some());
        let (secondary_id, value_time, queue_deadline_ms, defect) = Default::default();
        Self {
            number,
            id,
            transfer,
            result,
            reported_id: Some(id),
            has_key,
            key_name,
            keyless_id,
            secondary_id,
            is_deferred: false,
            lock_height: None,
            value_time,
            settlement_time_ms: None,
            queue_deadline_ms,
            defect,
        }
    }

    pub(crate) fn compute_lock_name(&self) -> nilvara_types::LockName {
        nilvara_client::compute_lock_name(&self.transfer, self.keyless_id)
    }

    /// Returns 0 for a row without a value date.
    pub(crate) fn get_value_time_ms(&self) -> u64 {
        self.value_time.map_or(0, |time| time.as_millisecond().try_into().unwrap_or_default())
    }

    pub(crate) fn to_action(&self, is_queued: bool) -> Action {
        let (not_before_ms, transfer) = (self.get_value_time_ms(), self.transfer.clone());
        if is_queued {
            Action::Queue(Instruction { not_before_ms, terms: Terms::Transfer(transfer) }.into())
        } else {
            Action::Transfer(transfer)
        }
    }

    pub(crate) fn to_payment(&self) -> Payment {
        let Self { id, secondary_id, queue_deadline_ms: deadline_ms, .. } = *self;
        Payment { secondary_id, ..Payment::new(id, deadline_ms, self.to_action(deadline_ms.is_some())) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    Csv,
    Pain001,
}

impl FileFormat {
    /// Decides by the extension `csv` or `xml`, and otherwise by the first character. A pipe has CSV.
    pub fn detect_format(path: &Path) -> Self {
        let has_extension = |name| path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(name));
        let starts_with_markup = || {
            let mut prefix = Vec::new();
            File::open(path).and_then(|file| file.take(1 << 10).read_to_end(&mut prefix)).is_ok()
                && nilvara_iso20022::is_xml(&prefix)
        };
        let is_xml = has_extension("xml") || (!has_extension("csv") && path.is_file() && starts_with_markup());
        if is_xml { Self::Pain001 } else { Self::Csv }
    }
}

/// Payments with distinct ids, in the order of their file.
#[derive(Default)]
pub struct PaymentFile {
    pub(crate) rows: Vec<PaymentRow>,
    pub(crate) indexes: HashMap<PaymentId, usize>,
    /// Present for pain.001.
    pub(crate) initiation: Option<Initiation>,
    /// Present for CSV.
    pub(crate) ignored_dates: Option<IgnoredDates>,
}

impl PaymentFile {
    pub fn read(path: &Path, options: &FileOptions, genesis: &Genesis) -> Result<Self> {
        let file = match FileFormat::detect_format(path) {
            FileFormat::Csv => csv_file::read_rows(path, options, genesis)?,
            FileFormat::Pain001 => {
                pain_file::read_rows(path, options, genesis).with_context(|| path.display().to_string())?
            }
        };
        if !options.totals.is_empty() {
            file.check_totals(&options.totals, genesis).with_context(|| path.display().to_string())?;
        }
        Ok(file)
    }

    pub(crate) fn add_row(&mut self, row: PaymentRow) -> Result<(), String> {
        if let Some(&index) = self.indexes.get(&row.id) {
            return Err(format!("row {} has the same {}", self.rows[index].number, row.key_name));
        }
        self.indexes.insert(row.id, self.rows.len());
        self.rows.push(row);
        Ok(())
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

pub(crate) fn parse_reference(reference: &str) -> Result<String, String> {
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
