//! Deterministic simulator and attacker strategies.

mod attacker;
mod cluster;

pub use attacker::*;
pub use cluster::*;
