//! Deterministic simulator and attacker strategies. `docs/simulator.md` describes the model.

pub mod attack;
mod attacker;
mod checker;
mod cluster;
mod disk;
mod fault;
mod message_queue;
mod options;
mod report;
mod topology;
mod transport;
pub mod vote_bound;
mod workload;

pub use attacker::*;
pub use cluster::*;
pub use fault::*;
pub use options::*;
pub use report::*;
