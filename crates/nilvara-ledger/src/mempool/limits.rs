//! Which transactions the mempool has space for.

use nilvara_types::{Content, Genesis, Priority, Transaction};

use super::{
    Mempool,
    accounting::{Indexes, Sender},
    get_slot,
};
use crate::{
    AdmissionError, MempoolLimits,
    admission::{MAX_SLOT_CANDIDATES, SenderState, estimate_memory},
    shared_budget::SharedBudget,
};

/// A sender may hold four times the free bytes, so that small senders still find space, and at most half of the mempool.
const SENDER_SHARE: SenderShare = SenderShare { free_bytes_factor: 4, eighth_count: 4 };
/// The share for a transaction that precedes a pending one of its lane, which cannot drain without it.
const GAP_FILL_SHARE: SenderShare = SenderShare { free_bytes_factor: 64, eighth_count: 5 };
/// A transaction that may never execute may never pay, so it cannot use the last 1/4 of the mempool.
const EXECUTABLE_RESERVE_DIVISOR: usize = 4;
/// Once executable transactions fill two blocks or 1/2 of the mempool, a client's sender may hold only 1/4096 of it.
/// Transactions wait until their block is executed, so a limit of one block would leave the next block partly empty.
const CONGESTION_BLOCK_COUNT: u64 = 2;
const CONGESTION_DIVISOR: usize = 2;
const CONGESTED_SHARE_DIVISOR: usize = 4096;
/// The same for a sender within its fair share of the traffic.
const NORMAL_SHARE_DIVISOR: usize = 256;
/// Under congestion, each class of clients' transactions may fill this many 24ths of the mempool. The rest is for gossip.
const EXCESS_PART_COUNT: usize = 13;
/// Part of a flood has this priority.
const NORMAL_PART_COUNT: usize = 14;
/// A transaction of at most [`MAX_SINGLE_BYTES`] whose sender has no other. Fair blocks drain this class at once.
const SINGLE_PART_COUNT: usize = 15;
const MAX_SINGLE_BYTES: usize = 2_048;
/// Senders within their usual traffic.
const USUAL_PART_COUNT: usize = 16;
/// Those of them that hold at most 1/1024 of the mempool. The concurrent requests of a flood can exceed the limits above.
const LIGHT_PART_COUNT: usize = 20;
const LIGHT_SHARE_DIVISOR: usize = 1_024;
/// A client's transaction may follow a gap only while unexecutable ones fill at most 1/8 of the mempool. They would
/// otherwise take the space in which reordered gossip waits. See `journal/overload.md`.
const CLIENT_GAP_DIVISOR: usize = 8;
/// Beside a large state, small senders may exceed the limit on all pending transactions by 1/4.
const PENDING_MARGIN_DIVISOR: usize = 4;

/// A limit on one sender's waiting bytes, from clients and from peers.
struct SenderShare {
    free_bytes_factor: usize,
    /// In eighths of [`MempoolLimits::max_bytes`].
    eighth_count: usize,
}

impl Indexes {
    pub fn new(limits: MempoolLimits, genesis: &Genesis) -> Self {
        let payload_bytes = genesis.parameters.max_payload_bytes.saturating_mul(CONGESTION_BLOCK_COUNT);
        Self {
            executable: SharedBudget::new(limits.max_bytes / CONGESTION_DIVISOR),
            executable_payload: SharedBudget::new(payload_bytes.try_into().unwrap_or(usize::MAX)),
            unexecutable: SharedBudget::new(limits.max_bytes / CLIENT_GAP_DIVISOR),
            pending: SharedBudget::new(limits.max_bytes),
            ..Self::default()
        }
    }
}

impl Mempool {
    /// Returns whether the state leaves too little memory for full tentative blocks beside a full mempool.
    fn has_large_state(&self) -> bool {
        self.state_cell_count >= self.limits.large_state_cell_count
    }

    /// Never holds because of one sender alone.
    pub fn is_congested(&self) -> bool {
        self.indexes.executable.is_exceeded()
            || self.indexes.executable_payload.is_exceeded()
            || (self.has_large_state() && self.indexes.pending.is_exceeded())
    }

    /// Returns whether [`Self::check_congestion`] refuses some sender.
    pub fn limits_any_sender(&self) -> bool {
        self.indexes.executable.limits_any_sender()
            || self.indexes.executable_payload.limits_any_sender()
            || (self.has_large_state() && self.indexes.pending.limits_any_sender())
    }

    /// Refuses clients, those of busy senders first, while there is still space for what other nodes have accepted. A
    /// refused gossip transaction would leave a gap, behind which the rest of its lane could not execute.
    pub fn check_congestion(
        &self,
        transaction: &Transaction,
        priority: Priority,
        follows_gap: bool,
    ) -> Result<(), AdmissionError> {
        if !follows_gap && !self.limits_any_sender() {
            return Ok(());
        }
        let sender = self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender);
        self.check_class_limit(sender, transaction, priority)?;
        if follows_gap && self.indexes.unexecutable.is_exceeded() {
            return Err(AdmissionError::Full);
        }
        self.check_client_share(sender, transaction, || follows_gap)
    }

    fn check_class_limit(
        &self,
        sender: &Sender,
        transaction: &Transaction,
        priority: Priority,
    ) -> Result<(), AdmissionError> {
        let max_bytes = self.limits.max_bytes;
        if self.is_congested() && !sender.has_successors(transaction) {
            let (waiting_bytes, byte_count) = (sender.get_waiting_bytes(), estimate_memory(transaction));
            let is_usual = priority == Priority::Normal && self.traffic.is_usual_traffic(transaction);
            let part_count = match priority {
                _ if is_usual && waiting_bytes + byte_count <= max_bytes / LIGHT_SHARE_DIVISOR => LIGHT_PART_COUNT,
                _ if is_usual => USUAL_PART_COUNT,
                _ if waiting_bytes == 0 && byte_count <= MAX_SINGLE_BYTES => SINGLE_PART_COUNT,
                Priority::Normal => NORMAL_PART_COUNT,
                Priority::Excess => EXCESS_PART_COUNT,
            };
            let share_divisor =
                if priority == Priority::Normal { NORMAL_SHARE_DIVISOR } else { CONGESTED_SHARE_DIVISOR };
            if waiting_bytes > max_bytes / share_divisor {
                return Err(AdmissionError::SenderLimit);
            }
            if self.indexes.executable.get_counted_bytes() > max_bytes / 24 * part_count {
                return Err(AdmissionError::Full);
            }
        }
        Ok(())
    }

    /// Repeats the limits of [`Self::check_congestion`] at the admission of a large batch. Those need few signature checks, so a burst
    /// that has passed the precheck together could fill the space of every other class. A refusal in a lane would leave a gap.
    pub(super) fn check_large_batch(
        &self,
        sender: &Sender,
        transaction: &Transaction,
        priority: Priority,
    ) -> Result<(), AdmissionError> {
        if transaction.as_batch().is_some() && estimate_memory(transaction) > MAX_SINGLE_BYTES {
            self.check_class_limit(sender, transaction, priority)
        } else {
            Ok(())
        }
    }

    /// Refuses a client's transaction if its sender exceeds its share of a budget, or if no memory remains beside a large state.
    pub(super) fn check_client_share(
        &self,
        sender: &Sender,
        transaction: &Transaction,
        follows_gap: impl FnOnce() -> bool,
    ) -> Result<(), AdmissionError> {
        let (pending, max_bytes) = (&self.indexes.pending, self.limits.max_bytes);
        // Gap fills are not exempt: the waiting transactions alone cannot reach this limit.
        if self.has_large_state()
            && pending.get_counted_bytes().saturating_sub(max_bytes) > max_bytes / PENDING_MARGIN_DIVISOR
        {
            return Err(AdmissionError::Full);
        }
        let is_busy = self.indexes.executable.exceeds_share(sender.executable_bytes)
            || self.indexes.executable_payload.exceeds_share(sender.executable_payload_bytes);
        if (is_busy && !sender.has_successors(transaction))
            || (self.indexes.unexecutable.exceeds_share(sender.unexecutable_bytes) && follows_gap())
            || (self.has_large_state() && pending.exceeds_share(sender.pending_bytes))
        {
            return Err(AdmissionError::SenderLimit);
        }
        Ok(())
    }

    /// See [`Sender::follows_gap`].
    pub fn follows_gap(&self, transaction: &Transaction, state: SenderState) -> bool {
        self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender).follows_gap(transaction, state)
    }

    /// Checks that there is space for a transaction that is not pending. Returns whether it is executable.
    pub fn check_capacity(&self, transaction: &Transaction, state: SenderState) -> Result<bool, AdmissionError> {
        let rival_count = self.list_entries(get_slot(transaction.id())).count();
        self.check_sender_capacity(
            transaction,
            self.find_sender(transaction.get_paying_account()).unwrap_or(&self.new_sender),
            rival_count,
            state,
        )
    }

    pub(super) fn check_sender_capacity(
        &self,
        transaction: &Transaction,
        sender: &Sender,
        rival_count: usize,
        state: SenderState,
    ) -> Result<bool, AdmissionError> {
        match transaction.content() {
            Content::Plain(plain) if rival_count >= MAX_SLOT_CANDIDATES + usize::from(plain.body.is_cancellation()) => {
                return Err(AdmissionError::TooManyConflicts);
            }
            Content::Plain(_) => {}
            Content::Batch(signed) => self.check_attempt_counts(&signed.batch)?,
        }
        let byte_count = estimate_memory(transaction);
        let free_bytes = self.limits.max_bytes.saturating_sub(self.indexes.get_waiting_bytes());
        let required = sender.sum_charges(transaction, self.indexes.fees.base_fee) + sender.pending_native_payments;
        let is_executable = required <= u128::from(state.native_balance) && !sender.follows_gap(transaction, state);
        let reserved_bytes = if is_executable { 0 } else { self.limits.max_bytes / EXECUTABLE_RESERVE_DIVISOR };
        if byte_count + reserved_bytes > free_bytes {
            return Err(AdmissionError::Full);
        }
        let fits_share = |share: SenderShare| {
            sender.get_waiting_bytes() + byte_count <= free_bytes.saturating_mul(share.free_bytes_factor)
                && sender.get_waiting_bytes() < self.limits.max_bytes / 8 * share.eighth_count
        };
        if fits_share(SENDER_SHARE) || (fits_share(GAP_FILL_SHARE) && sender.has_successors(transaction)) {
            Ok(is_executable)
        } else {
            Err(AdmissionError::SenderLimit)
        }
    }
}
