//! Reads payments from pain.001, and reports their results in pain.002. See `journal/iso-20022.md`.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use jiff::Timestamp;
use nilvara_api::Reason;
use nilvara_config::MAX_REPORTED_ERROR_COUNT;
use nilvara_iso20022::{
    AccountId, MAX_DOCUMENT_BYTES,
    pain001::{self, Account, CreditTransfer, Group, Message},
    pain002::{self, Report, Status, TransferStatus},
};
use nilvara_types::{Genesis, PaymentId, PublicKey, Transfer};

use crate::{
    FileOptions, IsoNames, PaymentFile, PaymentRow, RowErrors, RowResult, RowStatus,
    payment_file::{MAX_ROW_COUNT, parse_reference},
};

const KEY_NAME: &str = "EndToEndId";
/// What programs write for a missing id, in upper case and without punctuation.
const PLACEHOLDERS: [&str; 8] = ["", "NOTPROVIDED", "NONREF", "NOREF", "NA", "NONE", "NULL", "UNKNOWN"];

/// What a pain.001 has besides its rows.
pub(crate) struct Initiation {
    message: Message,
    debtor: PublicKey,
    /// The `InstrId` and `EndToEndId` of each row.
    ids: Vec<(Option<String>, String)>,
}

struct RowParser<'a> {
    genesis: &'a Genesis,
    names: &'a IsoNames,
    /// By their text. Validating an address costs more than the rest of a row.
    addresses: HashMap<String, Option<PublicKey>>,
    debtor: Option<PublicKey>,
    /// The first clearing system of each account that `--accounts` lists without one.
    clearing_systems: HashMap<AccountId, String>,
}

pub(crate) fn open_document(path: &Path) -> Result<File> {
    let file = File::open(path)?;
    ensure!(file.metadata()?.len() <= MAX_DOCUMENT_BYTES, "the file exceeds the limit of {MAX_DOCUMENT_BYTES} bytes");
    Ok(file)
}

pub(crate) fn read_rows(path: &Path, options: &FileOptions, genesis: &Genesis) -> Result<PaymentFile> {
    let (addresses, debtor, clearing_systems) = Default::default();
    let mut parser = RowParser { genesis, names: &options.iso_names, addresses, debtor, clearing_systems };
    let (mut file, mut ids, mut errors) = (PaymentFile::default(), Vec::new(), RowErrors::default());
    let result = pain001::read_message(open_document(path)?, &options.time_zone, |group, transfer| {
        ensure!(ids.len() < MAX_ROW_COUNT, "the file has more than {MAX_ROW_COUNT} payments");
        parser.check_debtor(&group.debtor)?;
        let number = ids.len() + 1;
        let row = parser.parse_row(number, group, &transfer).map_err(|error| format!("{error:#}"));
        if let Err(cause) = row.and_then(|row| file.add_row(row)) {
            errors.0.insert(number, label_cause(&transfer.end_to_end_id, &cause));
            ensure!(errors.0.len() < MAX_REPORTED_ERROR_COUNT, "reading has stopped at the limit of reported errors");
        }
        ids.push((transfer.instruction_id, transfer.end_to_end_id));
        Ok(())
    });
    match result {
        Ok(message) if errors.0.is_empty() => {
            let debtor = parser.debtor.expect("a message has a transfer");
            Ok(PaymentFile { initiation: Some(Initiation { message, debtor, ids }), ..file })
        }
        Ok(_) => bail!(errors),
        Err(error) if errors.0.is_empty() => Err(error),
        Err(error) => bail!("{errors}\n{error:#}"),
    }
}

fn label_cause(end_to_end_id: &str, cause: &str) -> String {
    format!("{KEY_NAME} {end_to_end_id:?}: {cause}")
}

impl RowParser<'_> {
    fn check_debtor(&mut self, account: &Account) -> Result<()> {
        let address = self.resolve_account(account).context("DbtrAcct")?;
        let first = *self.debtor.get_or_insert(address);
        ensure!(first == address, "DbtrAcct is {address}, but an earlier one is {first}; use one file per account");
        Ok(())
    }

    fn parse_row(&mut self, number: usize, group: &Group, transfer: &CreditTransfer) -> Result<PaymentRow> {
        let CreditTransfer { end_to_end_id, amount, currency: code, creditor, remittance, .. } = transfer;
        let significant_text = end_to_end_id.replace(|character: char| !character.is_alphanumeric(), "");
        ensure!(
            !PLACEHOLDERS.iter().any(|placeholder| placeholder.eq_ignore_ascii_case(&significant_text)),
            "a placeholder cannot identify the payment; export the file with a unique {KEY_NAME} for each payment"
        );
        let id = PaymentId::from_idempotency_key(end_to_end_id)?;
        let recipient = self.resolve_account(creditor).context("CdtrAcct")?;
        for account_code in [&group.debtor, creditor].into_iter().filter_map(|account| account.currency.as_ref()) {
            ensure!(
                account_code == code,
                "the amount is in {code:.8}, but an account in {account_code:.8}; nothing converts it"
            );
        }
        let asset = self.names.find_asset(self.genesis, code).with_context(|| {
            format!("the genesis has no currency {code:.8}; name its asset, as in --currency {code:.8}={code:.8}:ISSUER_ADDRESS")
        })?;
        let currency = self.genesis.get_currency(&asset);
        let amount = amount.to_minor_units(currency.decimals).filter(|&amount| amount > 0).with_context(|| {
            let [min, max] = [1, u64::MAX].map(|amount| currency.format_amount(amount));
            format!("InstdAmt is {amount}, expected a multiple of {min} {code}, from {min} to {max}")
        })?;
        let reference = parse_reference(if remittance.is_empty() { end_to_end_id } else { remittance });
        let transfer = Transfer { recipient, asset, amount, reference: reference.map_err(anyhow::Error::msg)? };
        Ok(PaymentRow {
            value_time: Some(group.execution_time),
            ..PaymentRow::new(number, KEY_NAME, Some(id), transfer)
        })
    }

    fn resolve_account(&mut self, Account { id, clearing_system, proxy, .. }: &Account) -> Result<PublicKey> {
        let other_id = if let Some(AccountId::Other { id, .. }) = id { Some(id) } else { None };
        let listed_address = id.as_ref().map(|id| self.find_listed_address(id, clearing_system.as_deref()));
        let listed_address = listed_address.transpose()?.flatten();
        let mut addresses = [other_id, proxy.as_ref()]
            .into_iter()
            .flatten()
            .filter_map(|text| self.parse_address(text))
            .chain(listed_address);
        let Some(address) = addresses.next() else {
            let name = id.as_ref().map(AccountId::to_string).or(proxy.clone()).unwrap_or_default();
            bail!("{:?} is neither a valid address nor listed in --accounts", format!("{name:.100}"));
        };
        ensure!(addresses.all(|other| other == address), "its id and its proxy name different addresses");
        Ok(address)
    }

    fn find_listed_address(&mut self, id: &AccountId, clearing_system: Option<&str>) -> Result<Option<PublicKey>> {
        let Some(system) = clearing_system else { return Ok(self.names.find_address(id)) };
        let qualified_id = AccountId::Other { agent: Some(system.into()), id: id.to_string() };
        if let Some(address) = self.names.find_address(&qualified_id) {
            return Ok(Some(address));
        }
        let Some(address) = self.names.find_address(id) else { return Ok(None) };
        let first_system = self.clearing_systems.entry(id.clone()).or_insert_with(|| system.into());
        ensure!(
            first_system == system,
            "the file has {id} in the clearing systems {first_system:.35} and {system:.35}; list each in --accounts, as in \
             {qualified_id:.100}"
        );
        Ok(Some(address))
    }

    fn parse_address(&mut self, text: &str) -> Option<PublicKey> {
        self.addresses.get(text).copied().unwrap_or_else(|| {
            let address = text.parse().ok().filter(|address: &PublicKey| address.check_validity().is_ok());
            *self.addresses.entry(text.into()).or_insert(address)
        })
    }
}

impl PaymentFile {
    /// The first bytes of every status report.
    pub const STATUS_REPORT_PREFIX: &str = pain002::PREFIX;

    pub(crate) fn check_debtor(&self, sender: &PublicKey) -> Result<()> {
        let debtor = self.initiation.as_ref().map_or(sender, |initiation| &initiation.debtor);
        ensure!(debtor == sender, "the file's DbtrAcct is {debtor}, but the paying account is {sender}");
        Ok(())
    }

    pub(crate) fn label_errors(&self, mut errors: RowErrors) -> RowErrors {
        if let Some(Initiation { ids, .. }) = &self.initiation {
            errors.0.iter_mut().for_each(|(number, cause)| *cause = label_cause(&ids[number - 1].1, cause));
        }
        errors
    }

    /// Writes pain.002 for a file that was read from pain.001.
    pub fn write_status_report(&self, output: impl Write, is_dry_run: bool) -> Result<()> {
        let Initiation { message, ids, .. } = self.initiation.as_ref().context("the file is no pain.001")?;
        let convert_status = |row: &PaymentRow| match row.result.status {
            RowStatus::Unpaid if is_dry_run => Status::Validated,
            // A later run retries a rejected row.
            RowStatus::Unpaid | RowStatus::Pending | RowStatus::Rejected => Status::Pending,
            RowStatus::Queued => Status::Scheduled,
            RowStatus::Paid | RowStatus::AlreadyPaid => Status::Settled,
            RowStatus::Cancelled => Status::Rejected,
        };
        let (statuses, creation_time) = (&Vec::from_iter(self.rows.iter().map(convert_status)), Timestamp::now());
        let report =
            Report { id: format!("NV{}", creation_time.as_nanosecond()), creation_time, original: message, statuses };
        Ok(report.write_document(BufWriter::with_capacity(1 << 16, output), |index| {
            let ((instruction_id, end_to_end_id), row) = (&ids[index], &self.rows[index]);
            TransferStatus {
                instruction_id: instruction_id.as_deref(),
                end_to_end_id,
                reason_code: find_reason_code(&row.result),
                information: describe_result(&row.result),
                clearing_reference: row.reported_id.unwrap_or(row.id).to_string(),
            }
        })?)
    }
}

fn find_reason_code(result: &RowResult) -> Option<&'static str> {
    (result.status == RowStatus::Cancelled).then_some(match result.reason {
        None => "DS02",
        // A queued row expires only for lack of funds.
        Some(Reason::InsufficientFunds | Reason::InsufficientReserve | Reason::Expired) => "AM04",
        Some(_) => "NARR",
    })
}

fn describe_result(RowResult { status, reason, height, risk, .. }: &RowResult) -> String {
    let parts = [
        Some(format!("status={status}")),
        reason.map(|reason| format!("reason={reason}")),
        height.map(|height| format!("height={height}")),
        // A rerun retries the row, so a copy with another id could pay it twice.
        match status {
            RowStatus::Rejected => Some(format!("(retry only with this {KEY_NAME})")),
            _ => risk.map(|risk| format!("risk={risk:.2e}")),
        },
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}
