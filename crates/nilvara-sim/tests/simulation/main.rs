//! Whole networks on the seeded simulator.

mod attacks;
mod block_variants;
mod faults;
mod honest_nodes;
mod long_stalls;
mod slow_payloads;
mod vote_bound;
