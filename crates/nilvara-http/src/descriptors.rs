//! Keeps API connections from using up the file descriptors that the store needs. See `journal/api-limits.md`.

use std::io;

use rustix::process::{Resource, getrlimit};

/// For the store's file caches, index runs and snapshots, and for peers.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;
const MIN_SOCKET_COUNT: usize = 64;

fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Returns how many sockets the server may have open at once.
pub fn get_max_socket_count() -> usize {
    get_descriptor_limit().saturating_sub(RESERVED_DESCRIPTOR_COUNT).max(MIN_SOCKET_COUNT)
}

/// Fails if the process may not open enough files to run a node and its server.
pub fn check_descriptor_limit() -> io::Result<()> {
    let (limit, min_limit) = (get_descriptor_limit(), RESERVED_DESCRIPTOR_COUNT + MIN_SOCKET_COUNT);
    if limit < min_limit {
        let message =
            format!("the limit on open files (ulimit -n, LimitNOFILE) is {limit}, expected at least {min_limit}");
        return Err(io::Error::other(message));
    }
    Ok(())
}
