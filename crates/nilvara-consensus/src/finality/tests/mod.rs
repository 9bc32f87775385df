//! Drives `Finality` with scripted blocks and confirmations, so that each rule is tested apart from mining.

mod cluster;
mod liveness;
mod messages;
mod node;
mod provisional_root;
mod restarts;
mod turns;
mod withholding;
