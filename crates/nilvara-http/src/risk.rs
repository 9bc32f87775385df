//! The current risk figures of a final block.

use std::num::NonZeroUsize;

use lru::LruCache;
use nilvara_api::Risk;
use nilvara_types::{BLOCK_VERSION, BlockRisk, Checkpoint};
use parking_lot::Mutex;

use crate::context::Context;

const CACHED_EPOCH_COUNT: NonZeroUsize = NonZeroUsize::new(1_024).expect("1,024 is not zero");

/// What outcomes report about an epoch's signer table.
#[derive(Clone, Copy)]
struct EpochFigures {
    signer_risk: f64,
    largest_key_share: f64,
}

pub struct EpochFiguresCache(Mutex<LruCache<u64, EpochFigures>>);

impl Default for EpochFiguresCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_EPOCH_COUNT)))
    }
}

impl Context {
    /// Returns the figures of the final block at `height`, given the bounds stored with it. The first call for an epoch
    /// reads one small file. If that fails, the figures that depend on it are 1, the only bound that is certain.
    pub fn compute_risk(&self, height: u64, stored: BlockRisk) -> Risk {
        let parameters = &self.backend.genesis().parameters;
        let epoch = height.saturating_sub(1) / parameters.epoch_length;
        let figures = self.epoch_figures.0.lock().try_get_or_insert(epoch, || self.read_epoch_figures(epoch)).copied();
        let figures = figures.unwrap_or_else(|cause| {
            tracing::error!(epoch, cause, "cannot read the signer table");
            EpochFigures { signer_risk: 1.0, largest_key_share: 1.0 }
        });
        let stored = BlockRisk { signer_risk: stored.signer_risk.max(figures.signer_risk), ..stored };
        let bounds = self.finality.borrow().compute_current_risk(height, stored);
        Risk::new(bounds, figures.largest_key_share, parameters)
    }

    fn read_epoch_figures(&self, epoch: u64) -> Result<EpochFigures, String> {
        let genesis = self.backend.genesis();
        let (table, version) = match epoch.checked_sub(1) {
            None => (Checkpoint::from_genesis(genesis).table, BLOCK_VERSION),
            Some(previous_epoch) => {
                let proof = self.backend.store().read_epoch_proof(previous_epoch).map_err(|error| error.to_string())?;
                let proof = proof.ok_or("the store lacks the proof of the previous epoch")?;
                (proof.next_table, proof.finality.headers[0].version)
            }
        };
        Ok(EpochFigures {
            // The release with block version 2 finalized and stored blocks without regard to the largest key.
            signer_risk: if version < 3 { table.compute_reported_risk(genesis) } else { table.signer_risk },
            largest_key_share: table.compute_largest_share(),
        })
    }
}
