//! The rules of docs/ledger.md for a batch of payments with ids.

use foldhash::HashMap;

use super::execution::{InclusionError, Replay};
use crate::history::{Action, Batch, ExecutionResult, Payment, PaymentKey, Transaction};

const WINDOW_HEIGHTS: u64 = 256;
const SHARED_PREFIX: u128 = u32::from_be_bytes(*b"SHRD") as u128;
const EXCLUSIVE_PREFIX: u128 = u32::from_be_bytes(*b"EXCL") as u128;
const ANY_EXCLUSIVE_ID: u128 = u128::from_be_bytes(*b"ANY EXCLUSIVE ID");
const ANY_SECONDARY_ID: u128 = u128::from_be_bytes(*b"ANY SECONDARY ID");

/// The ids that a secondary id stands for.
struct Claim {
    /// The last needs no retention.
    conflicting_ids: [Option<u128>; 3],
    recorded_ids: [Option<u128>; 2],
}

impl Claim {
    fn new(id: u128, version: u8) -> Self {
        let [shared_id, exclusive_id] =
            [SHARED_PREFIX, EXCLUSIVE_PREFIX].map(|prefix| Some(prefix << 96 | id << 32 >> 72 << 40));
        let (conflicting_ids, recorded_ids) = match id >> 96 {
            _ if version < 5 => ([Some(id), None, None], [Some(id), None]),
            SHARED_PREFIX => ([exclusive_id, None, None], [shared_id, None]),
            EXCLUSIVE_PREFIX => {
                ([exclusive_id, shared_id, Some(ANY_SECONDARY_ID)], [exclusive_id, Some(ANY_EXCLUSIVE_ID)])
            }
            _ => ([Some(id), None, Some(ANY_EXCLUSIVE_ID)], [Some(id), Some(ANY_SECONDARY_ID)]),
        };
        Self { conflicting_ids, recorded_ids }
    }
}

/// Unlike the ledger, it keeps every outcome, and derives from the rules which of them a ledger can know.
#[derive(Default)]
pub struct PaymentMemory {
    /// The height of the last block without batches.
    pub upgrade_height: u64,
    last_outcome_heights: HashMap<PaymentKey, u64>,
    retentions: HashMap<PaymentKey, Retention>,
}

#[derive(Clone, Copy)]
struct Retention {
    first_checked_height: u64,
    end_ms: u64,
}

impl PaymentMemory {
    pub fn record_outcome(&mut self, key: PaymentKey, height: u64) {
        self.last_outcome_heights.insert(key, height);
    }

    fn has_outcome_above(&self, key: PaymentKey, height: u64) -> bool {
        self.last_outcome_heights.get(&key) > Some(&height)
    }
}

impl<'a> Replay<'a> {
    /// Returns the result of each payment.
    pub fn execute_batch(
        &mut self,
        transaction: &'a Transaction,
        batch: &'a Batch,
    ) -> Result<Vec<ExecutionResult>, InclusionError> {
        let (sender, payer) = (transaction.sender, batch.fee_payer.unwrap_or(transaction.sender));
        let retained_ids = self
            .list_claims(&batch.payments)
            .into_iter()
            .flat_map(|claim| claim.conflicting_ids.into_iter().take(2))
            .flatten();
        let mut ids = retained_ids.chain(batch.payments.iter().map(|payment| payment.id));
        if !ids.all(|id| self.remembers_payment(batch, (sender, id))) {
            return Err(InclusionError::OutsideWindow);
        }
        let is_duplicate = |payment: &Payment| {
            self.payments.has_outcome_above((sender, payment.id), batch.checked_height)
                || self.book.excludes_action((sender, payment.id), &payment.action)
        };
        let duplicates = Vec::from_iter(batch.payments.iter().map(is_duplicate));
        if !duplicates.contains(&false) || (batch.is_atomic && duplicates.contains(&true)) {
            return Err(InclusionError::DuplicatePayments);
        }
        self.charge_fee(transaction, payer, count_fee_units(transaction, batch))?;
        let (mut results, mut claims) = (Vec::new(), Vec::new());
        let group_length = if batch.is_atomic { batch.payments.len() } else { 1 };
        for (group, duplicates) in batch.payments.chunks(group_length).zip(duplicates.chunks(group_length)) {
            let result = if duplicates[0] {
                ExecutionResult::Duplicate
            } else {
                self.execute_payments(transaction, batch, group)
            };
            results.extend(group.iter().map(|_| result));
            if result == ExecutionResult::Settled {
                claims.extend(self.list_claims(group));
            }
        }
        for id in claims.into_iter().flat_map(|claim| claim.recorded_ids).flatten() {
            self.payments.record_outcome((sender, id), self.height);
        }
        Ok(results)
    }

    fn list_claims(&self, payments: &[Payment]) -> Vec<Claim> {
        let ids = payments.iter().filter_map(|payment| payment.secondary_id);
        ids.map(|id| Claim::new(id, self.version)).collect()
    }

    fn remembers_payment(&self, batch: &Batch, key: PaymentKey) -> bool {
        let retention = self.find_retention(key).filter(|_| batch.is_long_lived);
        (self.payments.upgrade_height..self.height).contains(&batch.checked_height)
            && (self.height - batch.checked_height <= WINDOW_HEIGHTS
                || retention.is_some_and(|retention| retention.first_checked_height <= batch.checked_height))
    }

    fn find_retention(&self, key: PaymentKey) -> Option<Retention> {
        self.payments.retentions.get(&key).copied().filter(|retention| self.time_ms <= retention.end_ms)
    }

    /// Settles all of `group` or none.
    fn execute_payments(
        &mut self,
        transaction: &'a Transaction,
        batch: &Batch,
        group: &'a [Payment],
    ) -> ExecutionResult {
        group.iter().for_each(|payment| self.payments.record_outcome((transaction.sender, payment.id), self.height));
        let has_outcome = |id| self.payments.has_outcome_above((transaction.sender, id), batch.checked_height);
        let has_conflict = |claim: &Claim| claim.conflicting_ids.into_iter().flatten().any(has_outcome);
        let is_expired = |payment: &Payment| {
            !matches!(payment.action, Action::Cancel)
                && payment
                    .deadline_ms
                    .into_iter()
                    .chain(payment.acceptance_deadline_ms)
                    .any(|time_ms| self.time_ms > time_ms)
        };
        let result = if group.iter().any(is_expired) {
            Err(ExecutionResult::Expired)
        } else if self.list_claims(group).iter().any(has_conflict) {
            Err(ExecutionResult::Conflict)
        } else {
            group.iter().try_for_each(|payment| self.execute_action(transaction, batch, payment))
        };
        let result = self.conclude_operations(result, batch.fee_payer.unwrap_or(transaction.sender));
        if let (ExecutionResult::Settled, Action::SetPolicy(policy)) = (result, &group[0].action) {
            self.replace_policy(transaction.sender, policy);
        }
        result
    }

    fn execute_action(
        &mut self,
        transaction: &'a Transaction,
        batch: &Batch,
        payment: &Payment,
    ) -> Result<(), ExecutionResult> {
        let sender = transaction.sender;
        match &payment.action {
            Action::Cancel => self.book.cancel_instruction((sender, payment.id)),
            Action::Close => return Err(ExecutionResult::Expired),
            Action::Legs(range) => return self.move_funds(&transaction.transfers[range.clone()]),
            Action::SetPolicy(_) if self.has_policy_change_above(sender, batch.checked_height) => {
                return Err(ExecutionResult::KeysChanged);
            }
            Action::SetPolicy(policy) => self.create_policy_cells(transaction.sender, policy),
            Action::Queue(terms, range) => {
                let (legs, payer) = (&transaction.transfers[range.clone()], batch.fee_payer.unwrap_or(sender));
                return self.queue_instruction((sender, payment.id), payment, *terms, legs, payer);
            }
            &Action::Decide { key, posted_amount } => {
                return self.decide_instruction(sender, batch.checked_height, key, posted_amount);
            }
            Action::Resolve { .. } => unreachable!("execute_transaction refuses a resolution"),
            &Action::Retain { key, duration_seconds } => {
                let new = Retention { first_checked_height: self.height.saturating_sub(WINDOW_HEIGHTS), end_ms: 0 };
                let mut retention = self.find_retention(key).unwrap_or(new);
                retention.end_ms = retention.end_ms.max(self.time_ms + 1_000 * u64::from(duration_seconds));
                self.payments.retentions.insert(key, retention);
            }
        }
        Ok(())
    }
}

fn count_fee_units(transaction: &Transaction, batch: &Batch) -> u64 {
    let signature_count = transaction.get_details().signers.len().max(1) + batch.fee_payer_signers.len();
    let mut unit_count = signature_count as u64 - 1;
    for payment in &batch.payments {
        unit_count += match &payment.action {
            Action::Legs(range) | Action::Queue(_, range) if range.len() > 1 => return 1,
            Action::Retain { duration_seconds, .. } => 100 * u64::from(duration_seconds.div_ceil(86_400)),
            _ => 1,
        };
    }
    unit_count
}
