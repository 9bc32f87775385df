//! The definition of a network.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, AssetId, Block, BlockBody, BlockHeader, Currency, Domain, FIRST_BLOCK_VERSION, NetworkId, Parameters,
    PublicKey, Signature, Signer, SignerTable, Version1Parameters,
    genesis_document::{GenesisDocument, StoredParameters},
    hash::Hash,
};

/// The version of new networks.
pub const GENESIS_VERSION: u32 = 2;
/// Block validity depends on this value, so it must never change.
pub const DEFAULT_ACCOUNT_CAPACITY: u32 = 1_500_000;
const SUCCESSOR_SEPARATOR: &str = " after ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpeningBalance {
    pub account: PublicKey,
    pub asset: AssetId,
    pub amount: Amount,
}

/// The opening balances are a separate file, so that a receipt can be verified without them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "GenesisDocument<StoredParameters>", try_from = "GenesisDocument<serde_json::Value>")]
pub struct Genesis {
    pub name: String,
    pub timestamp_ms: u64,
    pub parameters: Parameters,
    /// In a genesis of version 1, what its file and its network id have instead of `parameters`, which derive from it.
    pub version1_parameters: Option<Version1Parameters>,
    /// Indexed by [`AssetId`]. The first is the native asset.
    pub currencies: Vec<Currency>,
    /// The minimum fee of one operation, in minor units of the native asset.
    pub operation_fee: Amount,
    /// The reward of one included vote, in minor units of the native asset.
    pub vote_reward: Amount,
    /// The signers of epoch 0. Only the ratios of their weights matter.
    pub founders: Vec<Signer>,
    pub opening_balances_hash: Hash,
    /// Replaces [`DEFAULT_ACCOUNT_CAPACITY`], which scales every limit on the size of the state in block version 3.
    pub account_capacity: Option<NonZeroU32>,
    /// Replaces [`DEFAULT_TARGET_RATE`](crate::DEFAULT_TARGET_RATE) until the signers change it.
    pub target_rate: Option<NonZeroU32>,
}

pub fn compute_opening_balances_hash(balances: &[OpeningBalance]) -> Hash {
    Hash::compute(Domain::OpeningBalances, balances)
}

impl Genesis {
    /// Returns a genesis with the default fee and reward, whose assets are the native `NIL` followed by `currencies`.
    pub fn new(
        name: &str,
        timestamp_ms: u64,
        parameters: Parameters,
        currencies: &[Currency],
        founders: Vec<Signer>,
        balances: &[OpeningBalance],
    ) -> Self {
        Self {
            name: name.to_owned(),
            timestamp_ms,
            parameters,
            version1_parameters: None,
            currencies: [&[Currency { code: "NIL".into(), decimals: 6 }], currencies].concat(),
            operation_fee: 10,
            vote_reward: 1_000,
            founders,
            opening_balances_hash: compute_opening_balances_hash(balances),
            account_capacity: None,
            target_rate: None,
        }
    }

    pub fn get_account_capacity(&self) -> u32 {
        self.account_capacity.map_or(DEFAULT_ACCOUNT_CAPACITY, NonZeroU32::get)
    }

    pub fn compute_network_id(&self) -> NetworkId {
        Hash::compute(Domain::Genesis, &GenesisDocument::from(self.clone()))
    }

    /// Returns the `risk_bound` in the genesis file, which was in force for blocks of version 2.
    pub fn get_declared_risk_bound(&self) -> f64 {
        self.version1_parameters.as_ref().map_or(self.parameters.risk_bound, |stored| stored.risk_bound)
    }

    /// Returns the hash of the last block of the network that this one has replaced, if any.
    pub fn find_predecessor_hash(&self) -> Option<Hash> {
        self.name.rsplit_once(SUCCESSOR_SEPARATOR)?.1.parse().ok()
    }

    /// Returns the asset whose code is `code`, in any letter case.
    pub fn find_asset(&self, code: &str) -> Option<AssetId> {
        self.currencies.iter().position(|currency| currency.code.eq_ignore_ascii_case(code))?.try_into().ok()
    }

    /// Returns the table of epoch 0. The founding weights are an assumption, not a sample, so `signer_risk` is 0.
    pub fn build_signer_table(&self) -> SignerTable {
        let mut signers = self.founders.clone();
        signers.sort_unstable_by_key(|signer| signer.key);
        SignerTable { signers, signer_risk: 0.0, bounds: None }
    }

    /// Returns the block at height 0.
    pub fn build_block(&self) -> Block {
        let body = BlockBody::default();
        let header = BlockHeader {
            version: FIRST_BLOCK_VERSION,
            parent: self.compute_network_id(),
            timestamp_ms: self.timestamp_ms,
            vote_work: self.parameters.initial_vote_work,
            body_hash: body.compute_hash(),
            ..BlockHeader::default()
        };
        Block::new(header, body, Signature([0; 64])).expect("body_hash was computed from this body")
    }
}
