//! Parallel proof-of-work and certificates as a state machine without I/O.

mod chain;
mod confirmation;
mod consensus;
mod engine;
pub mod finality;
mod insecure_keyring;
mod omission;
mod status;
mod tree;

pub use chain::{BlockError, Chain};
pub use confirmation::*;
pub use consensus::*;
pub use engine::*;
pub use insecure_keyring::*;
pub use omission::*;
pub use status::*;
pub use tree::*;
