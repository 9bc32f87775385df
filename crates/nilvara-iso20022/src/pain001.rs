//! Reads a customer credit transfer initiation (pain.001), and checks its counts and control sums.

use std::{io::Read, ops::RangeInclusive};

use anyhow::{Context, Result, bail, ensure};
use jiff::{Timestamp, fmt::temporal::Pieces, tz::TimeZone};

use crate::{
    AccountId, Decimal,
    xml_reader::{Element, XmlReader},
};

const VERSIONS: RangeInclusive<u8> = 3..=13;
const MAX_ID_LENGTH: usize = 35;
/// Any other child could change the payment, as a currency conversion, a cheque, an intermediary or a free-text instruction does.
const GROUP_CHILDREN: &str = "PmtInfId PmtMtd ReqdAdvcTp BtchBookg NbOfTxs CtrlSum PmtTpInf ReqdExctnDt PoolgAdjstmntDt \
                              Dbtr DbtrAcct DbtrAgt DbtrAgtAcct UltmtDbtr ChrgBr";
const TRANSFER_CHILDREN: &str = "PmtId Amt Cdtr CdtrAcct RmtInf CdtrAgt PmtTpInf ChrgBr UltmtDbtr UltmtCdtr Purp \
                                 RgltryRptg Tax RltdRmtInf SplmtryData";

#[derive(Clone, Debug)]
pub struct Message {
    /// Such as `pain.001.001.09`.
    pub name: String,
    pub version: u8,
    pub id: String,
    pub groups: Vec<GroupSummary>,
}

/// One `PmtInf`.
#[derive(Clone, Debug)]
pub struct GroupSummary {
    pub id: String,
    pub transfer_count: usize,
}

/// What the transfers of one `PmtInf` have in common.
#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    pub debtor: Account,
    pub execution_time: Timestamp,
}

/// Has an id, a proxy, or both.
#[derive(Clone, Debug, PartialEq)]
pub struct Account {
    pub id: Option<AccountId>,
    /// The system within which the agent of `id` is unique, if that is a member id.
    pub clearing_system: Option<String>,
    pub proxy: Option<String>,
    pub currency: Option<String>,
}

/// One `CdtTrfTxInf`.
#[derive(Clone, Debug, PartialEq)]
pub struct CreditTransfer {
    pub instruction_id: Option<String>,
    pub end_to_end_id: String,
    pub amount: Decimal,
    pub currency: String,
    pub creditor: Account,
    /// The texts and references of `RmtInf` in document order, with single spaces for all whitespace.
    pub remittance: String,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    count: usize,
    sum: Decimal,
}

impl Totals {
    fn add_totals(&mut self, other: Self) -> Result<()> {
        self.count += other.count;
        self.sum = self.sum.checked_add(other.sum).context("the sum of the amounts is too large")?;
        Ok(())
    }

    fn check_header(self, header: &Element) -> Result<()> {
        if let Some(count) = header.find_element("NbOfTxs")?.map(Element::parse_text::<usize>).transpose()? {
            ensure!(count == self.count, "NbOfTxs is {count}, but the number of transactions is {}", self.count);
        }
        if let Some(sum) = header.find_element("CtrlSum")?.map(Element::parse_text::<Decimal>).transpose()? {
            ensure!(sum == self.sum, "CtrlSum is {sum}, but the amounts add up to {}", self.sum);
        }
        Ok(())
    }
}

/// Passes each transfer to `visit_transfer`. They are valid only if the call succeeds, because the totals are checked last.
///
/// `time_zone` applies to execution dates without an offset.
pub fn read_message(
    input: impl Read,
    time_zone: &TimeZone,
    mut visit_transfer: impl FnMut(&Group, CreditTransfer) -> Result<()>,
) -> Result<Message> {
    let mut reader = XmlReader::new(input)?;
    read_document(&mut reader, time_zone, &mut visit_transfer).with_context(|| format!("line {}", reader.line_number))
}

type Visitor<'a> = &'a mut dyn FnMut(&Group, CreditTransfer) -> Result<()>;

fn read_document(reader: &mut XmlReader<impl Read>, time_zone: &TimeZone, visit_transfer: Visitor) -> Result<Message> {
    open_element(reader, "Document")?;
    let (name, version) = parse_namespace(&reader.namespace).with_context(|| {
        format!(
            "the namespace is \"{:.100}\", expected pain.001.001.{:02} to pain.001.001.{}",
            reader.namespace,
            VERSIONS.start(),
            VERSIONS.end()
        )
    })?;
    open_element(reader, "CstmrCdtTrfInitn")?;
    let header = open_element(reader, "GrpHdr").and_then(|header| reader.read_content(header))?;
    header.get_element("NbOfTxs")?;
    let mut message = Message { name, version, id: parse_id(header.get_element("MsgId")?)?, groups: Vec::new() };
    let mut totals = Totals::default();
    while let Some(child) = reader.open_child()? {
        match child.name.as_str() {
            "PmtInf" => {
                let (id, group_totals) = read_group(reader, child, time_zone, visit_transfer)?;
                totals.add_totals(group_totals)?;
                message.groups.push(GroupSummary { id, transfer_count: group_totals.count });
            }
            "SplmtryData" => drop(reader.read_content(child)?),
            name => bail!("found {name}, expected PmtInf"),
        }
    }
    ensure!(reader.open_child()?.is_none() && reader.open_child()?.is_none(), "the file has more than one message");
    ensure!(totals.count > 0, "the message has no PmtInf");
    totals.check_header(&header).context("GrpHdr")?;
    Ok(message)
}

fn open_element(reader: &mut XmlReader<impl Read>, expected_name: &str) -> Result<Element> {
    let element = reader.open_child()?.with_context(|| format!("{expected_name} is missing"))?;
    ensure!(element.name == expected_name, "found {}, expected {expected_name}", element.name);
    Ok(element)
}

/// Also accepts the namespaces of national subsets, which contain the message's name.
fn parse_namespace(namespace: &str) -> Option<(String, u8)> {
    let name = namespace[namespace.find("pain.001.00")?..].get(.."pain.001.001.03".len())?;
    let version = name.rsplit_once('.')?.1.parse().ok().filter(|version| VERSIONS.contains(version))?;
    Some((name.into(), version))
}

fn read_group(
    reader: &mut XmlReader<impl Read>,
    mut header: Element,
    time_zone: &TimeZone,
    visit_transfer: Visitor,
) -> Result<(String, Totals)> {
    let mut next_child = reader.open_child()?;
    while let Some(child) = next_child.take_if(|child| child.name != "CdtTrfTxInf") {
        check_child(&header, &child, GROUP_CHILDREN)?;
        ensure!(header.find_element(&child.name)?.is_none(), "PmtInf has more than one {}", child.name);
        header.children.push(reader.read_content(child)?);
        next_child = reader.open_child()?;
    }
    ensure!(next_child.is_some(), "PmtInf has no CdtTrfTxInf");
    let (id, method) = (parse_id(header.get_element("PmtInfId")?)?, header.get_element("PmtMtd")?.get_text()?);
    ensure!(["TRF", "TRA"].contains(&method), "PmtMtd is \"{method:.64}\", expected TRF or TRA");
    let group = Group {
        debtor: parse_account(&header, "DbtrAcct", "DbtrAgt")?,
        execution_time: parse_execution_time(header.get_element("ReqdExctnDt")?, time_zone)?,
    };
    let mut totals = Totals::default();
    while let Some(child) = next_child {
        ensure!(child.name == "CdtTrfTxInf", "found {}, expected CdtTrfTxInf", child.name);
        let transfer = parse_transfer(&reader.read_content(child)?)?;
        totals.add_totals(Totals { count: 1, sum: transfer.amount })?;
        visit_transfer(&group, transfer)?;
        next_child = reader.open_child()?;
    }
    totals.check_header(&header).with_context(|| format!("PmtInf {id:?}"))?;
    Ok((id, totals))
}

fn check_child(parent: &Element, child: &Element, supported_names: &str) -> Result<()> {
    ensure!(
        supported_names.split(' ').any(|name| name == child.name),
        "{} in {} is not supported, and ignoring it could change the payment; remove it",
        child.name,
        parent.name
    );
    Ok(())
}

/// A status report repeats the id, so it must have the schema's length.
fn parse_id(element: &Element) -> Result<String> {
    let id = element.get_text()?;
    let length = id.chars().count();
    ensure!(
        (1..=MAX_ID_LENGTH).contains(&length),
        "{} \"{id:.64}\" has {length} characters, expected 1 to {MAX_ID_LENGTH}",
        element.name
    );
    Ok(id.into())
}

/// Before version 8 the element is a date, and then it contains `Dt` or `DtTm`.
fn parse_execution_time(element: &Element, time_zone: &TimeZone) -> Result<Timestamp> {
    let text = match &element.children[..] {
        [child] if ["Dt", "DtTm"].contains(&child.name.as_str()) => child.get_text()?,
        _ => element.get_text()?,
    };
    let parse_time = || {
        // Unlike RFC 3339, `xs:date` allows an offset without a time.
        let (date, rest) = text.split_at_checked("2027-01-31".len())?;
        let time = if rest.starts_with('T') { "" } else { "T00:00:00" };
        let text = format!("{date}{time}{rest}");
        let pieces = Pieces::parse(&text).ok().filter(|pieces| pieces.time_zone_annotation().is_none())?;
        let time_zone = pieces.to_numeric_offset().map_or_else(|| time_zone.clone(), TimeZone::fixed);
        time_zone.to_ambiguous_timestamp(pieces.date().to_datetime(pieces.time()?)).later().ok()
    };
    parse_time().with_context(|| format!("ReqdExctnDt is \"{text:.64}\", expected a date such as 2027-01-31"))
}

fn parse_transfer(element: &Element) -> Result<CreditTransfer> {
    element.children.iter().try_for_each(|child| check_child(element, child, TRANSFER_CHILDREN))?;
    let amounts = element.get_element("Amt")?;
    amounts.children.iter().try_for_each(|child| check_child(amounts, child, "InstdAmt"))?;
    let amount = amounts.get_element("InstdAmt")?;
    let instruction_id = element.find_text("PmtId/InstrId")?.map(|_| parse_id(element.get_element("PmtId/InstrId")?));
    Ok(CreditTransfer {
        instruction_id: instruction_id.transpose()?,
        end_to_end_id: parse_id(element.get_element("PmtId/EndToEndId")?)?,
        amount: amount.parse_text()?,
        currency: amount.currency.clone().context("InstdAmt has no attribute Ccy")?,
        creditor: parse_account(element, "CdtrAcct", "CdtrAgt")?,
        remittance: element.find_element("RmtInf")?.map(parse_remittance).transpose()?.unwrap_or_default(),
    })
}

fn parse_account(parent: &Element, account_name: &str, agent_name: &str) -> Result<Account> {
    let account = parent.get_element(account_name)?;
    let mut clearing_system = None;
    let id = match (account.find_text("Id/IBAN")?, account.find_text("Id/Othr/Id")?) {
        (Some(_), Some(_)) => bail!("{account_name} has both IBAN and Othr"),
        (Some(iban), None) => Some(AccountId::Iban(iban.into())),
        (None, Some(id)) => {
            let agent;
            (agent, clearing_system) =
                parent.find_element(agent_name)?.map(parse_agent).transpose()?.unwrap_or_default();
            Some(AccountId::Other { agent, id: id.into() })
        }
        (None, None) => None,
    };
    let (proxy, currency) = (account.find_text("Prxy/Id")?, account.find_text("Ccy")?);
    ensure!(id.is_some() || proxy.is_some(), "{account_name} has no Id/IBAN, Id/Othr/Id or Prxy/Id");
    Ok(Account { id, clearing_system, proxy: proxy.map(Into::into), currency: currency.map(Into::into) })
}

/// Returns the institution's id, followed by that of any branch, and the clearing system of a member id.
fn parse_agent(agent: &Element) -> Result<(Option<String>, Option<String>)> {
    agent.children.iter().try_for_each(|child| check_child(agent, child, "FinInstnId BrnchId"))?;
    let institution = agent.get_element("FinInstnId")?;
    let institution_id = find_first_text(institution, "ClrSysMmbId/MmbId BICFI BIC Othr/Id LEI Nm")?;
    let branch = agent.find_element("BrnchId")?.filter(|branch| !branch.children.is_empty());
    let branch_id = branch.map(|branch| find_first_text(branch, "Id LEI Nm PstlAdr/TwnNm")).transpose()?.flatten();
    let ids = Vec::from_iter(institution_id.into_iter().chain(branch_id));
    let clearing_system = find_first_text(institution, "ClrSysMmbId/ClrSysId/Cd ClrSysMmbId/ClrSysId/Prtry")?;
    Ok(((!ids.is_empty()).then(|| ids.join("/")), clearing_system.map(Into::into)))
}

fn find_first_text<'a>(element: &'a Element, paths: &str) -> Result<Option<&'a str>> {
    for path in paths.split(' ') {
        if let Some(text) = element.find_text(path)?.filter(|&text| text != "NOTPROVIDED") {
            return Ok(Some(text));
        }
    }
    Ok(None)
}

fn parse_remittance(element: &Element) -> Result<String> {
    let mut texts = Vec::new();
    for child in &element.children {
        check_child(element, child, "Ustrd Strd")?;
        if child.name == "Ustrd" {
            texts.push(child.get_text()?);
        }
        for part in &child.children {
            texts.extend(match part.name.as_str() {
                "RfrdDocInf" => part.find_text("Nb")?,
                "CdtrRefInf" => part.find_text("Ref")?,
                "AddtlRmtInf" => Some(part.get_text()?),
                _ => None,
            });
        }
    }
    Ok(Vec::from_iter(texts.into_iter().flat_map(str::split_ascii_whitespace)).join(" "))
}
