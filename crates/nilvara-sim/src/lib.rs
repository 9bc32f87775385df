//! Deterministic simulator and attacker strategies. `docs/simulator.md` describes the model.

mod ak;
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
pub mod transport;
mod workload;

pub use ak::AkBalancing;
pub use attacker::*;
pub use cluster::*;
pub use fault::*;
pub use options::*;
pub use report::*;
