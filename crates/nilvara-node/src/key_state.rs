//! Where the markers of a node's keys are.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use nilvara_config::NodeConfig;
use nilvara_storage::IDENTITY_DIRECTORY;

/// The `f_type` of tmpfs, ramfs and overlayfs, from `linux/magic.h`.
const VOLATILE_FILE_SYSTEMS: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x794c_7630];

/// Returns the longest part of `path` that exists, without symbolic links, and the rest.
fn split_existing(path: &Path) -> Result<(PathBuf, PathBuf)> {
    let path = std::path::absolute(path).with_context(|| path.display().to_string())?;
    let split_at = |ancestor: &Path| Some((ancestor.canonicalize().ok()?, path.strip_prefix(ancestor).ok()?.into()));
    path.ancestors().find_map(split_at).with_context(|| format!("cannot resolve {}", path.display()))
}

fn resolve_path(path: &Path) -> Result<PathBuf> {
    split_existing(path).map(|(existing, rest)| existing.join(rest))
}

fn is_volatile(path: &Path) -> Result<bool> {
    let usage = rustix::fs::statfs(split_existing(path)?.0).with_context(|| path.display().to_string())?;
    Ok(cfg!(target_os = "linux") && VOLATILE_FILE_SYSTEMS.contains(&(usage.f_type as u32)))
}

fn select_directory(
    config: &NodeConfig,
    key_file: &Path,
    is_volatile: impl Fn(&Path) -> Result<bool>,
) -> Result<PathBuf> {
    let directory = config.key_state_directory.clone().unwrap_or_else(|| key_file.with_file_name("key-state"));
    let (directory, data_directory) = (resolve_path(&directory)?, resolve_path(&config.data_directory)?);
    // A new entry would change the ctime that proves an original data directory of format 2.
    if directory.starts_with(&data_directory) {
        return Ok(data_directory.join(IDENTITY_DIRECTORY));
    }
    ensure!(
        config.key_state_directory.is_some() || !is_volatile(&directory)? || is_volatile(&data_directory)?,
        "{} is in memory or in a container's layer, so a reboot or a new container would make data_directory untrusted; \
         set key_state_directory to a persistent path",
        directory.display()
    );
    Ok(directory)
}

/// Returns the directory of `key_file`, and then that of `previous_key_file`. Writes nothing.
pub fn list_key_state_directories(config: &NodeConfig) -> Result<Vec<PathBuf>> {
    let key_files = [&config.key_file].into_iter().chain(&config.previous_key_file);
    key_files.map(|key_file| select_directory(config, key_file, is_volatile)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_directory_is_persistent_and_adds_no_entry_to_the_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        std::fs::create_dir(root.join("data")).unwrap();
        std::os::unix::fs::symlink("data", root.join("link")).unwrap();
        for (key_file, setting, data_directory, expected) in [
            ("node.key", None, "data", Some("key-state")),
            ("data/node.key", None, "link", Some("data/identity")),
            ("run/node.key", Some("link/markers"), "data", Some("data/identity")),
            ("run/node.key", None, "data", None),
            ("run/node.key", Some("run/markers"), "data", Some("run/markers")),
            ("run/node.key", None, "run/data", Some("run/key-state")),
        ] {
            let key_state_directory = setting.map(|path| root.join(path));
            let config =
                NodeConfig { key_state_directory, data_directory: root.join(data_directory), ..NodeConfig::default() };
            let selected =
                select_directory(&config, &root.join(key_file), |path| Ok(path.starts_with(root.join("run"))));
            assert_eq!(selected.ok(), expected.map(|path| root.join(path)), "{key_file} {setting:?}");
        }
    }
}
