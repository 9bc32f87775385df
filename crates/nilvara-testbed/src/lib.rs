//! Devnet, load generator and fault injection.
