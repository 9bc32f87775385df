//! Drives `Finality` with scripted blocks and confirmations, so that each rule is tested apart from mining.

mod cluster;
mod liveness;
mod messages;
mod node;
mod restarts;
mod turns;
mod withholding;
