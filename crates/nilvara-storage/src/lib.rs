//! Block log, signing state, snapshots and indexes.
