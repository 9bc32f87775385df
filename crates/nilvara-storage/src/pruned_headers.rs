//! The headers of pruned blocks. With them a returning peer verifies that a snapshot extends its history.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use nilvara_types::BlockHeader;

use crate::{
    Result, StoreReader,
    directory::{list_files, remove_file},
    record::{read_optional_value_file, write_value_file},
};

const HEADERS_EXTENSION: &str = "headers";
const FILE_HEIGHT_COUNT: u64 = 1_024;
/// About 1.7 GB, and a month at three heights per second.
const MAX_FILE_COUNT: usize = 8_192;
/// Bounds how long one call delays the log's writer.
const MAX_FILES_PER_CALL: u64 = 2;

type HeaderFile = BTreeMap<u64, BlockHeader>;

fn get_file_path(directory: &Path, height: u64) -> PathBuf {
    directory.join(format!("{:020}.{HEADERS_EXTENSION}", height - height % FILE_HEIGHT_COUNT))
}

impl StoreReader {
    /// Returns the consecutive headers from `height` on that pruning has kept in one file.
    pub fn read_pruned_headers(&self, height: u64) -> Result<Vec<BlockHeader>> {
        let mut headers: HeaderFile =
            read_optional_value_file(&get_file_path(&self.header_directory, height))?.unwrap_or_default();
        Ok((height..u64::MAX).map_while(|height| headers.remove(&height)).collect())
    }

    /// Copies the readable headers from `first_height` up to below `end_height`, or a part of them. Returns the first height
    /// that it has not examined. A failure is only logged, because pruning must free space.
    pub(crate) fn copy_headers(&self, first_height: u64, end_height: u64) -> u64 {
        let min_height = end_height.saturating_sub(MAX_FILE_COUNT as u64 * FILE_HEIGHT_COUNT);
        let mut height = first_height.max(min_height);
        for _ in 0..MAX_FILES_PER_CALL {
            let heights = height..end_height.min((height + 1).next_multiple_of(FILE_HEIGHT_COUNT));
            let path = get_file_path(&self.header_directory, height);
            height = height.max(heights.end);
            let mut headers: HeaderFile =
                heights.filter_map(|height| Some((height, self.read_header(height).ok()?.into_option()?))).collect();
            if headers.is_empty() {
                continue;
            }
            headers.extend(read_optional_value_file::<HeaderFile>(&path).ok().flatten().unwrap_or_default());
            if let Err(error) = write_value_file(&path, &headers).and_then(|()| self.remove_header_files(0)) {
                tracing::warn!(%error, "cannot keep the headers of pruned blocks");
            }
        }
        height
    }

    /// Deletes the oldest files: at least `min_count`, and all beyond [`MAX_FILE_COUNT`].
    pub(crate) fn remove_header_files(&self, min_count: usize) -> Result<()> {
        let mut paths = list_files(&self.header_directory, HEADERS_EXTENSION)?;
        paths.sort_unstable();
        let count = paths.len().saturating_sub(MAX_FILE_COUNT).max(min_count);
        paths.iter().take(count).try_for_each(|path| remove_file(path))
    }
}
