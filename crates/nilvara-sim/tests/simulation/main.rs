//! Whole networks on the seeded simulator.

mod attacks;
mod faults;
mod honest_nodes;
mod links;
mod stolen_keys;
mod vote_bound;
