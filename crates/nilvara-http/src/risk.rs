//! The current risk figures of a final block.

use std::{num::NonZeroUsize, sync::Arc};

use lru::LruCache;
use nilvara_api::Risk;
use nilvara_types::{BLOCK_VERSION, BlockRisk, Checkpoint, RecoveryProposal};
use parking_lot::Mutex;

use crate::context::Context;

const CACHED_EPOCH_COUNT: NonZeroUsize = NonZeroUsize::new(1_024).expect("1,024 is not zero");

/// What outcomes report about an epoch's signer tables.
#[derive(Clone)]
struct EpochFigures {
    signer_risk: f64,
    /// For the epoch's table and that of each of its recoveries: the height above which it signs, and its largest share.
    largest_key_shares: Arc<[(u64, f64)]>,
}

/// By epoch, and by the number of recoveries that the node had followed, since each may add a table.
pub struct EpochFiguresCache(Mutex<LruCache<(u64, u32), EpochFigures>>);

impl Default for EpochFiguresCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_EPOCH_COUNT)))
    }
}

impl Context {
    /// Returns the figures of the final block at `height`, given the bounds stored with it. The first call for an epoch
    /// reads one small file. If that fails, the figures that depend on it are 1, the only bound that is certain.
    pub fn compute_risk(&self, height: u64, stored: BlockRisk) -> Risk {
        let status = self.backend.get_consensus_status();
        // `risk_per_day` counts the blocks of a day at the present interval.
        let parameters = &status.schedules.get_parameters(&self.backend.genesis().parameters, status.signing.epoch);
        let (epoch, recovery) = (height.saturating_sub(1) / parameters.epoch_length, &status.recovery);
        let read_figures = || self.read_epoch_figures(epoch, &recovery.followed_proposals);
        let figures =
            self.epoch_figures.0.lock().try_get_or_insert((epoch, recovery.recovery_count), read_figures).cloned();
        let figures = figures.unwrap_or_else(|cause| {
            tracing::error!(epoch, cause, "cannot read the signer table");
            EpochFigures { signer_risk: 1.0, largest_key_shares: Arc::default() }
        });
        let stored = BlockRisk { signer_risk: stored.signer_risk.max(figures.signer_risk), ..stored };
        let bounds = self.finality.borrow().compute_current_risk(height, stored);
        let table_entry = figures.largest_key_shares.iter().rfind(|(base_height, _)| *base_height < height.max(1));
        let mut risk = Risk::new(bounds, status.final_level, table_entry.map_or(1.0, |entry| entry.1), parameters);
        risk.assumptions.is_after_confirmed_recovery =
            recovery.first_confirmed_height.is_some_and(|base| base < height);
        risk
    }

    /// Must be called for each final block during which a request waits for `max_risk`.
    pub(crate) fn request_risk(&self, max_risk: f64) {
        if max_risk < 1.0 {
            self.backend.request_vote_risk();
        }
    }

    /// `followed_proposals` are those of the engine, which include the recoveries of an epoch that has no proof yet.
    fn read_epoch_figures(&self, epoch: u64, followed_proposals: &[RecoveryProposal]) -> Result<EpochFigures, String> {
        let genesis = self.backend.genesis();
        let (table, version) = match epoch.checked_sub(1) {
            None => (Checkpoint::from_genesis(genesis).table, BLOCK_VERSION),
            Some(previous_epoch) => {
                let proof = self.backend.store().read_epoch_proof(previous_epoch).map_err(|error| error.to_string())?;
                let proof = proof.ok_or("the store lacks the proof of the previous epoch")?;
                (proof.next_table, proof.finality.headers[0].version)
            }
        };
        let closing_proof = self.backend.store().read_epoch_proof(epoch).ok().flatten();
        let proposals = closing_proof.map_or_else(
            || followed_proposals.to_vec(),
            |proof| proof.finality.recoveries.into_iter().map(|certificate| certificate.proposal).collect(),
        );
        let (mut shares, mut last_table) = (vec![(0, table.compute_largest_share())], table.clone());
        for proposal in
            proposals.iter().filter(|proposal| proposal.applies_to_epoch(epoch, genesis.parameters.epoch_length))
        {
            last_table = proposal.derive_table(&last_table);
            shares.push((proposal.base_height, last_table.compute_largest_share()));
        }
        Ok(EpochFigures {
            // The release with block version 2 finalized and stored blocks without regard to the largest key.
            signer_risk: if version < 3 { table.compute_reported_risk(genesis) } else { table.signer_risk },
            largest_key_shares: shares.into(),
        })
    }
}
