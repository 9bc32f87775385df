//! Keeps each signed payment on disk until a caller has received its outcome. The Python SDK shares the files.
//!
//! A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.
//! An empty entry belongs to a call that has not signed, and has the extension `call` until its network is known.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_api::Encoded;
use nilvara_types::{
    Asset, Domain, Hash, NetworkId, Operation, PublicKey, Transaction, TransactionId, Transfer, verify_transactions,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, PaymentKey, VersionedFile, is_same_payment,
    journal_markers::{Markers, get_call_id, list_paths},
};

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

/// Returns `$NILVARA_STATE_DIRECTORY`, `$XDG_STATE_HOME/nilvara` or `~/.local/state/nilvara`.
pub fn get_default_state_directory() -> PathBuf {
    let read_variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let state_home =
        read_variable("XDG_STATE_HOME").unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".local/state"));
    read_variable("NILVARA_STATE_DIRECTORY").unwrap_or_else(|| state_home.join("nilvara"))
}

/// Uses [`get_default_state_directory`].
impl Default for PaymentJournal {
    fn default() -> Self {
        Self::new(&get_default_state_directory())
    }
}

/// The locked file of one running payment.
pub struct JournalEntry {
    pub(crate) journal: PaymentJournal,
    path: PathBuf,
    file: LockedFile,
    /// What an earlier call or this one has saved.
    pub(crate) transaction: Option<Transaction>,
    pub(crate) is_retry: bool,
    /// Whether another call has reported the outcome of `transaction`.
    pub(crate) is_reported: bool,
    /// The entries that existed when a retry began. They stay readable after their calls have removed them.
    earlier_files: Vec<File>,
}

impl Drop for JournalEntry {
    fn drop(&mut self) {
        if self.transaction.is_none() {
            // A later retry removes an empty entry that remains.
            let _ = self.journal.lock_directory().and_then(|_lock| remove_call_files(&self.path));
        }
    }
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

    /// Returns whether a payment of `sender` with `key` was abandoned, on any network.
    pub fn has_abandoned_entry(&self, sender: &PublicKey, key: &PaymentKey) -> bool {
        let _directory_lock = self.lock_directory();
        self.list_unresolved_paths(sender, key).iter().any(|path| !matches!(try_lock_file(path), Ok(None)))
    }

    /// Returns whether a payment of `sender` with `key` is running or was abandoned on another network.
    pub(crate) fn has_foreign_entry(&self, network_id: &NetworkId, sender: &PublicKey, key: &PaymentKey) -> bool {
        let own_prefix = format!("{}-{:.16}-", format_prefix(sender, key), network_id.to_string());
        self.list_unresolved_paths(sender, key).iter().any(|path| !path.to_string_lossy().contains(&own_prefix))
    }

    /// Returns the saved transaction with `id`, if it was signed for `network_id`. Skips unreadable entries.
    pub(crate) fn find_transaction(&self, network_id: &NetworkId, id: &TransactionId) -> Option<Transaction> {
        let paths = self.list_paths("", &[".json"]).ok()?;
        let mut transactions = paths.iter().filter_map(|path| read_transaction(&mut File::open(path).ok()?).ok()?);
        transactions.find(|saved| saved.id() == id && verify_transactions(network_id, std::slice::from_ref(saved)))
    }

    fn list_unresolved_paths(&self, sender: &PublicKey, key: &PaymentKey) -> Vec<PathBuf> {
        let mut paths = self.list_paths(&format_prefix(sender, key), &[".json"]).unwrap_or_default();
        paths.retain(|path| {
            let saved = File::open(path).and_then(|mut file| read_transaction(&mut file));
            !saved.and_then(|saved| is_resolved(path, saved.as_ref())).unwrap_or(false)
        });
        paths
    }

    /// Opens the file whose lock lets this machine's processes take turns in `lane` of `sender`.
    pub fn open_lane_lock(&self, sender: &PublicKey, lane: u16) -> Result<File, Error> {
        let path = self.directory.join(format!("{sender}-{lane}.lock"));
        fs::create_dir_all(&self.directory).and_then(|()| File::create(path)).map_err(|cause| self.convert_error(cause))
    }

    /// Returns what [`Self::write_last_sequence`] has stored, and its age.
    pub fn read_last_sequence(&self, sender: &PublicKey, lane: u16) -> Option<(u64, Duration)> {
        let path = self.format_sequence_path(sender, lane);
        let age = path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
        Some((fs::read_to_string(path).ok()?.parse().ok()?, age))
    }

    /// Stores the last sequence number of `lane` that a node has accepted. The caller holds the lane's lock.
    pub fn write_last_sequence(&self, sender: &PublicKey, lane: u16, sequence: u64) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        fs::write(self.format_sequence_path(sender, lane), sequence.to_string())
    }

    fn format_sequence_path(&self, sender: &PublicKey, lane: u16) -> PathBuf {
        self.directory.join(format!("{sender}-{lane}.sequence"))
    }

    /// Makes a call visible to its retries. It needs no genesis, so it can precede the first request. A retry passes its
    /// amount in any notation, and the running calls with that amount then keep their entries for it.
    pub fn register_call(
        &self,
        sender: &PublicKey,
        key: &PaymentKey,
        retried_amount: Option<&str>,
    ) -> Result<JournalEntry, Error> {
        let (prefix, is_retry) = (format_prefix(sender, key), retried_amount.is_some());
        let create_entry = || {
            let _directory_lock = self.lock_directory()?;
            let path = self.directory.join(format!("{prefix}-{:016x}.call", rand::random::<u64>()));
            let mut earlier_files = Vec::new();
            if let Some(amount) = retried_amount {
                for earlier_path in self.list_paths(&prefix, &[".json", ".call"])? {
                    let mut file = File::open(&earlier_path)?;
                    if try_lock_file(&earlier_path)?.is_none() {
                        Markers::from_entry(&earlier_path).add_early_retry(amount, &path)?;
                    } else if is_resolved(&earlier_path, read_transaction(&mut file)?.as_ref())? {
                        continue;
                    }
                    earlier_files.push(file);
                }
            }
            let (journal, file) = (self.clone(), LockedFile(File::create_new(&path)?));
            file.0.lock()?;
            Ok(JournalEntry { journal, path, file, transaction: None, is_retry, is_reported: false, earlier_files })
        };
        create_entry().map_err(|cause| self.convert_error(cause))
    }

    /// Gives `entry` the transaction of an abandoned payment that equals `transfer`. A retry otherwise gets that of an
    /// identical call that has run beside it, and fails if a running call may be about to sign that payment.
    pub(crate) fn claim_entry(
        &self,
        entry: &mut JournalEntry,
        network_id: &NetworkId,
        sender: &PublicKey,
        transfer: &Transfer,
    ) -> Result<(), Error> {
        let key_prefix = format_prefix(sender, &PaymentKey::new(transfer.recipient, &transfer.reference));
        let asset = match &transfer.asset {
            Asset::Genesis(id) => id.to_string(),
            Asset::Issued(currency) => format!("{}_{}", currency.code(), currency.issuer()),
        };
        let infix = format!("-{:.16}-{asset}-", network_id.to_string());
        let prefix = format!("{key_prefix}{infix}");
        let is_identical = |saved: &Transaction| {
            saved.body().sender == *sender
                && get_sole_transfer(saved).is_some_and(|other| is_same_payment(other, transfer))
                && verify_transactions(network_id, std::slice::from_ref(saved))
        };
        let mut claim_entry = || {
            let _directory_lock = self.lock_directory()?;
            // An earlier release derived the prefix of a non-ASCII reference from its runtime's Unicode version.
            let mut paths = self.list_paths(if transfer.reference.is_ascii() { &prefix } else { "" }, &[".json"])?;
            paths.retain(|path| path.to_string_lossy().contains(&infix));
            paths.extend(self.list_paths(&key_prefix, &[".call"])?.into_iter().filter(|path| *path != entry.path));
            let (mut abandoned, mut awaited_paths, mut crashed_path, mut has_unsigned_call) =
                (Vec::new(), Vec::new(), None, false);
            for path in paths {
                let mut reader = File::open(&path)?;
                match (try_lock_file(&path)?, read_transaction(&mut reader)?) {
                    (Some(_), saved) if is_resolved(&path, saved.as_ref())? => remove_call_files(&path)?,
                    (Some(file), Some(saved)) if is_identical(&saved) => {
                        let is_reported = Markers::from_entry(&path).is_reported()?;
                        awaited_paths.extend(is_reported.then(|| path.clone()));
                        abandoned.push((is_reported, path, file, saved));
                    }
                    (None, Some(saved)) if entry.is_retry && is_identical(&saved) => {
                        entry.earlier_files.push(reader);
                        awaited_paths.push(path);
                    }
                    (lock, None) if entry.is_retry && path.to_string_lossy().contains(&key_prefix) => match lock {
                        Some(_) => crashed_path = Some(path),
                        None => {
                            has_unsigned_call = true;
                            awaited_paths.push(path);
                        }
                    },
                    _ => {}
                }
            }
            if entry.is_retry {
                Markers::from_entry(&entry.path).withdraw_retry()?;
                for path in awaited_paths {
                    Markers::from_entry(&path).add_retry(transfer.amount, &entry.path)?;
                }
            }
            let own_path = self.directory.join(format!("{prefix}{}.json", get_call_id(&entry.path)));
            let mut joined = None;
            match abandoned.into_iter().min_by_key(|(is_reported, ..)| *is_reported) {
                Some((true, .., saved)) if crashed_path.is_some() => joined = Some(saved),
                Some((is_reported, path, file, saved)) => {
                    // The entry keeps this call's id, which later retries have marked.
                    fs::rename(&path, &own_path)?;
                    let empty_path = std::mem::replace(&mut entry.path, own_path);
                    (entry.file, entry.transaction, entry.is_reported) = (file, Some(saved), is_reported);
                    Markers::from_entry(&path).remove_all()?;
                    return fs::remove_file(empty_path).map(Ok);
                }
                None => {}
            }
            for mut file in entry.earlier_files.drain(..) {
                joined = joined.or(read_transaction(&mut file)?.filter(is_identical));
            }
            if joined.is_none() && has_unsigned_call {
                return Ok(Err(Error::UnresolvedPayment(Error::RunningPayment.into())));
            }
            if let Some(path) = crashed_path {
                remove_call_files(&path)?;
                if let Some(transaction) = joined {
                    return Ok(Err(Error::AmbiguousRetry(*transaction.id())));
                }
            }
            fs::rename(&entry.path, &own_path)?;
            entry.path = own_path;
            if let Some(transaction) = &joined {
                self.write_durably(&entry.file.0, transaction)?;
            }
            entry.transaction = joined;
            Ok(Ok(()))
        };
        claim_entry().map_err(|cause| self.convert_error(cause))?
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
        let file = entry.file.0.try_clone().map_err(|cause| self.convert_error(cause))?;
        let (journal, saved) = (self.clone(), transaction.clone());
        let write_file = move || journal.write_durably(&file, &saved);
        let result = tokio::task::spawn_blocking(write_file).await.map_err(io::Error::other).flatten();
        result.map_err(|cause| self.convert_error(cause))?;
        entry.transaction = Some(transaction.clone());
        Ok(())
    }

    fn write_durably(&self, mut file: &File, transaction: &Transaction) -> io::Result<()> {
        file.write_all(TransactionFile::new(transaction).to_json().as_bytes())?;
        file.sync_all()?;
        if cfg!(unix) { File::open(&self.directory)?.sync_all() } else { Ok(()) }
    }

    /// Records that the payment of `entry` is reported. That also resolves the entries of its other calls, but `entry`
    /// itself stays for a retry that has started later.
    pub(crate) fn remove_entry(&self, entry: JournalEntry, is_resumed: bool) -> Result<(), Error> {
        let remove_files = || {
            let (_directory_lock, markers) = (self.lock_directory()?, Markers::from_entry(&entry.path));
            let Some(transaction) = &entry.transaction else { return remove_call_files(&entry.path) };
            let paths = if is_resumed { self.list_paths("", &[".json"])? } else { Vec::new() };
            for path in paths.iter().filter(|path| **path != entry.path) {
                if read_transaction(&mut File::open(path)?)?.is_some_and(|saved| saved.id() == transaction.id()) {
                    if try_lock_file(path)?.is_some() {
                        remove_call_files(path)?;
                    } else {
                        Markers::from_entry(path).remove_all()?;
                        Markers::from_entry(path).mark_reported()?;
                    }
                }
            }
            markers.withdraw_retry()?;
            if markers.has_retry(transaction)? { markers.mark_reported() } else { remove_call_files(&entry.path) }
        };
        remove_files().map_err(|cause| self.convert_error(cause))
    }

    /// Removes the abandoned entries whose outcome a caller has received in another way.
    pub(crate) fn remove_resolved_entries(&self, has_outcome: impl Fn(&Transaction) -> bool) -> io::Result<()> {
        if self.list_paths("", &[".json"])?.is_empty() {
            return Ok(());
        }
        let _directory_lock = self.lock_directory()?;
        for path in self.list_paths("", &[".json"])? {
            if let Some(mut file) = try_lock_file(&path)?
                && read_transaction(&mut file.0)?.is_some_and(|transaction| has_outcome(&transaction))
            {
                remove_call_files(&path)?;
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

    fn list_paths(&self, prefix: &str, suffixes: &[&str]) -> io::Result<Vec<PathBuf>> {
        list_paths(&self.directory, prefix, suffixes)
    }

    fn convert_error(&self, cause: io::Error) -> Error {
        Error::Journal { directory: self.directory.clone(), cause }
    }
}

fn format_prefix(sender: &PublicKey, key: &PaymentKey) -> String {
    format!("{:.32}", Hash::compute(Domain::PaymentJournal, &(sender, key)).to_string())
}

/// Returns whether the entry at `path`, which holds `saved`, is reported, and no retry awaits it.
fn is_resolved(path: &Path, saved: Option<&Transaction>) -> io::Result<bool> {
    let (markers, Some(saved)) = (Markers::from_entry(path), saved) else { return Ok(false) };
    Ok(markers.is_reported()? && !markers.has_retry(saved)?)
}

/// Removes the entry at `path` and its markers. Needs the directory's lock.
fn remove_call_files(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    Markers::from_entry(path).remove_all()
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
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(TransactionFile::from_json(&bytes).ok().map(|content| content.transaction.0))
}
