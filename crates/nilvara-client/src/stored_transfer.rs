//! Transfers without an idempotency key. Each has one file from before it is sent until its outcome is reported.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use nilvara_types::{Action, Payment, PaymentId, PublicKey, Transaction, Transfer};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{
    Error, PaymentError, PaymentFailure, PaymentOptions, PaymentOutcome, SettlementFailure, TransactionFile,
    VersionedFile, WaitOptions, Wallet, is_same_payment,
    paid_rows::find_invoice_transfer,
    state_file::{LockedFile, UnclaimedFile, list_paths},
    stored_transaction::{TRANSACTIONS_DIRECTORY, derive_continuation, get_sole_transfer, list_stored_transactions},
};

const PAYMENTS_DIRECTORY: &str = "payments-v2";
/// Calls with one `from_height` share their requests.
const FROM_HEIGHT_CACHE_DURATION: Duration = Duration::from_secs(60);

/// The content of `NETWORK_ID/SENDER/CONTENT_HASH-PAYMENT_ID.json`.
#[derive(Serialize, Deserialize)]
struct PaymentFile {
    version: u32,
    /// The id is random, so it has no outcome below this height, and a node needs no earlier history.
    from_height: u64,
}

impl VersionedFile for PaymentFile {
    const NAME: &str = "payment file";
    const VERSION: u32 = 2;
    const MAX_BYTES: usize = 1 << 10;
}

#[derive(Debug)]
enum Identity {
    Payment { id: PaymentId, from_height: u64 },
    Transaction(Transaction),
}

/// A transfer whose file this call owns. If it is dropped without [`Self::remove_file`], the transfer is abandoned.
#[derive(Debug)]
pub struct StoredTransfer {
    file: LockedFile,
    action: Action,
    identity: Identity,
    is_resumed: bool,
}

impl StoredTransfer {
    /// Returns `payment ID` or `transaction ID`.
    pub fn describe_identity(&self) -> String {
        match &self.identity {
            Identity::Payment { id, .. } => format!("payment {id}"),
            Identity::Transaction(transaction) => format!("transaction {}", transaction.id()),
        }
    }

    pub fn get_transaction(&self) -> Option<&Transaction> {
        if let Identity::Transaction(transaction) = &self.identity { Some(transaction) } else { None }
    }

    /// Returns whether the transfer may have settled, or may still settle, after `error`.
    pub fn is_unresolved(&self, error: &Error) -> bool {
        error.is_unresolved(self.is_resumed)
    }

    /// Call this once the result is reported. An identical call is then a new payment.
    pub fn remove_file(self) -> Result<(), Error> {
        let directory = self.file.path.with_file_name("");
        self.file.remove().map_err(|cause| Error::StateDirectory { directory, cause })
    }
}

impl Wallet {
    /// Pays `transfer` under a random id, and returns its outcome. Fails with [`Error::AbandonedPayment`] if an identical call
    /// on this machine has ended without one.
    pub async fn send_transfer(&self, transfer: Transfer, options: WaitOptions) -> Result<PaymentOutcome, Error> {
        let start_time = Instant::now();
        let stored = timeout(options.timeout, self.store_transfer(transfer)).await.map_err(|_| Error::Timeout)??;
        self.finish_transfer(stored, options.subtract_elapsed(start_time)).await
    }

    /// Resumes a call of [`Self::send_transfer`] that has ended without an outcome. Never makes a new payment.
    pub async fn retry_transfer(&self, transfer: Transfer, options: WaitOptions) -> Result<PaymentOutcome, Error> {
        self.finish_transfer(self.resume_transfer(transfer)?, options).await
    }

    async fn finish_transfer(&self, stored: StoredTransfer, options: WaitOptions) -> Result<PaymentOutcome, Error> {
        let options = PaymentOptions { validity: self.validity, ..options.into() };
        let result = self.settle_transfer(&stored, self.compute_deadline_ms(), options, || {}).await;
        if !result.as_ref().is_err_and(|error| stored.is_unresolved(error)) {
            // A remaining file refuses identical calls, which is safe, while an error would hide the outcome.
            let _ = stored.remove_file();
        }
        result
    }

    /// The first step of [`Self::send_transfer`]. Sends nothing. `action` can also queue a transfer or a hold.
    pub async fn store_transfer(&self, action: impl Into<Action>) -> Result<StoredTransfer, Error> {
        let action = action.into();
        self.check_new_transfer(&action)?;
        let (id, from_height) = (PaymentId(rand::random()), self.get_next_height().await?);
        let (directory, prefix) = self.locate_files(&action);
        let content = PaymentFile { version: PaymentFile::VERSION, from_height }.to_json();
        let file = self.create_file(directory.join(format!("{prefix}{id}.json")), content).await?;
        Ok(StoredTransfer { file, action, identity: Identity::Payment { id, from_height }, is_resumed: false })
    }

    /// Like [`Self::store_transfer`], for a plain transaction in the wallet's lane.
    pub async fn store_plain_transfer(&self, transfer: Transfer) -> Result<StoredTransfer, Error> {
        let action = Action::Transfer(transfer.clone());
        self.check_new_transfer(&action)?;
        let transaction = self.sign_transfers(std::slice::from_ref(&transfer), 1).await?.remove(0);
        let path = self.state_directory.join(TRANSACTIONS_DIRECTORY).join(format!("{}.json", transaction.id().digest));
        let file = self.create_file(path, TransactionFile::new(&transaction).to_json()).await?;
        Ok(StoredTransfer { file, action, identity: Identity::Transaction(transaction), is_resumed: false })
    }

    /// The first step of [`Self::retry_transfer`]. Sends nothing.
    pub fn resume_transfer(&self, action: impl Into<Action>) -> Result<StoredTransfer, Error> {
        self.find_abandoned_transfer(&action.into(), true)?.ok_or(Error::NothingToRetry)
    }

    /// Returns the outcome of `stored`, and keeps its file. `report_acceptance` is called once a node holds a plain transaction.
    pub async fn settle_transfer(
        &self,
        stored: &StoredTransfer,
        deadline_ms: Option<u64>,
        options: PaymentOptions,
        report_acceptance: impl FnMut(),
    ) -> Result<PaymentOutcome, Error> {
        let (id, from_height) = match &stored.identity {
            Identity::Payment { id, from_height } => (*id, *from_height),
            Identity::Transaction(transaction) => {
                if stored.is_resumed
                    && options.wait.max_risk.is_none()
                    && let Ok(Ok(Some(outcome))) =
                        timeout(options.wait.timeout, self.client.find_pruned_outcome(transaction)).await
                {
                    return Ok(outcome);
                }
                match self.settle_stored_transaction(transaction, options, report_acceptance).await {
                    Err(Error::RetiredTransaction(_)) => derive_continuation(transaction),
                    result => return result,
                }
            }
        };
        let (payment, start_time) = (Payment::new(id, deadline_ms, stored.action.clone()), Instant::now());
        let send_payment = |from_height| {
            let wait = options.wait.subtract_elapsed(start_time);
            self.send_payment(payment.clone(), PaymentOptions { from_height, refuses_paid_rows: true, wait, ..options })
        };
        // The random id needs no earlier history, but its row does. Only if no node has that, the call continues without it.
        if find_invoice_transfer(&stored.action).is_some() {
            match send_payment(options.from_height.or(self.client.from_height).min(Some(from_height))).await {
                Err(PaymentError {
                    cause: PaymentFailure::Unresolved(SettlementFailure::IncompleteIndex(_)), ..
                }) => {}
                result => return Ok(result?),
            }
        }
        Ok(send_payment(Some(from_height)).await?)
    }

    /// Returns the `from_height` of `id`, if a call without a key has stored it.
    pub(crate) fn find_from_height(&self, id: PaymentId) -> Option<u64> {
        let path = list_paths(&self.get_payments_directory(), "", &format!("-{id}.json")).ok()?.pop()?;
        Some(PaymentFile::from_json(&fs::read(path).ok()?).ok()?.from_height)
    }

    fn check_new_transfer(&self, action: &Action) -> Result<(), Error> {
        if let Action::Transfer(transfer) = action {
            transfer.recipient.check_validity()?;
        }
        action.check_format()?;
        self.find_abandoned_transfer(action, false)?.map_or(Ok(()), |stored| {
            Err(Error::AbandonedPayment { identity: stored.describe_identity(), path: stored.file.path.clone() })
        })
    }

    fn find_abandoned_transfer(&self, action: &Action, is_exclusive: bool) -> Result<Option<StoredTransfer>, Error> {
        let create_stored =
            |file, identity| StoredTransfer { file, action: action.clone(), identity, is_resumed: true };
        // A successor's opening balances contain the payments of the network that it has replaced.
        let is_successor = self.client.genesis().find_predecessor_hash().is_some();
        let find_transfer = || -> io::Result<_> {
            let (directory, prefix) = self.locate_files(action);
            for path in list_paths(&directory, &prefix, ".json")? {
                let Some(file) = LockedFile::open_abandoned(path, is_exclusive)? else { continue };
                let name = file.path.file_stem().unwrap_or_default().to_string_lossy();
                let convert_error = |error| io::Error::other(format!("{}: {error}", file.path.display()));
                let id = name[prefix.len()..].parse().map_err(convert_error)?;
                let from_height = PaymentFile::from_json(&fs::read(&file.path)?).map_err(convert_error)?.from_height;
                return Ok(Some(create_stored(file, Identity::Payment { id, from_height })));
            }
            let Action::Transfer(transfer) = action else { return Ok(None) };
            for (path, transaction) in list_stored_transactions(&self.state_directory, &self.address())? {
                if get_sole_transfer(&transaction).is_some_and(|other| is_same_payment(other, transfer))
                    && (is_successor || self.client.is_signed_for_network(&transaction))
                    && let Some(file) = LockedFile::open_abandoned(path, is_exclusive)?
                {
                    return Ok(Some(create_stored(file, Identity::Transaction(transaction))));
                }
            }
            Ok(None)
        };
        match find_transfer().map_err(|cause| self.convert_error(cause))? {
            Some(stored)
                if stored.get_transaction().is_some_and(|signed| !self.client.is_signed_for_network(signed)) =>
            {
                Err(Error::AbandonedOnOtherNetwork { path: stored.file.path.clone() })
            }
            stored => Ok(stored),
        }
    }

    async fn get_next_height(&self) -> Result<u64, Error> {
        let mut cached = self.cached_from_height.lock().await;
        match *cached {
            Some((time, height)) if time.elapsed() < FROM_HEIGHT_CACHE_DURATION => Ok(height),
            _ => Ok(cached.insert((Instant::now(), self.client.get_next_height(&self.address()).await?)).1),
        }
    }

    fn get_payments_directory(&self) -> PathBuf {
        let network_directory =
            self.state_directory.join(PAYMENTS_DIRECTORY).join(self.client.network_id().to_string());
        network_directory.join(self.address().to_string())
    }

    /// Returns the directory of the files of `action`, and the start of their names.
    fn locate_files(&self, action: &Action) -> (PathBuf, String) {
        (self.get_payments_directory(), format!("{}-", action.compute_content_hash()))
    }

    async fn create_file(&self, path: PathBuf, content: String) -> Result<LockedFile, Error> {
        let result = tokio::task::spawn_blocking(move || LockedFile::create(path, &content)).await;
        result
            .map_err(io::Error::other)
            .flatten()
            .map(UnclaimedFile::claim_file)
            .map_err(|cause| self.convert_error(cause))
    }

    fn convert_error(&self, cause: io::Error) -> Error {
        Error::StateDirectory { directory: self.state_directory.clone(), cause }
    }
}

/// Returns whether `sender` has an abandoned transfer on any network. Needs no node.
pub fn has_abandoned_transfer(state_directory: &Path, sender: &PublicKey) -> bool {
    let transactions = list_stored_transactions(state_directory, sender).unwrap_or_default();
    let networks = list_paths(&state_directory.join(PAYMENTS_DIRECTORY), "", "").unwrap_or_default();
    let payment_paths =
        networks.iter().flat_map(|path| list_paths(&path.join(sender.to_string()), "", ".json")).flatten();
    let mut paths = transactions.into_iter().map(|(path, _)| path).chain(payment_paths);
    paths.any(|path| !matches!(LockedFile::open_abandoned(path, false), Ok(None)))
}
