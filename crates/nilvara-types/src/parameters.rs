//! Consensus parameters and their named profiles.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{PAYMENT_WINDOW_HEIGHTS, ParseError, Work};

/// Bounds the size of a block and of the chain state at any vote rate.
pub const MAX_VOTE_LIMIT: u64 = 16_384;
pub const MAX_VOTES_PER_BLOCK: u32 = 8_192;

/// Proposals keep `T` within this factor of the genesis, from which clients derive their timeouts.
const MAX_INTERVAL_FACTOR: u64 = 4;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// `k`.
    pub votes_per_block: u32,
    /// `T`, the target time for `k` votes.
    pub block_interval_ms: u64,
    /// `Δ`.
    pub delay_bound_ms: u64,
    /// `α`.
    pub attacker_share: f64,
    /// `ε`, per block.
    pub risk_bound: f64,
    /// `θ`, of the vote bound.
    pub vote_theta: f64,

    /// The work of a vote on the genesis block.
    pub initial_vote_work: Work,
    /// How many heights below a block the parent of one of its late votes may lie.
    pub late_vote_heights: u64,

    /// Heights per epoch.
    pub epoch_length: u64,
    /// The length of the signer weight window, in epochs.
    pub window_epochs: u64,

    /// Heights between state snapshots.
    pub snapshot_interval: u64,
    /// The limit on the encoded transactions of one block.
    pub max_payload_bytes: u64,
}

impl Parameters {
    /// Returns `r`, the target number of votes per second.
    pub fn get_vote_rate(&self) -> f64 {
        f64::from(self.votes_per_block) * 1000.0 / self.block_interval_ms as f64
    }

    /// Returns `C = r·max(16 s, 8T)`: the limit on the late votes of one block, and on the included votes of one height.
    pub fn get_vote_limit(&self) -> usize {
        let quorum_size = u64::from(self.votes_per_block);
        (quorum_size * 16_000 / self.block_interval_ms.clamp(1, 2_000)).min(MAX_VOTE_LIMIT) as usize
    }

    /// Returns whether blocks of version 4 carry the `k` votes on their grandparent instead of their parent (rule C1). That
    /// saves a message delay per height, but a block waits for its parent's votes first, which costs up to `T`. See
    /// `journal/pipelined-votes.md`.
    pub fn has_pipelined_votes(&self) -> bool {
        2 * self.block_interval_ms <= self.delay_bound_ms && self.late_vote_heights > 1
    }

    /// Returns the values of `T` that a proposal may set on a network with these genesis parameters. A batch must stay valid
    /// for `16Δ`, and a vote includable for `4Δ`. The range ends where [`Self::has_pipelined_votes`] would change.
    pub fn get_block_interval_range(&self) -> RangeInclusive<u64> {
        let (interval_ms, delay_ms) = (self.block_interval_ms, self.delay_bound_ms);
        let min_interval_ms = interval_ms
            .div_ceil(MAX_INTERVAL_FACTOR)
            .max((16 * delay_ms).div_ceil(PAYMENT_WINDOW_HEIGHTS))
            .max((4 * delay_ms).div_ceil(self.late_vote_heights));
        let (min_interval_ms, max_interval_ms) = (min_interval_ms.min(interval_ms), MAX_INTERVAL_FACTOR * interval_ms);
        match 2 * interval_ms <= delay_ms {
            true => min_interval_ms..=max_interval_ms.min(delay_ms / 2),
            false => min_interval_ms.max(delay_ms / 2 + 1)..=max_interval_ms,
        }
    }

    pub fn is_snapshot_height(&self, height: u64) -> bool {
        height > 0 && height.is_multiple_of(self.snapshot_interval)
    }

    pub fn is_epoch_boundary(&self, height: u64) -> bool {
        height > 0 && height.is_multiple_of(self.epoch_length)
    }
}

/// Returns the heights of one hour at a second per height or more. On `fast`, a height takes about half of that.
pub fn compute_default_epoch_length(block_interval_ms: u64) -> u64 {
    3_600_000u64.div_ceil(block_interval_ms.max(1_000))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    #[default]
    Fast,
    OneBlock,
    K51,
}

impl Profile {
    pub const ALL: [Self; 3] = [Self::Fast, Self::OneBlock, Self::K51];

    pub fn to_parameters(self) -> Parameters {
        let (votes_per_block, block_interval_ms, vote_theta) = match self {
            Self::Fast => (128, 250, 0.2),
            Self::OneBlock => (1024, 15_000, 0.23),
            Self::K51 => (51, 15_000, 0.5),
        };
        Parameters {
            votes_per_block,
            block_interval_ms,
            delay_bound_ms: 2_000,
            attacker_share: 0.25,
            risk_bound: 1e-9,
            vote_theta,

            initial_vote_work: 1024,
            late_vote_heights: 32,

            epoch_length: compute_default_epoch_length(block_interval_ms),
            window_epochs: 24,

            snapshot_interval: (32_000 / block_interval_ms).max(16),
            max_payload_bytes: if self == Self::Fast { 24 << 20 } else { 64 << 20 },
        }
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Fast => "fast",
            Self::OneBlock => "one-block",
            Self::K51 => "k51",
        })
    }
}

impl FromStr for Profile {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let profile = Self::ALL.into_iter().find(|profile| profile.to_string() == text);
        profile.ok_or_else(|| ParseError::new("profile", format!("{text:?}, expected fast, one-block or k51")))
    }
}
