//! The HTTP server of a node.

mod backend;
mod balances;
mod context;
mod cursor;
mod dashboard;
mod descriptors;
mod epoch_states;
mod error;
mod extract;
mod history;
mod limits;
mod lookup;
mod mistyped_id;
mod past_balances;
mod payload_reader;
mod payments;
mod recent_events;
mod response_body;
mod risk;
mod routes;
mod server;
mod submission_body;
#[cfg(feature = "test-node")]
pub mod test_node;
mod visibility;
#[cfg(test)]
mod waiting_tests;
mod worker_pool;

pub use backend::*;
pub use descriptors::check_descriptor_limit;
pub use epoch_states::{is_last_epoch_state, write_epoch_state};
pub use past_balances::ClosingStates;
pub use server::serve_api;
