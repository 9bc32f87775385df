//! Keeps each signed payment on disk until a caller has received its outcome. The Python SDK shares the files.
//!
//! A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use nilvara_api::Encoded;
use nilvara_types::{Asset, Domain, Hash, NetworkId, Operation, PublicKey, Transaction, Transfer};
use serde::{Deserialize, Serialize};

use crate::{Error, PaymentKey, VersionedFile, is_same_payment};

/// One signed transaction.
#[derive(Serialize, Deserialize)]
pub struct TransactionFile {
    version: u32,
    pub transaction: Encoded<Transaction>,
}

impl VersionedFile for TransactionFile {
    const NAME: &str = "transaction file";
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = 64 << 10;
}

impl TransactionFile {
    pub fn new(transaction: &Transaction) -> Self {
        Self { version: Self::VERSION, transaction: Encoded(transaction.clone()) }
    }
}

/// Returns the transfer of a transaction that has no other operation than a guard.
pub fn get_sole_transfer(transaction: &Transaction) -> Option<&Transfer> {
    match transaction.body().operations.as_slice() {
        [Operation::Transfer(transfer)] | [Operation::Transfer(transfer), Operation::Guard(_)] => Some(transfer),
        _ => None,
    }
}

#[derive(Clone, Debug)]
pub struct PaymentJournal {
    directory: PathBuf,
}

/// Uses `$NILVARA_STATE_DIRECTORY`, `$XDG_STATE_HOME/nilvara` or `~/.local/state/nilvara`.
impl Default for PaymentJournal {
    fn default() -> Self {
        let read_variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        let state_home =
            read_variable("XDG_STATE_HOME").unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".local/state"));
        Self::new(&read_variable("NILVARA_STATE_DIRECTORY").unwrap_or_else(|| state_home.join("nilvara")))
    }
}

/// The locked file of one running payment.
pub(crate) struct JournalEntry {
    path: PathBuf,
    file: LockedFile,
    /// What an earlier call or this one has saved.
    pub transaction: Option<Transaction>,
    /// What an identical call that still runs has saved, if this one is its retry.
    pub running_transaction: Option<Transaction>,
}

struct LockedFile(File);

/// Closing alone would keep the lock while a new child process holds a copy of the descriptor.
impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl PaymentJournal {
    pub fn new(state_directory: &Path) -> Self {
        Self { directory: state_directory.join("payments-v1") }
    }

    /// Returns whether a payment of `sender` with `key` is running or was abandoned, on any network.
    pub fn has_entry(&self, sender: &PublicKey, key: &PaymentKey) -> bool {
        self.list_paths(&format_prefix(sender, key)).is_ok_and(|paths| !paths.is_empty())
    }

    /// Like [`Self::has_entry`], for the networks other than `network_id`.
    pub(crate) fn has_foreign_entry(&self, network_id: &NetworkId, sender: &PublicKey, key: &PaymentKey) -> bool {
        let prefix = format_prefix(sender, key);
        let own_prefix = format!("{prefix}-{:.16}-", network_id.to_string());
        self.list_paths(&prefix)
            .is_ok_and(|paths| paths.iter().any(|path| !path.to_string_lossy().contains(&own_prefix)))
    }

    /// Locks the entry of an abandoned payment that equals `transfer`, or else a new entry. With `is_retry`, fails
    /// instead if a running call may be about to sign that payment.
    pub(crate) fn claim_entry(
        &self,
        network_id: &NetworkId,
        sender: &PublicKey,
        transfer: &Transfer,
        is_retry: bool,
    ) -> Result<JournalEntry, Error> {
        let prefix = format_prefix(sender, &PaymentKey::from_transfer(transfer));
        let asset = match &transfer.asset {
            Asset::Genesis(id) => id.to_string(),
            Asset::Issued(currency) => format!("{}_{}", currency.code(), currency.issuer()),
        };
        let prefix = format!("{prefix}-{:.16}-{asset}-", network_id.to_string());
        let is_identical =
            |saved: &Transaction| get_sole_transfer(saved).is_some_and(|other| is_same_payment(other, transfer));
        let claim_entry = || {
            let (_directory_lock, mut running) = (self.lock_directory()?, Vec::new());
            for path in self.list_paths(&prefix)? {
                let Some(mut file) = try_lock_file(&path)? else {
                    if is_retry {
                        running.push(read_transaction(&mut File::open(path)?)?);
                    }
                    continue;
                };
                match read_transaction(&mut file.0)? {
                    // The write did not complete, so nothing was sent.
                    None => fs::remove_file(path)?,
                    Some(saved) if is_identical(&saved) => {
                        return Ok(Some(JournalEntry {
                            path,
                            file,
                            transaction: Some(saved),
                            running_transaction: None,
                        }));
                    }
                    Some(_) => {}
                }
            }
            let running_transaction = running.iter().flatten().find(|saved| is_identical(saved)).cloned();
            if running_transaction.is_none() && running.contains(&None) {
                return Ok(None);
            }
            let path = self.directory.join(format!("{prefix}{:016x}.json", rand::random::<u64>()));
            let file = LockedFile(File::create_new(&path)?);
            file.0.lock().map(|()| Some(JournalEntry { path, file, transaction: None, running_transaction }))
        };
        let entry = claim_entry().map_err(|cause| self.convert_error(cause))?;
        entry.ok_or_else(|| Error::UnresolvedPayment(Error::RunningPayment.into()))
    }

    /// Saves only the first transaction of a payment. Its nonce locates any later one.
    pub(crate) async fn save_transaction(
        &self,
        entry: &mut JournalEntry,
        transaction: &Transaction,
    ) -> Result<(), Error> {
        if entry.transaction.is_some() {
            return Ok(());
        }
        let write_file = async {
            entry.file.0.write_all(TransactionFile::new(transaction).to_json().as_bytes())?;
            tokio::fs::File::from_std(entry.file.0.try_clone()?).sync_all().await?;
            if cfg!(unix) { tokio::fs::File::open(&self.directory).await?.sync_all().await } else { Ok(()) }
        };
        write_file.await.map_err(|cause| self.convert_error(cause))?;
        entry.transaction = Some(transaction.clone());
        Ok(())
    }

    pub(crate) fn remove_entry(&self, entry: JournalEntry) -> Result<(), Error> {
        self.lock_directory().and_then(|_lock| fs::remove_file(&entry.path)).map_err(|cause| self.convert_error(cause))
    }

    /// Removes the abandoned entries whose outcome a caller has received in another way.
    pub(crate) fn remove_resolved_entries(&self, is_resolved: impl Fn(&Transaction) -> bool) -> io::Result<()> {
        if self.list_paths("")?.is_empty() {
            return Ok(());
        }
        let _directory_lock = self.lock_directory()?;
        for path in self.list_paths("")? {
            if let Some(mut file) = try_lock_file(&path)?
                && read_transaction(&mut file.0)?.is_some_and(|transaction| is_resolved(&transaction))
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Keeps a call that only inspects an entry from looking like its owner.
    fn lock_directory(&self) -> io::Result<LockedFile> {
        fs::create_dir_all(&self.directory)?;
        let file = File::options().create(true).truncate(false).write(true).open(self.directory.join("lock"))?;
        file.lock().map(|()| LockedFile(file))
    }

    fn list_paths(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let mut entries = fs::read_dir(&self.directory)?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|entry| {
            entry.file_name().to_str().is_some_and(|name| name.starts_with(prefix) && name.ends_with(".json"))
        });
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }

    fn convert_error(&self, cause: io::Error) -> Error {
        Error::Journal { directory: self.directory.clone(), cause }
    }
}

fn format_prefix(sender: &PublicKey, key: &PaymentKey) -> String {
    format!("{:.32}", Hash::compute(Domain::PaymentJournal, &(sender, key)).to_string())
}

fn try_lock_file(path: &Path) -> io::Result<Option<LockedFile>> {
    let file = File::options().read(true).write(true).open(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(LockedFile(file))),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn read_transaction(file: &mut File) -> io::Result<Option<Transaction>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(TransactionFile::from_json(&bytes).ok().map(|content| content.transaction.0))
}
