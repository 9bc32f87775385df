//! Rust SDK.

mod error;
mod node_client;

pub use error::*;
pub use nilvara_api as api;
pub use nilvara_types as types;
pub use node_client::*;
