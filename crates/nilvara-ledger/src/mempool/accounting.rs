//! The sums over the mempool's entries, for each sender and for all together.

use std::num::Wrapping;

use nilvara_types::{Amount, PublicKey, Transaction, TransactionBody};

use super::{Entry, EntryIndex, find_body};
use crate::{
    AdmissionError,
    admission::{Fees, SenderState, estimate_memory, sum_native_payments},
    arrival_order::ArrivalOrder,
    batch_index::PayerList,
    hashed_slab::HashedSlab,
    pricing::compute_byte_reserve,
    sequence_runs::SequenceRuns,
    shared_budget::SharedBudget,
};

#[derive(Default)]
pub struct Sender {
    pub key: PublicKey,
    /// The sender's parts of the budgets of [`Indexes`].
    pub executable_bytes: usize,
    pub executable_payload_bytes: usize,
    pub unexecutable_bytes: usize,
    pub pending_bytes: usize,
    /// At its last admission.
    pub native_balance: Amount,
    pub pending_plain_fees: u128,
    /// The fee units of its pending batches.
    pub pending_batch_units: u64,
    pub pending_native_payments: u128,
    /// Only the transactions of rival blocks can make this overflow, which merely weakens [`Self::check_funds`].
    pub pending_byte_reserve: Wrapping<Amount>,
    /// The number of lanes whose sequence 0 is pending.
    pub new_lane_count: usize,
    /// The (lane, sequence) of each pending slot.
    pub sequences: SequenceRuns,
    pub batches: PayerList,
}

impl Sender {
    pub fn get_waiting_bytes(&self) -> usize {
        self.executable_bytes + self.unexecutable_bytes
    }

    /// Returns what blocks with `base_fee` would charge for `transaction` and the pending ones.
    pub fn sum_charges(&self, transaction: &Transaction, base_fee: Amount) -> u128 {
        let batch_charges = u128::from(self.pending_batch_units) * u128::from(base_fee);
        self.pending_plain_fees + batch_charges + u128::from(transaction.compute_charge(base_fee))
    }

    pub fn is_new_lane(&self, body: &TransactionBody) -> bool {
        body.sequence == 0 && !self.sequences.contains_range(body.lane, 0..1)
    }

    /// Returns whether the lane of `transaction` has a pending sequence at or after its own.
    pub fn has_successors(&self, transaction: &Transaction) -> bool {
        find_body(transaction).is_some_and(|body| self.sequences.contains_at_or_after(body.lane, body.sequence))
    }

    /// Returns whether `transaction` waits for a sequence that is not pending, or for many blocks.
    pub fn follows_gap(&self, transaction: &Transaction, state: SenderState) -> bool {
        find_body(transaction).map_or(state.is_ahead, |body| {
            !self.sequences.contains_range(body.lane, state.next_sequence..body.sequence)
        })
    }

    /// Checks that the native balance covers the fees, bytes and new lanes of `transaction` and of the pending ones.
    pub fn check_funds(
        &self,
        transaction: &Transaction,
        state: SenderState,
        base_fee: Amount,
    ) -> Result<(), AdmissionError> {
        let body = find_body(transaction);
        let (balance, fees) = (state.native_balance, self.sum_charges(transaction, base_fee));
        if fees > u128::from(balance) {
            return Err(AdmissionError::CannotPayFee { balance, required: fees });
        }
        if !state.has_account {
            return Err(AdmissionError::UnknownSender);
        }
        let Some(price) = state.inclusion_price else { return Ok(()) };
        let lane_count = body
            .filter(|body| body.sequence == 0)
            .map_or(0, |body| self.new_lane_count + usize::from(self.is_new_lane(body)));
        let reserve = price.compute_required_balance(lane_count, self.pending_byte_reserve.0.into());
        let required = fees + reserve;
        if required > u128::from(balance) {
            Err(AdmissionError::CannotCoverReserve { balance, required })
        } else {
            Ok(())
        }
    }
}

/// What is derived from the entries.
#[derive(Default)]
pub(super) struct Indexes {
    pub fees: Fees,
    pub senders: HashedSlab<Sender>,
    pub waiting: ArrivalOrder,
    /// The estimated memory of the waiting entries that have `was_executable`.
    pub executable: SharedBudget,
    /// The encoded length of the same entries.
    pub executable_payload: SharedBudget,
    /// The estimated memory of the other waiting entries.
    pub unexecutable: SharedBudget,
    /// The estimated memory of all entries, including those of tentative blocks.
    pub pending: SharedBudget,
}

impl Indexes {
    pub fn get_waiting_bytes(&self) -> usize {
        self.executable.total_bytes + self.unexecutable.total_bytes
    }

    /// Returns whether the entry's lane already had a pending sequence at or after its own.
    pub fn add_entry(&mut self, index: EntryIndex, entry: &Entry) -> bool {
        let sender = &mut self.senders[entry.sender];
        self.pending.change_bytes(&mut sender.pending_bytes, estimate_memory(&entry.transaction) as isize);
        match entry.transaction.as_batch() {
            Some(_) => sender.pending_batch_units += entry.transaction.count_fee_units(),
            None => sender.pending_plain_fees += u128::from(entry.transaction.fee()),
        }
        sender.pending_byte_reserve += compute_byte_reserve(self.fees.operation_fee, &entry.transaction);
        sender.pending_native_payments += sum_native_payments(&entry.transaction);
        let has_successors = sender.has_successors(&entry.transaction);
        if let Some(body) = find_body(&entry.transaction) {
            sender.new_lane_count += usize::from(sender.is_new_lane(body));
            sender.sequences.insert(body.lane, body.sequence);
        }
        if entry.blocks.is_empty() {
            self.add_waiting(index, entry);
        }
        has_successors
    }

    /// Adds a waiting entry to the budgets if `sign` is 1, and subtracts it if `sign` is -1.
    pub fn charge_budgets(&mut self, entry: &Entry, sign: isize) {
        let (sender, difference) =
            (&mut self.senders[entry.sender], sign * estimate_memory(&entry.transaction) as isize);
        if entry.was_executable {
            self.executable.change_bytes(&mut sender.executable_bytes, difference);
            let payload_difference = sign * entry.transaction.encoded_length() as isize;
            self.executable_payload.change_bytes(&mut sender.executable_payload_bytes, payload_difference);
        } else {
            self.unexecutable.change_bytes(&mut sender.unexecutable_bytes, difference);
        }
    }

    pub fn remove_entry(&mut self, entry: &Entry, is_last_of_slot: bool) {
        if entry.blocks.is_empty() {
            self.remove_waiting(entry);
        }
        let sender = &mut self.senders[entry.sender];
        self.pending.change_bytes(&mut sender.pending_bytes, -(estimate_memory(&entry.transaction) as isize));
        match entry.transaction.as_batch() {
            Some(_) => sender.pending_batch_units -= entry.transaction.count_fee_units(),
            None => sender.pending_plain_fees -= u128::from(entry.transaction.fee()),
        }
        sender.pending_byte_reserve -= compute_byte_reserve(self.fees.operation_fee, &entry.transaction);
        sender.pending_native_payments -= sum_native_payments(&entry.transaction);
        if is_last_of_slot && let Some(body) = find_body(&entry.transaction) {
            sender.sequences.remove(body.lane, body.sequence);
            sender.new_lane_count -= usize::from(body.sequence == 0);
        }
    }

    pub fn add_waiting(&mut self, index: EntryIndex, entry: &Entry) {
        self.waiting.insert(entry.arrival, index);
        self.charge_budgets(entry, 1);
    }

    pub fn remove_waiting(&mut self, entry: &Entry) {
        self.waiting.remove(entry.arrival);
        self.charge_budgets(entry, -1);
    }
}
