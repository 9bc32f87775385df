//! Keeps the engine's `disputed_height` across a restart, because the halted signers that it stems from may be gone by then.

use std::path::{Path, PathBuf};

use nilvara_consensus::ConsensusStatus;
use nilvara_storage::{read_optional_value_file, write_value_file};

/// Ends in the version of the format.
const FILE_PATH: &str = "index/dispute-1";

pub struct DisputeFile {
    path: PathBuf,
    /// The disputed height, and the highest block at that time, which the halted signers may have signed.
    dispute: Option<(u64, u64)>,
    /// Whether the running engine has stated `dispute`, and so can end it.
    is_stated: bool,
}

impl DisputeFile {
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_PATH);
        let dispute =
            read_optional_value_file(&path).inspect_err(|error| tracing::warn!(%error, "cannot read the dispute"));
        Self { dispute: dispute.unwrap_or_default().flatten(), path, is_stated: false }
    }

    /// Stores the dispute of `status`, or adds the stored one to it until a later block is final.
    pub fn apply_dispute(&mut self, status: &mut ConsensusStatus, has_engine: bool) {
        let has_ended = std::mem::replace(&mut self.is_stated, status.disputed_height.is_some()) && has_engine;
        let dispute = match status.disputed_height {
            Some(height) => Some((height, status.final_height.max(status.tip_height))),
            None => self.dispute.filter(|&(_, tip_height)| !has_ended && status.final_height <= tip_height),
        };
        if std::mem::replace(&mut self.dispute, dispute) != dispute
            && let Err(error) = write_value_file(&self.path, &dispute)
        {
            tracing::warn!(%error, "cannot store the dispute, so a restart may forget its change");
        }
        status.disputed_height = dispute.map(|(height, _)| height);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_status(
        file: &mut DisputeFile,
        disputed_height: Option<u64>,
        final_height: u64,
        has_engine: bool,
    ) -> Option<u64> {
        let mut status = ConsensusStatus { disputed_height, final_height, ..ConsensusStatus::default() };
        file.apply_dispute(&mut status, has_engine);
        status.disputed_height
    }

    #[test]
    fn a_dispute_survives_a_restart_until_the_engine_ends_it_or_finalizes() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("index")).unwrap();
        let restart_node = || DisputeFile::open(directory.path());
        let mut file = restart_node();
        assert_eq!(apply_status(&mut file, Some(3), 9, true), Some(3));
        // The engine is replaced, as for a snapshot.
        assert_eq!([false, true].map(|has_engine| apply_status(&mut file, None, 9, has_engine)), [Some(3); 2]);
        file = restart_node();
        assert_eq!([8, 9, 10].map(|height| apply_status(&mut file, None, height, true)), [Some(3), Some(3), None]);
        assert_eq!(apply_status(&mut restart_node(), None, 9, true), None);

        assert_eq!([Some(4), None].map(|height| apply_status(&mut file, height, 10, true)), [Some(4), None]);
        assert_eq!(apply_status(&mut restart_node(), None, 10, true), None);

        let mut status =
            ConsensusStatus { disputed_height: Some(5), final_height: 10, tip_height: 12, ..Default::default() };
        file.apply_dispute(&mut status, true);
        file = restart_node();
        assert_eq!([12, 13].map(|height| apply_status(&mut file, None, height, true)), [Some(5), None]);
    }
}
