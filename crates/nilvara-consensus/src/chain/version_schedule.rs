//! Rule P4: the block version of each epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::LEDGER_TIME_BLOCK_VERSION;

use super::error::{BlockError, ensure};

/// Operators of other nodes get at least one whole epoch to upgrade.
const ACTIVATION_EPOCH_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionSchedule {
    previous_version: u8,
    pub version: u8,
    /// The first epoch with `version`.
    pub first_epoch: u64,
}

impl Default for VersionSchedule {
    fn default() -> Self {
        Self { previous_version: LEDGER_TIME_BLOCK_VERSION, version: LEDGER_TIME_BLOCK_VERSION, first_epoch: 0 }
    }
}

impl VersionSchedule {
    pub fn get_version(&self, epoch: u64) -> u8 {
        if epoch >= self.first_epoch { self.version } else { self.previous_version }
    }

    /// Returns the schedule after a proposal of `version` in `epoch`. The version in force cancels a pending one.
    pub(super) fn apply_proposal(&self, epoch: u64, version: u8) -> Result<Self, BlockError> {
        let previous_version = self.get_version(epoch);
        ensure!(version >= previous_version, BlockError::ProposedVersion(version));
        Ok(Self { previous_version, version, first_epoch: epoch + ACTIVATION_EPOCH_COUNT })
    }
}
