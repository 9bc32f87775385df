//! How an honest leader fills a block, and the test for a block that an honest leader would have filled further.

use std::{cell::LazyCell, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Amount, NATIVE_ASSET, Parameters, PublicKey, Transaction};
use smallvec::SmallVec;

use crate::{
    ExecutedPayload, InclusionError,
    execution::{Executor, list_credits},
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

/// A payload keeps its parent's size if its block includes this many tenths of `votes_per_block`.
const STEADY_VOTE_TENTHS: u64 = 25;
/// Every payload may use this fraction of `max_payload_bytes`, and at least `MIN_TARGET_BYTES`.
const MIN_TARGET_DIVISOR: u64 = 4;
const MIN_TARGET_BYTES: u64 = 1 << 20;

/// Returns the size up to which an honest leader fills a block that includes `vote_count` votes.
///
/// The votes measure the time since the parent's proposal. So payloads grow while blocks spread quickly, and shrink
/// when they do not. Otherwise a backlog makes every block too slow to prevent its rivals. See
/// `journal/fault-suite.md`.
pub fn compute_target_bytes(parameters: &Parameters, parent_bytes: u64, vote_count: usize) -> u64 {
    let max_bytes = parameters.max_payload_bytes;
    let steady_vote_count = u64::from(parameters.votes_per_block) * STEADY_VOTE_TENTHS / 10;
    let scaled_bytes = (parent_bytes * steady_vote_count).checked_div(vote_count as u64).unwrap_or(max_bytes);
    scaled_bytes.max(max_bytes / MIN_TARGET_DIVISOR).max(MIN_TARGET_BYTES).min(max_bytes)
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
        if batch.iter().all(|transaction| transaction.encoded_length() as u64 > free_bytes) {
            continue;
        }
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
pub fn omits_candidate<'a>(
    state: &State,
    payload: &ExecutedPayload,
    mut candidates: impl Iterator<Item = &'a Transaction>,
    free_bytes: u64,
) -> bool {
    let tables = state.tables.read();
    let native_credits = LazyCell::new(|| sum_native_credits(payload));
    candidates.any(|candidate| {
        let body = candidate.body();
        let get_value = |field| tables.get_tip_value(&state.tip, &body.sender, field);
        // The balance after the block, less its credits, is a lower bound on the balance at every position.
        let get_lowest_balance = || {
            let credits = native_credits.get(&body.sender).copied().unwrap_or(0);
            get_value(Field::Balance(NATIVE_ASSET)).saturating_sub(credits)
        };
        candidate.encoded_length() as u64 <= free_bytes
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
