//! Plain transactions in files: those of `transfer --lane` and `--transaction-file`, and all that earlier releases have left
//! open. Each is resolved by its transaction id.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use nilvara_api::{Encoded, Reason, ReferenceQuery, Status, TransactionStatus, WaitQuery, unquote_reference};
use nilvara_types::{
    LEDGER_TIME_BLOCK_VERSION, LaneKey, Operation, PaymentId, PublicKey, RETIRED_LANES, Transaction, TransactionBody,
    TransactionId, Transfer, verify_transactions,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Client, Error, NodeClient, PaymentOptions, PaymentOutcome, RequestError, VersionedFile, WaitOptions, Wallet,
    state_file::list_paths,
};

pub const TRANSACTIONS_DIRECTORY: &str = "payments-v1";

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

/// Returns the transfer of a plain transaction that has no other operation than a guard.
pub fn get_sole_transfer(transaction: &Transaction) -> Option<&Transfer> {
    match transaction.as_plain()?.body.operations.as_slice() {
        [Operation::Transfer(transfer)] | [Operation::Transfer(transfer), Operation::Guard(_)] => Some(transfer),
        _ => None,
    }
}

/// Returns whether the transfers differ at most in the spelling of their references.
pub fn is_same_payment(left: &Transfer, right: &Transfer) -> bool {
    (left.recipient, &left.asset, left.amount) == (right.recipient, &right.asset, right.amount)
        && unquote_reference(&left.reference) == unquote_reference(&right.reference)
}

/// Returns the transactions of `sender` whose outcome no call has reported. A file without one belongs to a call that has sent
/// nothing.
pub(crate) fn list_stored_transactions(
    state_directory: &Path,
    sender: &PublicKey,
) -> io::Result<Vec<(PathBuf, Transaction)>> {
    let (directory, mut transactions) = (state_directory.join(TRANSACTIONS_DIRECTORY), Vec::new());
    for path in list_paths(&directory, "", ".json")? {
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let prefix = format!("{}.", name.rsplit('-').next().unwrap_or_default());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        if let Ok(TransactionFile { transaction: Encoded(transaction), .. }) = TransactionFile::from_json(&bytes)
            && transaction.sender() == sender
            // A reported entry of `9d47542` stays open for each retry that has not learnt its outcome.
            && !(directory.join(format!("{prefix}reported")).try_exists()?
                && list_paths(&directory, &prefix, ".retry")?.is_empty())
        {
            transactions.push((path, transaction));
        }
    }
    Ok(transactions)
}

/// Returns the body of `transaction` if no block of version 4 can contain it.
pub(crate) fn find_retired_body(transaction: &Transaction) -> Option<&TransactionBody> {
    let body = &transaction.as_plain()?.body;
    (body.find_guard().is_some() || RETIRED_LANES.contains(&body.lane)).then_some(body)
}

/// Returns the id and the `from_height` under which the journal entry of a retired `transaction` continues. Every copy of the
/// entry has the same.
pub(crate) fn derive_continuation(transaction: &Transaction) -> (PaymentId, u64) {
    let guard = transaction.as_plain().and_then(|plain| plain.body.find_guard());
    (transaction.id().digest.into(), guard.map_or(0, |guard| guard.read_height) + 1)
}

impl Wallet {
    /// Like [`Client::settle_transaction`], and fills gaps as [`Self::settle_transactions`] does. `report_acceptance` is called
    /// once a node holds `transaction`.
    pub async fn settle_stored_transaction(
        &self,
        transaction: &Transaction,
        options: PaymentOptions,
        mut report_acceptance: impl FnMut(),
    ) -> Result<PaymentOutcome, Error> {
        let can_settle = find_retired_body(transaction).is_none() && !self.client.may_be_of_predecessor(transaction);
        let Some(plain) = transaction.as_plain().filter(|_| can_settle) else {
            return self.client.settle_transaction(transaction, options.wait).await;
        };
        // The key that signed it may be replaced by now. A new signature keeps the id.
        let transactions = [self.sign_body(plain.body.clone()).await?];
        let mut statuses = if options.skips_outcome {
            self.client.submit_transactions(&transactions, options.wait.timeout).await?
        } else {
            self.settle_transactions(&transactions, options.wait, |_| report_acceptance()).await?
        };
        report_acceptance();
        Ok(statuses.remove(0).into())
    }
}

impl Client {
    pub fn is_signed_for_network(&self, transaction: &Transaction) -> bool {
        verify_transactions(self.network_id(), std::slice::from_ref(transaction))
    }

    /// Returns whether this network has replaced another, and `transaction` was not signed for it.
    pub(crate) fn may_be_of_predecessor(&self, transaction: &Transaction) -> bool {
        self.genesis().find_predecessor_hash().is_some() && !self.is_signed_for_network(transaction)
    }

    /// Returns whether `status` is a rejection after which an earlier release signs the payment again under another id.
    pub async fn may_have_other_id(&self, status: &TransactionStatus) -> Result<bool, RequestError> {
        let Some(id) = &status.conflicting_id else { return Ok(status.reason == Some(Reason::GuardConflict)) };
        let winner = self.call_with_retries(|node| async move { node.get_transaction_content(id).await }).await?;
        Ok(RETIRED_LANES.contains(&winner.lane) && !winner.transfers.is_empty())
    }

    /// Returns the outcome of a signed draft, acceptance or stored transaction. Only ever resends `transaction`. Waits for the
    /// resolution of an instruction.
    pub async fn settle_transaction(
        &self,
        transaction: &Transaction,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        if transaction.as_batch().is_some() {
            let options = PaymentOptions { waits_for_resolution: true, ..options.into() };
            return Ok(self.settle_batch(transaction, options).await?);
        }
        let status = match find_retired_body(transaction).filter(|_| !self.may_be_of_predecessor(transaction)) {
            Some(body) => timeout(options.timeout, self.resolve_retired_transaction(transaction, body, options))
                .await
                .map_err(|_| Error::Timeout)??,
            None => self.settle_transactions(std::slice::from_ref(transaction), options, |_| {}).await?.remove(0),
        };
        Ok(status.into())
    }

    /// Returns the settlement of `transaction` if the nodes lack its block, and their index has its reference.
    pub(crate) async fn find_pruned_outcome(
        &self,
        transaction: &Transaction,
    ) -> Result<Option<PaymentOutcome>, RequestError> {
        let (Some(transfer), id) = (get_sole_transfer(transaction), *transaction.id()) else { return Ok(None) };
        if self.get_transaction(&id).await?.reason != Some(Reason::HistoryUnavailable) {
            return Ok(None);
        }
        let list = self.look_up_references(transaction.sender(), &[self.create_query(transfer)], None).await?;
        let position =
            list.results.concat().into_iter().find(|other| other.transaction_id == id).and_then(|other| other.position);
        let status = TransactionStatus {
            reason: None,
            position,
            ..TransactionStatus::without_outcome(id, Status::Final, Reason::NotSeen)
        };
        Ok(position.map(|_| status.into()))
    }

    pub(crate) fn create_query(&self, transfer: &Transfer) -> ReferenceQuery {
        let asset = self.genesis().get_currency(&transfer.asset).code.clone();
        ReferenceQuery { recipient: transfer.recipient, asset, reference: transfer.reference.clone(), amount: None }
    }

    async fn resolve_retired_transaction(
        &self,
        transaction: &Transaction,
        body: &TransactionBody,
        options: WaitOptions,
    ) -> Result<TransactionStatus, Error> {
        let status = if self.has_used_sequence(body).await? { self.read_outcome(transaction).await? } else { None };
        let may_continue = status.as_ref().is_none_or(|status| status.reason == Some(Reason::GuardConflict));
        let other_id = if may_continue { self.find_other_attempt(transaction, body).await? } else { None };
        let id = other_id.or(status.map(|status| status.id)).ok_or(Error::RetiredTransaction(*transaction.id()))?;
        Ok(self.wait_for_ids(&[id], true, options).await?.remove(0))
    }

    /// Returns whether the sequence number of `body` is used at a height after the upgrade. A transaction's status cannot show
    /// that it is not: it states no height, and behind a load balancer each request can reach another node.
    async fn has_used_sequence(&self, body: &TransactionBody) -> Result<bool, RequestError> {
        // A node answers a look-up only once a block of version 4 is final.
        let from_height = self.get_next_height(&body.sender).await?;
        let height =
            self.look_up_payments(&body.sender, &[PaymentId([0; 16])], Some(from_height)).await?.checked_height;
        let read_account = |node: NodeClient| async move {
            let account = Some(node.get_account(&body.sender).await?).filter(|account| account.height >= height);
            account.ok_or_else(|| RequestError::Behind { url: node.url().to_owned(), height })
        };
        let lanes = self.call_with_retries(read_account).await?.lanes;
        Ok(lanes.iter().any(|view| view.lane == body.lane && body.sequence < view.next_sequence))
    }

    /// For a retired `transaction` whose sequence number is used. Returns `None` if that happened after the upgrade, and so
    /// decides nothing.
    async fn read_outcome(&self, transaction: &Transaction) -> Result<Option<TransactionStatus>, RequestError> {
        let read_status = |node: NodeClient| async move {
            let status = node.get_transactions(&[*transaction.id()], WaitQuery::default()).await?.remove(0);
            let reason = match status.reason {
                _ if status.status.is_outcome() => return Ok(status),
                Some(reason @ (Reason::HistoryUnavailable | Reason::Halted)) => reason,
                _ => Reason::Syncing,
            };
            Err(RequestError::IncompleteIndex { url: node.url().to_owned(), reason })
        };
        let status = self.call_with_retries(read_status).await?;
        let Some(position) = status.position.filter(|_| status.reason == Some(Reason::Conflict)) else {
            return Ok(Some(status));
        };
        let winner =
            self.call_with_retries(|node| async move { node.get_executed_block(position.height).await }).await?;
        Ok((winner.block.header().version < LEDGER_TIME_BLOCK_VERSION).then_some(status))
    }

    /// A guard made a transfer yield to a row of `pay`, and its signer sent it again after an unrelated conflict. Returns such a
    /// final transaction, which is always in a retired lane.
    async fn find_other_attempt(
        &self,
        transaction: &Transaction,
        body: &TransactionBody,
    ) -> Result<Option<TransactionId>, Error> {
        let (Some(guard), Some(transfer)) = (body.find_guard(), get_sole_transfer(transaction)) else {
            return Ok(None);
        };
        let query = self.create_query(transfer);
        let list = self.look_up_references(&body.sender, &[query], Some(guard.read_height + 1)).await?;
        let is_retired =
            |id: &TransactionId| RETIRED_LANES.clone().any(|lane| LaneKey::new(&body.sender, lane) == id.lane_key);
        let matches = list
            .results
            .into_iter()
            .flatten()
            .filter(|other| other.amount == transfer.amount && other.position.is_some());
        Ok(matches.map(|other| other.transaction_id).find(is_retired))
    }
}
