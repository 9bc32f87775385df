//! Parallel proof-of-work and certificates as a state machine without I/O.

mod confirmation;
mod consensus;
mod engine;
pub mod finality;
mod omission;
mod status;
mod tree;

pub use confirmation::*;
pub use consensus::*;
pub use engine::*;
pub use omission::*;
pub use status::*;
pub use tree::*;
