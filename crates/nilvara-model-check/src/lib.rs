//! Checks every interleaving of the node's own [`SigningRules`](nilvara_consensus::signing::SigningRules), through
//! epochs, restarts and lost disks, for a commit certificate together with a rival's prepare certificate.
//!
//! 1. `signer` calls the signing rules in every way in which an engine may, given the certificates that exist.
//! 2. `automaton` reduces that to the minimal automaton with the same signatures and reports.
//! 3. `search` explores the product of one automaton per honest signer. Faulty signers sign and report anything.
//! 4. `subsumption` lets it skip a state if another one can do all that it can.
//!
//! `recovery` is a second, coarser model for section G.

mod automaton;
mod config;
mod model;
mod recovery;
mod search;
mod signer;
mod subsumption;

pub use config::{ConfigError, ModelConfig, Restarts, Weakening};
pub use recovery::{RecoveryModel, RecoveryOutcome, RecoveryWeakening, Step};
pub use search::{Outcome, Report, check_model};
