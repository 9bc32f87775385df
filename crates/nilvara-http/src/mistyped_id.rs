//! Recognizes a mistyped copy of the id of a known transaction.
//!
//! An id ends in a hash of the whole body, so the digests of two real transactions are never similar. See
//! `journal/transaction-ids.md`.

use foldhash::HashSet;
use nilvara_api::{ApiError, ErrorCode};
use nilvara_types::TransactionId;

use crate::{context::Context, error::Result};

/// In insertions, deletions and substitutions over 64 digits. The digests of two transactions are about 56 apart.
const MAX_DIGEST_DISTANCE: usize = 16;
const COPY_DIGIT_COUNT: usize = 32;
/// In the id of a plain transaction, those two parts are about 28 apart.
const MAX_COPY_DISTANCE: usize = 8;
/// Over 50 years at 10 heights per second.
const MAX_PLAUSIBLE_HEIGHT: u64 = 1 << 34;
/// A longer lane is searched only near the id's sequence number.
const MAX_SEARCHED_LANE_LENGTH: u64 = 4_096;
/// Two of this many low digits of a sequence number are varied, which gives 3,465 others.
const VARIED_DIGIT_COUNT: u32 = 6;
/// The number of slots that the searches of one request may read.
pub const SLOT_BUDGET: usize = 1 << 14;

/// Searches the pending and locally stored transactions for the original of `id`, and deducts the reads from `slot_budget`.
pub fn find_similar_id(
    context: &Context,
    id: &TransactionId,
    slot_budget: &mut usize,
) -> Result<Option<TransactionId>> {
    let (ledger, store, digest) = (context.backend.ledger(), context.backend.store(), id.digest.to_string());
    let next_sequence = ledger.get_next_sequence(&id.lane_key);
    // The mempool is read first, so a transaction that turns final between the two reads is in both.
    let is_used = |&sequence: &u64| {
        !ledger.list_slot_candidates(id.lane_key, sequence).is_empty()
            || sequence < ledger.get_next_sequence(&id.lane_key)
    };
    let lane_length = (next_sequence..=MAX_SEARCHED_LANE_LENGTH).find(|sequence| !is_used(sequence));
    let sequences = list_sequence_variants(id.sequence).chain(0..lane_length.unwrap_or(0));
    let variants = std::iter::once(*id).chain(list_variants(id));
    let mut visited_slots = HashSet::default();
    for variant in variants.chain(sequences.map(|sequence| TransactionId { sequence, ..*id })) {
        let TransactionId { lane_key, sequence, .. } = variant;
        if !visited_slots.insert((lane_key, sequence, variant.is_batch())) {
            continue;
        }
        let mut transactions = ledger.list_slot_candidates(lane_key, sequence);
        transactions.extend(
            variant.is_batch().then(|| ledger.find_pending(&variant)).flatten().map(|pending| pending.transaction),
        );
        // Only the store knows whether a batch is final.
        let is_final = variant.is_batch() || sequence < ledger.get_next_sequence(&lane_key);
        if is_final || !transactions.is_empty() {
            let Some(remainder) = slot_budget.checked_sub(1) else { return Ok(None) };
            *slot_budget = remainder;
        }
        if is_final {
            transactions.extend(store.find_local_transaction(&lane_key, sequence)?.map(|found| found.transaction));
        }
        let mut ids = transactions.iter().map(|transaction| *transaction.id());
        if let Some(similar_id) =
            ids.find(|other| strsim::levenshtein(&other.digest.to_string(), &digest) <= MAX_DIGEST_DISTANCE)
        {
            return Ok(Some(similar_id));
        }
    }
    Ok(None)
}

/// Yields the numbers that differ from `sequence` in at most two of its low hexadecimal digits.
fn list_sequence_variants(sequence: u64) -> impl Iterator<Item = u64> {
    let digit_pairs = (0..VARIED_DIGIT_COUNT).flat_map(|high| (0..high).map(move |low| (4 * high, 4 * low)));
    digit_pairs
        .flat_map(move |(high, low)| (0..256).map(move |mask| sequence ^ (mask / 16) << high ^ (mask % 16) << low))
}

/// Returns the ids that differ from `id` in one digit, or by a swap of two adjacent digits.
fn list_variants(id: &TransactionId) -> Vec<TransactionId> {
    let (digits, mut variants) = (id.to_string().into_bytes(), Vec::new());
    let mut add_variant = |edit_digits: &dyn Fn(&mut [u8])| {
        let mut variant = digits.clone();
        edit_digits(&mut variant);
        variants.extend(String::from_utf8_lossy(&variant).parse().ok().filter(|variant: &TransactionId| variant != id));
    };
    for index in 0..digits.len() {
        b"0123456789abcdef".iter().for_each(|&digit| add_variant(&|digits| digits[index] = digit));
        add_variant(&|digits| digits.swap(index, index.saturating_sub(1)));
    }
    variants
}

/// The id of a batch has its first 32 digits twice, and a height. Returns whether `id` is close to that form, but lacks it.
pub fn is_damaged_batch_id(id: &TransactionId) -> bool {
    let (digits, digest) = (id.to_string(), id.digest.to_string());
    match strsim::levenshtein(&digits[..COPY_DIGIT_COUNT], &digest[..COPY_DIGIT_COUNT]) {
        0 => id.sequence > MAX_PLAUSIBLE_HEIGHT,
        distance => distance <= MAX_COPY_DISTANCE,
    }
}

pub fn create_mistyped_error(id: &TransactionId, similar_id: Option<TransactionId>) -> ApiError {
    let hint = similar_id.map(|similar_id| format!(", but one has the similar id {similar_id}")).unwrap_or_default();
    ApiError::new(ErrorCode::MistypedId, format!("id {id} is mistyped: no transaction has it{hint}"))
}
