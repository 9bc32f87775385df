//! Whole networks on the seeded simulator.

mod ak;
mod attacks;
mod echoes;
mod faults;
mod faulty_blocks;
mod honest_nodes;
mod links;
mod liveness;
mod stolen_keys;
