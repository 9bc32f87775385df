//! How an honest leader fills a block, and the test for a block that an honest leader would have filled further.

use std::{cell::LazyCell, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Amount, NATIVE_ASSET, PublicKey, Transaction};
use smallvec::SmallVec;

use crate::{
    ExecutedPayload, InclusionError,
    execution::{Executor, count_payload_bytes, list_credits},
    mempool::{Slot, get_slot},
    prefetch::split_batches,
    state::State,
    tables::Field,
};

/// The candidates for a block. The block contains those that are executable, as far as they fit.
#[derive(Clone, Copy, Debug)]
pub enum Selection<'a> {
    /// The admitted transactions that arrived at or before `arrived_by`, oldest first. A time slightly in the past
    /// leaves out the transactions that gossip has not yet spread. The transactions of rival blocks count too:
    /// after a partition, they reach the other side in no other way.
    Mempool {
        arrived_by: Duration,
    },
    Given(&'a [Transaction]),
}

/// Executes `candidates` in order, deferring each one that follows a gap until its predecessor has executed. Returns
/// the executed transactions.
pub fn select_transactions(
    executor: &mut Executor,
    candidates: &[&Transaction],
    mut free_bytes: u64,
) -> Vec<Transaction> {
    let mut deferred: HashMap<Slot, SmallVec<[&Transaction; 2]>> = HashMap::default();
    let (mut selected, mut ready) = (Vec::new(), Vec::new());
    for batch in split_batches(candidates) {
        executor.prefetch_batch(batch);
        ready.extend(batch.iter().rev().copied());
        while let Some(transaction) = ready.pop() {
            let Some(remaining_bytes) = free_bytes.checked_sub(transaction.encoded_length() as u64) else { continue };
            let slot = get_slot(transaction.id());
            match executor.execute_transaction(transaction.body()) {
                Ok(()) => {
                    free_bytes = remaining_bytes;
                    selected.push(transaction.clone());
                    ready.extend(deferred.remove(&(slot.0, slot.1 + 1)).into_iter().flatten().rev());
                }
                Err(InclusionError::SequenceGap { .. }) => deferred.entry(slot).or_default().push(transaction),
                Err(_) => {}
            }
        }
    }
    selected
}

/// Returns whether [`select_transactions`] would have added one of `candidates` to `payload`, the tip's transactions,
/// wherever that candidate stood in the leader's arrival order.
pub fn omits_candidate(state: &State, payload: &ExecutedPayload, candidates: &[&Transaction], max_bytes: u64) -> bool {
    let tables = state.tables.read();
    let free_bytes = LazyCell::new(|| max_bytes - count_payload_bytes(&payload.transactions));
    let native_credits = LazyCell::new(|| sum_native_credits(payload));
    candidates.iter().any(|candidate| {
        let body = candidate.body();
        let get_value = |field| tables.get_tip_value(&body.sender, field);
        // The balance after the block, less its credits, is a lower bound on the balance at every position.
        let get_lowest_balance = || {
            let credits = native_credits.get(&body.sender).copied().unwrap_or(0);
            get_value(Field::Balance(NATIVE_ASSET)).saturating_sub(credits)
        };
        candidate.encoded_length() as u64 <= *free_bytes
            && get_value(Field::Sequence(body.lane)) == body.sequence
            && get_lowest_balance() >= body.fee.max(1)
    })
}

fn sum_native_credits(payload: &ExecutedPayload) -> HashMap<&PublicKey, Amount> {
    let mut sums: HashMap<&PublicKey, Amount> = HashMap::default();
    let settled =
        payload.transactions.iter().zip(0..).filter(|&(_, index)| payload.rejections.find_reason(index).is_none());
    for (recipient, asset, amount) in settled.flat_map(|(transaction, _)| list_credits(transaction.body())) {
        if asset == NATIVE_ASSET {
            let sum = sums.entry(recipient).or_default();
            *sum = sum.saturating_add(amount);
        }
    }
    sums
}
