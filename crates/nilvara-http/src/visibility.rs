//! Which part of the store and the ledger the server may present as final.
//!
//! Both can be ahead of the reported final height, and a halt withdraws blocks below it. See `journal/api-answers.md`.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use nilvara_api::{ErrorCode, Freshness, Reason};
use nilvara_types::PendingReason;
use tokio::time::timeout;

use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
};

/// Unless the node is syncing, it reports a block right after the ledger has applied it.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// The node's `withheld_reason` when the current request began.
    pub static INITIAL_REASON: Option<Reason>;
}

/// Returns the time since the ledger time `timestamp_ms`, by the node's clock.
pub fn compute_age_seconds(timestamp_ms: u64) -> f64 {
    let age = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(Duration::from_millis(timestamp_ms));
    age.as_millis() as f64 / 1000.0
}

impl Context {
    pub fn get_final_height(&self) -> u64 {
        self.finality.borrow().height
    }

    /// Returns the lowest withdrawn height, if the node knows a conflict.
    pub fn get_conflict_height(&self) -> Option<u64> {
        Some(self.backend.get_consensus_status().conflict_height?.clamp(1, self.get_final_height() + 1))
    }

    /// Returns [`Self::get_conflict_height`] once the halt survives a crash. Reads one status, because a withdrawal while
    /// `syncing` can end.
    pub fn get_halt_height(&self) -> Option<u64> {
        let status = self.backend.get_consensus_status();
        let conflict_height =
            status.conflict_height.filter(|_| status.withheld_reason != Some(PendingReason::Syncing))?;
        Some(conflict_height.clamp(1, self.get_final_height() + 1))
    }

    /// Returns the reason that a withdrawn outcome reports.
    pub fn get_withdrawal_reason(&self) -> Reason {
        self.get_halt_height().map_or(Reason::Syncing, |_| Reason::Halted)
    }

    pub fn is_withdrawn(&self, height: u64) -> bool {
        self.get_conflict_height().is_some_and(|conflict_height| height >= conflict_height)
    }

    pub fn get_withheld_reason(&self) -> Option<Reason> {
        let halted = self.get_halt_height().map(|_| Reason::Halted);
        halted.or(self.backend.get_consensus_status().withheld_reason.map(Reason::from))
    }

    /// Returns the `withheld_reason` of an answer at `height`. The node may have caught up since the request read that height.
    pub fn get_answer_reason(&self, height: u64) -> Option<Reason> {
        self.get_withheld_reason().or_else(|| {
            let was_withheld = INITIAL_REASON.try_with(Option::is_some).unwrap_or(false);
            (was_withheld && height < self.get_final_height()).then_some(Reason::Syncing)
        })
    }

    fn is_syncing(&self) -> bool {
        self.backend.get_consensus_status().withheld_reason == Some(PendingReason::Syncing)
    }

    /// Checks that the node's final state can be presented as the current one.
    pub fn check_current(&self) -> Result<()> {
        if self.is_syncing() || self.get_conflict_height().is_some() {
            return Err(self.create_unavailable_error());
        }
        Ok(())
    }

    /// Checks that finality advances. Otherwise other nodes may have any number of final blocks that this one lacks.
    pub fn check_advancing(&self) -> Result<()> {
        self.get_withheld_reason().map_or(Ok(()), |_| Err(self.create_unavailable_error()))
    }

    /// Checks that no transaction can be final elsewhere yet whose funds or keys come from a block that this node lacks.
    /// That takes two finalizations in a row, which is faster than the node notices a partition.
    pub fn check_recent(&self) -> Result<()> {
        let is_recent = self.finality.borrow().is_recent(std::time::Instant::now(), &self.backend.genesis().parameters);
        if !is_recent {
            return Err(self.create_unavailable_error());
        }
        self.check_advancing()
    }

    /// Returns the retryable error for something that no final block of this node has.
    pub fn create_not_final_error(&self, message: String) -> HttpError {
        self.check_advancing().err().unwrap_or_else(|| HttpError::from_not_reached(message))
    }

    pub fn check_not_withdrawn(&self, height: u64) -> Result<()> {
        if self.is_withdrawn(height) { Err(self.create_unavailable_error()) } else { Ok(()) }
    }

    pub fn check_final(&self, height: u64) -> Result<()> {
        self.check_not_withdrawn(height)?;
        let final_height = self.get_final_height();
        if height > final_height {
            let message = format!("height {height} is not final on this node, whose final height is {final_height}");
            return Err(self.create_not_final_error(message));
        }
        Ok(())
    }

    /// Fails unless the node reports `height`, which its store or ledger has reached, within a short time.
    pub async fn wait_until_reported(&self, height: u64) -> Result<()> {
        if height > self.get_final_height() {
            self.check_current()?;
            let mut finality = self.finality.clone();
            if !matches!(timeout(REPORT_TIMEOUT, finality.wait_for(|state| state.height >= height)).await, Ok(Ok(_))) {
                return Err(self.create_unavailable_error());
            }
        }
        Ok(())
    }

    /// Returns the error `halted` if the node has halted, and otherwise `syncing`.
    pub fn create_unavailable_error(&self) -> HttpError {
        let Some(conflict_height) = self.get_halt_height() else {
            let state = match self.get_withheld_reason() {
                None => "may be behind".into(),
                Some(Reason::Syncing) => "is syncing".into(),
                Some(reason) => format!("withholds finality ({reason}), so it may be behind,"),
            };
            let message = format!("the node {state} and has reached height {}; retry later", self.get_final_height());
            return HttpError::new(ErrorCode::Syncing, message);
        };
        let message = format!(
            "the node has halted on conflicting certificates, so no outcome or balance from height {conflict_height} \
             on is final; do not credit these payments or sign them again"
        );
        HttpError::new(ErrorCode::Halted, message)
    }

    /// Waits for a worker, so the caller must charge what it holds. A page instead reads the timestamp in its own job.
    pub async fn read_freshness(self: &Arc<Self>, final_height: u64) -> Result<Freshness> {
        let timestamp_ms =
            self.run_blocking(Pool::PointReads, move |context| context.read_timestamp_ms(final_height)).await?;
        Ok(self.build_freshness(final_height, timestamp_ms))
    }

    /// Describes a response that reflects the reported blocks up to `final_height`, whose block has `timestamp_ms`.
    pub fn build_freshness(&self, final_height: u64, timestamp_ms: u64) -> Freshness {
        let age_seconds = compute_age_seconds(timestamp_ms);
        Freshness { final_height, age_seconds, withheld_reason: self.get_answer_reason(final_height) }
    }

    pub fn read_timestamp_ms(&self, height: u64) -> Result<u64> {
        match self.backend.store().read_summary(height)?.into_option() {
            Some(summary) => Ok(summary.timestamp_ms),
            None if height == 0 => Ok(self.backend.genesis().timestamp_ms),
            None => Err(self.create_history_error(&format!("the block at height {height}"))),
        }
    }
}
