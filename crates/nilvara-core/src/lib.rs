//! The parts of a node that do no I/O, which the node and the simulator both drive.

mod node_core;
pub mod sync;

pub use node_core::*;
