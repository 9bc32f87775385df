//! The file with a node's signatures on the last block before an upgrade. Its name carries its version.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Result, StoreReader,
    record::{read_optional_value_file, write_value_file},
};

impl StoreReader {
    fn get_upgrade_path(&self) -> PathBuf {
        self.epoch_directory.join("upgrade-3.record")
    }

    pub fn read_upgrade_record<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        read_optional_value_file(&self.get_upgrade_path())
    }

    /// Replaces the record atomically and durably. It is independent of the log, and only one thread may write it.
    pub fn write_upgrade_record(&self, record: &impl BorshSerialize) -> Result<()> {
        write_value_file(&self.get_upgrade_path(), record)
    }
}
