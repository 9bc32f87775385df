//! Recognizes a mistyped transaction id, which would otherwise read as the loser of a conflict.
//!
//! An id ends in a hash of the whole body, so the digests of two real transactions are never similar. See
//! `journal/transaction-ids.md`.

use nilvara_api::{ApiError, ErrorCode};
use nilvara_types::TransactionId;

use crate::{context::Context, error::Result};

/// In insertions, deletions and substitutions over 64 digits. The digests of two transactions are about 56 apart.
const MAX_DIGEST_DISTANCE: usize = 16;

/// Returns the id of a pending or stored transaction that `id` is a copy of, mistyped or not.
pub fn find_similar_id(context: &Context, id: &TransactionId) -> Result<Option<TransactionId>> {
    let (ledger, store) = (context.backend.ledger(), context.backend.store());
    for candidate in std::iter::once(*id).chain(list_variants(id)) {
        if ledger.find_pending(&candidate).is_some() {
            return Ok(Some(candidate));
        }
        let is_new_slot = candidate == *id || (candidate.lane_key, candidate.sequence) != (id.lane_key, id.sequence);
        if is_new_slot
            && candidate.sequence < ledger.get_next_sequence(&candidate.lane_key)
            && let Some(found) = store.find_transaction(&candidate.lane_key, candidate.sequence)?
            && let found_id = *found.transaction.id()
            && strsim::levenshtein(&found_id.digest.to_string(), &id.digest.to_string()) <= MAX_DIGEST_DISTANCE
        {
            return Ok(Some(found_id));
        }
    }
    Ok(None)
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

pub fn create_mistyped_error(id: &TransactionId, similar_id: &TransactionId) -> ApiError {
    let message = format!("id {id} is mistyped: no transaction has it, but one has the similar id {similar_id}");
    ApiError::new(ErrorCode::MistypedId, message)
}
