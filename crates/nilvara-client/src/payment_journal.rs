//! Keeps each signed payment on disk until a caller has received its outcome. The Python SDK shares the files.
//!
//! A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.
//! An empty entry belongs to a call that has not signed, and has the extension `call` until its network is known. A
//! `retry` file requests a copy of such a call's transaction.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
};

use nilvara_api::Encoded;
use nilvara_types::{Asset, Domain, Hash, NetworkId, Operation, PublicKey, Transaction, Transfer, verify_transactions};
use serde::{Deserialize, Serialize};

use crate::{Error, PaymentKey, VersionedFile, is_same_payment};

/// The number of hexadecimal digits that end the stem of an entry's name.
const CALL_ID_LENGTH: usize = 16;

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
pub struct JournalEntry {
    pub(crate) journal: PaymentJournal,
    path: PathBuf,
    file: LockedFile,
    /// What an earlier call or this one has saved.
    pub(crate) transaction: Option<Transaction>,
    pub(crate) is_retry: bool,
    /// The entries that existed when a retry began. They stay readable after their calls have removed them.
    earlier_files: Vec<File>,
}

impl Drop for JournalEntry {
    fn drop(&mut self) {
        if self.transaction.is_none() {
            // A later retry removes an empty entry that remains.
            let _ = self.journal.lock_directory().and_then(|_lock| self.journal.remove_call_files(&self.path));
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

    /// Returns whether a payment of `sender` with `key` is running or was abandoned, on any network.
    pub fn has_entry(&self, sender: &PublicKey, key: &PaymentKey) -> bool {
        self.list_paths(&format_prefix(sender, key), &[".json"]).is_ok_and(|paths| !paths.is_empty())
    }

    /// Like [`Self::has_entry`], for the networks other than `network_id`.
    pub(crate) fn has_foreign_entry(&self, network_id: &NetworkId, sender: &PublicKey, key: &PaymentKey) -> bool {
        let prefix = format_prefix(sender, key);
        let own_prefix = format!("{prefix}-{:.16}-", network_id.to_string());
        self.list_paths(&prefix, &[".json"])
            .is_ok_and(|paths| paths.iter().any(|path| !path.to_string_lossy().contains(&own_prefix)))
    }

    /// Opens the file whose lock lets this machine's processes take turns in `lane` of `sender`.
    pub fn open_lane_lock(&self, sender: &PublicKey, lane: u16) -> Result<File, Error> {
        let path = self.directory.join(format!("{sender}-{lane}.lock"));
        fs::create_dir_all(&self.directory).and_then(|()| File::create(path)).map_err(|cause| self.convert_error(cause))
    }

    /// Makes a call visible to its retries. It needs no genesis, so it can precede the first request.
    pub fn register_call(&self, sender: &PublicKey, key: &PaymentKey, is_retry: bool) -> Result<JournalEntry, Error> {
        let prefix = format_prefix(sender, key);
        let create_entry = || {
            let _directory_lock = self.lock_directory()?;
            let earlier_paths = if is_retry { self.list_paths(&prefix, &[".json", ".call"])? } else { Vec::new() };
            let earlier_files = earlier_paths.iter().map(File::open).collect::<io::Result<_>>()?;
            let path = self.directory.join(format!("{prefix}-{}.call", generate_call_id()));
            let file = LockedFile(File::create_new(&path)?);
            file.0.lock()?;
            Ok(JournalEntry { journal: self.clone(), path, file, transaction: None, is_retry, earlier_files })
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
        let key_prefix = format_prefix(sender, &PaymentKey::from_transfer(transfer));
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
            let (mut unsigned_paths, mut crashed_path) = (Vec::new(), None);
            for path in paths {
                let mut reader = File::open(&path)?;
                match (try_lock_file(&path)?, read_transaction(&mut reader)?) {
                    (Some(file), Some(saved)) if is_identical(&saved) => {
                        self.remove_call_files(&entry.path)?;
                        (entry.path, entry.file, entry.transaction) = (path, file, Some(saved));
                        return Ok(Ok(()));
                    }
                    (None, Some(_)) if entry.is_retry => entry.earlier_files.push(reader),
                    (lock, None) if entry.is_retry && path.to_string_lossy().contains(&key_prefix) => match lock {
                        Some(_) => crashed_path = Some(path),
                        None => unsigned_paths.push(path),
                    },
                    _ => {}
                }
            }
            let mut joined = None;
            for mut file in entry.earlier_files.drain(..) {
                joined = joined.or(read_transaction(&mut file)?.filter(is_identical));
            }
            if joined.is_none() && !unsigned_paths.is_empty() {
                for path in unsigned_paths {
                    File::create(self.directory.join(format!(
                        "{prefix}{}.{}.retry",
                        get_call_id(&path),
                        transfer.amount
                    )))?;
                }
                return Ok(Err(Error::UnresolvedPayment(Error::RunningPayment.into())));
            }
            let path = self.directory.join(format!("{prefix}{}.json", get_call_id(&entry.path)));
            fs::rename(&entry.path, &path)?;
            entry.path = path;
            if let Some(transaction) = &joined {
                self.write_durably(&entry.file.0, transaction)?;
            }
            entry.transaction = joined;
            if let Some(path) = crashed_path {
                self.remove_call_files(&path)?;
                if let Some(transaction) = &entry.transaction {
                    return Ok(Err(Error::AmbiguousRetry(*transaction.id())));
                }
            }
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
        let (journal, path, saved) = (self.clone(), entry.path.clone(), transaction.clone());
        let write_files = move || {
            journal.write_durably(&file, &saved)?;
            let amount = get_sole_transfer(&saved).map_or(0, |transfer| transfer.amount);
            let (_directory_lock, request_path) =
                (journal.lock_directory()?, path.with_extension(format!("{amount}.retry")));
            if request_path.try_exists()? {
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                let copy_path = path.with_file_name(name.replace(get_call_id(&path), &generate_call_id()));
                journal.write_durably(&File::create_new(copy_path)?, &saved)?;
            }
            Ok(())
        };
        let result = tokio::task::spawn_blocking(write_files).await.map_err(io::Error::other).flatten();
        result.map_err(|cause| self.convert_error(cause))?;
        entry.transaction = Some(transaction.clone());
        Ok(())
    }

    fn write_durably(&self, mut file: &File, transaction: &Transaction) -> io::Result<()> {
        file.write_all(TransactionFile::new(transaction).to_json().as_bytes())?;
        file.sync_all()?;
        if cfg!(unix) { File::open(&self.directory)?.sync_all() } else { Ok(()) }
    }

    /// A resumed payment can have an abandoned entry for each of its calls, and its report resolves them all.
    pub(crate) fn remove_entry(&self, entry: JournalEntry, is_resumed: bool) -> Result<(), Error> {
        let remove_files = || {
            if is_resumed && let Some(transaction) = &entry.transaction {
                self.remove_resolved_entries(|saved| saved.id() == transaction.id())?;
            }
            self.lock_directory().and_then(|_lock| self.remove_call_files(&entry.path))
        };
        remove_files().map_err(|cause| self.convert_error(cause))
    }

    /// Removes the entry at `path` and the requests for its transaction. Needs the directory's lock.
    fn remove_call_files(&self, path: &Path) -> io::Result<()> {
        let requests = self.list_paths("", &[".retry"])?;
        requests.iter().filter(|request| get_call_id(request) == get_call_id(path)).try_for_each(fs::remove_file)?;
        fs::remove_file(path)
    }

    /// Removes the abandoned entries whose outcome a caller has received in another way.
    pub(crate) fn remove_resolved_entries(&self, is_resolved: impl Fn(&Transaction) -> bool) -> io::Result<()> {
        if self.list_paths("", &[".json"])?.is_empty() {
            return Ok(());
        }
        let _directory_lock = self.lock_directory()?;
        for path in self.list_paths("", &[".json"])? {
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

    fn list_paths(&self, prefix: &str, suffixes: &[&str]) -> io::Result<Vec<PathBuf>> {
        let mut entries = fs::read_dir(&self.directory)?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|entry| {
            entry
                .file_name()
                .to_str()
                .is_some_and(|name| name.starts_with(prefix) && suffixes.iter().any(|suffix| name.ends_with(suffix)))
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

fn generate_call_id() -> String {
    format!("{:0CALL_ID_LENGTH$x}", rand::random::<u64>())
}

fn get_call_id(path: &Path) -> &str {
    path.file_prefix().and_then(|stem| stem.to_str()?.rsplit('-').next()).unwrap_or_default()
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
