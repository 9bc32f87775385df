//! Failure bounds and the check of genesis parameters against them. `docs/protocol.md` has the proofs.
//!
//! Every transcendental function comes from `libm`, so results are identical on all machines.

mod ak;
mod genesis_check;
mod latency;
mod lost_work;
mod proof_bound;
mod signer;
mod vote_bound;
mod window_work;
mod work_history;

pub use ak::*;
pub use genesis_check::*;
pub use latency::*;
pub use lost_work::*;
pub use proof_bound::*;
pub use signer::*;
pub use vote_bound::*;
pub use window_work::*;
pub use work_history::*;

/// Returns the union bound on a failure within one day, if each `interval_seconds` has one with `probability`.
pub fn compute_daily_risk(probability: f64, interval_seconds: f64) -> f64 {
    (probability * (86_400.0 / interval_seconds).max(1.0)).min(1.0)
}

fn to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}
