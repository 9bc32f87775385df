//! Deterministic simulator and attacker strategies.
