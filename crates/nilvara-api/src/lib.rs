//! Request and response types of the HTTP API.
//!
//! Amounts are decimal strings of minor units, because JSON numbers lose precision above 2^53.

mod account;
mod block;
mod currency;
mod cursor;
mod encoded;
mod error;
mod event;
mod finality_proof;
mod freshness;
mod height_rate;
mod instruction;
mod leg;
mod node;
mod payment;
mod proof;
mod reference;
mod result;
mod risk;
mod transaction;

use std::time::Duration;

pub use account::*;
pub use block::*;
pub use currency::*;
pub use cursor::*;
pub use encoded::*;
pub use error::*;
pub use event::*;
pub use finality_proof::*;
pub use freshness::*;
pub use height_rate::*;
pub use instruction::*;
pub use leg::*;
pub use node::*;
pub use payment::*;
pub use proof::*;
pub use reference::*;
pub use result::*;
pub use risk::*;
pub use transaction::*;

/// The limit on a request body.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// The limit on the transactions of one submission, the ids of one look-up and the entries of one page.
pub const MAX_BATCH_LENGTH: usize = 4_096;
/// The limit on the matches of one look-up of references.
pub const MAX_REFERENCE_MATCHES: usize = 1 << 16;
/// The limit on the payments in the results of one look-up of transactions.
pub const MAX_STATUS_PAYMENTS: usize = 1 << 18;
/// The limit on the accounts in the filter of one event stream.
pub const MAX_FILTER_ACCOUNTS: usize = 512;
/// The limit on the `wait` parameter.
pub const MAX_WAIT: Duration = Duration::from_secs(120);
/// The smallest `max_risk` that a request can wait for.
pub const MIN_RISK: f64 = nilvara_risk::MIN_VOTE_RISK;
/// The content type of bodies in the canonical encoding.
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// The header that names the network: the node's in a response, and that of the ids in a batch look-up.
pub const NETWORK_ID_HEADER: &str = "nilvara-network-id";
