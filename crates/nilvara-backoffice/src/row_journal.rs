//! Records the slot for which each row was signed, because a cancellation names only its slot.
//!
//! No record is needed to pay a row at most once, so a run continues if the directory is unusable.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_client::PaymentKey;
use nilvara_types::{Domain, Hash, NetworkId, PublicKey, Transfer};

use crate::ChecksummedFile;

const EXTENSION: &str = "rows";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedRow {
    pub lane: u16,
    pub sequence: u64,
    /// From [`hash_row`].
    pub hash: u64,
}

/// The rows of one round whose slots are open or cancelled.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RoundRecord {
    pub network_id: NetworkId,
    pub rows: Vec<SignedRow>,
}

impl ChecksummedFile for RoundRecord {
    const FORMAT_LINE: &str = "nilvara signed rows 1\n";
}

impl RoundRecord {
    /// Replaces `path` atomically, or removes it if `rows` is empty.
    pub fn save_file(&self, path: &Path) -> io::Result<()> {
        if self.rows.is_empty() {
            return fs::remove_file(path);
        }
        let directory = path.parent().expect("a record is in the journal's directory");
        fs::create_dir_all(directory)?;
        let temporary_path = path.with_extension(format!("{:016x}", rand::random::<u64>()));
        let write_file = || {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&self.encode_file())?;
            file.sync_all()?;
            fs::rename(&temporary_path, path)
        };
        write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
        File::open(directory)?.sync_all()
    }
}

/// Covers the amount, so that a corrected row is not a cancelled one.
pub(crate) fn hash_row(transfer: &Transfer) -> u64 {
    let terms = (PaymentKey::from_transfer(transfer), &transfer.asset, transfer.amount);
    Hash::compute(Domain::PaymentJournal, &terms).get_prefix()
}

/// The records of one sender.
pub(crate) struct RowJournal {
    directory: PathBuf,
}

impl RowJournal {
    pub fn new(state_directory: &Path, sender: &PublicKey) -> Self {
        Self { directory: state_directory.join("rows-v1").join(sender.to_string()) }
    }

    pub fn add_record(&self, record: &RoundRecord) -> io::Result<PathBuf> {
        let path = self.directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
        record.save_file(&path).map(|()| path)
    }

    /// Skips unreadable records.
    pub fn list_records(&self) -> impl Iterator<Item = (PathBuf, RoundRecord)> {
        let paths = fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path());
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == EXTENSION))
            .filter_map(|path| RoundRecord::read_file(&path).ok().map(|record| (path, record)))
    }
}
