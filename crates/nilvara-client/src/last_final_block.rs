//! Remembers the highest block that a client has seen final, and holds every node to it.
//!
//! A node cannot detect that its whole disk has been rolled back, but a client that saw a later block can.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
};

use nilvara_api::{ApiError, ErrorCode, FinalityProofView, HistoryRelation};
use serde::{Deserialize, Serialize};

use crate::{Error, NodeClient, RequestError, VersionedFile};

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
    let lock_file = fs::File::create(path.with_added_extension("lock"))?;
    lock_file.lock()?;
    if read_block_file(path)?.is_some_and(|stored| stored.height >= block.height) {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("tmp");
    let mut file = fs::File::create(&temporary_path)?;
    file.write_all(BlockFile { version: BlockFile::VERSION, block }.to_json().as_bytes())?;
    file.sync_all().and_then(|()| fs::rename(temporary_path, path))
}

/// The last final block of one network.
#[derive(Debug, Default)]
pub struct LastFinalBlock {
    path: Option<PathBuf>,
    block: Mutex<Option<FinalityProofView>>,
}

impl LastFinalBlock {
    /// Without a `path`, the block is remembered only in memory. Processes may share a file.
    pub fn open(path: Option<PathBuf>) -> Result<Self, Error> {
        let block = path.as_deref().map(read_block_file).transpose()?.flatten();
        Ok(Self { path, block: block.into() })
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

    /// Checks `node`, which has reported `height` final, and then remembers that block if it is higher.
    pub async fn advance(&self, node: &NodeClient, height: u64) -> Result<(), Error> {
        self.check_node(node).await?;
        if self.get_block().is_some_and(|block| block.height >= height) {
            return Ok(());
        }
        let block = node.get_finality_proof(height).await?;
        if let Some((path, block)) = self.path.clone().zip(Some(block.clone())) {
            tokio::task::spawn_blocking(move || raise_block_file(&path, block)).await.map_err(io::Error::other)??;
        }
        let mut last_block = self.block.lock().unwrap_or_else(PoisonError::into_inner);
        *last_block = last_block.take().into_iter().chain([block]).max_by_key(|block| block.height);
        Ok(())
    }
}
