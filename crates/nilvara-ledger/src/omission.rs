//! The test for a block that an honest leader would have filled further.

use std::cell::LazyCell;

use foldhash::HashMap;
use nilvara_types::{Amount, NATIVE_ASSET, Parameters, PublicKey, Transaction};

use crate::{ExecutedPayload, execution::list_credits, state::State, tables::Field};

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

/// Returns whether selection would have added one of `candidates` to `payload`, the tip's transactions,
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
