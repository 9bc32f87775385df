//! Parallel proof-of-work and certificates as a state machine without I/O. `docs/protocol.md` defines the rules that the
//! modules cite.

mod certificates;
pub mod chain;
mod clock_offset;
mod consensus;
mod delay_monitor;
mod engine;
mod finality;
mod halt_notices;
mod inbox;
mod insecure_keyring;
mod local_chain;
mod local_signer;
mod orphans;
mod pacemaker;
mod recovery;
mod recovery_promise;
mod reporter;
mod restart;
mod rivals;
pub mod signing;
mod status;
mod timing;
mod tree;
mod vote_expiry;

pub use certificates::CertificatePool;
pub use consensus::*;
pub use engine::*;
pub use finality::ambiguous_boundaries::AmbiguousBoundaries;
pub use halt_notices::NOTICE_HOLD_MS;
pub use insecure_keyring::*;
pub use pacemaker::{MAX_PAYLOAD_RANK, Round, is_approval, is_term_start};
pub use recovery::*;
pub use recovery_promise::{FollowedRecovery, RecoveryPromise};
pub use rivals::*;
pub use status::*;
pub use timing::compute_withheld_timeout;
pub use tree::*;
