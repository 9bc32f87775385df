//! Changes of a parameter, and the signers' approvals of them.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amount, Domain, HashRate, NetworkId, ParseError, Signature, SignerIndex, hash::Hash};

/// Its text form is `NAME=VALUE`. Stored blocks contain the variant's index, so new variants are appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum ParameterChange {
    ReferenceHashRate(HashRate),
    BlockVersion(u8),
    /// The ledger applies it. See [`crate::FeeSchedule`].
    OperationFee(Amount),
}

impl fmt::Display for ParameterChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ReferenceHashRate(rate) => write!(formatter, "reference_hash_rate={rate}"),
            Self::BlockVersion(version) => write!(formatter, "block_version={version}"),
            Self::OperationFee(fee) => write!(formatter, "operation_fee={fee}"),
        }
    }
}

impl FromStr for ParameterChange {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let cause = match text.split_once('=') {
            Some(("reference_hash_rate", value)) => return Ok(Self::ReferenceHashRate(value.parse()?)),
            Some(("block_version", value)) => match value.parse() {
                Ok(version) => return Ok(Self::BlockVersion(version)),
                Err(_) => format!("block_version is {value:?}, expected an integer up to 255"),
            },
            Some(("operation_fee", value)) => match value.parse() {
                Ok(fee) => return Ok(Self::OperationFee(fee)),
                Err(_) => format!("operation_fee is {value:?}, expected an integer number of minor units below 2^64"),
            },
            Some((name, _)) => {
                format!("{name:?} cannot be changed, expected operation_fee, reference_hash_rate or block_version")
            }
            None => format!("{text:?}, expected NAME=VALUE"),
        };
        Err(ParseError::new("parameter change", cause))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ParameterProposal {
    /// The number of proposals that the chain has recorded before this one, so that each is recorded at most once.
    pub sequence: u64,
    pub change: ParameterChange,
}

impl ParameterProposal {
    pub fn compute_signing_hash(&self, network_id: &NetworkId, last_epoch: u64) -> Hash {
        Hash::compute(Domain::ParameterApproval, &(network_id, self, last_epoch))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ParameterApproval {
    /// No block of a later epoch can record the approval.
    pub last_epoch: u64,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ParameterCertificate {
    pub proposal: ParameterProposal,
    /// By ascending index in the table of the state after the block's parent.
    pub approvals: Vec<(SignerIndex, ParameterApproval)>,
}
