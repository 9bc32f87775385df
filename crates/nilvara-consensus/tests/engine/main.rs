//! The engine's rules for finality and restarts, on a small cluster without I/O.

mod assumptions;
mod cluster;
mod delay_monitor;
mod echoes;
mod finality;
mod handover;
mod lagging;
mod late_blocks;
mod late_commits;
mod ledger_time;
mod parameters;
mod proof_bound;
mod proposals;
mod recovery;
mod reelection;
mod repair;
mod request_flood;
mod restarts;
mod signer_bound;
mod stolen_keys;
mod syncing;
mod upgrade;
mod view_timeouts;
mod vote_expiry;
