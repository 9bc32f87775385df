//! Keeps the writers beside the store out of a volume that is mounted over the data directory. The store stops the node then.

use std::{
    fs::File,
    io,
    os::fd::IntoRawFd,
    path::{Path, PathBuf},
};

/// Returns a path that names the directory now at `path` until the process ends, or `path` itself if `/proc` is not mounted.
pub fn pin_directory(path: &Path) -> io::Result<PathBuf> {
    let pinned_path = PathBuf::from(format!("/proc/self/fd/{}", File::open(path)?.into_raw_fd()));
    Ok(if pinned_path.is_dir() { pinned_path } else { path.to_owned() })
}
