//! Relays blocks, certificates and payloads as references to what gossip has carried.

mod assembly;
pub mod block_relay;
pub mod certificate_relay;
pub mod compression;
mod key_fetch;
mod payload_fetch;
pub mod payload_relay;
