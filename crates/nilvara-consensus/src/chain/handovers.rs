//! When a block may carry the key handover of another signer. See `journal/key-handover.md`.

use nilvara_types::{BlockBody, ChainOperation, Genesis, KeyHandover, SignedHandover};

use super::{
    ChainState,
    error::{BlockError, ensure},
};

/// A signed handover lasts for the heights of this many delay bounds, which are three heartbeats, and [`EXTRA_HEIGHT_COUNT`].
const LIFETIME_DELAY_BOUNDS: u64 = 6;
const EXTRA_HEIGHT_COUNT: u64 = 2;

impl ChainState {
    /// Returns the handovers of the current epoch, with those of a child that has `body`.
    pub(crate) fn list_child_handovers(&self, body: &BlockBody) -> Vec<KeyHandover> {
        let signed = body.operations.iter().filter_map(|operation| match operation {
            ChainOperation::Handover(signed) => Some(signed.handover),
            _ => None,
        });
        self.weights.list_handovers().chain(signed).chain(body.handover).collect()
    }

    /// Checks all of a child's `signed` handover but its signature. The short lifetime limits a replay after a revocation.
    pub fn check_handover(&self, genesis: &Genesis, signed: &SignedHandover) -> Result<(), BlockError> {
        let parameters = self.get_latest_parameters(genesis);
        let lifetime = (LIFETIME_DELAY_BOUNDS * parameters.delay_bound_ms).div_ceil(parameters.block_interval_ms)
            + EXTRA_HEIGHT_COUNT;
        let is_current = self.height().checked_sub(signed.height).is_some_and(|age| age < lifetime)
            && signed.height / parameters.epoch_length == self.height() / parameters.epoch_length;
        ensure!(is_current, BlockError::HandoverHeight { signed_height: signed.height, parent_height: self.height() });
        ensure!(self.table().find_index(&signed.handover.previous_key).is_some(), BlockError::HandoverSigner);
        Ok(())
    }
}
