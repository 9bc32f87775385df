//! Parallel proof-of-work and certificates as a state machine without I/O.

mod engine;
mod status;

pub use engine::*;
pub use status::*;
