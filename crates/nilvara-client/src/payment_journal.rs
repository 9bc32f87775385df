//! Keeps each signed payment on disk until a caller has received its outcome. The Python SDK shares the files.
//!
//! A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.
//! An empty entry belongs to a call that has not signed, and has the extension `call` until its network is known.
//! The part of an entry's name before the call id is its amount: `m` and minor units, or `x` and significant digits.
//! A name can have `tCODE_WHOLE_FRACTION` before that: the currency and the amount in major units.
//! The `CODE` of an issued currency ends with the last characters of its issuer.
//!
//! Identical calls are interchangeable, so a retry may resume any abandoned payment of an earlier call. It takes a
//! later call's payment, or one that another call holds or has reported, only if it can belong to no other call.

use std::{
    collections::HashSet,
    env,
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_api::Encoded;
use nilvara_types::{
    Amount, Asset, Currency, Domain, Hash, NetworkId, Operation, PublicKey, Transaction, TransactionId, Transfer,
    verify_transactions,
};
use serde::{Deserialize, Serialize};

use crate::{
    Error, PaymentKey, VersionedFile, is_same_payment,
    journal_markers::{Markers, format_significant_digits, get_call_id, list_paths},
    returned_payments::{release_record, retain_record, visit_abandoned_records},
};

/// Keeps the name of a `call` file below 255 bytes.
const MAX_TERMS_TAG_BYTES: usize = 64;
const ISSUER_SUFFIX_LENGTH: usize = 16;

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

/// Returns the transfer of a transaction that has no other operation than a guard, and the transfer to its sender that
/// `nilvara pay` adds for a third lock.
pub fn get_sole_transfer(transaction: &Transaction) -> Option<&Transfer> {
    match transaction.body().operations.as_slice() {
        [Operation::Transfer(transfer)] | [Operation::Transfer(transfer), Operation::Guard(_)] => Some(transfer),
        [Operation::Transfer(padding), Operation::Transfer(transfer), Operation::Guard(guard)]
            if padding.recipient == transaction.body().sender
                && guard.locks.len() > nilvara_types::MAX_LOCKS_PER_TRANSFER =>
        {
            Some(transfer)
        }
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
    pub(crate) path: PathBuf,
    file: LockedFile,
    /// What an earlier call or this one has saved.
    pub(crate) transaction: Option<Transaction>,
    pub(crate) is_retry: bool,
    /// Whether another call has reported the outcome of `transaction`.
    pub(crate) is_reported: bool,
    /// The entries that existed when a retry began. They stay readable after their calls have removed them.
    earlier_files: Vec<File>,
    /// How the name of a `call` file starts if a plain call with the same arguments has created it.
    call_prefix: String,
    /// Whether the caller may retry, so that the entry stays even without a transaction.
    pub(crate) is_unresolved: bool,
}

impl JournalEntry {
    /// Leaves the entry for a retry, even without a transaction.
    pub fn abandon_call(mut self) {
        self.is_unresolved = true;
    }
}

impl Drop for JournalEntry {
    fn drop(&mut self) {
        if self.transaction.is_none()
            && !self.is_unresolved
            && let Ok(_directory_lock) = self.journal.lock_directory()
            && (is_unclaimed_retry(&self.path)
                || Markers::from_entry(&self.path).list_retry_ids().is_ok_and(|ids| ids.is_empty()))
        {
            // A later retry removes an empty entry that remains.
            let _ = remove_call_files(&self.path);
        }
    }
}

/// The entry of another call that may be identical.
struct Candidate {
    path: PathBuf,
    transaction: Option<Transaction>,
    is_running: bool,
    is_reported: bool,
    is_ambiguous: bool,
}

impl Candidate {
    fn get_id(&self) -> Option<&TransactionId> {
        self.transaction.as_ref().map(Transaction::id)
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
        let is_abandoned =
            |path: &PathBuf| !matches!(try_lock_file(path), Ok(None)) && !is_permanent(path).unwrap_or(false);
        self.list_unresolved_paths(sender, key).iter().any(is_abandoned)
    }

    /// Returns the file of a payment that equals `transfer`, and is running or was abandoned on another network.
    /// A permanent entry or the record of a killed process counts only if `is_retry`.
    pub(crate) fn find_foreign_entry(
        &self,
        network_id: &NetworkId,
        sender: &PublicKey,
        transfer: &Transfer,
        is_retry: bool,
    ) -> Result<Option<PathBuf>, Error> {
        let key_prefix = format_prefix(sender, &PaymentKey::new(transfer.recipient, &transfer.reference));
        // An earlier release derived the prefix of a non-ASCII reference from its runtime's Unicode version.
        let prefix = if transfer.reference.is_ascii() { &key_prefix } else { "" };
        let own_infix = format!("-{:.16}-", network_id.to_string());
        let is_foreign = |path: &Path| !get_file_name(path).contains(&own_infix);
        let is_identical = |saved: &Transaction| is_attempt_of(saved, sender, transfer);
        let find_path = || {
            let _directory_lock = self.lock_directory()?;
            for path in self.list_paths(prefix, &[".json"])? {
                if !is_foreign(&path) || (!is_retry && is_permanent(&path)?) {
                    continue;
                }
                let may_sign = get_file_name(&path).starts_with(&key_prefix)
                    && may_have_amount(&path, transfer.amount)
                    && try_lock_file(&path)?.is_none();
                let saved = read_transaction(&mut File::open(&path)?)?;
                if saved.as_ref().map_or(may_sign, is_identical) && !is_resolved(&path, saved.as_ref())? {
                    return Ok(Some(path));
                }
            }
            let mut record_path = None;
            if is_retry {
                visit_abandoned_records(&self.directory, prefix, |path, mut file| {
                    if is_foreign(path) && read_transaction(&mut file)?.as_ref().is_some_and(is_identical) {
                        record_path = Some(path.to_owned());
                    }
                    Ok(())
                })?;
            }
            Ok(record_path)
        };
        find_path().map_err(|cause| self.convert_error(cause))
    }

    /// Returns the saved transaction with `digest`, if it was signed for `network_id`. Skips unreadable entries.
    pub(crate) fn find_transaction(&self, network_id: &NetworkId, digest: &Hash) -> Option<Transaction> {
        let paths = self.list_paths("", &[".json"]).ok()?;
        let mut transactions = paths.iter().filter_map(|path| read_transaction(&mut File::open(path).ok()?).ok()?);
        transactions
            .find(|saved| saved.id().digest == *digest && verify_transactions(network_id, std::slice::from_ref(saved)))
    }

    /// Omits the calls that have ended before they signed. Needs the directory's lock.
    fn list_unresolved_paths(&self, sender: &PublicKey, key: &PaymentKey) -> Vec<PathBuf> {
        let mut paths = self.list_paths(&format_prefix(sender, key), &[".json"]).unwrap_or_default();
        paths.retain(|path| {
            !(path.metadata().is_ok_and(|file| file.len() == 0) && matches!(try_lock_file(path), Ok(Some(_))))
        });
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

    /// Makes a call visible to its retries. It needs no genesis, so it can precede the first request, and `asset` and
    /// `amount` can have any notation. With `is_retry`, the running calls with that amount keep their entries for this one.
    pub fn register_call(
        &self,
        sender: &PublicKey,
        key: &PaymentKey,
        asset: &str,
        amount: &str,
        is_retry: bool,
    ) -> Result<JournalEntry, Error> {
        self.create_call_entry(sender, key, asset, amount, None, is_retry)
    }

    /// Like [`Self::register_call`], for a currency name and an `amount` in major units. Retries of another currency code
    /// or amount ignore this call.
    pub fn register_decimal_call(
        &self,
        sender: &PublicKey,
        key: &PaymentKey,
        asset: &str,
        amount: &str,
        is_retry: bool,
    ) -> Result<JournalEntry, Error> {
        self.create_call_entry(sender, key, asset, amount, format_terms_tag(asset, amount), is_retry)
    }

    fn create_call_entry(
        &self,
        sender: &PublicKey,
        key: &PaymentKey,
        asset: &str,
        amount: &str,
        terms_tag: Option<String>,
        is_retry: bool,
    ) -> Result<JournalEntry, Error> {
        release_record();
        let (prefix, digits) = (format_prefix(sender, key), format_significant_digits(amount));
        let arguments_hash = Hash::compute(Domain::PaymentJournal, &format!("{asset} {amount}"));
        let call_prefix = format!("{prefix}-{:.16}", arguments_hash.to_string());
        let create_entry = || {
            let _directory_lock = self.lock_directory()?;
            let own_prefix = if is_retry { format!("{prefix}-retry") } else { call_prefix.clone() };
            let own_prefix = terms_tag.as_ref().map(|tag| format!("{own_prefix}-{tag}")).unwrap_or(own_prefix);
            let path = self.directory.join(format!("{own_prefix}-{digits:.40}-{:016x}.call", rand::random::<u64>()));
            let mut earlier_files = Vec::new();
            if is_retry {
                for earlier_path in self.list_paths(&prefix, &[".json", ".call"])? {
                    let mut file = File::open(&earlier_path)?;
                    let is_running = try_lock_file(&earlier_path)?.is_none();
                    match (is_running, is_resolved(&earlier_path, read_transaction(&mut file)?.as_ref())?) {
                        (true, false) if may_have_terms(&earlier_path, terms_tag.as_deref()) => {
                            Markers::from_entry(&earlier_path).add_early_retry(amount, &path)?
                        }
                        (false, true) => continue,
                        _ => {}
                    }
                    if !is_permanent(&earlier_path)? {
                        earlier_files.push(file);
                    }
                }
            }
            let file = LockedFile(File::create_new(&path)?);
            file.0.lock()?;
            Ok(JournalEntry {
                journal: self.clone(),
                path,
                file,
                transaction: None,
                is_retry,
                is_reported: false,
                earlier_files,
                call_prefix,
                is_unresolved: false,
            })
        };
        create_entry().map_err(|cause| self.convert_error(cause))
    }

    /// Gives `entry` the transaction of an abandoned payment that equals `transfer`. A retry otherwise gets that of the
    /// only call to which it can belong. It fails if there are several, or if that call is about to sign.
    pub(crate) fn claim_entry(
        &self,
        entry: &mut JournalEntry,
        network_id: &NetworkId,
        sender: &PublicKey,
        transfer: &Transfer,
        currency: Option<&Currency>,
    ) -> Result<(), Error> {
        let terms_tag =
            currency.and_then(|currency| format_terms_tag(&currency.code, &currency.format_amount(transfer.amount)));
        let key_prefix = format_prefix(sender, &PaymentKey::new(transfer.recipient, &transfer.reference));
        let asset = match &transfer.asset {
            Asset::Genesis(id) => id.to_string(),
            Asset::Issued(currency) => format!("{}_{}", currency.code(), currency.issuer()),
        };
        let infix = format!("-{:.16}-{asset}-", network_id.to_string());
        let prefix = format!("{key_prefix}{infix}");
        let is_identical = |saved: &Transaction| {
            is_attempt_of(saved, sender, transfer) && verify_transactions(network_id, std::slice::from_ref(saved))
        };
        let mut claim_entry = || {
            let _directory_lock = self.lock_directory()?;
            // An earlier release derived the prefix of a non-ASCII reference from its runtime's Unicode version.
            let mut paths = self.list_paths(if transfer.reference.is_ascii() { &prefix } else { "" }, &[".json"])?;
            paths.retain(|path| path.to_string_lossy().contains(&infix));
            paths.extend(self.list_paths(&key_prefix, &[".call"])?.into_iter().filter(|path| *path != entry.path));
            let (mut candidates, mut superseded) = (Vec::new(), Vec::new());
            for path in paths {
                if !entry.is_retry && is_permanent(&path)? {
                    continue;
                }
                let is_running = try_lock_file(&path)?.is_none();
                let transaction = read_transaction(&mut File::open(&path)?)?;
                if is_resolved(&path, transaction.as_ref())? || (!is_running && is_unclaimed_retry(&path)) {
                    if is_running {
                        superseded.extend(transaction.filter(is_identical));
                    } else {
                        remove_call_files(&path)?;
                    }
                    continue;
                }
                let has_matching_name = entry.is_retry
                    && get_file_name(&path).starts_with(&key_prefix)
                    && may_have_amount(&path, transfer.amount)
                    && may_have_terms(&path, terms_tag.as_deref());
                if transaction.as_ref().map_or(has_matching_name, is_identical) {
                    let markers = Markers::from_entry(&path);
                    let (is_reported, is_ambiguous) = (markers.is_reported()?, markers.is_ambiguous(transfer.amount)?);
                    candidates.push(Candidate { path, transaction, is_running, is_reported, is_ambiguous });
                }
            }
            let is_held = |id| candidates.iter().any(|other| other.is_running && other.get_id() == Some(id));
            let mut earlier_transactions = Vec::new();
            for mut file in entry.earlier_files.drain(..) {
                earlier_transactions.extend(read_transaction(&mut file)?.filter(is_identical));
            }
            // The payment of a call that began after this retry must stay for that call's own retry.
            let may_resume = |id| !entry.is_retry || earlier_transactions.iter().any(|earlier| earlier.id() == id);
            let abandoned = candidates
                .iter()
                .filter(|other| other.get_id().is_some_and(|id| !is_held(id) && may_resume(id)))
                .filter(|other| !(other.is_reported && (entry.is_retry || other.is_ambiguous)))
                .min_by_key(|other| other.is_reported);
            let mut transaction = abandoned.and_then(|other| other.transaction.clone());
            let later_ids = Markers::from_entry(&entry.path).list_retry_ids()?;
            let is_later = |other: &Candidate| later_ids.iter().any(|id| id == get_call_id(&other.path));
            if entry.is_retry {
                let mut signed = superseded;
                signed.extend(candidates.iter().filter_map(|other| other.transaction.clone()));
                signed.extend(earlier_transactions);
                let mut unsigned = candidates.iter().filter(|other| other.transaction.is_none());
                let payment_count = signed.iter().map(Transaction::id).collect::<HashSet<_>>().len()
                    + unsigned.clone().filter(|other| !is_unclaimed_retry(&other.path)).count();
                let is_ambiguous = payment_count > 1 || candidates.iter().any(|other| other.is_ambiguous);
                Markers::from_entry(&entry.path).withdraw_retry()?;
                for other in
                    candidates.iter().filter(|other| (other.is_running || other.is_reported) && !is_later(other))
                {
                    let markers = Markers::from_entry(&other.path);
                    if is_ambiguous {
                        markers.mark_ambiguous(transfer.amount)?;
                    } else {
                        markers.add_retry(transfer.amount, &entry.path)?;
                    }
                }
                if transaction.is_none() {
                    transaction = match signed.pop() {
                        Some(other) if is_ambiguous => return Ok(Err(Error::AmbiguousRetry(*other.id()))),
                        None if unsigned.any(|other| other.is_running) => {
                            return Ok(Err(Error::UnresolvedPayment(Error::RunningPayment.into())));
                        }
                        None => {
                            let mut returned = None;
                            visit_abandoned_records(&self.directory, &prefix, |_, mut file| {
                                returned = returned.take().or(read_transaction(&mut file)?.filter(is_identical));
                                Ok(())
                            })?;
                            if let Some(other) = returned {
                                return Ok(Err(Error::AmbiguousRetry(*other.id())));
                            }
                            None
                        }
                        joined => joined,
                    };
                }
            }

            let tag_part = terms_tag.as_ref().map(|tag| format!("{tag}-")).unwrap_or_default();
            let format_path =
                |call_id: &str| self.directory.join(format!("{prefix}{tag_part}m{}-{call_id}.json", transfer.amount));
            if let Some(resumed) = transaction.as_ref().filter(|_| !entry.is_retry) {
                // This call may be meant as a second payment, so a retry must count two callers.
                File::create(format_path(&format_second_call_id(resumed)))?;
            }
            let own_path = format_path(get_call_id(&entry.path));
            let id = transaction.as_ref().map(Transaction::id);
            let (running, mut ended): (Vec<_>, Vec<_>) =
                candidates.iter().filter(|other| other.get_id() == id).partition(|other| other.is_running);
            // Significant digits do not prove that a `call` file belongs to an identical call.
            ended.retain(|other| {
                id.is_some()
                    || [&prefix, &entry.call_prefix].iter().any(|start| get_file_name(&other.path).starts_with(*start))
            });
            if let Some(replaced) = ended.pop() {
                let file = try_lock_file(&replaced.path)?.ok_or(io::ErrorKind::WouldBlock)?;
                if id.is_none() {
                    // A crash can have left part of a transaction.
                    file.0.set_len(0)?;
                }
                // The entry keeps this call's id, which later retries have marked.
                fs::rename(&replaced.path, &own_path)?;
                (entry.file, entry.is_unresolved) = (file, true);
                fs::remove_file(std::mem::replace(&mut entry.path, own_path))?;
                Markers::from_entry(&replaced.path).remove_all()?;
            } else {
                fs::rename(&entry.path, &own_path)?;
                (entry.path, entry.is_unresolved) = (own_path, true);
                transaction.iter().try_for_each(|joined| self.write_durably(&entry.file.0, joined))?;
            }
            // One entry per transaction counts: that of the latest call.
            if id.is_some() {
                ended.iter().try_for_each(|other| remove_call_files(&other.path))?;
                for other in running {
                    Markers::from_entry(if is_later(other) { &entry.path } else { &other.path }).mark_superseded()?;
                }
            }
            (entry.transaction, entry.is_reported) = (transaction, abandoned.is_some_and(|other| other.is_reported));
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

    /// Records that the payment of `entry` is reported. The entry stays for a retry that has started later.
    /// Unless `is_received`, the caller has yet to get the outcome, and the thread retains a record.
    pub(crate) fn remove_entry(&self, entry: JournalEntry, is_received: bool) -> Result<(), Error> {
        let remove_files = || {
            let (_directory_lock, markers) = (self.lock_directory()?, Markers::from_entry(&entry.path));
            let Some(transaction) = &entry.transaction else { return remove_call_files(&entry.path) };
            markers.withdraw_retry()?;
            if markers.has_retry(transaction)? {
                return markers.mark_reported();
            }
            self.remove_second_call(transaction)?;
            if is_received {
                return remove_call_files(&entry.path);
            }
            entry.file.0.unlock()?;
            retain_record(&self.directory, get_file_name(&entry.path))?;
            markers.remove_all()
        };
        remove_files().map_err(|cause| self.convert_error(cause))
    }

    /// Records that a cancellation has reported the abandoned transaction `id` as final. Its entry stays for a retry.
    pub(crate) fn mark_settled_entry(&self, id: &TransactionId) -> io::Result<()> {
        for path in self.list_paths("", &[".json"])? {
            let (_directory_lock, markers) = (self.lock_directory()?, Markers::from_entry(&path));
            if let Ok(Some(mut file)) = try_lock_file(&path)
                && let Some(saved) = read_transaction(&mut file.0)?.filter(|saved| saved.id() == id)
                && let Some(transfer) = get_sole_transfer(&saved)
                && !markers.is_reported()?
            {
                markers.add_retry(transfer.amount, Path::new("cancel"))?;
                markers.mark_reported()?;
            }
        }
        Ok(())
    }

    /// Removes the abandoned entries whose outcome a caller has received in another way.
    pub(crate) fn remove_resolved_entries(&self, has_outcome: impl Fn(&Transaction) -> bool) -> io::Result<()> {
        if self.list_paths("", &[".json"])?.is_empty() {
            return Ok(());
        }
        let _directory_lock = self.lock_directory()?;
        let mut paths = self.list_paths("", &[".json"])?;
        // The loop removes unsigned entries, so it must not open them.
        paths.retain(|path| path.metadata().is_ok_and(|file| file.len() > 0));
        for path in paths {
            if let Some(mut file) = try_lock_file(&path)?
                && let Some(transaction) = read_transaction(&mut file.0)?.filter(&has_outcome)
            {
                self.remove_second_call(&transaction)?;
                remove_call_files(&path)?;
            }
        }
        Ok(())
    }

    /// Removes the unsigned entry of the plain calls that have resumed `transaction`, unless a retry has yet to count it.
    /// Needs the directory's lock.
    fn remove_second_call(&self, transaction: &Transaction) -> io::Result<()> {
        for path in self.list_paths("", &[&format!("-{}.json", format_second_call_id(transaction))])? {
            let prefix = get_file_name(&path).split('-').next().unwrap_or_default();
            if self.list_paths(&format!("{prefix}-retry-"), &[".call"])?.is_empty() {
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

fn is_attempt_of(saved: &Transaction, sender: &PublicKey, transfer: &Transfer) -> bool {
    saved.body().sender == *sender && get_sole_transfer(saved).is_some_and(|other| is_same_payment(other, transfer))
}

fn format_second_call_id(transaction: &Transaction) -> String {
    format!("{:.16}", transaction.id().digest.to_string())
}

fn format_prefix(sender: &PublicKey, key: &PaymentKey) -> String {
    format!("{:.32}", Hash::compute(Domain::PaymentJournal, &(sender, key)).to_string())
}

/// Returns whether the entry at `path`, which holds `saved`, is reported, and no retry awaits it.
fn is_resolved(path: &Path, saved: Option<&Transaction>) -> io::Result<bool> {
    let (markers, Some(saved)) = (Markers::from_entry(path), saved) else { return Ok(false) };
    Ok(markers.is_reported()? && !markers.has_retry(saved)?)
}

/// Returns whether the entry at `path` is reported and ambiguous. No call takes it over, and it only makes retries fail.
fn is_permanent(path: &Path) -> io::Result<bool> {
    let markers = Markers::from_entry(path);
    if let Some(amount) = get_amount_part(path).strip_prefix('m').and_then(|digits| digits.parse().ok()) {
        return Ok(markers.is_reported()? && markers.is_ambiguous(amount)?);
    }
    let saved = read_transaction(&mut File::open(path)?)?;
    let Some(transfer) = saved.as_ref().and_then(get_sole_transfer) else { return Ok(false) };
    Ok(markers.is_reported()? && markers.is_ambiguous(transfer.amount)?)
}

fn get_file_name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// Returns whether `path` belongs to a retry before `claim_entry`, which stands for no payment of its own.
fn is_unclaimed_retry(path: &Path) -> bool {
    get_file_name(path).contains("-retry-")
}

/// Returns `None` unless `asset` starts with a currency code, and `amount` is digits with an optional decimal point.
fn format_terms_tag(asset: &str, amount: &str) -> Option<String> {
    let (code, issuer) = asset.split_once(':').unwrap_or((asset, ""));
    let code = format!("{code}{}", issuer.get(issuer.len().saturating_sub(ISSUER_SUFFIX_LENGTH)..)?);
    let (whole, fraction) = amount.split_once('.').unwrap_or((amount, ""));
    let is_valid = code.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    let tag =
        format!("t{}_{}_{}", code.to_ascii_uppercase(), whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
    (is_valid && tag.len() <= MAX_TERMS_TAG_BYTES).then_some(tag)
}

/// A missing tag matches any.
fn may_have_terms(path: &Path, terms_tag: Option<&str>) -> bool {
    let other_tag = get_file_name(path).rsplit('-').nth(2).filter(|part| part.starts_with('t'));
    terms_tag.zip(other_tag).is_none_or(|(own, other)| own == other)
}

fn get_amount_part(path: &Path) -> &str {
    get_file_name(path).rsplit('-').nth(1).unwrap_or_default()
}

/// The name of an earlier release's entry has no amount, and matches any.
fn may_have_amount(path: &Path, amount: Amount) -> bool {
    let part = get_amount_part(path);
    !part.starts_with(['m', 'x'])
        || part == format!("m{amount}")
        || part == format_significant_digits(&amount.to_string())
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
