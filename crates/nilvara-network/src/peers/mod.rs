//! Peer discovery and the choice of links.

pub mod address_book;
pub mod address_file;
pub mod bootstrap_resolver;
pub mod peer_manager;
