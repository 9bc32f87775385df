//! Deterministic simulator and attacker strategies.

mod cluster;

pub use cluster::*;
