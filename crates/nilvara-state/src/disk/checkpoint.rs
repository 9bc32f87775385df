//! A checkpoint: a directory of hard links to the immutable files of a tree. It gets its name once it is complete and durable.

use std::{
    fs,
    ops::RangeInclusive,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;

use super::{
    Shared, TEMPORARY_LABEL,
    tree::{Tree, sync_directory},
};
use crate::{Checkpoint, Manifest, Position, Result, StoreError, record::PositionedRecord};

pub struct DiskCheckpoint {
    shared: Arc<Shared>,
    path: PathBuf,
    result: OnceLock<Result<()>>,
    /// Opened by the first read.
    tree: Mutex<Option<Tree>>,
    is_retained: AtomicBool,
}

impl DiskCheckpoint {
    pub(super) fn new(shared: Arc<Shared>, path: PathBuf) -> Self {
        Self { shared, path, result: OnceLock::new(), tree: Mutex::default(), is_retained: false.into() }
    }

    pub(super) fn from_path(shared: Arc<Shared>, path: PathBuf) -> Self {
        Self { shared, path, result: Ok(()).into(), tree: Mutex::default(), is_retained: true.into() }
    }

    pub(super) fn write_files(&self, tree: Result<&Tree>) {
        let temporary_path = self.shared.create_path(TEMPORARY_LABEL);
        let write_files = |tree: &Tree| {
            tree.link_files(&temporary_path)?;
            fs::rename(&temporary_path, &self.path)?;
            Ok(sync_directory(&self.shared.options.directory)?)
        };
        self.result
            .get_or_init(|| tree.and_then(write_files).inspect_err(|_| drop(fs::remove_dir_all(&temporary_path))));
    }

    pub(super) fn open_tree(&self) -> Result<Tree> {
        self.wait_for_result()?;
        let mut tree = self.tree.lock();
        fs::metadata(&self.path)?;
        let opened = tree.take().map_or_else(|| Tree::open(&self.shared, &self.path), Ok)?;
        Ok(tree.insert(opened).clone())
    }

    /// Reads every record, and checks it against `manifest`.
    pub fn verify_records(&self, manifest: &Manifest) -> Result<()> {
        for index in 0..manifest.count_chunks() {
            if !manifest.verify_chunk(index, &manifest.read_chunk(self, index)?.unwrap_or_default()) {
                return Err(StoreError::Damaged(format!("chunk {index} does not match the manifest")));
            }
        }
        self.open_tree()?.verify_files()
    }
}

impl Checkpoint for DiskCheckpoint {
    fn poll_result(&self) -> Option<Result<()>> {
        self.result.get().cloned()
    }

    fn wait_for_result(&self) -> Result<()> {
        self.result.wait().clone()
    }

    fn scan_records(&self, positions: RangeInclusive<Position>) -> Result<Vec<PositionedRecord>> {
        self.open_tree()
            .and_then(|tree| tree.scan_records(positions))
            .inspect_err(|error| self.shared.record_damage(error))
    }

    fn set_retained(&self, is_retained: bool) {
        self.is_retained.store(is_retained, Ordering::SeqCst);
    }
}

impl Drop for DiskCheckpoint {
    fn drop(&mut self) {
        let temporary_path = self.shared.create_path(TEMPORARY_LABEL);
        if !*self.is_retained.get_mut() && fs::rename(&self.path, &temporary_path).is_ok() {
            // Freeing large files takes long. If this thread does not run, the next start deletes them.
            std::thread::Builder::new().name("state-remover".into()).spawn(|| fs::remove_dir_all(temporary_path)).ok();
        }
    }
}
