//! Writes a bank-to-customer statement (camt.053). Entries are written apart, because the closing balance precedes them.

use std::io::{Error, ErrorKind, Read, Result, Write, copy};

use jiff::{Timestamp, civil::Date};
use quick_xml::events::BytesText;

use crate::{
    AccountId,
    xml_writer::{XmlWriter, format_prefix},
};

/// The first bytes of every statement.
pub const PREFIX: &str = format_prefix!("camt.053");
/// The schema's limits of an amount.
pub const MAX_DECIMALS: u8 = 5;
const MAX_DIGIT_COUNT: usize = 18;
const MAX_ACCOUNT_ID_LENGTH: usize = 34;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    V02 = 2,
    V08 = 8,
}

#[derive(Clone, Copy)]
pub struct Amount<'a> {
    /// A non-negative decimal with at most [`MAX_DECIMALS`] decimals.
    pub value: &'a str,
    pub currency: &'a str,
}

#[derive(Clone, Copy)]
pub struct Account<'a> {
    /// Default: the first 34 characters of `address`.
    pub id: Option<&'a AccountId>,
    /// At most 70 characters. It is written as the account's name, and from version 8 also as its proxy.
    pub address: &'a str,
}

/// A booked entry. Empty texts are omitted. Ids have at most 35 characters.
pub struct Entry<'a> {
    /// Unique within the account.
    pub id: &'a str,
    pub amount: Amount<'a>,
    pub is_credit: bool,
    pub date: Date,
    pub time: Option<Timestamp>,
    /// The domain, family and sub-family of the ISO bank transaction code.
    pub codes: [&'static str; 3],
    pub proprietary_code: &'a str,
    pub end_to_end_id: &'a str,
    pub clearing_reference: &'a str,
    pub counterparty: Option<Account<'a>>,
    /// At most 140 characters.
    pub remittance: &'a str,
    pub original: Option<ReturnedTransfer<'a>>,
    /// At most 500 characters.
    pub information: &'a str,
}

/// The transfer that an entry returns.
pub struct ReturnedTransfer<'a> {
    pub reason_code: &'a str,
    pub clearing_reference: &'a str,
}

/// The statement of one account in one currency.
pub struct Statement<'a> {
    pub id: &'a str,
    pub account: Account<'a>,
    pub opening_balance: (Date, Amount<'a>),
    pub closing_balance: (Date, Amount<'a>),
    /// At most 500 characters.
    pub information: &'a str,
}

pub struct DocumentWriter<W> {
    writer: XmlWriter<W>,
    version: Version,
    creation_time: String,
}

impl<W: Write> DocumentWriter<W> {
    pub fn new(output: W, version: Version, message_id: &str, creation_time: Timestamp) -> Result<Self> {
        let (mut writer, creation_time) =
            (XmlWriter::start_document(output, PREFIX, version as u8)?, format!("{creation_time:.0}"));
        writer.open_path("BkToCstmrStmt/GrpHdr")?;
        writer.write_text("MsgId", message_id)?;
        writer.write_text("CreDtTm", &creation_time)?;
        writer.close_line("GrpHdr")?;
        Ok(Self { writer, version, creation_time })
    }

    /// `entries` is the output of [`Entry::write_element`].
    pub fn write_statement(&mut self, statement: &Statement, mut entries: impl Read) -> Result<()> {
        let writer = &mut self.writer;
        writer.open_path("Stmt")?;
        writer.write_text("Id", statement.id)?;
        writer.write_text("CreDtTm", &self.creation_time)?;
        write_account(writer, "Acct", self.version, statement.account, statement.closing_balance.1.currency)?;
        for (code, (date, amount)) in [("OPBD", statement.opening_balance), ("CLBD", statement.closing_balance)] {
            writer.open_path("Bal")?;
            writer.write_text("Tp/CdOrPrtry/Cd", code)?;
            write_amount(writer, amount, true)?;
            writer.write_text("Dt/Dt", &date.to_string())?;
            writer.close_line("Bal")?;
        }
        copy(&mut entries, writer.0.get_mut())?;
        writer.write_text("AddtlStmtInf", statement.information)?;
        writer.close_line("Stmt")
    }

    pub fn finish_document(mut self) -> Result<()> {
        self.writer.close_line("Document/BkToCstmrStmt")?;
        self.writer.0.into_inner().flush()
    }
}

impl Entry<'_> {
    pub fn write_element(&self, output: impl Write, version: Version) -> Result<()> {
        let (writer, date) = (&mut XmlWriter::new(output), self.date.to_string());
        writer.open_path("Ntry")?;
        write_amount(writer, self.amount, self.is_credit)?;
        writer.write_text(if version == Version::V02 { "Sts" } else { "Sts/Cd" }, "BOOK")?;
        writer.write_text("BookgDt/Dt", &date)?;
        writer.write_text("ValDt/Dt", &date)?;
        writer.write_text("AcctSvcrRef", self.id)?;
        writer.write_element("BkTxCd", |writer| {
            let [domain, family, sub_family] = self.codes;
            writer.write_element("Domn", |writer| {
                writer.write_text("Cd", domain)?;
                writer.write_element("Fmly", |writer| {
                    writer.write_text("Cd", family)?;
                    writer.write_text("SubFmlyCd", sub_family)
                })
            })?;
            writer.write_text("Prtry/Cd", self.proprietary_code)
        })?;
        writer.write_element("NtryDtls/TxDtls", |writer| self.write_details(writer, version))?;
        writer.write_text("AddtlNtryInf", self.information)?;
        writer.close_line("Ntry")
    }

    fn write_details(&self, writer: &mut XmlWriter<impl Write>, version: Version) -> Result<()> {
        writer.write_element("Refs", |writer| {
            writer.write_text("AcctSvcrRef", self.id)?;
            writer.write_text("EndToEndId", self.end_to_end_id)?;
            writer.write_text("ClrSysRef", self.clearing_reference)
        })?;
        if version == Version::V08 {
            write_amount(writer, self.amount, self.is_credit)?;
        }
        if let Some(account) = self.counterparty {
            // A return keeps the roles of its original.
            let path =
                if self.is_credit == self.original.is_none() { "RltdPties/DbtrAcct" } else { "RltdPties/CdtrAcct" };
            write_account(writer, path, version, account, "")?;
        }
        writer.write_text("RmtInf/Ustrd", self.remittance)?;
        self.time.map_or(Ok(()), |time| writer.write_text("RltdDts/AccptncDtTm", &format!("{time:.0}")))?;
        let Some(original) = &self.original else { return Ok(()) };
        writer.write_element("RtrInf", |writer| {
            writer.write_text("Rsn/Cd", original.reason_code)?;
            writer.write_text("AddtlInf", original.clearing_reference)
        })
    }
}

fn write_amount(writer: &mut XmlWriter<impl Write>, Amount { value, currency }: Amount, is_credit: bool) -> Result<()> {
    let significant_text = if value.contains('.') { value.trim_end_matches('0') } else { value };
    if significant_text.bytes().filter(u8::is_ascii_digit).count() > MAX_DIGIT_COUNT {
        let cause = format!("{value} {currency} exceeds the {MAX_DIGIT_COUNT} digits of an amount in camt.053");
        return Err(Error::new(ErrorKind::InvalidData, cause));
    }
    writer.0.create_element("Amt").with_attribute(("Ccy", currency)).write_text_content(BytesText::new(value))?;
    writer.write_text("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" })
}

fn write_account(
    writer: &mut XmlWriter<impl Write>,
    path: &str,
    version: Version,
    Account { id, address }: Account,
    currency: &str,
) -> Result<()> {
    writer.write_element(path, |writer| {
        match id {
            Some(AccountId::Iban(iban)) => writer.write_text("Id/IBAN", iban),
            Some(AccountId::Other { id, .. }) => {
                writer.write_text("Id/Othr/Id", &format!("{id:.MAX_ACCOUNT_ID_LENGTH$}"))
            }
            None => writer.write_text("Id/Othr/Id", &format!("{address:.MAX_ACCOUNT_ID_LENGTH$}")),
        }?;
        writer.write_text("Ccy", currency)?;
        writer.write_text("Nm", address)?;
        writer.write_text("Prxy/Id", if version == Version::V08 { address } else { "" })
    })
}
