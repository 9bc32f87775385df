//! Explores every interleaving of signatures and restarts that the node's own `SafetyRules` permit.
//!
//! Each epoch has four signers of equal weight. The Byzantine one has signed everything, so two honest signatures form
//! a certificate. An honest signer may sign whatever its rules authorize, with any final block as its own, which
//! covers every signing policy, every delay and the loss of stored blocks.

mod block_tree;
mod config;
mod search;
mod signer;

pub use config::{ConfigError, ModelConfig, Weakening};
pub use search::{Outcome, Report, check_model};
pub use signer::{Action, Disk};
