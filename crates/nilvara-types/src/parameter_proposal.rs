//! Changes of a parameter, and the signers' approvals of them.

use std::{fmt, num::NonZeroU32, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amount, Domain, HashRate, NetworkId, Parameters, ParseError, Signature, SignerIndex, hash::Hash};

/// The new values, which are recorded together. Its text form is one or more `NAME=VALUE`, separated by spaces, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ParameterChange {
    pub reference_hash_rate: Option<HashRate>,
    pub block_version: Option<u8>,
    /// The ledger applies it. See [`crate::FeeSchedule`].
    pub operation_fee: Option<Amount>,
    pub votes_per_block: Option<u32>,
    pub block_interval_ms: Option<u64>,
    /// The ledger applies it from the next block on. See [`crate::Demand`].
    pub target_rate: Option<NonZeroU32>,
}

impl ParameterChange {
    /// Returns `parameters` with the new `k` and `T`, or `None` if the change has neither.
    pub fn apply_vote_rate(&self, parameters: &Parameters) -> Option<Parameters> {
        (self.votes_per_block.is_some() || self.block_interval_ms.is_some()).then(|| Parameters {
            votes_per_block: self.votes_per_block.unwrap_or(parameters.votes_per_block),
            block_interval_ms: self.block_interval_ms.unwrap_or(parameters.block_interval_ms),
            ..*parameters
        })
    }

    fn add_assignment(&mut self, text: &str) -> Result<(), ParseError> {
        let create_error = |cause: String| ParseError::new("parameter change", cause);
        let (name, value) =
            text.split_once('=').ok_or_else(|| create_error(format!("{text:?}, expected NAME=VALUE")))?;
        let create_range_error =
            |limit| create_error(format!("{name} is {value:?}, expected an integer below {limit}"));
        let is_repeated = match name {
            "reference_hash_rate" => self.reference_hash_rate.replace(value.parse()?).is_some(),
            "block_version" => {
                self.block_version.replace(value.parse().map_err(|_| create_range_error("256"))?).is_some()
            }
            "operation_fee" => {
                self.operation_fee.replace(value.parse().map_err(|_| create_range_error("2^64"))?).is_some()
            }
            "votes_per_block" => {
                self.votes_per_block.replace(value.parse().map_err(|_| create_range_error("2^32"))?).is_some()
            }
            "block_interval_ms" => {
                self.block_interval_ms.replace(value.parse().map_err(|_| create_range_error("2^64"))?).is_some()
            }
            "target_rate" => {
                let rate = value.parse().map_err(|_| create_range_error("2^32 and above 0"))?;
                self.target_rate.replace(rate).is_some()
            }
            _ => {
                let expected = "operation_fee, target_rate, votes_per_block, block_interval_ms, reference_hash_rate or block_version";
                return Err(create_error(format!("{name:?} cannot be changed, expected {expected}")));
            }
        };
        if is_repeated { Err(create_error(format!("{name} is given twice"))) } else { Ok(()) }
    }
}

impl fmt::Display for ParameterChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let assignments = [
            self.reference_hash_rate.map(|rate| format!("reference_hash_rate={rate}")),
            self.block_version.map(|version| format!("block_version={version}")),
            self.operation_fee.map(|fee| format!("operation_fee={fee}")),
            self.votes_per_block.map(|count| format!("votes_per_block={count}")),
            self.block_interval_ms.map(|interval_ms| format!("block_interval_ms={interval_ms}")),
            self.target_rate.map(|rate| format!("target_rate={rate}")),
        ];
        formatter.write_str(&Vec::from_iter(assignments.into_iter().flatten()).join(" "))
    }
}

impl FromStr for ParameterChange {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let mut change = Self::default();
        text.split(' ').try_for_each(|assignment| change.add_assignment(assignment))?;
        Ok(change)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_has_distinct_names_in_any_order() {
        let change: ParameterChange =
            "block_interval_ms=500 operation_fee=20 votes_per_block=64 block_version=4".parse().unwrap();
        assert_eq!(change.to_string(), "block_version=4 operation_fee=20 votes_per_block=64 block_interval_ms=500");
        assert_eq!(change.to_string().parse::<ParameterChange>().unwrap(), change);
        for (text, cause) in [
            ("", "expected NAME=VALUE"),
            ("operation_fee=1 operation_fee=2", "given twice"),
            ("operation_fee=-1", "below 2^64"),
            ("operation_fee=1 vote_reward=2", "cannot be changed"),
        ] {
            assert!(text.parse::<ParameterChange>().unwrap_err().to_string().contains(cause), "{text}");
        }
    }
}
