//! Streaming reader of pain.001, and writers of pain.002 and camt.053. It knows nothing of the ledger.

pub mod camt053;
mod decimal;
pub mod pain001;
pub mod pain002;
mod xml_reader;
mod xml_writer;

pub use decimal::Decimal;
pub use xml_reader::{MAX_DOCUMENT_BYTES, is_xml};

/// An account, as a message names it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum AccountId {
    Iban(String),
    /// Unique only at its `agent`, which is a clearing member id or a BIC, followed by `/` and any branch.
    Other {
        agent: Option<String>,
        id: String,
    },
}

impl std::fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Iban(id) | Self::Other { agent: None, id } => formatter.write_str(id),
            Self::Other { agent: Some(agent), id } => write!(formatter, "{agent}/{id}"),
        }
    }
}
