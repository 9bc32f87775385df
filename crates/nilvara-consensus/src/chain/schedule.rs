//! Rule P4: a value that proposals change at a later epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{LEDGER_TIME_BLOCK_VERSION, Parameters};

/// Operators of other nodes get at least one whole epoch to upgrade.
const ACTIVATION_EPOCH_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule<T> {
    previous: T,
    /// The value that was recorded last.
    pub latest: T,
    /// The first epoch with `latest`.
    pub first_epoch: u64,
}

impl<T: Copy> Schedule<T> {
    pub fn get_value(&self, epoch: u64) -> T {
        if epoch >= self.first_epoch { self.latest } else { self.previous }
    }

    /// Records a proposal of `value` in `epoch`, which replaces one that is not in force yet.
    pub(super) fn record_value(&mut self, epoch: u64, value: T) {
        *self = Self { previous: self.get_value(epoch), latest: value, first_epoch: epoch + ACTIVATION_EPOCH_COUNT };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedules {
    pub version: Schedule<u8>,
    /// `k` and `T`, or `None` for those of the genesis.
    pub vote_rate: Schedule<Option<(u32, u64)>>,
}

impl Default for Schedules {
    fn default() -> Self {
        Self::from_version(LEDGER_TIME_BLOCK_VERSION)
    }
}

impl Schedules {
    pub(super) fn from_version(version: u8) -> Self {
        Self {
            version: Schedule { previous: version, latest: version, first_epoch: 0 },
            vote_rate: Schedule::default(),
        }
    }

    /// Returns the parameters of `epoch`, which must not precede that of the last proposal. With `u64::MAX`, the latest ones.
    pub fn get_parameters(&self, genesis: &Parameters, epoch: u64) -> Parameters {
        let (votes_per_block, block_interval_ms) =
            self.vote_rate.get_value(epoch).unwrap_or((genesis.votes_per_block, genesis.block_interval_ms));
        Parameters { votes_per_block, block_interval_ms, ..*genesis }
    }
}
