//! Writes the customer payment status report (pain.002) that answers a pain.001.

use std::io::{Result, Write};

use jiff::Timestamp;

use crate::{
    pain001::Message,
    xml_writer::{XmlWriter, format_prefix},
};

/// The first bytes of every report.
pub const PREFIX: &str = format_prefix!("pain.002");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Valid, and not sent.
    Validated,
    Pending,
    /// Accepted for a later settlement.
    Scheduled,
    Settled,
    Rejected,
}

impl Status {
    fn to_code(self) -> &'static str {
        match self {
            Self::Validated => "ACTC",
            Self::Pending => "PDNG",
            Self::Scheduled => "ACSP",
            Self::Settled => "ACSC",
            Self::Rejected => "RJCT",
        }
    }
}

pub struct TransferStatus<'a> {
    pub instruction_id: Option<&'a str>,
    pub end_to_end_id: &'a str,
    /// An ISO status reason code.
    pub reason_code: Option<&'static str>,
    /// At most 105 characters.
    pub information: String,
    /// At most 35 characters.
    pub clearing_reference: String,
}

pub struct Report<'a> {
    /// At most 35 characters.
    pub id: String,
    pub creation_time: Timestamp,
    pub original: &'a Message,
    /// One for each transfer of `original`.
    pub statuses: &'a [Status],
}

impl Report<'_> {
    /// `describe_transfer` receives an index into `statuses`.
    pub fn write_document<'a>(
        &self,
        output: impl Write,
        describe_transfer: impl Fn(usize) -> TransferStatus<'a>,
    ) -> Result<()> {
        // Banks pair these versions.
        let version = if self.original.version < 9 { 3 } else { 10 };
        let mut writer = XmlWriter::start_document(output, PREFIX, version)?;
        writer.open_path("CstmrPmtStsRpt/GrpHdr")?;
        writer.write_text("MsgId", &self.id)?;
        writer.write_text("CreDtTm", &format!("{:.0}", self.creation_time))?;
        writer.close_line("GrpHdr")?;
        writer.open_path("OrgnlGrpInfAndSts")?;
        writer.write_text("OrgnlMsgId", &self.original.id)?;
        writer.write_text("OrgnlMsgNmId", &self.original.name)?;
        write_summary(&mut writer, "GrpSts", self.statuses)?;
        writer.close_line("OrgnlGrpInfAndSts")?;
        let mut indexes = 0..0;
        for group in &self.original.groups {
            indexes = indexes.end..indexes.end + group.transfer_count;
            writer.open_path("OrgnlPmtInfAndSts")?;
            writer.write_text("OrgnlPmtInfId", &group.id)?;
            write_summary(&mut writer, "PmtInfSts", &self.statuses[indexes.clone()])?;
            for index in indexes.clone() {
                write_transfer(&mut writer, self.statuses[index], &describe_transfer(index))?;
            }
            writer.close_line("OrgnlPmtInfAndSts")?;
        }
        writer.close_line("Document/CstmrPmtStsRpt")?;
        writer.0.into_inner().flush()
    }
}

fn write_summary(writer: &mut XmlWriter<impl Write>, status_name: &str, statuses: &[Status]) -> Result<()> {
    let code = if statuses.iter().all(|&status| status == statuses[0]) {
        statuses[0].to_code()
    } else if statuses.iter().all(|status| matches!(status, Status::Pending | Status::Rejected)) {
        Status::Pending.to_code()
    } else {
        "PART"
    };
    writer.write_text("OrgnlNbOfTxs", &statuses.len().to_string())?;
    writer.write_text(status_name, code)
}

fn write_transfer(writer: &mut XmlWriter<impl Write>, status: Status, transfer: &TransferStatus) -> Result<()> {
    writer.open_path("TxInfAndSts")?;
    writer.write_text("OrgnlInstrId", transfer.instruction_id.unwrap_or_default())?;
    writer.write_text("OrgnlEndToEndId", transfer.end_to_end_id)?;
    writer.write_text("TxSts", status.to_code())?;
    writer.write_element("StsRsnInf", |writer| {
        writer.write_text("Rsn/Cd", transfer.reason_code.unwrap_or_default())?;
        writer.write_text("AddtlInf", &transfer.information)
    })?;
    writer.write_text("ClrSysRef", &transfer.clearing_reference)?;
    writer.close_line("TxInfAndSts")
}
