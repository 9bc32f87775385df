//! Ends a log below damage that refuses the start. The result is like a restored backup: the key's marker shows whether it
//! lacks a signature, and peers supply the later blocks. No block is deleted.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use nilvara_types::Genesis;

use crate::{
    Result, StorageError,
    directory::{
        DataDirectory, LOG_DIRECTORY, SNAPSHOT_DIRECTORY, create_directory, list_files, remove_file,
        sync_parent_directory, sync_path,
    },
    error::PathContext,
    log::{PRUNING_FILE, initialize_log, read_final_state},
    segment::{LOG_EXTENSION, SegmentId, create_segment, list_segments},
    segment_files::HEIGHTS_EXTENSION,
    snapshot::SNAPSHOT_EXTENSION,
};

/// Exists once the log holds conflicting certificates, which no repair may drop.
const HALT_FILE: &str = "epochs/halted";

pub fn record_halt(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(HALT_FILE);
    if path.exists() {
        return Ok(());
    }
    File::create(&path).with_path(&path)?;
    sync_parent_directory(&path)
}

/// Returns the number of the first segment that `error` makes unusable, or `None` if it is no damage of the blocks.
fn find_damaged_number(error: &StorageError, log_directory: &Path) -> Option<u64> {
    match error {
        StorageError::MissingSegment { number, .. } => Some(*number),
        StorageError::MissingSnapshot(_) => Some(0),
        StorageError::Io { path, .. } | StorageError::Corrupt { path, .. } if error.is_damage() => {
            path.extension().filter(|extension| *extension == LOG_EXTENSION || *extension == HEIGHTS_EXTENSION)?;
            // The archive has segments too, below any part of the log.
            SegmentId::from_path(path).map(|segment| if path.starts_with(log_directory) { segment.number } else { 0 })
        }
        _ => None,
    }
}

fn move_file(path: &Path, directory: &Path) -> Result<()> {
    if let Some(name) = path.file_name().filter(|_| path.exists()) {
        create_directory(directory)?;
        fs::rename(path, directory.join(name)).with_path(path)?;
        sync_path(directory)?;
        sync_parent_directory(path)?;
    }
    Ok(())
}

/// Repairs a closed store after `error`, and returns whether another start can succeed. A crash leaves a log that lacks its
/// last segments, which the next call repairs.
pub fn repair_log(data_directory: &Path, genesis: &Genesis, error: &StorageError) -> Result<bool> {
    let log_directory = std::path::absolute(data_directory).with_path(data_directory)?.join(LOG_DIRECTORY);
    let Some(number) = find_damaged_number(error, &log_directory) else { return Ok(false) };
    let directory = DataDirectory::lock(data_directory)?;
    if let StorageError::Corrupt { path, .. } = error
        && path.extension().is_some_and(|extension| extension == HEIGHTS_EXTENSION)
    {
        return remove_file(path).map(|()| true);
    }
    // An earlier format has neither a marker nor the halt file.
    if directory.has_legacy_format || directory.path.join(HALT_FILE).try_exists().with_path(&directory.path)? {
        return Ok(false);
    }
    let segments = list_segments(&log_directory, LOG_EXTENSION)?;
    let previous = segments.iter().find(|segment| segment.number + 1 == number);
    let state = previous.map(|id| read_final_state(&log_directory, *id)).transpose()?.flatten();
    let (number, stored_height) = state.as_ref().map_or((0, 0), |state| (number, state.stored_height));
    let mut candidates = (0_u64..).map(|index| directory.path.join(format!("damaged-{index}")));
    let output_directory = candidates.find(|path| !path.exists()).expect("the range is unbounded");
    tracing::error!(
        %error,
        "the log continues at height {stored_height}, and peers supply the rest; its later files are moved to {}, which can be \
         deleted once the node has fetched their blocks",
        output_directory.display()
    );

    let is_later = |path: &PathBuf| path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) > Some(stored_height);
    let mut paths = list_files(&directory.path.join(SNAPSHOT_DIRECTORY), SNAPSHOT_EXTENSION)?;
    paths.retain(is_later);
    for extension in [LOG_EXTENSION, HEIGHTS_EXTENSION] {
        let segments = list_segments(&log_directory, extension)?.into_iter().rev();
        paths.extend(segments.filter(|id| id.number >= number).map(|id| id.get_path(&log_directory, extension)));
    }
    paths.extend(state.is_none().then(|| log_directory.join(PRUNING_FILE)));
    paths.iter().try_for_each(|path| move_file(path, &output_directory))?;
    let id = SegmentId { number, first_height: stored_height + 1 };
    match state {
        Some(state) => create_segment(&log_directory, id, &state.to_records())?,
        None => initialize_log(&log_directory, genesis)?,
    }
    Ok(true)
}
