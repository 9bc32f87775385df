//! Devnet, load generator and fault injection.

mod accounts;
mod devnet;
mod fault;
mod manifest;
mod proxy;
mod system;

pub use accounts::{AccountSet, DevnetAccount};
pub use devnet::{Assignment, Devnet, DevnetOptions};
pub use fault::{Fault, NetworkState, NodeSet, send_fault};
pub use manifest::{Manifest, NodeEntry};
