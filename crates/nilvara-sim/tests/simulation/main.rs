//! Whole networks on the seeded simulator.

mod ak;
mod attacks;
mod faults;
mod honest_nodes;
mod links;
mod liveness;
mod stolen_keys;
