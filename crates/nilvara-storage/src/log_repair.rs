//! Rolls a damaged log back to its longest intact prefix, from which sync continues.
//!
//! The rest may have held signatures and reported blocks, so the repaired log is untrusted, like a restored backup. Nothing
//! is deleted: the files that the prefix lacks move to `log/damaged/`. See `journal/log-repair.md`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use nilvara_types::Genesis;

use crate::{
    Result, StorageError,
    directory::{SNAPSHOT_DIRECTORY, create_directory, list_files, sync_parent_directory},
    error::PathContext,
    log::{LogState, PRUNING_FILE, PruningBound, initialize_log, replay_segment},
    segment::{LOG_EXTENSION, ScannedSegment, SegmentId, create_segment, list_segments},
    segment_files::{HEIGHTS_EXTENSION, HeightEntry, SegmentFiles},
    segment_reader::SegmentReader,
    snapshot::SNAPSHOT_EXTENSION,
};

const DAMAGED_DIRECTORY: &str = "damaged";

/// The last segment of a prefix, with the state and the heights of its intact groups.
type Prefix = (SegmentId, LogState, Vec<HeightEntry>);

fn find_intact_prefix(directory: &Path, genesis: &Genesis, end_height: u64) -> Result<Option<Prefix>> {
    let (segments, expected) = (list_segments(directory, LOG_EXTENSION)?, genesis.compute_network_id());
    for id in segments.into_iter().rev().filter(|id| id.first_height <= end_height) {
        match ScannedSegment::from_intact_prefix(directory, id).and_then(|segment| replay_segment(&segment)) {
            Ok((state, _)) if state.network_id != expected => {
                return Err(StorageError::WrongNetwork { path: directory.into(), found: state.network_id, expected });
            }
            Ok((state, entries)) if state.stored_height < end_height => return Ok(Some((id, state, entries))),
            Err(error) if !error.is_damage() => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

/// Returns the files that the log must not find beside `prefix`. A crash after any number of moves leaves a log that is
/// repaired again, because the newest segment goes first.
fn list_later_files(directory: &Path, prefix: Option<&Prefix>) -> Result<Vec<PathBuf>> {
    let (first_number, stored_height) = prefix.map_or((0, 0), |(id, state, _)| (id.number + 1, state.stored_height));
    let mut paths = list_files(&directory.with_file_name(SNAPSHOT_DIRECTORY), SNAPSHOT_EXTENSION)?;
    paths.retain(|path| path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) > Some(stored_height));
    for extension in [LOG_EXTENSION, HEIGHTS_EXTENSION] {
        let segments = list_segments(directory, extension)?.into_iter().rev();
        paths.extend(segments.filter(|id| id.number >= first_number).map(|id| id.get_path(directory, extension)));
    }
    // A pruned segment stays on the disk while a later one finalizes one of its blocks.
    let is_pruned = first_number <= PruningBound::read(directory)?.first_readable_number;
    paths.extend(Some(directory.join(PRUNING_FILE)).filter(|path| is_pruned && path.exists()));
    Ok(paths)
}

/// Continues the log in `directory` after its last intact group that finalizes no height from `end_height` on.
pub fn repair_log(directory: &Path, genesis: &Genesis, end_height: u64) -> Result<()> {
    let prefix = find_intact_prefix(directory, genesis, end_height)?;
    let time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
    let damaged_directory = directory.join(DAMAGED_DIRECTORY).join(time_ns.to_string());
    for path in list_later_files(directory, prefix.as_ref())? {
        let new_path = damaged_directory.join(path.file_name().unwrap_or_default());
        create_directory(&damaged_directory)?;
        fs::rename(&path, &new_path).with_path(&path)?;
        sync_parent_directory(&new_path).and_then(|()| sync_parent_directory(&path))?;
    }
    tracing::warn!(
        stored_height = prefix.as_ref().map_or(0, |(_, state, _)| state.stored_height),
        "the log is rolled back and untrusted, and peers supply the rest; delete {} once the node is ready",
        directory.join(DAMAGED_DIRECTORY).display()
    );
    let Some((id, mut state, entries)) = prefix else { return initialize_log(directory, genesis) };
    // Compaction drops the record of the reported block.
    if SegmentReader::open_logged(&id.get_path(directory, LOG_EXTENSION))?.is_compacted() {
        state.reporting.lagging_block = Some((0, genesis.build_block().hash()));
    }
    // The damage may be in one of them.
    state.tentative_blocks.clear();
    let key_records = state.signing.iter_mut().flat_map(|signing| signing.keys.values_mut());
    key_records.filter_map(|record| record.marker.as_mut()).for_each(|marker| marker.invalidate());
    SegmentFiles::new(directory.into(), SegmentReader::open_logged).write_heights_file(id, &entries)?;
    let next_id = SegmentId { number: id.number + 1, first_height: state.stored_height + 1 };
    create_segment(directory, next_id, &state.to_records())
}
