//! Peer discovery, gossip, block relay and the encrypted transport.
//!
//! A node calls [`start`] and uses the [`Network`] handle. A simulation drives [`Protocol`], which does no I/O.
//! `docs/network.md` describes the protocol and its limits, and the module `wire` the bytes.
//!
//! Each module uses only those of earlier lines:
//!
//! 1. `interface`, `address_scope`, `base_delay`, `utilization`
//! 2. `wire`, then `rate_limit`
//! 3. `context`, then `pulls` and `schedule`
//! 4. `peers`, `requests`, `gossip`, then `signatures`, then `relay`
//! 5. `protocol`
//! 6. `transport`, then `event_loop` and `service`

mod address_scope;
mod base_delay;
mod context;
mod event_loop;
mod gossip;
mod interface;
mod peers;
mod protocol;
mod pulls;
mod rate_limit;
mod relay;
mod requests;
mod schedule;
mod service;
mod signatures;
mod transport;
mod utilization;
mod wire;

pub use address_scope::{AddressScope, is_valid_address};
pub use context::{Action, Link, Receipt};
pub use interface::*;
pub use protocol::Protocol;
pub use rate_limit::{Rate, TokenBucket};
pub use schedule::POLL_INTERVAL;
pub use service::*;
pub use transport::{DelayControllerFactory, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, Identity};
pub use wire::{
    frame::{BlockFrame, Channel, ControlFrame, Frame, PayloadFrame, SyncFrame},
    manifest::{Availability, TransactionKeys},
};
