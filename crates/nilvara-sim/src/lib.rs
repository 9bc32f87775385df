//! Deterministic simulator and attacker strategies.

pub mod attack;
mod attacker;
mod cluster;

pub use attacker::*;
pub use cluster::*;
