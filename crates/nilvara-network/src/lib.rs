//! Peer discovery, gossip, block relay and the encrypted transport.

mod interface;
mod preamble;
mod service;

pub use interface::*;
pub use preamble::*;
pub use service::*;
