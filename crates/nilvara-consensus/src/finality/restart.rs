//! What survives a restart, and when a restarted key may sign again. See `journal/restart-rule.md`.

use std::{collections::VecDeque, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Block, Certificate, Vote, encode};

use super::SigningState;

pub const SIGNING_RECORD_VERSION: u8 = 1;

/// The limit on the own votes that are remembered while the node waits for an anchor.
const MAX_OWN_VOTES: usize = 256;

/// The content of [`Effect::Persist`](crate::Effect::Persist)'s `signing_state`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningRecord {
    pub state: SigningState,
    /// The highest certificate that a signature relied on. Without it, signers that all restart stay locked
    /// permanently.
    pub certificate: Option<Certificate>,
}

impl SigningRecord {
    pub fn encode(&self) -> Vec<u8> {
        encode(&(SIGNING_RECORD_VERSION, self))
    }

    /// Empty `bytes` are the record of a key that has never signed.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [] => Ok(Self::default()),
            [SIGNING_RECORD_VERSION, content @ ..] => borsh::from_slice(content),
            [version, ..] => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("signing state version is {version}, expected {SIGNING_RECORD_VERSION}"),
            )),
        }
    }
}

/// The first vote that this process has mined on each recent parent. A block that includes one is newer than every
/// signature of an earlier process.
#[derive(Default)]
pub(super) struct OwnVotes(VecDeque<Vote>);

impl OwnVotes {
    pub fn record_vote(&mut self, vote: &Vote) {
        if self.0.front().is_none_or(|latest| latest.parent() != vote.parent()) {
            self.0.push_front(*vote);
            self.0.truncate(MAX_OWN_VOTES);
        }
    }

    /// Returns the height of the first of the final `blocks` that includes a recorded vote.
    pub fn find_anchor_height(&self, blocks: &[Arc<Block>]) -> Option<u64> {
        let miner = self.0.front()?.miner();
        let is_recorded = |vote: &Vote| vote.miner() == miner && self.0.contains(vote);
        let is_anchor =
            |block: &&Arc<Block>| block.body().votes.iter().chain(&block.body().late_votes).any(is_recorded);
        blocks.iter().find(is_anchor).map(|block| block.height())
    }
}
