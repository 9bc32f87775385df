//! What a node reports about final and pending blocks.

use std::{fmt, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Block, Payload, Rejections};

/// What a node waits for before it reports a committed block final, from the weakest to the strongest.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum FinalityLevel {
    /// The commit certificate and `k` votes. Stolen keys can mislead the node.
    Certificate,
    /// Also the vote bound. Stolen keys can mislead the node only with more than the assumed hash rate.
    VoteBound,
    /// Also a delay bound without a rival. While messages meet that bound, no keys and no hash rate can mislead the node.
    #[default]
    DelayBound,
}

impl fmt::Display for FinalityLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl std::str::FromStr for FinalityLevel {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Deserialize::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}

/// The two failure bounds of one final block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BlockRisk {
    /// `None` until this node has established a bound of at most `risk_bound`.
    pub vote_risk: Option<f64>,
    pub signer_risk: f64,
}

/// Two numbers, with infinity for a `vote_risk` of `None`.
impl BorshSerialize for BlockRisk {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.vote_risk.unwrap_or(f64::INFINITY), self.signer_risk), writer)
    }
}

impl BorshDeserialize for BlockRisk {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (vote_risk, signer_risk) = <(f64, f64)>::deserialize_reader(reader)?;
        Ok(Self { vote_risk: vote_risk.is_finite().then_some(vote_risk), signer_risk })
    }
}

/// Invokes the macro `$define` with the variants of [`PendingReason`], so that a wider enum can include them.
#[macro_export]
macro_rules! expand_pending_reasons {
    ($define:ident) => {
        $define! {
            AwaitingBlock, AwaitingVotes, AwaitingCertificate, RivalVotes, DelayExceeded, InsufficientSigners, Syncing,
            LowHashRate, Halted
        }
    };
}

macro_rules! define_pending_reason {
    ($($variant:ident),+) => {
        /// Why a transaction is not final yet, or why a node's final height does not advance.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum PendingReason {
            $($variant),+
        }

        impl PendingReason {
            pub const ALL: &[Self] = &[$(Self::$variant),+];
        }
    };
}
expand_pending_reasons!(define_pending_reason);

impl PendingReason {
    /// Returns whether this is a stage that each transaction passes, as opposed to a condition of the whole node.
    pub fn is_stage(self) -> bool {
        matches!(self, Self::AwaitingBlock | Self::AwaitingVotes | Self::AwaitingCertificate)
    }
}

impl fmt::Display for PendingReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A block with its transactions and their results.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutedBlock {
    pub block: Arc<Block>,
    pub payload: Payload,
    pub rejections: Rejections,
}

/// Whether a node may still get final blocks below those that it stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BackfillState {
    /// A peer offers some, or the node has not searched yet.
    #[default]
    Fetching,
    /// A peer offers some, but the latest downloads have all failed.
    Failing,
    /// The node lacks blocks that it would keep, and no connected peer offers them.
    NoSource,
    /// A peer offers some, and the disk has no space for them.
    NoSpace,
    /// The node has every block that it would keep.
    Complete,
}
