//! Devnet, load generator and fault injection.

mod accounts;
mod bandwidth;
mod demo;
mod devnet;
mod fault;
mod load;
mod manifest;
mod proxy;
mod suite;
mod system;

pub use accounts::{AccountSet, DevnetAccount};
pub use bandwidth::BitRate;
pub use demo::run_demo;
pub use devnet::{Assignment, Devnet, DevnetOptions, apply_assignments, override_parameters};
pub use fault::{Fault, NetworkState, NodeSet, send_fault};
pub use load::{IntervalReport, Latency, LoadOptions, LoadReport, NodeReport, run_load};
pub use manifest::{Manifest, NodeEntry};
pub use suite::{ScenarioReport, SuiteOptions, run_fault_suite};
