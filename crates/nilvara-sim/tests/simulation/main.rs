//! Whole networks on the seeded simulator.

mod faults;
mod honest_nodes;
mod vote_bound;
