//! Compares the rows of a payment file with the transfers that have settled.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use nilvara_api::Event;
use nilvara_client::{IdempotencyKey, PaymentKey};
use nilvara_config::MAX_REPORTED_ERROR_COUNT;
use nilvara_types::{Asset, ISSUED_DECIMALS, LaneKey, Transfer};

use crate::{
    PaymentFile, PaymentResult, PaymentStatus, PredecessorHistory, reference::trim_separators,
    sent_history::SettledTransaction,
};

/// By row number, the payments that resemble a settled transfer without being equal to it.
pub(crate) type RowErrors = BTreeMap<usize, String>;

pub(crate) fn format_row_errors(errors: &RowErrors) -> String {
    let lines = errors.iter().map(|(row_number, cause)| format!("\nrow {row_number}: {cause}"));
    lines.take(MAX_REPORTED_ERROR_COUNT).collect()
}

impl PaymentFile {
    /// Marks each payment that `transaction` has settled. `event` is `None` on a predecessor.
    pub(crate) fn record_transaction(
        &mut self,
        transaction: &SettledTransaction,
        event: Option<&Event>,
        errors: &mut RowErrors,
    ) {
        let (transaction_id, height) = (Some(transaction.id), transaction.height);
        let (status, risk, network) = match event {
            Some(event) => (PaymentStatus::AlreadyPaid, Some(event.risk.risk), ""),
            None => (PaymentStatus::PaidOnPredecessor, None, " of a predecessor"),
        };
        for transfer in &transaction.transfers {
            for (index, difference) in self.list_matches(transfer) {
                let payment = &mut self.payments[index];
                if payment.result.status.is_settled() {
                    continue;
                }
                let lacks_key = payment.nonce.is_some() && event.is_some_and(|event| event.nonce != payment.nonce);
                if let Some(difference) = difference.or(lacks_key.then_some("without this key; remove the key")) {
                    let cause = format!(
                        "reference {:?} was paid to this recipient at height {height}{network} {difference}, or use a \
                         new reference for an additional payment",
                        transfer.reference
                    );
                    errors.insert(payment.row_number, cause);
                } else {
                    errors.remove(&payment.row_number);
                    payment.result = PaymentResult { status, reason: None, transaction_id, height: Some(height), risk };
                }
            }
        }
    }

    /// Marks the payments that `history` contains, and reports the rows whose keys may have paid something else in it.
    pub(crate) fn record_predecessor(&mut self, history: &PredecessorHistory, errors: &mut RowErrors) {
        let keyed_lanes: HashMap<_, _> =
            self.key_indexes.keys().map(|key| (LaneKey::new(&history.sender, key.lane), key.lane)).collect();
        let mut unverified_lanes = HashSet::default();
        for (index, transaction) in history.transactions.iter().enumerate() {
            self.record_transaction(transaction, None, errors);
            self.check_truncation(transaction, history.unterminated_ids.contains(&transaction.id), errors);
            let Some(&lane) = keyed_lanes.get(&transaction.id.lane_key) else { continue };
            match history.nonces.as_ref().and_then(|nonces| nonces.get(index)) {
                Some(&Some(nonce)) => self.check_key(IdempotencyKey { lane, nonce }, transaction, errors),
                Some(None) => {}
                None => unverified_lanes.extend([lane]),
            }
        }
        for payment in self.key_indexes.values().map(|&index| &self.payments[index]) {
            if unverified_lanes.contains(&payment.lane) && !payment.result.status.is_settled() {
                let cause = "the idempotency key may have paid on a predecessor, whose history of version 1 lists no \
                             keys; export it again with `nilvara successor history`";
                errors.entry(payment.row_number).or_insert_with(|| cause.into());
            }
        }
    }

    /// Reports the row with `key`, unless `transaction`, which has settled with that key, is its payment.
    pub(crate) fn check_key(&self, key: IdempotencyKey, transaction: &SettledTransaction, errors: &mut RowErrors) {
        if let Some(&index) = self.key_indexes.get(&key)
            && !transaction.transfers.iter().any(|transfer| self.list_matches(transfer).contains(&(index, None)))
        {
            errors.insert(self.payments[index].row_number, nilvara_client::Error::KeyReuse(transaction.id).to_string());
        }
    }

    pub(crate) fn contains_payment(&self, transfer: &Transfer) -> bool {
        self.list_matches(transfer).iter().any(|(_, difference)| difference.is_none())
    }

    /// Returns the index of each payment that equals `transfer`, and of each that resembles it, with the difference.
    fn list_matches(&self, transfer: &Transfer) -> Vec<(usize, Option<&'static str>)> {
        let list_payments = |key: &PaymentKey| {
            self.indexes.get(key).into_iter().flatten().map(|&index| (index, &self.payments[index].transfer))
        };
        let (key, mut matches) = (PaymentKey::from_transfer(transfer), Vec::new());
        if let Some((index, row)) = list_payments(&key).find(|(_, row)| row.asset == transfer.asset) {
            matches.push((index, (row.amount != transfer.amount).then_some("with another amount; restore the row")));
        } else {
            let difference = "with the same amount in another asset; restore the row, list both payments in the file";
            let edited = list_payments(&key).filter(|(_, row)| self.has_same_major_amount(row, transfer));
            matches.extend(edited.map(|(index, _)| (index, Some(difference))));
        }
        // A transfer that is itself a row of the file is no copy of another.
        if matches.iter().all(|(_, difference)| difference.is_some()) {
            let mut add_copies = |indexes: Option<&Vec<usize>>, difference| {
                for &index in indexes.into_iter().flatten() {
                    let row = &self.payments[index].transfer;
                    if (&row.asset, row.amount) == (&transfer.asset, transfer.amount) {
                        matches.push((index, Some(difference)));
                    }
                }
            };
            let difference =
                "with other last digits, which a spreadsheet drops; restore them, list both payments in the file";
            let copies = key.truncate_digits().and_then(|truncated| self.indexes.get(&truncated));
            add_copies(copies.or(self.truncated_indexes.get(&key)), difference);
            let difference = "with other trailing separators, which a spreadsheet appends; remove the row";
            let trimmed = trim_separators(&transfer.reference).map(|text| PaymentKey::new(transfer.recipient, text));
            add_copies(trimmed.as_ref().and_then(|trimmed| self.indexes.get(trimmed)), difference);
            add_copies(self.trimmed_indexes.get(trimmed.as_ref().unwrap_or(&key)), difference);
        }
        let difference = "in another text encoding or date format; remove the row";
        matches.extend(self.damage_index.find_payments(transfer).into_iter().map(|index| (index, Some(difference))));
        matches
    }

    fn has_same_major_amount(&self, left: &Transfer, right: &Transfer) -> bool {
        let scale_amount = |transfer: &Transfer, other: &Transfer| {
            let decimals = match other.asset {
                Asset::Genesis(id) => self.decimals.get(usize::from(id)).copied().unwrap_or_default(),
                Asset::Issued(_) => ISSUED_DECIMALS,
            };
            u128::from(transfer.amount) * 10_u128.pow(decimals.into())
        };
        scale_amount(left, right) == scale_amount(right, left)
    }
}
