//! Small values that a node keeps beside its log, each in a file of its own.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Result, StoreReader,
    record::{read_optional_value_file, write_value_file},
};

pub trait NodeRecord: BorshSerialize + BorshDeserialize {
    /// Includes the version of the encoding.
    const FILE_NAME: &str;
}

impl StoreReader {
    pub fn get_log_directory(&self) -> PathBuf {
        self.history.log_files.directory.clone()
    }

    pub fn get_epoch_directory(&self) -> &Path {
        &self.epoch_directory
    }

    /// Returns `None` if the record is missing or damaged.
    pub fn read_node_record<T: NodeRecord>(&self) -> Result<Option<T>> {
        match read_optional_value_file(&self.get_log_directory().join(T::FILE_NAME)) {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "ignoring a damaged record");
                Ok(None)
            }
            result => result,
        }
    }

    /// Replaces the record durably. Only one thread may write each kind.
    pub fn write_node_record<T: NodeRecord>(&self, record: &T) -> Result<()> {
        write_value_file(&self.get_log_directory().join(T::FILE_NAME), record)
    }
}
