//! Remembers the highest block that a client has seen final, and holds every node to it.
//!
//! A node cannot detect that its whole disk has been rolled back, but a client that saw a later block can.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use nilvara_api::{ApiError, ErrorCode, FinalityProofView, HistoryRelation};
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::timeout};

use crate::{Error, NodeClient, RequestError, VersionedFile};

const LOCK_TIMEOUT: Duration = Duration::from_millis(100);
/// An outcome is reported after this long, also if its block is not on disk yet.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct BlockFile {
    version: u32,
    block: FinalityProofView,
}

impl VersionedFile for BlockFile {
    const NAME: &str = "last final block";
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = nilvara_api::MAX_BODY_BYTES;
}

fn read_block_file(path: &Path) -> io::Result<Option<FinalityProofView>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => BlockFile::from_json(&bytes?)
            .map(|file| Some(file.block))
            .map_err(|error| io::Error::other(format!("{}: {error}; delete the file", path.display()))),
    }
}

/// Replaces the file unless another process has stored a block that is as high.
fn raise_block_file(path: &Path, block: FinalityProofView) -> io::Result<()> {
    fs::create_dir_all(path.with_file_name(""))?;
    let (lock_file, deadline) = (fs::File::create(path.with_added_extension("lock"))?, Instant::now() + LOCK_TIMEOUT);
    let mut temporary_path = path.with_added_extension("tmp");
    while lock_file.try_lock().is_err() {
        if Instant::now() >= deadline {
            // The lock's owner may be paused. At worst, it later stores its own block, which is final too.
            temporary_path = path.with_added_extension(format!("{:016x}.tmp", rand::random::<u64>()));
            break;
        }
        thread::sleep(LOCK_TIMEOUT / 20);
    }
    if read_block_file(path)?.is_some_and(|stored| stored.height >= block.height) {
        return Ok(());
    }
    let content = BlockFile { version: BlockFile::VERSION, block }.to_json();
    let result = fs::File::create(&temporary_path).and_then(|mut file| {
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    });
    result.inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

/// The last final block of one network.
#[derive(Debug, Default)]
pub struct LastFinalBlock {
    path: Option<PathBuf>,
    block: Mutex<Option<FinalityProofView>>,
    /// Locked during a write. Holds whether one has failed.
    writer: Arc<tokio::sync::Mutex<bool>>,
}

impl LastFinalBlock {
    /// Without a `path`, the block is remembered only in memory. Processes may share a file.
    pub fn open(path: Option<PathBuf>) -> Result<Self, Error> {
        let block = path.as_deref().map(read_block_file).transpose()?.flatten();
        Ok(Self { path, block: block.into(), writer: Arc::default() })
    }

    fn get_block(&self) -> Option<FinalityProofView> {
        self.block.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Hands `node` the block's proof, and fails unless its final history contains the block. The error has the code
    /// `halted` if the node has a rival block, and otherwise `syncing`.
    pub async fn check_node(&self, node: &NodeClient) -> Result<(), RequestError> {
        let Some(FinalityProofView { height, hash, proof }) = self.get_block() else { return Ok(()) };
        let (code, problem) = match node.submit_finality_proof(proof.0).await? {
            HistoryRelation::Contains => return Ok(()),
            HistoryRelation::Conflict => (ErrorCode::Halted, "contradicts"),
            HistoryRelation::Behind => (ErrorCode::Syncing, "has not reached"),
            HistoryRelation::Unverifiable => {
                // A node that has joined above the block may never store its header.
                let status = node.get_status().await?;
                if height < status.first_stored_height && status.first_stored_height <= status.final_height + 1 {
                    return Ok(());
                }
                (ErrorCode::Syncing, "cannot confirm")
            }
        };
        let source = self.path.as_ref().map(|path| format!(" and stored in {}", path.display())).unwrap_or_default();
        let message =
            format!("the node {problem} block {hash} at height {height}, which this client has seen final{source}");
        Err(RequestError::Refused { url: node.url().into(), error: ApiError::new(code, message) })
    }

    /// Checks `node`, which has reported `height` final, and then remembers that block if it is higher. A failed write
    /// of the file is only logged.
    pub async fn advance(&self, node: &NodeClient, height: u64) -> Result<(), Error> {
        self.check_node(node).await?;
        if self.get_block().is_some_and(|block| block.height >= height) {
            return Ok(());
        }
        let block = node.get_finality_proof(height).await?;
        {
            let mut last_block = self.block.lock().unwrap_or_else(PoisonError::into_inner);
            *last_block = last_block.take().into_iter().chain([block]).max_by_key(|block| block.height);
        }
        let _ = timeout(WRITE_TIMEOUT, self.store_block()).await;
        Ok(())
    }

    /// Uses at most one thread of its own, for which neither the runtime's pool nor the process's exit waits if the disk hangs.
    async fn store_block(&self) {
        let Some(path) = self.path.clone() else { return };
        let mut has_failed = self.writer.clone().lock_owned().await;
        let (Some(block), (sender, receiver)) = (self.get_block(), oneshot::channel::<()>()) else { return };
        let _ = thread::Builder::new().name("last-final-block".into()).spawn(move || {
            if let Err(error) = raise_block_file(&path, block)
                && !std::mem::replace(&mut *has_failed, true)
            {
                tracing::warn!(path = %path.display(), %error, "cannot store the last final block, so only memory holds it");
            }
            drop(sender);
        });
        let _ = receiver.await;
    }
}
