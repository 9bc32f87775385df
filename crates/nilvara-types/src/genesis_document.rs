//! The versions of a genesis as its file has it and as its network id hashes it.

use std::num::NonZeroU32;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{Amount, Currency, GENESIS_VERSION, Genesis, Parameters, Profile, Signer, Work, hash::Hash};

/// The parameters of a genesis of version 1. The upgrade needs the public ones to recompute a signer table.
#[derive(Clone, Debug, PartialEq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Version1Parameters {
    pub votes_per_block: u32,
    pub block_interval_ms: u64,
    pub delay_bound_ms: u64,
    pub attacker_share: f64,
    pub risk_bound: f64,
    start_theta: f64,
    margin_theta: f64,
    initial_vote_work: Work,
    leader_timeout_ms: u64,
    holdout_ms: u64,
    pub late_vote_heights: u64,
    pub stall_heights: u64,
    stall_timeout_ms: u64,
    pub epoch_length: u64,
    pub window_epochs: u64,
    snapshot_interval: u64,
    max_payload_bytes: u64,
}

impl Version1Parameters {
    /// Block validity depends on the result, apart from `vote_theta`, so this mapping must never change.
    fn to_parameters(&self) -> Parameters {
        let (votes_per_block, block_interval_ms, risk_bound) = match (self.votes_per_block, self.block_interval_ms) {
            (512, 1_000) => (128, 250, 1e-9),
            (votes_per_block, block_interval_ms) => (votes_per_block, block_interval_ms, self.risk_bound),
        };
        let closest_profile = match u64::from(votes_per_block) * 1_000 / block_interval_ms.max(1) {
            0..16 if self.attacker_share <= 0.25 => Profile::K51,
            0..256 => Profile::OneBlock,
            _ => Profile::Fast,
        };
        Parameters {
            votes_per_block,
            block_interval_ms,
            delay_bound_ms: self.delay_bound_ms,
            attacker_share: self.attacker_share,
            risk_bound,
            vote_theta: closest_profile.to_parameters().vote_theta,
            initial_vote_work: self.initial_vote_work,
            late_vote_heights: 32,
            epoch_length: self.epoch_length,
            window_epochs: self.window_epochs,
            snapshot_interval: self.snapshot_interval,
            max_payload_bytes: self.max_payload_bytes,
        }
    }
}

/// Neither encoding has a tag: the document's `version` selects the variant.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum StoredParameters {
    Version1(Version1Parameters),
    Current(Parameters),
}

impl BorshSerialize for StoredParameters {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::Version1(parameters) => BorshSerialize::serialize(parameters, writer),
            Self::Current(parameters) => BorshSerialize::serialize(parameters, writer),
        }
    }
}

#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a genesis object")]
pub(crate) struct GenesisDocument<P> {
    version: u32,
    name: String,
    timestamp_ms: u64,
    parameters: P,
    currencies: Vec<Currency>,
    operation_fee: Amount,
    vote_reward: Amount,
    founders: Vec<Signer>,
    opening_balances_hash: Hash,
    #[borsh(serialize_with = "encode_if_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    account_capacity: Option<NonZeroU32>,
    #[borsh(serialize_with = "encode_target_rate")]
    #[serde(skip_serializing_if = "Option::is_none")]
    target_rate: Option<NonZeroU32>,
}

/// Has 8 bytes, so the length of the encoding tells it from `account_capacity`.
fn encode_target_rate(value: &Option<NonZeroU32>, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    value.map_or(Ok(()), |value| BorshSerialize::serialize(&u64::from(value.get()), writer))
}

/// A trailing field needs no tag, and a genesis without it keeps its network id.
fn encode_if_present(value: &Option<NonZeroU32>, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    value.map_or(Ok(()), |value| BorshSerialize::serialize(&value, writer))
}

impl From<Genesis> for GenesisDocument<StoredParameters> {
    fn from(genesis: Genesis) -> Self {
        let (version, parameters) = match genesis.version1_parameters {
            Some(parameters) => (1, StoredParameters::Version1(parameters)),
            None => (GENESIS_VERSION, StoredParameters::Current(genesis.parameters)),
        };
        Self {
            version,
            name: genesis.name,
            timestamp_ms: genesis.timestamp_ms,
            parameters,
            currencies: genesis.currencies,
            operation_fee: genesis.operation_fee,
            vote_reward: genesis.vote_reward,
            founders: genesis.founders,
            opening_balances_hash: genesis.opening_balances_hash,
            account_capacity: genesis.account_capacity,
            target_rate: genesis.target_rate,
        }
    }
}

impl TryFrom<GenesisDocument<serde_json::Value>> for Genesis {
    type Error = String;

    fn try_from(document: GenesisDocument<serde_json::Value>) -> Result<Self, String> {
        let version = document.version;
        let format_error = |error| format!("invalid parameters for genesis version {version}: {error}");
        let (parameters, version1_parameters) = match version {
            1 => {
                let stored: Version1Parameters = serde_json::from_value(document.parameters).map_err(format_error)?;
                (stored.to_parameters(), Some(stored))
            }
            GENESIS_VERSION => (serde_json::from_value(document.parameters).map_err(format_error)?, None),
            _ => return Err(format!("genesis version is {version}, expected 1 or {GENESIS_VERSION}")),
        };
        Ok(Self {
            name: document.name,
            timestamp_ms: document.timestamp_ms,
            parameters,
            version1_parameters,
            currencies: document.currencies,
            operation_fee: document.operation_fee,
            vote_reward: document.vote_reward,
            founders: document.founders,
            opening_balances_hash: document.opening_balances_hash,
            account_capacity: document.account_capacity,
            target_rate: document.target_rate,
        })
    }
}
