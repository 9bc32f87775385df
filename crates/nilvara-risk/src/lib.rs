//! Failure bounds and the check of genesis parameters against them. `docs/protocol.md` has the proofs.
//!
//! Every transcendental function comes from `libm`, so results are identical on all machines.

mod ak;
mod genesis_check;
mod latency;
mod margin;
mod signer;
mod timed_margin;

pub use ak::*;
pub use genesis_check::*;
pub use latency::*;
pub use margin::*;
pub use signer::*;
pub use timed_margin::*;

/// Returns the union bound on a failure within one day, if each `interval_seconds` has one with `probability`.
pub fn compute_daily_risk(probability: f64, interval_seconds: f64) -> f64 {
    (probability * (86_400.0 / interval_seconds).max(1.0)).min(1.0)
}

/// Returns `ρ = α / (1 - α)`, the attacker's largest puzzle rate as a multiple of the honest rate.
fn compute_rate_ratio(attacker_share: f64) -> f64 {
    attacker_share / (1.0 - attacker_share)
}

/// Returns the `φ` for which honest votes of at most `max_work` offset an attacker whose exponential moment grows by
/// `growth` per unit of expected work. Not finite if there is none.
fn compute_honest_coefficient(attacker_share: f64, growth: f64, max_work: f64) -> f64 {
    -libm::log1p(-compute_rate_ratio(attacker_share) * growth * max_work) / max_work
}

fn to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}
