//! Block validity: rules C1, C3, C6, T and W. Everything here is a function of a block and its ancestors, in integers.

mod assembly;
mod boundary_log;
mod error;
mod handovers;
mod leader_draw;
mod ledger_time;
mod lost_work;
mod operations;
mod proposals;
mod recent_votes;
mod recovery;
mod retarget;
mod schedule;
mod state;
#[cfg(test)]
mod tests;
mod validation;
mod weights;
mod work_estimates;

pub use assembly::{BlockDraft, VoteSource};
pub use boundary_log::BoundaryLog;
pub use error::BlockError;
pub(crate) use leader_draw::DRAW_COUNT;
pub use leader_draw::LeaderDraw;
pub use operations::list_operation_claims;
pub use recent_votes::QuorumBlock;
pub use recovery::RecoveryLog;
pub(crate) use retarget::count_closing_heights;
pub use schedule::{Schedule, Schedules};
pub use state::ChainState;
pub use validation::{MAX_UNCLE_COUNT, check_format, check_transition};

/// Returns the upper median of `values`, which must not be empty.
pub(crate) fn compute_median<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    *values.select_nth_unstable(index).1
}

/// Appends `value`, and returns the oldest entry if `queue` would exceed `limit`.
fn push_bounded<T>(queue: &mut std::collections::VecDeque<T>, value: T, limit: u64) -> Option<T> {
    queue.push_back(value);
    if queue.len() as u64 > limit { queue.pop_front() } else { None }
}
