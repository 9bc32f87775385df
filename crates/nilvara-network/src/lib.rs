//! Peer discovery, gossip, block relay and the encrypted transport.
//!
//! A node calls [`start`] and uses the [`Network`] handle. A simulation drives [`Protocol`], which does no I/O.
//! `docs/network.md` describes the wire format and the limits.

mod address_book;
mod address_file;
mod assembly;
mod base_delay;
mod bitmap;
mod block_relay;
mod compact;
mod context;
mod event_loop;
mod frame;
mod gossip;
mod interface;
mod item_cache;
mod manifest;
mod payload_fetch;
mod payload_relay;
mod peer_manager;
mod protocol;
mod rate_limit;
mod requests;
mod service;
mod small_message;
mod transport;
mod tree_table;
mod utilization;

pub use address_book::{AddressScope, is_valid_address};
pub use context::{Action, Link, NodeKey, Receipt};
pub use frame::{BlockFrame, Channel, ControlFrame, Frame, PayloadFrame};
pub use interface::*;
pub use manifest::{Availability, TransactionKeys};
pub use protocol::{POLL_INTERVAL, Protocol};
pub use rate_limit::{Rate, TokenBucket};
pub use service::*;
pub use transport::{DelayControllerFactory, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, Identity};
