//! The HTTP server of a node.

mod backend;
mod context;
mod dashboard;
mod error;
mod extract;
mod history;
mod limits;
mod lookup;
mod response_body;
mod routes;
mod server;
#[cfg(feature = "test-node")]
pub mod test_node;
mod worker_pool;

pub use backend::*;
pub use server::serve_api;
