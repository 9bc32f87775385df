//! The accounts whose funds for fees, or whose keys, a block changes that is not final here. Another node may already report
//! that block final, so a refusal for the final state of such an account would be a false answer.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use nilvara_api::list_legs;
use nilvara_ledger::AdmissionError;
use nilvara_types::{Action, Asset, ExecutedBlock, Hash, Operation, PublicKey, Transaction};
use parking_lot::Mutex;

#[derive(Default)]
pub struct BlockChanges {
    funded_accounts: HashSet<PublicKey>,
    accounts_with_new_keys: HashSet<PublicKey>,
}

impl BlockChanges {
    fn new(transactions: &[Transaction]) -> Self {
        let mut changes = Self::default();
        for transaction in transactions {
            let native_legs = list_legs(transaction).filter(|leg| *leg.asset == Asset::NATIVE);
            changes.funded_accounts.extend(native_legs.map(|leg| leg.recipient));
            let mut operations = transaction.as_plain().into_iter().flat_map(|plain| &plain.body.operations);
            let mut payments = transaction.as_batch().into_iter().flat_map(|batch| &batch.payments);
            if operations.any(|operation| matches!(operation, Operation::SetPolicy(_)))
                || payments.any(|payment| matches!(payment.action, Action::SetPolicy(_)))
            {
                changes.accounts_with_new_keys.insert(*transaction.sender());
            }
        }
        changes
    }

    /// Returns whether the block may remove the cause for which the final state refuses `transaction` with `error`.
    pub fn may_end_refusal(&self, transaction: &Transaction, error: &AdmissionError) -> bool {
        let accounts = match error {
            AdmissionError::Unauthorized => &self.accounts_with_new_keys,
            AdmissionError::CannotPayFee { .. }
            | AdmissionError::UnknownSender
            | AdmissionError::CannotCoverReserve { .. } => &self.funded_accounts,
            _ => return false,
        };
        accounts.contains(transaction.sender()) || accounts.contains(transaction.get_paying_account())
    }
}

/// Reads each block once, and only after a refusal.
#[derive(Default)]
pub struct TentativeChanges(Mutex<HashMap<Hash, Arc<BlockChanges>>>);

impl TentativeChanges {
    /// `blocks` are all tentative ones.
    pub fn list_changes(&self, blocks: &[ExecutedBlock]) -> Vec<Arc<BlockChanges>> {
        let mut cache = self.0.lock();
        let mut previous = std::mem::take(&mut *cache);
        for ExecutedBlock { block, payload, .. } in blocks {
            let changes = previous.remove(&block.hash()).unwrap_or_else(|| BlockChanges::new(payload).into());
            cache.insert(block.hash(), changes);
        }
        cache.values().cloned().collect()
    }
}
