//! Gives the unpaid rows the secondary ids by which concurrent runs with other keys conflict. See `journal/row-identity.md`.

use foldhash::{HashMap, HashSet};
use nilvara_api::{ReferenceMatch, unquote_reference};
use nilvara_types::{Amount, Domain, Hash, PaymentId, Transfer};

use crate::{PaymentRow, RowStatus, compute_row_id, row_identity::list_secondary_ids};

/// Returns the secondary id of the first payment with the recipient, asset and reference of `transfer`, whose
/// [`compute_row_id`] is `row_id`. It covers every amount, and the ASCII copies of a reference in Latin script. Other scripts
/// lose their words in ASCII, so most rows to one recipient would wait for each other.
pub(crate) fn compute_lock_id(transfer: &Transfer, mut row_id: PaymentId) -> PaymentId {
    let is_kept = |character: char| character.is_ascii() && character != '?';
    if !transfer.reference.chars().all(is_kept) {
        let mut reference = unquote_reference(&transfer.reference);
        let is_latin = |letter: char| matches!(letter, 'a'..='\u{24f}' | '\u{1e00}'..='\u{1eff}');
        if reference.chars().filter(|character| character.is_alphabetic()).all(is_latin) {
            reference.retain(is_kept);
            row_id = compute_row_id(&Transfer { reference, ..transfer.clone() });
        }
    }
    Hash::compute(Domain::SecondaryRowId, &row_id).into()
}

/// A keyless id and an amount.
type Content = (PaymentId, Amount);

#[derive(Default)]
pub(crate) struct SecondaryIds {
    /// Those of the settled transfers.
    used_ids: HashSet<PaymentId>,
    /// The keyless ids whose lock id is used, each with the amount of the transfer that has settled with it.
    used_locks: HashMap<PaymentId, Option<Amount>>,
    /// The row that takes each lock id now.
    lock_owners: HashMap<PaymentId, Content>,
    unused_ids: HashMap<Content, Box<dyn Iterator<Item = PaymentId> + Send>>,
}

impl SecondaryIds {
    /// No look-up shows the lock id of a queued row. After a rejection, each further row would take a round of its own.
    pub fn new(rows: &[PaymentRow]) -> Self {
        let sent_rows = rows.iter().filter(|row| matches!(row.result.status, RowStatus::Queued | RowStatus::Rejected));
        Self { used_locks: sent_rows.map(|row| (row.keyless_id, None)).collect(), ..Self::default() }
    }

    /// `matches` have the recipient, asset and reference of `row`.
    pub fn add_matches(&mut self, row: &PaymentRow, matches: &[ReferenceMatch]) {
        let mut lock_id = None;
        for transfer in matches.iter().filter(|transfer| transfer.position.is_some()) {
            let Some(id) = transfer.secondary_id else { continue };
            self.used_ids.insert(id);
            if id == *lock_id.get_or_insert_with(|| compute_lock_id(&row.transfer, row.keyless_id)) {
                self.used_locks.insert(row.keyless_id, Some(transfer.amount));
            }
        }
    }

    /// Gives `row` the lock id if it is free, and otherwise the first unused id of its amount, where the lock id counts as the
    /// first. A row that differs from the lock's new owner is deferred, because a concurrent run may give its copy the lock id.
    pub fn assign_id(&mut self, row: &mut PaymentRow) {
        let content = (row.keyless_id, row.transfer.amount);
        let has_locked_amount = if let Some(&amount) = self.used_locks.get(&row.keyless_id) {
            amount == Some(row.transfer.amount)
        } else {
            let lock_id = compute_lock_id(&row.transfer, row.keyless_id);
            let Some(&owner) = self.lock_owners.get(&lock_id) else {
                self.lock_owners.insert(lock_id, content);
                row.secondary_id = Some(lock_id);
                return;
            };
            row.is_deferred = owner != content;
            owner == content
        };
        let list_ids = || Box::new(list_secondary_ids(content.0, content.1).skip(has_locked_amount.into())) as Box<_>;
        row.secondary_id =
            self.unused_ids.entry(content).or_insert_with(list_ids).find(|id| !self.used_ids.contains(id));
    }
}
