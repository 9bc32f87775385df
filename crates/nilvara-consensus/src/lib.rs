//! Parallel proof-of-work and certificates as a state machine without I/O.

pub mod chain;
mod engine;
mod insecure_keyring;
mod status;

pub use engine::*;
pub use insecure_keyring::*;
pub use status::*;
