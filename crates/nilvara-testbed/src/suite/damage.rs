//! Random damage to the files of a data directory.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use rand::{RngExt, seq::IndexedRandom};
use walkdir::WalkDir;

use super::harness::Harness;

/// The log is drawn as often as all others together.
const STORED_DIRECTORIES: [&[&str]; 2] =
    [&["log"], &["archive", "catalog", "epochs", "index", "payment-index", "snapshots", "state"]];
/// A running node needs none of their files.
const DERIVED_DIRECTORIES: [&str; 2] = ["index", "snapshots"];
/// The only record that no peer can replace.
const UPGRADE_RECORD: &str = "upgrade-3.record";
const MAX_FILE_COUNT: usize = 3;

impl Harness {
    /// Returns up to `MAX_FILE_COUNT` files with adjacent names.
    pub fn choose_files(&mut self, directory: &Path) -> Vec<PathBuf> {
        let entries = WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
        let files = entries.filter(|entry| entry.file_type().is_file() && entry.file_name() != UPGRADE_RECORD);
        let paths = Vec::from_iter(files.map(walkdir::DirEntry::into_path));
        let first_index = self.random.random_range(0..paths.len().max(1));
        paths.into_iter().skip(first_index).take(self.random.random_range(1..=MAX_FILE_COUNT)).collect()
    }

    /// Deletes, truncates or corrupts files of a stopped node.
    pub fn damage_files(&mut self, node: usize) -> Result<()> {
        self.replaced_disks.push(node);
        let names = STORED_DIRECTORIES[self.random.random_range(0..STORED_DIRECTORIES.len())];
        let name = names.choose(&mut self.random).expect("the list is not empty");
        for path in self.choose_files(&self.get_data_directory(node).join(name)) {
            let mut bytes = fs::read(&path)?;
            let offset = self.random.random_range(0..bytes.len().max(1));
            if bytes.is_empty() || self.random.random_ratio(1, 3) {
                self.log_step(&format!("Delete {}", path.display()));
                fs::remove_file(path)?;
            } else if self.random.random() {
                self.log_step(&format!("Truncate {} from {} to {offset} bytes", path.display(), bytes.len()));
                fs::write(path, &bytes[..offset])?;
            } else {
                self.log_step(&format!("Invert byte {offset} of {} in {}", bytes.len(), path.display()));
                bytes[offset] ^= u8::MAX;
                fs::write(path, bytes)?;
            }
        }
        Ok(())
    }

    pub fn delete_derived_files(&mut self, node: usize) {
        let name = DERIVED_DIRECTORIES.choose(&mut self.random).expect("the list is not empty");
        for path in self.choose_files(&self.get_data_directory(node).join(name)) {
            self.log_step(&format!("Delete {}", path.display()));
            // The node may have deleted it first.
            fs::remove_file(path).ok();
        }
    }
}
